# 909: with many shards in a lane, a failover stopped the survivor too

**Found by** a review of a2ec272c, with `many_shards_no_failover.py`.

**How it showed.** With 4,096 shards on two servers of one lane, most calls timed out after a kill. Now none fails, and from 5 s on the longest takes 0.4 s.

**Cause.** A node sends a `Witness` for each shard, and each had the lane review all its shards. So did the end of each session.

**Fix.** Both have only their own shard reviewed.

**Test.** The script, in CI. **Cost:** none known.

**Left.** A heartbeat, a hello or a tick still reviews every active shard. The cases with 32 nodes or 8,192 shards were not rerun.
