# 408, 409, 501: coordinators on slow or hung disks

**408.** A leader whose syncs hung, and that was cut from one follower, committed nothing. Its heartbeats kept the other follower from voting. It now passes the lead on once an entry that a follower has stored
has waited a second for its own disk. Tests: `a_leader_whose_syncs_hang_makes_way_for_a_sound_majority` and `a_sick_minority_holds_no_change_up`.

**409.** With 700 ms syncs an election took five of them in series, and Raft's timers often called it off before its end.

- That a candidate has won is no longer synced, as no start believes it.
- A candidate syncs its own vote while the others sync theirs, and waits for that before it leads. So no entry leaves it before a majority has the term on disk.
- A coordinator grants no pre-vote while its vote is being synced, nor for as long again.

In the simulator, over 100 seeds, the first read after a leader's death took 3.1 to 31 s with the first change alone, and 2.3 to 8.2 s with two. With all three it takes under 3.8 s
(`slow_disks_delay_the_first_commit_after_an_election_by_few_syncs`). Of the next 600 seeds not all do: 187 takes 5.8 s. Syncing no vote at all lost: a term could be used twice if the one disk with its entries were away at a cold start.

On real processes that took the failover from about 9 s to 6 s. A trace of the leader's batches then showed four commits after the takeover, where two would do:
one for the new primary's first mark and one for the first writes. Each burst's first report left alone, and the rest of it waited for that whole commit.

- A server follows its first unanswered report up after 30 ms (`a_write_just_behind_a_slow_report_is_reported_soon_after`).
- After a commit of over 400 ms, the leader waits 70 ms before it starts the next.
- A proposal that was repeated during its own commit is answered by that commit. By itself this gained nothing.

`on_slow_disks_neither_a_repeat_nor_the_rest_of_a_burst_takes_another_sync` shows the last two. With two servers of one lane, four runs took 4.7 to 4.9 s.
That is 1.2 s and five syncs, so slower disks or a split vote still take over 5 s. With 1 s syncs `slow_coordinator_disks_delay_failover.py` is expected to fail.
The cost is one more report for each that takes over 30 ms, and 70 ms for each commit on such disks.

Under steady writes a server's death alone is as slow. With 32 writers the longest write took 3.1 to 3.9 s at 700 ms a sync, 7 to 9 s at 900 ms, and 16 s at 1.2 s.
`slow_coordinator_disks_under_steady_writes.py` is expected to fail. It was not traced, and no fix was tried. Once a write has waited 2 s its pair gives the witness up, so a takeover first needs a commit for the floor, and each step waits behind the commit in flight.
Those are the likely causes, and the first is what keeps [106](106-a-late-proposal-to-part.md) fixed.

**501.** A coordinator whose disk has held a write for 4 s shows as `no-majority`, with that cause. The first test above checks it.

Found by: fault tests with slowed syncs, and the case of steady writes by a tester of the fix.
