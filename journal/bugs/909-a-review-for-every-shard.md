# 909: with many shards in a lane, a failover stopped the survivor too

**Found by** a review of a2ec272c, with `many_shards_no_failover.py`.

**How it showed.** With 4,096 shards on two servers of one lane, most calls timed out after a kill. Now none fails, and from 5 s on the longest takes 0.4 s.

**Cause.** A node sends a `Witness` for each shard, and each had the lane review all its shards. So did the end of each session.

**Fix.** Both have only their own shard reviewed.

**Cost:** none known.

## Forming the pairs

In 2 of 5 starts the new cluster still did not settle. Each shard that ended a resync had a heartbeat sent, which lists every unsettled shard and has both ends review them all. The servers fell silent, and put each other out.

**Fix.** A partner's messages about single shards make a **run**. Heartbeats and the review wait for its end: for any other event, or the end of the round. So no node's request meets a state that has not been reviewed.
A new entry is still told at once, before any message that rests on it.

With 4,096 shards on two lanes, in one run each of a debug build, the pairs formed in 2.2 s and a restarted server rejoined in 3.6 s. Before, neither had ended after 20 s.
A message that lists only the changed shards was not built, as its leases would wait for the next heartbeat.

**Tests.** The case and `pairs_that_form_in_one_round_share_a_heartbeat`. Every scenario and seed of the simulator has such runs, which end 10 µs late.

At first only 400 seeds did, as two tests failed. In `flash_is_asked_for_a_held_block_only_once_its_holder_is_late` the dice had moved, and gave the holder's answer 102 µs, so it was late indeed.
That test now checks the time, in 20 timings. In seed 26771 a `write_if` waited 5.01 s behind others of its node, which is [544](544-a-late-conflict.md). It passes now, but only as the dice have moved again.

**Left.** A heartbeat, an update of the map and a node's hello each still cost work for every unsettled shard.

## Many shards on a server that is short of CPU

[Three rounds of the promise check](../promise-check-10.md#what-broke) with 1,024 shards had calls of up to 19.7 s. Their seeds, 512052, 512048 and 512024, now break no promise on two cores, in one run each.
Two such servers of one lane then shared a single core with their coordinators, four nodes and three busy loops. The map did not change without a fault, and through a kill and a restart the longest call took 0.9 s.
Their resync had not ended after 20 s.
