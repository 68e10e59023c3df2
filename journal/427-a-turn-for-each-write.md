# Each queued write of a contended block waits for a turn

**Shown by** seed 129701. A node had five writes of one block queued while others kept updating it. Each waited 0.6 to 1.6 s, and the last took 5.3 s in all. No answer was wrong.

**Cause.** A turn lasts for a batch of updates, but ends with the first plain write that is ordered. The node's next write joins the back of the line.

**Still open**, and no fix was tried. `a_nodes_queued_writes_of_a_contended_block_do_not_each_wait_for_a_turn` is expected to fail.
A write could say that more follow, and so keep the turn as an update does. That changes the wire and the node's pipeline, which must then give the turn back.

**The README's row may be too narrow.** On an overloaded host, a write [once waited 8.4 s](promise-check-2.md) behind about 100 queued calls on one block, with no `update`.
Whether that has the same cause is not known.

Found by: a search of the simulator's seeds. The wait with no `update`, by a check of the promises.
