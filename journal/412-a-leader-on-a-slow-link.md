# A slow link at the leader stopped every failover

With a round trip of 600 to 900 ms to its followers, the leader never had Raft's lease, and committed nothing. They still heard its heartbeats, so they elected no other.

The leader now probes each follower, with a request that waits for no disk. It passes the lead on once so many have taken over 300 ms, three times in a row, that no prompt majority is left.
Judging by Raft's own acknowledgements was not chosen, as slow disks would count too.

Test: `a_leader_on_a_slow_link_makes_way_for_a_sound_majority`. Cost: three small requests a second to each follower. If every link is that slow, each leader passes the lead on once in 30 s.

**Still open.** That pause of 30 s also holds when the lead comes back because the next leader crashed. The slow coordinator then commits nothing, so no server fails over.
`slow_leader_regains_the_lead.py` is expected to fail. With 400 ms each way, over 500 writes ran into their 10 s timeout in each of three runs. With no crash none failed. No fix was tried.

Found by: a tester of the core, and what is still open by a tester of the fix.
