# 1029: a restart clears a disk that spoils new blocks

**Found by** the test of [1009's fix](1009-a-failing-disk-passes-for-sound.md). Its script was lost, and case loss/restart_clears_a_disk_that_spoils_writes.py stages it again.

**Shown by** a disk that spoiled every block that it was given, and read its old ones well. After a restart of its server, and a stop of its partner, it acknowledged 32 of 32 writes alone. 25 were lost.

**Cause.** Only the count that makes a disk suspect outlasts a restart. Good reads of 128 old blocks then ended the trial, and no new block was ever tried.
By the same mistake, a lone disk that failed a new block was tried only with old ones, unless a write came just then.

**Fix.** A suspect disk is trusted with new blocks only while its last one came back, and at least 9 of its last 32 since the start. Until then it orders no write alone and drops no partner.
The first write that a lane is given starts those trials, which go ahead of callers' reads. And every failed read is followed by one.

**Tests.** `a_restart_does_not_clear_a_disk_that_fails_its_new_blocks` and `one_error_shows_that_a_lone_disk_fails_its_new_blocks` fail without the fix. The case now acknowledges 0 of 32.

**What lost,** on paper. Storing the verdict trusts the failing disk with it. One good trial would clear a disk that spoils nine blocks in ten, one time in ten.

**Cost.** After a start, each lane of a suspect disk writes nine spare blocks, one a tick at most. Writes that have no mirror wait for them.

## A disk that spoils only some blocks

Trials still cleared a disk that spoils under three quarters. Case loss/lone_suspect_disk_spoils_some_writes.py spoils one write in three, and 40 of 256 acknowledged blocks were lost.

**Fix.** A suspect disk with no mirror turns each write away, puts its bytes in a spare place and reads them back, as for a repair. The next attempt takes that very place, so the protocol is unchanged. The case now loses none of 256.

**Tests.** `a_suspect_disk_that_loses_some_of_its_writes_loses_none_that_it_took_alone` fails without the guard. `a_write_takes_the_place_that_was_kept_for_it_and_others_are_freed` covers the store.
Three tests of older guards now switch this one off too, as it saves their writes.

**What lost,** on paper. Stricter trials are still only a sample. Reading a block back after it is ordered cannot replace it once a later write of it is staged. Writing a commit again in place never gets past a bad sector.

**Cost.** Such a write takes two syncs, a read and two round trips. A node's queued writes of one block no longer share a commit. In a later test, one run each on a busy host, they fell from 11,100 to 112 a second,
and the last of 512 waited 5.2 s. Contended conditional writes ran at 50 to 60%, and scattered writes were no slower.

## Conflicts used the places up

A record of calls at 77e02035 found that a write which then met a conflict kept its place for 5 s. Eight contending nodes filled a lane's 1,024, and another's plain writes took up to 4.0 s.
Once half are taken, a place is now kept for only half a second, and the longest took 0.1 s. The test is `places_are_freed_early_only_when_they_run_short`.
The cost is that a node which is further away than that must then try again.

## A disk's first fault, and the writes under way

**Found by** a test of the fixes above, which trusted a disk that was not yet suspect, and the writes that were already ordered when the mirror failed.

**Shown by** loss/lone_disk_begins_to_spoil_writes.py: an acknowledged block could not be read. With a lasting fault, 23 of 32 were lost.

**Cause.** Whether to read a write back was decided by the disk's past, and only when the write was ordered.

**Fix.** Every write that ends up on one disk is [read back inside a commit](../reading-writes-back.md) before it counts as stored. That replaces the trials and spare places above.

**Tests.** The simulator's `only_copies` has a scenario that fails without each of `LoneWriteIsReadBack`, `WritesUnderWayAreReadBack`, `InheritedIsReadBack` and `SuspectDiskReadsBack`, and every run checks that no lost write commits alone.
The store's are in `new_blocks`. On real processes, loss/lone_disk_spoils_every_write.py has a lasting fault with each way on.

### Left open

A device that answers the read from its cache is not caught.
