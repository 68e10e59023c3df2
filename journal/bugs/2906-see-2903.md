# 2906: empty snapshots passed the bound on memory

**Found by** the tests of 0.6.0. It has the cause and the fix of [2903](2903-a-scattered-block-cost-a-whole-stripe.md), whose entry has the tests and the cost.
