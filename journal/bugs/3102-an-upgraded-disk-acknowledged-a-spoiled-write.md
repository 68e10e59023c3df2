# 3102: before the finalize, a disk with data of 0.4.0 acknowledged a spoiled write

**Found by** an independent test of the fix of [1290](1290-a-deleted-volume-hid-a-spoiled-write.md).

**How it showed.** As 1290, in a cluster that was still in version 5. The retry was acknowledged, and the block then failed its reads.

**Cause.** Any store with blocks in such a directory counted as one that may have the barriers of 0.3.0. So a deleted volume's gap in the versions passed for those.

**Fix.** A start looks whether any write in doubt has such a gap behind it. If none has, the store has no barriers and can get none, and `blocks.no-barriers` notes that for later starts.
The note is dropped if a release before 0.5.0 has opened the store last, as that may be a backup.

**Cost.** One empty file, which earlier releases ignore.

**Test.** `tests/cases/recovery/upgraded_disk_acknowledges_a_spoiled_write.py`.

**Left.** If the very first start of this release finds a gap, nothing can tell who left it. The write may have been acknowledged, so it stays.
