# 1300: searches for lost blocks starved resyncs under `resync_rate`

**Found by** the simulator's seed 9000004490, at cf2b56c1. It had failed before, and a change of timing had hidden it ([897](897-seeds-that-do-not-become-healthy.md)).

**Shown by** a cluster that was not healthy 30 s after its faults. A migration, an emptied disk and failing reads had left most of 200 blocks lost, and the limit was 100 blocks a second.
In those 30 s the servers sent 26,000 requests for lost blocks. A resync of about 50 blocks took 3.6 s, with pauses of over a second, and the last of four ended after 14 s. Four moves had to follow.

**Cause.** The walk through a disk's damaged blocks drew on the same ceiling as resyncs and checks. It took each block as it accrued, while a resync waits for four and then for its turn.
So a resync ran only between two walks. Lost blocks stay on the list, and each change of the map ends the pause between walks. The shard had one copy all that time.

**Options.**

| option | why not |
|---|---|
| The walk yields to resyncs | A limited resync can take hours, in which no damaged block would get its second copy back. |
| Charge only searches that bring bytes | Fruitless ones read up to three disks three times, and would have no limit. |
| Make the walk a task with turns | Fair, but a resync would still lose half of its rate to blocks that never come, and tasks are part of the status message. |

**Fix.** The walk has a ceiling of its own, as rereading has. A server that does both may now send at the rate and ask at the rate.

With only that change to cf2b56c1, the seed's four resyncs end after 2.5 s, and its last move after 5.6 s instead of 26. The change also moves the timing of its faults a little.

**Test.** `asking_for_lost_blocks_holds_up_no_resync` has a limit of 6 s, and takes 19.4 s without the fix. The seed is kept. It was not staged on real processes.
