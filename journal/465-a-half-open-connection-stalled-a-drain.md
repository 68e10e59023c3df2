# 465: a half-open connection stalled a drain

**Shown by** seed 5007702439, the only one of its range in 12,000. A mirror closed its only node's connection, and the node never learnt of it. When that server was later to lead, it never got the lead.
A drain of its partner then does not end. No call failed, and no answer was wrong.
A real server closes an idle connection after a cut of about 100 s. With that time shortened, and two of three servers in one domain, a drain had not ended after 38 s, and with the fix took 0.5 s at most, in two runs each.

**Cause.** A server gets the lead only once a node has found it. The node took its idle connection for open, and tried it only when a server became a mirror.

**Fix.** It also tries it when a server becomes a shard's first. That costs one renewal. The wire is unchanged.

**Tests.** `a_drain_ends_though_the_server_that_stays_had_dropped_an_idle_connection_unseen` and that seed fail without the fix.

Found by: a search of 100,000 seeds.
