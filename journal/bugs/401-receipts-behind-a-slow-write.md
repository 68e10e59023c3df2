# A failover failed a write that had been slow

**How it showed.** One write waited for a lease or a turn while 1,024 later ones of its node and shard were answered. The primary then died,
and the write ended as "outcome unknown".

**Cause.** A node confirms its writes only up to the oldest open one, and a shard keeps 1,024 receipts for each writer. The oldest went first.

**Fix.** A node sends no write that is 1,024 past its shard's oldest open one. Those that wait go first, once half the room is free or at the
next tick. Confirming writes one by one would need no wait, but changes the store's format.

**Test.** `a_slow_write_keeps_its_receipt_however_many_follow_it`, in the simulator's `outages`.

**Cost.** A slow write holds up its node's other writes to that shard, once 1,023 have passed it.

**Tried against it.** Two nodes each kept 4,096 writes open on one shard, and four threads updated a block there. No call failed and no update was lost, with
either driver. An update took up to 2.5 s on a busy host, as it waits behind the queue.

**Many such nodes.** A shard keeps 24,576 receipts in all, so 25 nodes that each had 1,024 open still lost some. Now the primary counts the receipts of those
that have written in the last 5 to 10 s, or of all when its term is that young. From 16,384 on it answers `Busy` to a writer that already has 8, unless the write
is its oldest open one. That leaves 8 for each of 1,024 writers, so only old receipts are dropped. A write that was only turned away also names a newer
version at its next attempt. `slow_writes_keep_their_receipts_however_many_nodes_have_one` failed before.

**Cost of that.** Past 16 nodes that are each 1,024 deep on one shard, they wait for each other. Programs that exit and leave as many unconfirmed
hold deep writers back for up to 10 s, to 8 writes at a time.

Found by: a script with a failover behind a deep queue.
