# 2905 and 2306: snapshots of many volumes hung every lane

**Found by** independent tests of 0.6.0, at its limits (2905) and of its snapshots (2306).

**How it showed.** With 3,072 shards, one snapshot of 64 volumes failed every server over. With two tiers and 256 shards, some 640 snapshots of as many volumes did.

**Cause.** Four products.

| where | cost |
|---|---|
| the cut | Volumes times shards, in one turn |
| dropping an id, as a failed try does for each volume | 256 regions of every shard, and again for each late marker |
| each change of the volumes, with two tiers | Asked for each id in each shard whether it was deleted |
| each such question | Searched every volume that has a snapshot |

**Fix.** A cut only notes that the shard **owes** its markers. A lane orders them while fewer than 4,096 are uncommitted, whenever the tool asks. A write orders its volume's own marker first, so it waits for nothing.
Either way the marker follows the same writes of its volume. What is owed ends with the term, and the tool already counts only markers that commit in the term that held.

A shard knows roughly in which regions an id lies, so a drop skips the rest. A tick asks once for each id, and drops only as many as the shards allow. A list of volumes finds a snapshot through an index, which is only a hint and so cannot go stale.

| option | why it lost |
|---|---|
| Refuse above a product | 64 volumes are what the manual allows |
| Keep the hold until all markers are ordered | The volumes' writes would wait for seconds |
| 4,096 markers for each question, with no regard to commits | Built first. No turn was long, but the tool asked again at once, and every shard still changed its members in two runs of two |

**Tests.** The simulator's `many_markers`, and a quarter of its seeds order one marker at a time. `a_marker_is_sought_in_few_regions_and_an_id_that_the_shard_lacks_in_none` has the drop.
The two scripts are `limits/a_snapshot_of_64_volumes_hangs_every_lane.py` and `snapshots/many_snapshots_on_two_tiers_stall_every_server.py`.

**Measured** on the debug build. No shard changed its members in any of these.

| case | the command | another volume's longest call |
|---|---|---|
| 3,072 shards | 1.8 s | 0.2 s |
| 6,144 shards | 8.6 s | 1.2 s |
| 1,024 volumes on two tiers | | 0.2 s |

**Cost.** Such a command takes seconds. A failover or a hand-over in that time makes it try again.
