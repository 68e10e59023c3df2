# 3304: a resync of many volumes passed the bound on memory

**Found by** the tests of 0.6.0. It has the cause and the fix of [2409](2409-a-resync-sent-every-volume-for-each-shard.md), whose entry has the tests and the cost.
