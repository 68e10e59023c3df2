# 408, 409, 501: coordinators on slow or hung disks

**408.** A leader whose syncs hung, and that was cut from one follower, committed nothing. Its heartbeats kept the other follower from voting. It now passes the lead on once an entry that a follower has stored
has waited a second for its own disk. Tests: `a_leader_whose_syncs_hang_makes_way_for_a_sound_majority` and `a_sick_minority_holds_no_change_up`.

**409.** With 700 ms syncs an election took five of them in series, and Raft's timers often called it off before its end.

- That a candidate has won is no longer synced, as no start believes it.
- A candidate syncs its own vote while the others sync theirs, and waits for that before it leads. So no entry leaves it before a majority has the term on disk.
- A coordinator grants no pre-vote while its vote is being synced, nor for as long again.

In the simulator, over 100 seeds, the first read after a leader's death took 3.1 to 31 s with the first change alone, and 2.3 to 8.2 s with two. With all three it takes under 3.8 s
(`slow_disks_delay_the_first_commit_after_an_election_by_few_syncs`). Of the next 600 seeds not all do: 187 takes 5.8 s. Syncing no vote at all lost: a term could be used twice if the one disk with its entries were away at a cold start.

409 is still open: on real processes the failover fell from about 9 s to 5.9 s, in one run. The new primary and the witness of its first write each wait for further syncs.

**501.** A coordinator whose disk has held a write for 4 s shows as `no-majority`, with that cause. The first test above checks it.

Found by: fault tests with slowed syncs.
