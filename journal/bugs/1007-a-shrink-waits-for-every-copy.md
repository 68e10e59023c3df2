# 1007: a volume that was regrown before an accepted loss had old data

**Found by** a test of [809](809-a-shrink-among-the-lost-writes.md)'s fix, tests/cases/loss/volume_regrown_before_an_accepted_loss.py.

**How it showed.** A volume was shrunk and grown with a mirror down, and the survivor's loss was accepted. All 896 blocks that it had gained held what the shrink had cut off.

**Cause.** The map called the shrink finished while only one disk had its discards. Once the volume had grown, nothing could tell the other disk's blocks from ones that were written later.

**Fix.** The map ends a shrink only while no shard may have an old copy: each has its mirror, and none has a newcomer or a former holder. Until then the volume has its new size, and cannot grow.
A grow ends a shrink that waited only for that. The sweep of 809 discards under the same condition, or a second loss would undo it.

| option | why it lost |
|---|---|
| The map keeps each shrink's size and every shard's floor, and an heir discards by those | It needs no wait. But it is a list of floors for each shrink, for good, which heirs and `restore` would have to be sent. |
| Refuse any grow over discarded blocks while a mirror is out | A volume that was shrunk a year ago could not be grown in an outage. |

Neither was built.

**Tests.** `a_volume_grows_only_once_the_mirror_that_missed_its_shrink_is_back`, `a_shrink_ends_only_while_every_shard_has_its_mirror`, and the case.

The case read a backup as if it were a raw image, so it failed with its control too. It now gives `--raw`, and shows the bug only without the fix.

**Cost.** A volume that is shrunk beside a missing mirror or a move cannot grow until that is over. `status` says `shrink-unfinished` until the next `resize`.

**Left.** If every disk that had the discards is gone, and the shard goes on from a backup of a disk from before the shrink, its blocks are those of that backup. Coordinators of 0.4.0 do not make the check.
