# Each queued write of a contended block waits for a turn

**Shown by** seed 129701. A node had five writes of one block queued while others kept updating it. Each waited 0.6 to 1.6 s, and the last took 5.3 s in all. No answer was wrong.

**Cause.** A turn lasts for a batch of updates, but ended with the first plain write that is ordered. The node's next write joined the back of the line.

**Fix.** When a node's first write of a block is told that its turn has come, the plain writes that wait then become a batch. All but the last are sent as
`Batched`, which ends no turn. Writes that are called later wait for the next turn, and a batch does not extend its 100 ms, so a busy writer starves nobody.

**Tests.** `a_nodes_queued_writes_of_a_contended_block_do_not_each_wait_for_a_turn` and `nor_do_they_with_reads_between_them`.

**Still open** where many nodes queue writes. Whole turns for all of them [made a hot block far slower](445-a-turn-for-each-batch.md), so a batch now needs 25 ms as its share of the updates' time.
`the_queued_writes_of_many_nodes_do_not_each_wait_for_a_turn` is expected to fail. The longest wait in seed 129701 is now 4.3 s.

**What lost.** Marking only the writes of one pipeline: a read between two writes ends that, so each would again wait for a turn.

**Cost.** A new kind of write on the wire. Other nodes wait up to 100 ms for a batch, and for all of that if its last caller gives up.

**Not explained.** On an overloaded host, a write [once waited 8.4 s](promise-check-2.md) behind about 100 queued calls on one block, with no `update`.
Such a block has no turn unless conditional writes race for it, so this fix may not bear on that.

Found by: a search of the simulator's seeds. The wait with no `update`, by a check of the promises.
