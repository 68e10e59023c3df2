# A disk tier that lost writes kept its server from starting

**Shown by** a disk behind flash that dropped one block of a round just before a power cut, or dropped all writes for 3 s before a restart.
The server refused to start, though flash still had every block that the disk lacked.

**Cause.** Flash took the disk's new stamp for granted once its commit had been flushed. That commit was unsealed, so one lost block made a start drop it.
And only blocks were read back, never the head and pages that name them.

**Fix.** A commit is now [sealed](102-seal-before-acknowledging.md) before it counts. Every commit reads its new pages back, and on the disk tier its head too. A page that is
missing is kept in memory and written again before the next commit. Meanwhile the disk tier repeats the last head that came back whole, and reuses no slot that the last head it saw needs.
A round ends, and the next begins, only once all has come back. So the disk is always at one of the stamps that flash holds.

After 32 commits the page's own slots may be to blame. If heads come back while the page does not, a compaction replaces it.
On flash, a crash before that ends costs a salvage and a resync, as any page that is bad in both copies does.

**Tests.** `a_disk_tier_that_loses_writes_for_a_while_starts_with_every_block_at_any_moment` and `a_page_whose_slots_take_no_write_is_replaced_by_a_compaction`.

**Tried against it.** Two things broke the first fix, which wrote no head at all while a page was missing.

| fault | what happened | fix | test |
|---|---|---|---|
| A power cut tears the first commit after an outage. | There was no head before it to fall back to, so the store was salvaged. | The lost head is written again, and read back, before the next. | `a_power_cut_just_as_a_disk_tier_takes_writes_again_needs_no_salvage` |
| Both slots of a page take no write. | After 32 commits heads named that page, so a crash forced a salvage. | The older head stands in until the compaction is through. | `a_disk_tier_with_a_page_that_it_never_takes_needs_no_salvage_at_any_moment` |

`a_disk_tier_whose_reads_and_writes_fail_at_random_starts_with_every_block` mixes lost writes, failed reads and cuts. It passed 60 seeds, and six longer ones with compactions. It keeps two.

**A disk that answers the read-back from a cache**, and loses that with the power, was still refused at the start.

Starting such a server with every shard incomplete was tried (e1c216f), and undone. An older disk that is mounted by mistake looks the same, and flash moved its only copies there:
with the right disk back, 913 and 1,502 of 2,048 blocks were wrong in two runs on a lone server. Holding flash back until a resync began (199536b) helped only until some shard resynced.

Now each shard is held back by itself. Flash notes its stamps for each complete shard, and moves none of its blocks up or down until a mark begins its resync. The right disk makes the others
complete again, so a mistake costs no more than when it was refused. A blank disk is still refused, as that is a missing mount, and a start would refill the wrong file system.
The tests are `a_disk_tier_that_loses_its_cache_after_the_read_back_starts_with_what_it_still_has`, `an_older_disk_that_is_mounted_by_mistake_costs_only_the_shards_that_were_resynced_on_it`
and `a_shard_that_was_held_back_leaves_flash_again_once_it_is_resynced`.

**Not taken.** Accepting any stamp between two. A flash tier that was set back would then pass for current.

**Cost.** One read for each page of the journal, and one for each commit of a disk tier. Two more kinds of stamp. Held blocks do not count towards `flash_cache`, so flash may hold twice that for a while.

Found by: a test with one bad disk under real servers. The remainder, by an attempt to break the fix.
