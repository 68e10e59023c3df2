# A failover failed an idle node's write

**How it showed.** After 1,030 short-lived programs had written to a shard, a failover ended a resident node's write as "outcome unknown".

**Cause.** A retry names a version from before its first attempt, and is refused if receipts above that have been forgotten. An idle node
knew only of its own last write.

**Fix.** Twice a second, the coordinators tell a node of each floor that has risen by 256. A node already took the floor for that version.

From version 7 on, [primaries tell them](../edits-not-lists.md#floors) instead.

**Test.** `only_an_older_idle_node_hears_of_a_floor_that_has_risen_far`, in the coordinators' `links`.

**Cost.** Under writes, each node gets up to two small updates of the map a second.

**A burst of writers.** It still happened if some 800 other nodes wrote to the shard within half a second, as the shard kept 1,024 writers. It now keeps 5,120,
which is more than the 4,096 that a lane admits at once, and 30,720 receipts, which still fit a frame. The total is now counted exactly. From 25,600 recent ones on,
only a writer's oldest open write is taken, so 4,096 deep writers displace nobody.
`an_idle_nodes_write_survives_a_failover_just_after_a_burst_of_writers` and `all_the_nodes_that_a_lane_admits_keep_their_receipts_however_deep_they_write` show it.

**What lost.** Having a new writer wait while the table is full of recent ones. That would be exact, but one credential can make up node ids, and so keep every other new writer out.

**Cost of that.** A shard that 5,120 programs have written to keeps five times as many writers in memory and in its stored state. The format is the same.

**Left open.** A write that is retried still ends as "outcome unknown" if over 5,120 others have written since its node last heard of the shard's position. That is half a second ago at most, unless it was frozen or cut off.
Any bounded table has such a limit, and this one is as large as a frame allows. `so_it_does_after_a_burst_of_more_writers_than_a_shard_remembers` is expected to fail.

Found by: the review of 317d1f6.

**Since then.** A new writer does wait while a shard has 4,096 recent ones, but only if its own credential has brought 16 of them. So none keeps another's writers out.
A write that is retried over 5 s later, past 5,120 other writers, still ends as unknown.

## Fine points in 0.4.0

The manual gives the outline, and leaves these to the code.

- Rule 8: A shard keeps 1,024 receipts for each of its last 5,120 writers, and 30,720 in all. Past that a retry gets "outcome unknown". So a node sends no write that is 1,024 past its oldest open one, and hears twice a second of a floor that has risen by 256, which its retries name. While the writers of the last 5 to 10 s have 16,384, one that has 8 gets `Busy`, and from 25,600 any does, except for its oldest open write. While those writers are 4,096, a credential that has brought 16 of them brings no more. The receipts of nodes that said `Goodbye` go when they fill the table. Heartbeats tell the mirror which writes are older. A new primary goes by that once its term is 1.25 s old. A restored node uses its write numbers again. So a first attempt is not looked up, and a receipt counts only for the same block, bytes, condition and moment of the first attempt, which is its nanosecond mixed with a random number. It must also be above the version that the node knew of then.

## Why it stays open

A shard cannot tell a killed writer from a frozen one that will retry. To judge every retry it must keep a receipt for each of them, and nothing bounds their number.
With a bounded table it can only refuse new writers for good, or answer "unknown", which is true. A larger table would move the limit, and has to be sent in parts. That was not built.
