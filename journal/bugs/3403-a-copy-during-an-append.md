# 3403: a coordinator missed a backup that was copied over its log during an append

**Found by** a review of 0.6.0's tests, which asked why one of them hung.

**How it showed.** A backup was copied over a running coordinator's `map.log` just before its next append. The coordinator ran on, and the file had a hole where records had been.
Its next start would take the hole for a torn tail, and catch up from the others. If all three were hit, the map would go back.

**Cause.** The file was checked only before an append, and only by its length unless it was a spare. The append itself gave the file that length again.

**Fix.** The last 64 bytes of the records are always compared, and again after each append, from 64 bytes before it.

**Test.** tests/cases/failover/coordinator_misses_a_backup_copied_during_an_append.py.

**Cost.** Two short reads from the page cache for each append. No read or write of a block waits for that log.

**Left.** A copy that is just as long and ends in the same 64 bytes is the same log.
