# A failover failed an idle node's write

**How it showed.** After 1,030 short-lived programs had written to a shard, a failover ended a resident node's write as "outcome unknown".

**Cause.** A retry names a version from before its first attempt, and is refused if receipts above that have been forgotten. An idle node
knew only of its own last write.

**Fix.** Twice a second, the coordinators tell a node of each floor that has risen by 256. A node already took the floor for that version.

**Test.** `an_idle_node_hears_of_a_floor_that_has_risen_far`, in the coordinators' `links`.

**Cost.** Under writes, each node gets up to two small updates of the map a second.

**Left.** It still happens if some 800 other nodes write to the shard within half a second, as the shard keeps 1,024 writers.

**Tried against it.** `an_idle_nodes_write_survives_a_failover_just_after_a_burst_of_writers` shows what is left, with 1,100 nodes in the simulator.

Two more ways were weighed, and not built. Having a 1,025th writer wait, as deep writers do for 401, would hold every new writer after each failover of a shard
with a full table, since the new primary cannot tell which receipts are recent. Keeping more writers only moves the limit, and each is stored with the shard's state.

Found by: the review of 317d1f6.
