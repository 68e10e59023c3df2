# 3603: after an accepted loss, a clone can show the original's later blocks

**Found by** a review of the notes on [clones](../thin-clones.md). It is open.

**How it shows.** The cluster goes on with a copy of a disk from before a snapshot was deleted. A clone of an older snapshot then reads what the original wrote later.

**Cause.** That disk has the clone's bytes only under the deleted id, and erases them. The clone takes the next keep that it finds, as a keep does not record the version of its bytes.

**What a fix needs.** [That version in each keep](../proofs-of-loss-and-absence.md#what-is-left). None was tried. The fix of [4044](4044-a-fold-without-a-mirror-cost-a-clone.md) closes the way through a mirror that is only down.

**Test.** `tests/cases/snapshots/accepted_loss_shows_a_clone_later_blocks.py`, which is expected to fail.
