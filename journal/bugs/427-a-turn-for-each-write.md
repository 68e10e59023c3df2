# Each queued write of a contended block waits for a turn

**Shown by** seed 129701. A node had five writes of one block queued while others kept updating it. Each waited 0.6 to 1.6 s, and the last took 5.3 s in all. No answer was wrong.

**Cause.** A turn lasts for a batch of updates, but ended with the first plain write that is ordered. The node's next write joined the back of the line.

**Fix.** When a node's first write of a block is told that its turn has come, the plain writes that wait then become a batch. All but the last are sent as
`Batched`, which ends no turn. Writes that are called later wait for the next turn, and a batch does not extend its 100 ms, so a busy writer starves nobody.

**Tests.** `a_nodes_queued_writes_of_a_contended_block_do_not_each_wait_for_a_turn` and `nor_do_they_with_reads_between_them`.

**Where many nodes queue writes,** whole turns for all of them [made a hot block far slower](445-a-turn-for-each-batch.md). So a batch got only its share of the updates' time, and none if that was under a tick,
as a node that waits for a commit would keep the turn until the next. That brought the bug back. Now a node marks a write as `Streamed` if it sends the batch's next one at once. Such a write
keeps the turn for any share, and for 2 ms at least, since its follower ends the turn in time. [Reads between them](444-reads-between-writes.md) are passed.
The test is `the_queued_writes_of_many_nodes_do_not_each_wait_for_a_turn`. An update now waits up to 2 ms and one write longer for each node in line, and for the commit of their writes.
If the follower is not sent after all, as the link has just backed up, the turn lasts until the next tick.
On real processes, 64 nodes each kept 64 writes and scans queued on one block for 8 s, while another updated it. In one run each on a busy host, the longest call fell from 2.8 to 0.8 s, and the longest update rose from 0.16 to 0.35 s.

**What lost.** Marking only the writes of one pipeline: a read between two writes ends that, so each would again wait for a turn.

**Cost.** Two new kinds of write on the wire. Other nodes wait up to 100 ms for a batch, and for all of that if its last caller gives up.

**Not explained.** On an overloaded host, a write [once waited 8.4 s](../promise-check-2.md) behind about 100 queued calls on one block, with no `update`.
Such a block has no turn unless conditional writes race for it, so this fix may not bear on that.

**Found on the way.** A node forgot a race a second after its last conflict, even while a contender was in flight. That one then lost with the turn, nobody gave it back, and other nodes' writes waited 120 ms.
A race now outlasts its conditional writes. The test is `a_contender_gives_the_turn_back_though_its_race_ends_while_it_waits`.

Found by: a search of the simulator's seeds. The wait with no `update`, by a check of the promises.
