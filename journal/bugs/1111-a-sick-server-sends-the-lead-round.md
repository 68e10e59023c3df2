# 1111: a server with a wrong MTU sent the lead round

**Found by** a record of calls under faults at 77e02035. 0.4.0 has it too.

**How it showed.** One server's link dropped packets of over 1,400 bytes. The lead moved 16 times in 25 s, and `status` named no sick server. No call waited over 1.3 s.

**Cause.** The server heard each new leader's first words, and then never its map, which is large. So it did not learn that it was out, took that leader for out of reach, and asked for another.

**Fix.** After three new leaders that have brought it neither the map nor a judgement, it asks only once a minute.

**Test.** failover/server_that_gets_only_small_packets.py. The lead now moved three times in 50 s.

**Cost.** If such a link mends for all but the leader, the server rejoins up to a minute later.

**The second half.** A new leader had no verdicts, and partners keep a server out with no new dispute. So after any change of the lead, `status` said only `unprotected`.
Going on with the dispute would have lengthened the back-off during a resync. Instead a judgement now carries its evidence, and each partner repeats that every 1.5 s until the server is in sync again. The leader only shows it, and gives no verdict or back-off for it.
The case holds with `named`, and so does `a_new_leader_names_the_server_that_is_out_until_that_is_back` in the simulator.
