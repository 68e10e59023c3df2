# 2908: clusters of many shards could not replicate

**Found by** the tests of 0.6.0. It has the cause and the fix of [2404](2404-no-round-between-large-clusters.md), whose entry has the tests and the cost.
