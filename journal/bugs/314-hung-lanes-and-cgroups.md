# A `ram` above the cgroup's limit, and a hung lane's turn

**Shown by** reading. A case with mock cgroup files then showed the first: a server with 1 GiB of `ram` started under a limit of 256 MiB.

**Causes.** Only `/proc/meminfo` was asked, which knows no cgroup. And only a lane can repeat its own part of the index, so one that hangs holds up the journal's compaction, and the rounds of a flash cache.

**Fix of the first.** A server refuses a `ram` that reaches the lowest limit of its cgroup and of those above it, in either version. `the_lowest_limit_of_a_cgroup_and_its_ancestors_counts` and `it_refuses_more_ram_than_its_cgroup_allows` show it.

**Tried for the second, and undone.** Once a lane had hung for 30 s, the server handed its shards over and exited for a restart. But a lane can also wait in the file system, so a disk that hung for 45 s
ended a server that used to heal by itself, and with no supervisor it stayed down. Without coordinators it could not hand over either. That was worse than a growing journal.
`a_server_heals_by_itself_after_a_lane_has_hung_for_long` and `a_last_copy_is_served_beside_a_lane_that_has_hung_for_long` guard against it.

**Fix of the compaction.** A lane that leaves its step untaken for 2 s gets a stand-in. A reader thread replays the lane's shards from the journal, one at a time, and the other lanes repeat them.
That is what a restart would find, and it stays true while the lane adds no entry. So any entry or poll of the lane ends the stand-in, under the store's lock, and a lane that wakes in the middle of
a step checks that the turn is still its own. Tests: `the_journal_is_compacted_while_a_lane_hangs` and `a_hung_lanes_blocks_outlast_the_compactions_that_go_on_without_it`.

**Fix of the flash cache.** On a server with two lanes and a dead partner, the other lane's writes had stopped in 2 of 16 runs. The hung lane kept its place at the head of the line for a round.
The lanes behind it now wake it, and pass it over after a second with no poll. A lane changes a stamp or the disk's blocks only while it holds the line and is first in it. The next lane ends a round
that was begun, and the one that was passed over drops none of its victims. Test: `a_lane_that_hangs_at_any_step_of_a_round_holds_up_no_other_lanes_writes`.
Acknowledging writes over the cache's limit lost, as flash would grow without bound.

**Cost.** While a lane hangs, each compaction reads the journal once for each of its shards, and holds one shard's index twice. On tmpfs a lane does that reading itself. A demoted block takes one more lock.
A thread that is stopped from outside just while it holds one of the store's locks still stops every lane: see [348](348-a-lane-stopped-under-a-lock.md).

Found by: reading 317d1f6, and the exit and the stopped writes by fault tests of the fix.
