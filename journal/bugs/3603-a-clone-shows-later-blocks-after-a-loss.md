# 3603: after an accepted loss, a clone showed the original's later blocks

**Found by** a review of the notes on [clones](../thin-clones.md). A part of it is open.

**How it showed.** The cluster went on with a copy of a directory from before a snapshot was deleted. A clone of an older snapshot then read what the original wrote later.

**Cause.** That disk had the clone's bytes only under the deleted id, and erased them. The clone took the next keep that it found, as a keep does not record the version of its bytes.

**Fix.** The directory's `map.known` still says whose snapshot that id was. So a start stores each keep that the fold would have handed over as a missing block of the older snapshot, before it takes the new map.
A resync replaces those. After an accepted loss they are lost, and the clone's reads of them fail. No message and no format changes.

| option | why it lost, on paper |
|---|---|
| After a loss, refuse a later snapshot's keep if any id between the two is deleted | Ids do not name their volume, so nearly every cluster has such an id. A sound clone would lose blocks after the commonest loss, and more at each later deletion of any snapshot |
| Each fold ends with a marker, which the map counts | It is exact, and is what the rest needs. It takes a new field in the map, a write for each shard and deletion, and a rule that no fold after a loss hides the gap |
| Do the same at a start for snapshots with no clone | Every mirror that was down during a deletion would return with thousands of damaged blocks |

**Cost.** One walk through the dropped snapshot at such a start, and only if an older one has a clone. The clone's blocks are lost though the disk had their bytes. At first it also caused [a false warning](4244-a-missed-fold-blamed-a-sound-disk.md).

**Tests.** `tests/cases/snapshots/accepted_loss_shows_a_clone_later_blocks.py`, also with `tiers`, and `a_returning_copy_that_missed_a_fold_is_mended.py` beside it. The simulator has no `map.known` at a start, so it does not run this.

**Left.** The disk cannot tell if `blocks` alone was put back, into a directory that has heard of the deletion. The first script shows that with `store`, which is expected to fail.
By the code, neither can a mirror that heard of the deletion before the clone was made, and has not been resynced since. [4044](4044-a-fold-without-a-mirror-cost-a-clone.md) covers a clone that is older.
