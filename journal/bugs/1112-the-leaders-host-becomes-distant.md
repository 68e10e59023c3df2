# 1112: calls wait over 5 s when the leader's host becomes distant

**Found by** a record of calls under faults at 77e02035.

**How it showed.** On `init`'s layout, the leader's host got a round trip of 900 ms. The longest calls of six tries took 4.0 to 6.4 s. 0.4.0 took 4.5 to 4.7 s in four.

**Cause,** as far as it was traced. A leader on a slow link gives no verdict, and it kept the lead for almost 4 s. By the code, a link fails only once an answer is about a lease late, which 900 ms alone is not.
So the next leader puts that server out only at its next stall, and until then a call takes several slow round trips.

**What failed.** The leader was made to resign after two probes of over 600 ms, sent with no pause. The lead then moved after about 2.6 s, but in the run that was traced the shards failed over 3.6 s later.
Twelve tries took 4.5 to 7.2 s, so that was undone. Putting a server out for a delay that its lease survives was not tried: load causes such delays too, and must cause no failover.

**Fix.** Both halves were needed. The leader hands over after one late probe and an overdue one, and a link that the network delays is judged though its lease survives. Lanes say when their own load explains a delay. See [early verdicts](../early-verdicts.md#a-delay).

**Test.** failover/leaders_host_becomes_distant.py, of which about one try in three took over 5 s. In the simulators, `a_very_distant_leader_makes_way_after_one_slow_probe` and `a_server_that_turns_distant_is_out_though_its_lease_survives_and_stays_out_until_it_is_near`.
