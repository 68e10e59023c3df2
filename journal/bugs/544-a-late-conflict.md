# 544: a conflict was told 5 s late

A `write_if` that loses a contended block is told so when its next try can win. In seed 26771 one waited for that, then through a failover of 2 s, and then in the new primary's line.

**Fix** (a7e8bf7d). A node that loses a shard's primary tells the losers at once. Their place in the line has gone with it.

A limit on every loser's wait lost on paper: a line that is longer than the limit would cease to be fair, with no fault at all.

**Test.** `a_loser_whose_primary_is_gone_waits_for_no_new_turn`. The seed proves nothing, as other changes had already moved its timings.
