# 469: slow updates get a turn each

What this entry leaves open was later closed by [one line for a hot block](../one-line-for-a-hot-block.md).

**Shown by** a node with 40 threads on an overloaded host. Its updates of a busy block waited 14 and 16 s in two rounds with no fault, and 4 to 11 s eight times in [the fifth check](../promise-check-5.md).
Each succeeded, and the block kept taking changes.

**Cause.** A node starts no further caller once it has had the turn for 5 ms. If each takes longer, each needs a turn of its own, behind every other node.
In the simulator 160 updates from four nodes took 1.8 s with functions of 1 ms, and over 5 s with 6 ms. That the real waits have this cause was not traced.

**Not fixed.** No fix was tried. A longer batch would make the other nodes wait instead.

**Test.** `many_slow_updates_of_one_block_all_end_in_time` is an expected failure.

Found by: a separate check of the core, and the check of the promises.
