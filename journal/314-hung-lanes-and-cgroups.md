# A `ram` above the cgroup's limit, and a hung lane's turn

**Shown by** reading. A case with mock cgroup files then showed the first: a server with 1 GiB of `ram` started under a limit of 256 MiB.

**Causes.** Only `/proc/meminfo` was asked, which knows no cgroup. And only a lane can repeat its own part of the index, so one that hangs holds up the journal's compaction, and the rounds of a flash cache.

**Fixes.** A server refuses a `ram` that reaches the lowest limit of its cgroup and of those above it, in either version. Once a lane has hung for 30 s, the server hands its shards over and exits
with an error, so that its supervisor restarts it. It waits with that for as long as a lane that runs has a last copy.

**Option that lost**, on paper. Another thread could rebuild the hung lane's part from the journal. It would need a second index in memory, and a lane that wakes meanwhile could have its changes overwritten.

**Tests.** `the_lowest_limit_of_a_cgroup_and_its_ancestors_counts` and `a_lane_that_stays_hung_ends_its_server_once_no_other_has_a_last_copy`.

**Still open.** A server that has both a hung lane and a last copy in another does not compact. `the_journal_is_compacted_while_a_lane_hangs` is expected to fail.

**Cost.** One hung lane costs the whole server a restart, and with no supervisor it stays down. So does a thread that a debugger holds for 30 s.

Found by: reading 317d1f6.
