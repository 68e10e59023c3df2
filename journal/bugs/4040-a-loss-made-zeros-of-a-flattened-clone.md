# 4040: an accepted loss made zeros of a flattened clone

**Found by** an independent test.

**How it showed.** A disk was put back from a copy made before the flatten. All the clone's blocks read as zeros, with no error.

**Cause.** With no parent, a block that the base lacks counted as a hole. Nothing in a shard said that the flatten had ended there.

**Fix.** A flatten ends with a seal in each shard, and the map notes that the clone has seals. Without its seal a shard is treated as in [2305](2305-a-clones-lost-blocks-became-zeros.md).

**Cost.** The blocks fail even if the disk has them under the former parent, which the map has forgotten. A clone that was flattened before version 8 has no seals, and keeps the bug. A read of a hole takes one more look-up.

**Test.** `tests/cases/snapshots/accepted_loss_turns_a_flattened_clone_into_zeros.py`.
