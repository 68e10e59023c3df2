# 2902: discards after a snapshot passed the bound on memory

**Found by** an independent test of 0.6.0. It has the cause and the fix of [2901](2901-discards-after-a-snapshot-passed-by-admission.md), whose entry has the tests and the cost.
