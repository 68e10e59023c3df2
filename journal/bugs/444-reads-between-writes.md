# 444: reads between a node's writes of a block kept them from sharing commits

What this entry leaves open was later closed by [one line for a hot block](../one-line-for-a-hot-block.md).

**Shown by** [waits of 5 to 9 s](../promise-check-3.md#waits-over-5-s) behind 58 to 90 writes and reads that one node had queued for one block, with commits of about 100 ms. No answer was wrong.

**Cause.** A read ended the block's pipeline. It waited for the commit of the write before it, and the next write waited for the read.

**Fix.** A read that waits between two plain writes when the first is first sent rides on that one, and takes its bytes once they have committed. That write is ordered after the read
was called, so the bytes are fresh. A read that is called later still ends the pipeline, but all that queue behind it meanwhile go together.

- If the write is refused, none that passed the read is ordered, as each names its predecessor. The read is then sent as usual.
- If the write's caller gives up while it may have been ordered, it stays in the queue for its riders. It is sent again only with a condition that cannot hold, as an update that asks is.
  So its receipt answers, or it ends as a conflict, and it never lands late.

**Tests.** `a_nodes_writes_of_a_block_share_commits_with_reads_between_them`, and the simulator's `riders`, which has one for each of the three guards.
Every run of the simulator now also checks that no read finds a write that its node was given later.

**What lost.** Failing the riders of a write that is given up: a hasty writer would have cost a patient reader its call.

**Cost.** A rider's source is `Local`, so it counts as a hit. If the primary cannot tell whether the write was ordered, as its receipts are gone, the riders fail as `Unavailable` with it.

**Still open.** A read behind a discard or a conditional write, and an engine's read, still wait for that commit and hold up the next write.
A discard may succeed past the volume's end, riding on a conditional write was not tried, and an engine needs a grant. `discards_share_commits_with_reads_behind_them` is expected to fail.

Found by: a check of the promises.
