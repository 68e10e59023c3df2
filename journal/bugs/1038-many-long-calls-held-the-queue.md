# 1038: thousands of long calls made a node miss its deadlines

**Found by** a review of a2ec272c.

**How it showed.** Beside 8,000 calls of `discard_range_async`, a call with a limit of 20 ms took 3.5 s.

**Cause.** Each long call had its own turn in the library's queue, in which it put up to `max_in_flight` operations at the back. So all the turns were taken before one operation started.
For each operation the queue then looked at every earlier call, to keep a block's order. All that was under the lock that ending a call needs too.

**Fix.** The long calls share one turn and its share of operations, and go round within it. An index by place finds the calls that have a block.

**Measured** with real servers and a debug build on four cores. 8,000 ranges of 100 unwritten blocks were queued while the servers were frozen, and then scans with a limit of 20 ms ran until all had ended.
The longest scan took 20 s before, in one run, and 16 to 17 ms after, in three. The ranges took 23 s before, and 3.7 to 4.0 s after.

**What lost.** Only dividing the share would still have taken all 8,000 turns at once, each with its search.

**Tests.** `many_ranges_are_not_all_unrolled_to_start_one_operation`. `overlapping_calls_start_each_operation_once_and_in_each_blocks_order` holds the index to the order of 5,000 random calls.

**Cost.** Beside single calls that fill the queue, all long calls together now get what each got before.
