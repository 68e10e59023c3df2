# 1644: after a restore that forgot a promotion, a round overwrote the promoted volume

**Found by** reading what a restore keeps when no server has a `map.known`, and then staging it. No release has replicas.

**How it showed.** The coordinators' backup was from before the promotion, so the volume came back as a replica. The old source's next round then exited 0, and left nothing of what had been written since the promotion.

**Cause.** After any restore of the replica's cluster, a round sent everything. And `promote --salvage` would have cut the volume back to the size of a moment that no disk had any more.

**Fix.** If the cluster has been restored and the replica's moment is doubtful or gone, a round needs `--full`. A salvage leaves the volume as it is if no shard has the snapshot's cut.

**Limit.** A backup from before the end of the first round has no moment to go by. That was [1750](1750-a-restore-forgot-a-first-round.md).

**Tests.** `snapshots::without_their_records_no_round_overwrites_what_may_have_been_promoted`, in `tests/history`. With `map.known` the promotion had always been kept, which the test beside it shows.
