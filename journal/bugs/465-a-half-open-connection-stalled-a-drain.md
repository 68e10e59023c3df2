# 465: a half-open connection stalled a drain

**Shown by** seed 5007702439, the only one of its range in 12,000. A mirror closed its only node's connection, and the node never learnt of it. When that server was later to lead, it never got the lead.
A drain of its partner then does not end. No call failed, and no answer was wrong.
A real server closes an idle connection after a cut of about 100 s. With that time shortened, and two of three servers in one domain, a drain had not ended after 38 s, and with the fix took 0.5 s at most, in two runs each.

**Cause.** A server gets the lead only once a node has found it. The node took its idle connection for open, and tried it only when a server became a mirror.

**Fix.** It also tries it when a mirror becomes its shard's first. That costs one renewal. The wire is unchanged.

At first it did so for every new first server, which the run on real processes used. That changed the timing of the random moves, and none of the 3,000 seeds of `random_moves_lose_a_last_copy_if_nobody_keeps_it`
then needed its guard, where 6 of 9,000 did. The other renewals were of no use, and are gone. That test is unchanged, and passes by one seed.

**Tests.** `a_drain_ends_though_the_server_that_stays_had_dropped_an_idle_connection_unseen` and that seed fail without the fix.

Found by: a search of 100,000 seeds.
