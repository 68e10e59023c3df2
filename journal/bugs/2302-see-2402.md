# 2302: a rollback that was killed in its shrink refused a larger snapshot

**Found by** the tests of 0.6.0. It has the cause and the fix of [2402](2402-a-shrink-left-a-volume-closed.md), whose entry has the tests and the cost.
