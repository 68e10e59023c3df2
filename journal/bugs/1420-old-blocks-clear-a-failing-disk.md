# 1420: old blocks clear a disk that gives no new one back

**Found by** the simulator's seed 10000025094, one of [three](1310-three-seeds-of-failing-disks.md): "s2 takes a write of shard 7 alone, though it fails every read".

**How it showed.** A disk read its old blocks, and none that it was given from then on. It counted as failing, and took no write without a mirror. Two seconds later it resynced a mirror, counted as sound, and took one.
Nothing was lost: that write was read back, and would have waited for a mirror unacknowledged. But it was ordered, so reads of its block and the shard's later writes would have waited with it, and the disk was written to again at every tick.

**Cause.** Each kind of read has its own record, and only good reads of the kind that failed end a verdict. But a new block that a caller reads counts as a stored one. Callers' reads of one such block made the verdict, so the resync's reads of old blocks ended it.
The record of read-backs had only failures, but under the 24 that make a verdict, since a failing disk gets one trial write a second.

**Fix.** A disk that fails goes on failing for as long as its last read-back has failed. Its trial writes go on, so a disk that has healed is cleared within a second. The check is unchanged.

We first took the failed reads for those of an acknowledged lone write, which would have been a loss. They were of the version before, which both disks had stored before the fault.

**Tests.** `old_blocks_do_not_clear_a_disk_whose_last_read_back_failed`, and the seed among the simulator's regressions. 1,500 more seeds of failing disks pass.
