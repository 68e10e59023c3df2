# 1111: a server with a wrong MTU sent the lead round

**Found by** a record of calls under faults at 77e02035. 0.4.0 has it too.

**How it showed.** One server's link dropped packets of over 1,400 bytes. The lead moved 16 times in 25 s, and `status` named no sick server. No call waited over 1.3 s.

**Cause.** The server heard each new leader's first words, and then never its map, which is large. So it did not learn that it was out, took that leader for out of reach, and asked for another.

**Fix.** After three new leaders that have brought it neither the map nor a judgement, it asks only once a minute.

**Test.** failover/server_that_gets_only_small_packets.py. The lead now moved three times in 50 s.

**Cost.** If such a link mends for all but the leader, the server rejoins up to a minute later.

**Left open.** A new leader has no verdicts, and partners keep a server out with no new dispute. So after any change of the lead, `status` says only `unprotected`. The case is expected to fail with `named`.
Partners could go on reporting a server that is out, but the verdicts would then lengthen its back-off while it resyncs. That was not built.
