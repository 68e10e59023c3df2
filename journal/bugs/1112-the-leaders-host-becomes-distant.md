# 1112: calls wait over 5 s when the leader's host becomes distant (open)

**Found by** a record of calls under faults at 77e02035.

**How it showed.** On `init`'s layout, the leader's host got a round trip of 900 ms. The longest calls of six tries took 4.0 to 6.4 s. 0.4.0 took 4.5 to 4.7 s in four.

**Cause,** as far as it was traced. A leader on a slow link gives no verdict, and it kept the lead for almost 4 s. By the code, a link fails only once an answer is about a lease late, which 900 ms alone is not.
So the next leader puts that server out only at its next stall, and until then a call takes several slow round trips.

**What failed.** The leader was made to resign after two probes of over 600 ms, sent with no pause. The lead then moved after about 2.6 s, but in the run that was traced the shards failed over 3.6 s later.
Twelve tries took 4.5 to 7.2 s, so that was undone. Putting a server out for a delay that its lease survives was not tried: load causes such delays too, and must cause no failover.

**Test.** failover/leaders_host_becomes_distant.py is expected to fail. It is a race, and about one try in three takes over 5 s.
