# 3601: a rollback exited 0 with a lost block in the volume

**Found by** the review of 0.6.0, in this journal: a test had shown it, and the manual had been changed to allow it.

**Cause.** A rollback reads only the blocks that have changed.

**Fix.** Since [1643](1643-rounds-left-a-replicas-lost-blocks.md) it also lists the others that the cluster knows to be lost, and exits 1. Damage that no read and no scrub has met yet stays unknown to it, as to everyone.

**Test.** `rollbacks::it_names_a_lost_block_that_it_has_not_written`.
