# 703: the scrub keeps its place

**Problem.** The scrub belonged to a primary's term, and began at a random region. With two restarts in 1.5 periods, 5 of 28 rotten copies were never read.

**Decision** (4d886e2c). Each disk scrubs its own copies, whatever its role, and stores its place: the region, the address in it, and the time that it has waited.
So a failover or a hand-back does not concern the scrub, and no message changed.

| option | why it lost |
|---|---|
| The primary's place, passed to the mirror in heartbeats | It was the first plan. But a mirror misses what the primary reads while it is away, and a weekly reboot with a weekly period misses the same regions each time. |
| A place computed from the date | The same fault, for every disk. |
| Store the region and not the wait | A region is due every 39 minutes, so a server that restarts more often would read nothing. |
| An entry of the store's journal | A new format, and commits on an idle disk. |

The primary still sends each checksum. The mirror compares it with its index and reads only if they differ, so each copy is still read once a period:
`the_scrub_reads_each_block_once_a_period` is unchanged.

**Cost.** One unsynced write of a few hundred bytes a minute, and one short lock for each shard at a tick. A crash repeats up to a minute of the scrub.
Two copies are compared only by the disk that leads when its place passes them, so changes of primary can put a comparison off, though no read.
