# 1291: one older copy kept `recover` from releasing any block

**Found by** upgrades from a real 0.2.0 that was degraded, with 3% of each disk's blocks rotten.

**How it showed.** Hundreds of sound blocks [waited for `recover`](115-crcs-that-repeat.md), and one had no sound copy of its last version. The documented command changed nothing, for either server.
Its message pointed to `upgrade finalize`, after which the same command would also have put the older copy back.

**Cause.** A cluster that is not finalized [sets nothing aside](1096-recover-believes-a-cleared-disk.md), so it restores no older version. The command refused all its blocks if any one was such.

**Fix.** It leaves those, names them, and restores the others.

**Test.** `a_block_that_has_only_an_older_copy_keeps_recover_from_releasing_no_other`.
