# A coordinator's log outgrew its spares

**Shown by** reading the fix of [303](303-the-last-bytes-of-a-disk.md). A test then grew a log to 1.25 MiB, and its spares still had 512 KiB.
Had the disk filled then, and another program drained the reserve, the coordinator would have waited for room.

**Cause.** The spares were sized only when the log was replaced, which is every 1,024 entries, however large those are.

**Fix.** Every append lengthens them if they are short. `the_spares_grow_with_the_log` shows it. At first only an append that passed a power of two did, so spares that
a full disk had left short stayed so once there was room: `spares_that_a_full_disk_left_short_grow_with_the_next_record`.

**Cost.** An append looks at both lengths, and writes and syncs any missing zeros. While they are short on a full disk, each append has that one more sync. A log that more than doubles while the disk is full can still outgrow them, and then waits for room.

Found by: a separate check of the fix.
