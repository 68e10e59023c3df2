# 2307: each snapshot cost a tiered server 0.6 MiB

**Found by** the tests of 0.6.0. It has the cause and the fix of [2903](2903-a-scattered-block-cost-a-whole-stripe.md), whose entry has the tests and the cost.
