# 198: after a restore that merged, healthy shards said `disk-behind`

**How it showed.** A node read merged blocks, and a server restarted. 7 of 16 shards refused until `accept-loss`. Nothing was lost.

**Cause.** Merged blocks keep their versions, which lie past the leader's position, and so in [the gap](196-a-node-was-not-believed-late.md) that its term's mark records.
`accept-loss` exempts those by `loss_accepted_below`. A restore with a complete leader did not.

**Fix.** A restore that merges, or goes on from a disk that is behind, sets that bound too. It still keeps the leader's position as the floor.
That would hide a loss that a disk knows of, so the survey reports one, and the plan names it as a risk.

The other ways in which a version comes from another disk:

| way | why no node's report is taken for a loss |
|---|---|
| `accept-loss`, with a partner, a newcomer or former holders | it takes only versions below the bound that it sets |
| a merge that is repeated | the heir's term orders nothing before its first floor, which ends the merging |
| a restore from a map that is older than such a merge | it could be. The survey now reports the last stored version in a gap, and the bound goes past it |
| a resync or a move | the primary's gaps and position come with the blocks |
| a repair, also from a former holder | it fetches the version that the disk already lists |
| `recover` | it writes the bytes under a new version |

**Tests.** `a_node_that_has_read_merged_blocks_stops_no_shard_at_the_next_change_of_primary` with real processes, `no_merged_version_passes_for_a_lost_one` and `a_loss_that_a_disk_knows_of_is_accepted_only_as_a_risk`.
Without the bound, the last two fail. The first of them also fails if the survey's merged version is ignored, and the other if its known loss is.
The simulator now fails any run in which a block's latest version lies in a gap of an in-sync disk, and above the bound.

**Cost.** The leader of such a shard reads its disk again in full, as after `accept-loss`.

Found by: a separate check of the fix of 196.
