# 342: a server with new flash never started beside its disk tier

**How it showed.** The flash of a stopped server was replaced, and `disk/` was kept. It exited at every start, and blamed the coordinators' map. Its shards stayed on one copy,
and if it had led alone, `accept-loss` was out of reach.

**Cause.** Only flash recorded the epoch. Without it the server took itself not to have run in this epoch, so a volume that was made in it looked like one that the map had lost.

**Fix.** The disk tier's `identity.toml` notes the epoch too. It counts only beside flash that has no mark and no shard, so it cannot vouch for a copy's flash.

**Test.** `a_disk_tier_with_a_volume_of_this_epoch_starts_beside_new_flash`.

**Cost.** One small write to the disk tier in each epoch.

Found by: a separate check of the operator's tools.
