# 140, 141, 145: a restore went on from one disk, and erased the other's newer blocks

**How it showed.** A disk that had lost one journal page was overwritten by a long outdated mirror: 2,048 of 2,048 blocks went back,
half of them in shards that the plan never named. When both disks had lost a page, blocks that one still had became zeros.

**Cause.** The plan let the best complete disk lead and never merged. It took another disk for proof of later writes only if that
had a later term, but a mirror drops out and is refilled within a term.

**Fix.** Any later position of an incomplete disk counts. Its term does not: a first fix compared that too, and a test showed that a lost page can take the term with it. So does the shard's last known entry, from the servers' `map.known`: its floor, and an
in-sync set of which no complete copy is left. A shard that is behind awaits a merge, as after `accept-loss`, and every other
holder is listed as a source. A disk with a torn write lets its partner lead and merge, as a merge takes no torn write.
The shards of a missing server are named as well.

**Tests.** `an_outdated_mirror_takes_the_newer_blocks_of_a_disk_that_lost_a_page`, `two_disks_that_each_lost_a_page_are_merged`,
`a_plan_names_a_disk_that_was_set_back_beside_a_later_incomplete_one` and `a_plan_names_the_shards_of_a_lone_disk_that_was_replaced_and_has_run`.
`tests/history/random_restores.rs` checks restores against a model, on real processes: random failovers, cold starts, new servers and changes to volumes,
and then each disk whole, damaged, emptied, set back or left out. The model at first believed a disk's index, and seed 133 failed on a block that a lost page
had left listed in a reused slot. It now reads the bytes too.

**Cost.** A shard that merges waits for its other holders. A crash during a resync can make the plan ask for `--accept-data-loss`, for a write
that only the newcomer had and nobody was told of.

**What no plan can know.** A lone disk that was set back, if no other server has seen the map since, looks like one that stopped then. No fix exists: a cluster that did stop then leaves the same backup and the same
disks, byte for byte, and there the plan is right. Only naming every shard that had one copy would cover both.

That holds for the backup and the disks. A note outside the data directory, like [that of a pair in an outage](103-a-witness-for-every-commit.md#a-note-on-each-host), could expose a copy that is surveyed on its own host.
It would have to be written at every commit, and was not built.

The plan now says that it has not checked this. `a_plan_names_a_lone_disk_that_was_set_back_to_after_the_backup` shows it, as an expected failure.

**Tried against it.** With a disk tier and an outdated mirror, either tier was set back, emptied or lost a page. The plan named the shards each time, except that a survey refuses an empty disk tier. With its flash gone,
though, a disk tier showed no shard, since the shards' states are on flash, and the restore put all 1,024 blocks back to the mirror's. A survey now lists every shard that has blocks, and an incomplete
copy is as far on as its newest block. Such a server still counts as missing, and needs `--no-disk-is-a-copy` if nothing says when it ran. Test:
`a_restore_keeps_the_blocks_of_a_disk_tier_whose_flash_is_gone`.

Two more held, and are now tests: `a_plan_names_disks_that_lack_only_the_last_write_before_the_backup`, and `every_block_of_every_archive_reads_back_after_a_restore` for what earlier releases stored.

Found by: the review of 317d1f6.
