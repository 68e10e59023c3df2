# 1071: a third server vouched for a page that the mirror could have refuted

**Found by** reading [115's rules](115-upgrades-refuse.md), and staged in the simulator. It was not run on real processes.

**How it showed.** 0.2.0 was stopped during a move. After the upgrade the mirror was down, or its copies were rotten. The primary's blocks that the newcomer had yet to get were served and confirmed
with no comparison. A wrong page with a private seed would have passed, though the shard had been in sync.

**Cause.** One holder's `Missed` was taken for proof that a write never had a second copy.

**Fix.** A server notes each shard's partner in `blocks.partners` when it is converted, and only that pair's word counts. One that has no such note must hear it from every other holder. The guard is `OnlyPartnerVouches`.

**What failed.** At first every holder always had to say so. But a new disk answers like a replaced one, so after a move that was called off, writes that the mirror had missed needed `recover`: 5 of 24,000 seeds.

**Tests.** `a_newcomer_that_had_yet_to_get_a_block_does_not_vouch_for_it` and `and_the_mirror_itself_after_a_move_that_was_called_off`.
The simulator's checker had made the same mistake: in seed 2114 it demanded that such a page be served beside a rotten mirror. It now demands that only if one of the pair had missed the write.

**Cost.** A write that the mirror had missed needs `recover`, if neither present server has the note and some holder is new. Stores that 0.3.0 or 0.4.0 converted have none.

**Left.** A server without the note cannot ask a holder that an accepted loss or a `restore` has taken off the shard's list.
