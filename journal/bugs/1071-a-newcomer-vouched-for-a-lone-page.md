# 1071: a third server vouched for a page that the mirror could have refuted

**Found by** reading [115's rules](115-upgrades-refuse.md), and staged in the simulator. It was not run on real processes.

**How it showed.** 0.2.0 was stopped during a move. After the upgrade the mirror was down, or its copies were rotten. The primary's blocks that the newcomer had yet to get were served and confirmed
with no comparison. A wrong page with a private seed would have passed, though the shard had been in sync.

**Cause.** One holder's `Missed` was taken for proof that a write never had a second copy.

**Fix.** A server notes each shard's partner in `blocks.partners` when it is converted, and only that pair's word counts. One that has no such note must hear it from every other holder. The guard is `OnlyPartnerVouches`.

**What failed.** At first every holder always had to say so. But a new disk answers like a replaced one, so after a move that was called off, writes that the mirror had missed needed `recover`: 5 of 24,000 seeds.

**Tests.** `a_newcomer_that_had_yet_to_get_a_block_does_not_vouch_for_it` and `and_the_mirror_itself_after_a_move_that_was_called_off`.
The simulator's checker had made the same mistake: in seed 2114 it demanded that such a page be served beside a rotten mirror. It now demands that only if one of the pair had missed the write.

**Cost.** A write that the mirror had missed needs `recover`, if neither the copy's holder nor a present server has the note, and some holder is new. Stores that 0.3.0 or 0.4.0 converted have none.

**Left.** A server without the note cannot ask a holder that an accepted loss or a `restore` has taken off the shard's list.

## The fix brought a form of 812 back

**Found by** a second reading of the fix, and staged in the simulator. It was not run on real processes.

The mirror was down under 0.2.0, and both servers were drained before it returned. No disk had a fault, yet its missed writes [stayed barred](812-a-lone-copy-was-barred-for-good.md).
Only the two new disks searched for them, and neither had a note.

An offer of an unconfirmed copy now carries its sender's note, in a field of version 6. So whoever searches decides as the copy's holder would.
`also_if_both_servers_of_that_time_have_left` fails without that. `also_if_that_server_is_to_lead` passed before too.

## Four seeds in which the block must stay barred

| seed | what became of the other copy |
|---|---|
| 4000000213, 4000000380 and 5000000492, at 0aa68209 | Just before the conversion, one of the pair got an old disk without the shard, lost its files, or got an empty disk. Only a third server had missed the write. To take its word is this very bug. |
| 2000005048 | One of the pair had lost the block with its index before the conversion, and the other's copy rotted after it. A third server has the one that is left. |

In each, a fault took the copy that could have refuted the last one, and [115's rule](115-upgrades-refuse.md) bars such a page until `recover`.
The checker now demands a lone page if one of the old pair missed the write, and the other has the intact copy or missed it too.

## A salvaged mirror vouched too

**Found by** a test of the store at 77e02035. A converted mirror lost a journal page before the comparison, and 33 of the primary's 128 wrong pages were served.

**Cause.** A salvage forgets blocks or sets them back, and the mirror then said that it had missed them.

**Fix.** A salvage, or tiers that do not match, leave the empty file `blocks.salvaged` before the store forgets it. Such a disk never says so again.
At first that file kept a start from succeeding on a full XFS. It now draws on the directory's reserve, which stuck/salvage_on_a_full_disk.py checks.

**Test.** `nor_is_one_read_on_the_word_of_a_mirror_that_a_salvage_has_made_forget_it`.

**Cost.** A new file, which earlier releases ignore and never wrote. Writes that such a mirror had truly missed need `recover`, as beside a replaced disk.

**Left,** by reading, and not staged. A salvage by 0.3.0 or 0.4.0 left no trace, so such a mirror still vouches. [The open bugs](README.md) have that under 115.
