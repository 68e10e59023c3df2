# 444: reads between a node's writes of a block keep them from sharing commits

**Shown by** [waits of 5 to 9 s](promise-check-3.md#waits-over-5-s) behind 58 to 90 writes and reads that one node had queued for one block, with commits of about 100 ms. No answer was wrong.

**Cause.** A read ends the block's pipeline. It waits for the commit of the write before it, and the next write waits for the read.

**Still open**, and no fix was tried. `a_nodes_writes_of_a_block_share_commits_with_reads_between_them` is expected to fail.
The node could answer such a read with the bytes of the write before it, once that has committed. That is as fresh as a loan only if the read was called before the write was first sent.
And if that write times out while later ones are on their way, the read could only fail, or see a write that was called after it. A wait was preferred to that.

Found by: a check of the promises.
