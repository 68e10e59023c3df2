# 2605: an engine's claim on a snapshot claimed the live volume's block

**Found by** the tests of 0.6.0. It has the cause and the fix of [2312](2312-a-claim-through-a-snapshot.md), whose entry has the tests and the cost.
