# 3009: fifty replicas use up a cluster's ids in 37 days

**Found by** an independent test of replicas in 0.6.0. It is open. These designs were read against the code, and none was built.

**How it shows.** Each round takes one of each cluster's 16 million ids, even if it sends nothing. Once none is left, no volume, snapshot or round can be made. `status` warns of the last tenth.

**Cause.** A round takes a snapshot on each side, a snapshot's id is 24 bits of each block's address, and no id is given twice.

| design | what stands in its way |
|---|---|
| Give a temporary snapshot's id again | A volume's snapshots are ordered by id. An id at or below `last_id` that the list lacks counts as deleted for good, in nodes, in stores and in a restore. A disk that was away may still have the earlier snapshot's marker, and would take it for the new cut. Libraries of 0.6.0 assume the same |
| Longer ids | The address is in every message, the index and the journal, and it decides a block's shard |
| Skip a round that has nothing to send | The script would hold, as its volumes are idle, but a database changes in every round |

The first is the likely fix. It needs a range of ids for temporary snapshots, an order that does not go by id, and proof that every disk has dropped an id before it is given again.

**Test.** `backups/replicas_use_up_the_clusters_ids.py`, which is expected to fail.
