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

**Left.** A disk that has shown no error is trusted, and so is one that spoils under three quarters of its blocks, whenever its last trial was good.
