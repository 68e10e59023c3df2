# 2306: many snapshots on two tiers stalled every server

**Found by** the tests of 0.6.0. It has the cause and the fix of [2905](2905-a-cut-ordered-every-marker-at-once.md), whose entry has the tests and the cost.
