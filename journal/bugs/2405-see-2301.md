# 2405: a promotion failed once a round had filled the disks

**Found by** the tests of 0.6.0. It has the cause and the fix of [2301](2301-a-full-disk-left-a-volume-closed.md), whose entry has the tests and the cost.
