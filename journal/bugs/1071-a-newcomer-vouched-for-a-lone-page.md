# 1071: a third server vouched for a page that the mirror could have refuted

**Found by** reading [115's rules](115-upgrades-refuse.md), and staged in the simulator. It was not run on real processes.

**How it showed.** 0.2.0 was stopped during a move. After the upgrade the mirror was down, or its copies were rotten. The primary's blocks that the newcomer had yet to get were served and confirmed
with no comparison. A wrong page with a private seed would have passed, though the shard had been in sync.

**Cause.** One holder's `Missed` was taken for proof that a write never had a second copy.

**Fix.** Every other holder must say so, and no move may be under way, as not all can be asked then. The guard is `EveryHolderMissedIt`.

**Test.** `a_newcomer_that_had_yet_to_get_a_block_does_not_vouch_for_it`. The simulator's checker had made the same mistake: in seed 2114 it demanded that such a page be served beside a rotten mirror.
It now goes by whether two disks ever had the block.

**Cost.** A write that the mirror had missed is not read until a move ends. It needs `recover` if two new servers have held the shard before that mirror is back, as a new disk answers like a rotten or replaced one.

**Left.** A holder that an accepted loss has taken off the shard's list is not asked. Nor can a mirror with an empty disk tell that it once had the block, so it believes a newcomer whose move was called off.
