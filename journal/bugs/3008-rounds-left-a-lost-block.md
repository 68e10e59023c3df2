# 3008: rounds never mended a block that the replica had lost

**Found by** the review of 0.6.0, with `tests/cases/backups/replica_never_gets_a_block_that_it_has_lost.py`, which is its test. It is the same as [1643](1643-rounds-left-a-replicas-lost-blocks.md), which has the cause and the fix.

That fix took a shard whose primary did not answer for one with no lost block. A round, a rollback and a promotion now ask again for 20 s, and then fail.
