# A coordinator's log outgrew its spares

**Shown by** reading the fix of [303](303-the-last-bytes-of-a-disk.md). A test then grew a log to 1.25 MiB, and its spares still had 512 KiB.
Had the disk filled then, and another program drained the reserve, the coordinator would have waited for room.

**Cause.** The spares were sized only when the log was replaced, which is every 1,024 entries, however large those are.

**Fix.** An append that takes the log past a power of two lengthens them too. `the_spares_grow_with_the_log` shows it.

**Cost.** That append writes and syncs the spares' zeros first. A log that more than doubles while the disk is full can still outgrow them, and then waits for room.

Found by: a tester of the fix.
