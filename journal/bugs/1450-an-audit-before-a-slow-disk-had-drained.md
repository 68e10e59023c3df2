# 1450: the simulator audited before a slow disk had drained

**Found by** seed 10000021124, one of [three](1310-three-seeds-of-failing-disks.md). The last audit said that the mirrors of shard 0 differ. It is a fault of the check, and nothing was lost.

**How it showed.** Both disks had the same position, receipts, blocks and versions. One was marked incomplete, as it was in a resync, and the map had it out of sync.

**Cause.** The simulated disk fixes a read's end when the read begins. So a fault outlasted its repair:

| second | |
|---|---|
| 1.8 | Server 0's disk slows to 33 reads a second. About 200 reads queue. |
| 2.5 | The fault ends for new reads. |
| 5.0 | Every fault counts as repaired, and the cluster is healthy. The audit's 10 s begin, and it waits for the queued reads. |
| 7.2 | The disk still does 33 reads a second, against its partner's 7,000. It is rightly put out for 5 s. |
| 8.1 | The queue is empty. |
| 13.8 | The resync begins, and waits for the server's probation. |
| 15.1 | The audit gives up. |

A cluster has 30 s to become healthy, and then 10 s to be exact. This run's return to health fell into the shorter time.

**Fix.** After a repair, health counts only once every disk has ended the reads that were queued then. The 30 s start as before, and the audit is unchanged, so the check asks for more than it did.
We did not speed the queued reads up, as that would have shortened the fault.

**Test.** The seed is in `REGRESSIONS`. The server comes back, and its disk ends complete and equal to its partner's.
