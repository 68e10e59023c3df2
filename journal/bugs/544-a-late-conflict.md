# 544: a conflict was told 5 s late

A `write_if` that loses a contended block is told so when its next try can win. In seed 26771 one waited for that, then through a failover of 2 s, and then in the new primary's line.

**Fix** (a7e8bf7d). A node that loses a shard's primary tells the losers at once. Their place in the line has gone with it.

A limit on every loser's wait lost on paper: a line that is longer than the limit would cease to be fair, with no fault at all.

**Test.** `a_loser_whose_primary_is_gone_waits_for_no_new_turn`. The seed proves nothing, as other changes had already moved its timings.

**A second form,** found by a simulated mix of callers. Five nodes are 60 ms from the primary, and each has an updater, two loops of `write_if`, and a caller who queues settles and writes of the same block in turn. With five of each, a call waits for 5.6 s.
A write behind a settle cannot be sent with the one before it, so each goes through the primary's line by itself, and the node's later calls are behind them all.

[Holding back the writes' results](913-loops-starved-behind-their-own-node.md) was tried. It cut the longest wait beside other scripts to 1.5 to 3 s, but not this one, as all those calls are already queued.

**Its fix.** A settle concerns writes that were given up before its call. So one that has been answered has done the work of every settle of its block that was called before it was sent.
Those need only a version, and now ride on the write ahead of them, as reads do. `no_caller_waits_long_behind_its_nodes_settles_and_writes_of_a_hot_block` failed before.

**Cost.** Such a settle fails if that write's outcome is unknown, as a read would.
