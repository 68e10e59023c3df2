# Some writes of a deep queue time out

**Shown by** three equal disks of 600 operations a second, with 8,192 writes in flight and no fault. The median write took 4 s, but 149 and 422 reached the timeout of 30 s in two runs.
With 4,096 in flight none failed, and the longest took 29 s. It is older than the fix for [442](442-a-queue-of-writes.md).

**Cause.** Calls wait at their node for room in a link's window, but only a block's first call had a place in that line. The next joined its end once the first had been answered.
In a trace of 4,096 blocks, the longest write took 6.3 s with no earlier write of its block open, 11.6 s with one, 20.8 s with three and 30 s with six.

**Fix.** The line is in the order of the calls. A write that could follow its block's earlier ones has a place in it too, and one that was turned away comes back to its own.
Run side by side with the first case, the old build failed 135 writes, and the new one none. Its longest took 16.9 s.

**Tests.** `the_writes_of_one_block_go_through_a_deep_queue_together` and `a_call_keeps_its_place_in_a_deep_queue_while_it_waits_for_its_blocks_earlier_calls`.
They count the later writes that end first. The script that first showed it is gone, as its result depends on the host's speed.

**What lost.** A line in the order of deadlines would starve the calls with long ones.

**Cost.** In that run the median rose from 4.8 to 6.9 s, and 1,053 writes a second ended, against 1,204. It is one run on a busy machine, and why fewer ended was not traced.
Each waiting call has one more number, and the line is a tree.

A caller that keeps a fixed number in flight soon has most of them at its slowest server. So that number must be one which this server alone stores within the timeout.

## Left open

With several lanes, some writes still time out. With 8,192 in flight to a pair that stores them in 12 s, 1,669 and 1,808 failed with eight lanes, 1,177 with four, and none with one. Before the fix, 1,001 failed with eight.
By the code, each lane has its own line and window, and the lanes share a disk or a link by their windows, not by the age of their calls. So the caller's whole depth gathers at the lane with the most blocks.
`nor_does_one_if_the_server_has_several_lanes` shows it on a narrow link, and is expected to fail. The same queue passes with one lane.

Two fixes were tried in the simulator, and left out.

| trial | result |
|---|---|
| A link keeps only one write in flight while another lane of its server has a much older one in line. | That test passes. But only links in one lane of a node can see each other, and by default a node with enough cores deals a server's lanes to several. By the code, a hung lane would also hold the others to one write at a time. |
| A link whose line is old bears up to twice the queueing before its window shrinks. | That test still fails. Nor could it help where a disk is the limit, since no window follows a disk. |

One line for all of a server's lanes would have to be shared by the node's threads, and tell a hung lane from a busy one. It was not built.

Found by: separate checks of the fix.

**Since then.** [Admission control](../admission-control.md) divides a link and a disk by the lengths of the lines, and that test passes.
