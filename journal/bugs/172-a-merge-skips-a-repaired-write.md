# 172: a merge left out a write that had once been torn

**How it showed.** In the simulator, a mirror tore a write, got it back from the primary, and stopped. The primary then lost its index. After `accept-loss` the block was unwritten, though the mirror had it.

**Cause.** A store goes on listing a write as torn after a repair, as the version stays. The source of a merge offered the version before in its place, or nothing once that had been freed.

**Fix.** A source, a survey and an heir count a write as torn only while it is not known to have committed, or its block is a hole. A store with an earlier release's writes in doubt still counts them all in a merge.

**Test.** `the_heir_takes_a_write_that_was_once_torn_on_its_partner_and_has_been_repaired`.

**Cost.** Each page of a merge lists the shard's uncommitted writes. A torn write that committed and was never repaired now fails its reads after a merge, and no longer gives way to an older version.

Found by: reading the code for [197](197-restore-buries-blocks-under-spoiled-writes.md).
