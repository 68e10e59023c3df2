# A disk tier that lost writes kept its server from starting

**Shown by** a disk behind flash that dropped one block of a round just before a power cut, or dropped all writes for 3 s before a restart.
The server refused to start, though flash still had every block that the disk lacked.

**Cause.** Flash took the disk's new stamp for granted once its commit had been flushed. That commit was unsealed, so one lost block made a start drop it.
And only blocks were read back, never the head and pages that name them.

**Fix.** A commit is now [sealed](102-seal-before-acknowledging.md) before it counts. Every commit reads its new pages back, and on the disk tier its head too. A page that is
missing is kept in memory and written again before the next commit. The disk tier writes no head meanwhile, and reuses no slot that the last head it saw needs.
A round ends, and the next begins, only once all has come back. So the disk is always at one of the stamps that flash holds.

After 32 commits the page's own slots may be to blame. Heads are written again, and if they come back while the page does not, a compaction replaces it.
A crash before that ends still costs a salvage, and a resync from the mirror.

**Tests.** `a_disk_tier_that_loses_writes_for_a_while_starts_with_every_block_at_any_moment` and `a_page_whose_slots_take_no_write_is_replaced_by_a_compaction`.

**Not taken.** Accepting any stamp between two. A flash tier that was set back would then pass for current.

**Cost.** One read for each page of the journal, and one for each commit of a disk tier. No format changes.
