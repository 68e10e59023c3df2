# A `ram` above the cgroup's limit, and a hung lane's turn

**Shown by** reading. A case with mock cgroup files then showed the first: a server with 1 GiB of `ram` started under a limit of 256 MiB.

**Causes.** Only `/proc/meminfo` was asked, which knows no cgroup. And only a lane can repeat its own part of the index, so one that hangs holds up the journal's compaction, and the rounds of a flash cache.

**Fix of the first.** A server refuses a `ram` that reaches the lowest limit of its cgroup and of those above it, in either version. `the_lowest_limit_of_a_cgroup_and_its_ancestors_counts` and `it_refuses_more_ram_than_its_cgroup_allows` show it.

**Tried for the second, and undone.** Once a lane had hung for 30 s, the server handed its shards over and exited for a restart. But a lane can also wait in the file system, so a disk that hung for 45 s
ended a server that used to heal by itself, and with no supervisor it stayed down. Without coordinators it could not hand over either. That was worse than a growing journal.
`a_server_heals_by_itself_after_a_lane_has_hung_for_long` and `a_last_copy_is_served_beside_a_lane_that_has_hung_for_long` guard against it.

**Option that lost**, on paper. Another thread could rebuild the hung lane's part from the journal. It would need a second index in memory, and a lane that wakes meanwhile could have its changes overwritten.

**Still open.** A server with a hung lane does not compact. `the_journal_is_compacted_while_a_lane_hangs` is expected to fail.

With a flash cache, the other lanes' writes can stop too. On a server with two lanes and a dead partner, they fell to none in 2 of 16 runs, until the stopped lane ran again. They also did in 1 of 6 runs at 8f799b4.
They never did with no flash cache (5 runs), or with a live partner (6). The likely cause was read, not traced: a lane that hangs while it is in line in `tiers/share.rs` keeps its turn, so no round runs again. No test shows this part.

Found by: reading 317d1f6, and the exit and the stopped writes by fault tests of the fix.
