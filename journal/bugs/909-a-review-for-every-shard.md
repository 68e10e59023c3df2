# 909: with many shards in a lane, a failover stopped the survivor too

**Found by** a review of a2ec272c, with `many_shards_no_failover.py`.

**How it showed.** With 4,096 shards on two servers of one lane, most calls timed out after a kill. Now none fails, and from 5 s on the longest takes 0.4 s.

**Cause.** A node sends a `Witness` for each shard, and each had the lane review all its shards. So did the end of each session.

**Fix.** Both have only their own shard reviewed.

**Cost:** none known.

**Still open.** The failover held in both runs that got that far. But in 2 of 5 starts the new cluster did not settle, within 30 s and within 120 s, on a debug build and a busy host.
Each shard that changes its members or ends a resync calls `beat_now`, and that heartbeat lists every unsettled shard and has both ends review them all. The servers then fall silent, and put each other out.
Heartbeats should be sent once for a batch of events, but still before any message that rests on a new entry. So the script stays an expected failure, and often passes.
