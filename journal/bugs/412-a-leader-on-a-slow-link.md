# A slow link at the leader stopped every failover

With a round trip of 600 to 900 ms to its followers, the leader never had Raft's lease, and committed nothing. They still heard its heartbeats, so they elected no other.

The leader now probes each follower, with a request that waits for no disk. It passes the lead on once so many have taken over 300 ms, three times in a row, that no prompt majority is left.
Judging by Raft's own acknowledgements was not chosen, as slow disks would count too.

Test: `a_leader_on_a_slow_link_makes_way_for_a_sound_majority`. Cost: three small requests a second to each follower. If every link is that slow, see [447](447-every-link-is-slow.md).

## After the next leader's crash

With 400 ms each way, the next leader was killed and restarted. Over 500 writes ran into their timeout, and 80 s later there was still no leader that could commit. There were three causes.

- **The pause of 30 s also held when the lead came back.** Every voter now probes all the time, and a probe's answer says whether a majority answers that coordinator promptly.
  Such an heir gets the lead at once. The pause is left for when none is prompt.
- **The restarted coordinator could not dial the slow one.** The four round trips of a dial and a request shared one limit of 2 s. Each step now has its own, so a dead peer costs no more than before (`a_dial_does_not_use_up_the_time_of_the_first_request`).
- **It waited for a leader's commit**, as the other two were a majority, and they could commit nothing. After 5 s it now takes the most advanced log of all, as it does when no majority votes.
  Every other coordinator must first have turned from its earlier process, or that one could commit on after the logs were compared.

`a_sound_majority_leads_again_after_a_crash_beside_a_slow_link` shows it in the coordinators' simulator. With real processes a prompt leader committed 18 s after the crash, and 16 s at 220 ms each way, in one run each.
The cost is three small requests a second between any two coordinators, and the new request `Probe`.

## The slow one makes a majority

Until the restarted one had caught up, nothing failed over, as the other two could commit nothing. Since [450](450-distant-coordinators.md) they elect a leader and commit at round trips of up to 800 ms,
and so does a slow leader that has won the lead back. The restarted one then catches up from that leader.

**Still open.** It takes longer than 5 s. With the leader and a server killed together at 800 ms, the longest write took 11.8 to 11.9 s in three runs, against 12.0 s in one before. At 400 ms it took 6.5 s.
In the trace the election ended after 2.6 s, the slow follower took 4 s more to store the 136 entries that it lacked, and the failover's confirmation and commits took the rest.
Larger batches of entries would save two of those round trips, but could time out on a narrow link.

Silence, two rounds of votes, a first entry, a confirmation and two commits already take 1 s and six round trips. The restarted one may not vote sooner, as only the slow one may know what it has promised.
If the next leader crashes too before that, there is no majority, and both must compare logs with the slow one, which took 13 s.
`crash_beside_a_slow_link.py` is expected to fail. An earlier script, in which the slow leader won the lead back, is gone, as it failed only if its server died during such a wait.
`a_slow_leader_that_regains_the_lead_after_repeated_crashes_passes_it_on_again` covers its repeated crashes in the simulator, and fails if the pause of 30 s holds for a prompt heir. It kills no server.

## Two more tries, both undone

`crash_beside_a_slow_link.py` now takes 8.2 to 12.4 s in five runs. With both of [409's trial changes](409-slow-syncs-delay-a-failover.md#two-more-tries-both-undone), one of which is unsafe, it took 6.8 to 9.2 s in three.
So dropping a commit and a note does not reach 5 s.

Found by: a separate check of the core, and what is still open by a separate check of the fix.
