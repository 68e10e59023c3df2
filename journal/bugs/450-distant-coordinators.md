# Nothing failed over under coordinators that were 480 ms apart

**Shown by** killing a server with the coordinators 480 ms apart, or the leader 630 ms from two that are. 40 s later, 49 of 64 blocks were still down. At 9df879c they served after 5 to 19 s.

**Cause.** Raft takes no entry without its lease, which ran for 600 ms from when an answered heartbeat left. One heartbeat is under way at a time, so at 540 ms the leader had its lease for 60 ms of each 540.
Since [419](419-a-leader-with-no-majority.md) a proposal to part leaves just after a confirmation, which is in step with those heartbeats. In Raft's trace one came every 1.09 s, and each was refused.
The leader also resigned every 30 s, and one such transfer left no leader for 9 s, as each vote began with a dial.

**Fix.**

- The lease is now the whole second of silence after which followers campaign. openraft would add a random timeout to that, so the coordinator starts the first campaign itself, as soon as before.
- An entry waits out a gap in the lease. A leader whose last answer is 2 s old still refuses at once. Nothing here reads by that lease, so no answer depends on its length.
- Each voter keeps five connections ready for each other one, and the probes take turns on them. One that has voted grants no pre-vote for two more round trips.
- openraft silenced a leader of five at the first gap in its lease. The coordinator now does that itself, and allows for the measured round trip. So do `status` and an operator's reads.
- A leader resigns to an heir that is no nearer only beyond 900 ms, and otherwise to one that is a fifth nearer.

**What failed.** Resigning sooner ([447](447-every-link-is-slow.md)) and waiting longer for the confirmation did not reach the cause. The second is needed all the same, and stays.

**Tests.** `a_distant_leader_commits_each_proposal_that_follows_its_confirmation` and `distant_coordinators_elect_a_leader_in_few_round_trips`, with three and five that are 480 to 800 ms apart.
On real processes 55 writes failed at 540 ms before the fix, and none after it at 540 or 800 ms.

**Cost.** Five idle connections each way between any two coordinators. A second campaign follows a failed one after 0.4 to 1 s, where it took 0.4 to 0.6 s.
A cut-off leader of five makes way 400 ms later.

**What is left.** A failover is five or more round trips, so it outlasts 5 s on such links. That is listed under [412](412-a-leader-on-a-slow-link.md). Heartbeats that are a second apart count as silence.

The spare connections brought in [453](453-silent-spare-connections.md).

Found by: a separate check of the fix of 447.
