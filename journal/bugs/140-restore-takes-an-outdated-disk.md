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

**A disk that no other had seen further than** still passed for the latest. A cluster that stopped when the copy was made leaves the same backup and disks, so only something outside them can tell.
A server now notes the map's floors on its host, beside [the writes that had no witness](103-a-witness-for-every-commit.md#a-note-on-each-host). A survey reads both notes, and the plan takes them as it would a later backup's floors.
A floor follows the disks, so no crash leaves a note ahead of them. The survey also looks in the package's place, since a shell may [lack the units' variable](374-a-restore-missed-the-rescued-map.md), and the plan names each server that had no note.

| option | why it lost |
|---|---|
| a lane notes each commit | a hung root disk would stop every write |
| a start reads the floors' note too | the map has the same floors, and a map that was set back has its own guards |
| keep the highest floor ever noted | an accepted loss lowers it, and so does a cluster that is put back whole on purpose |
| believe a note of any path | a copy of the cluster on the same host would be held to the original's writes |

`a_plan_names_a_lone_disk_that_was_set_back_to_after_the_backup` was the expected failure, and `a_plan_names_a_pairs_disks_that_lack_a_write_of_an_outage` is new. Both first plan from the true disks, with no risk.
Three servers kept their notes in the package's place, and were killed six times under load, three of them in an outage. Surveys without the variable named no risk each time, and 24 shards for older copies.

It costs a thread, a file, and at most ten writes a second to the page cache for each busy shard, which was not timed. A spoiled write that the note shows as acknowledged is no longer undone, and needs `recover`, as with a current backup.

**What no plan can know.** The note may be no later than the copy. Its host may be another, or went back too, or lost power before the note was written out, or died within 100 ms of the shard's first write since the copy.
Or it may be of another directory: the copy is surveyed at another path, or is from before an earlier restore. A copy of the cluster looks the same, and must pass.
In the first kind, a cluster that stopped at the copy leaves the same backup, disks and notes, and there the plan is right. A note that is synced before each acknowledgement would cover the power cut and the 100 ms,
but every write would then depend on the root disk, and another host would still know nothing. Only naming every shard would cover all.

**So a restore always asks** (74803002). At first the plan only said that it had not checked this, and two tests were expected to fail. A plan that needs no flag reads as a proof, and none can be given.
It now needs `--accept-data-loss` every time, and promises the newest state that the surveyed disks hold. Without the flag it prints what it can show, which now includes the servers whose disks are behind.

| option | why it lost |
|---|---|
| more notes, or synced ones | each narrows the case, and another host still knows nothing |
| delete the host's note | it is the only thing that names a snapshot that was mounted by mistake, while the true disk still exists |
| merge every shard | it brings back [dropped writes](127-a-merge-revives-dropped-writes.md) where every disk is the latest |

It costs scripts a flag, and they can no longer tell a named risk by the exit status. `--json` has the risks.
Tests: `a_restore_asks_though_it_can_name_no_older_disk_and_gives_what_that_holds` and `a_restore_asks_before_it_takes_an_older_disk_that_is_surveyed_at_another_path`.

**Tried against it.** With a disk tier and an outdated mirror, either tier was set back, emptied or lost a page. The plan named the shards each time, except that a survey refuses an empty disk tier. With its flash gone,
though, a disk tier showed no shard, since the shards' states are on flash, and the restore put all 1,024 blocks back to the mirror's. A survey now lists every shard that has blocks, and an incomplete
copy is as far on as its newest block. Such a server still counts as missing, and needs `--no-disk-is-a-copy` if nothing says when it ran. Test:
`a_restore_keeps_the_blocks_of_a_disk_tier_whose_flash_is_gone`.

Two more held, and are now tests: `a_plan_names_disks_that_lack_only_the_last_write_before_the_backup`, and `every_block_of_every_archive_reads_back_after_a_restore` for what earlier releases stored.

Found by: the review of 317d1f6.
