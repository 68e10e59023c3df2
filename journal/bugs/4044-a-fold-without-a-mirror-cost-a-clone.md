# 4044: a snapshot that was deleted without a mirror cost a clone its blocks

**Found by** an independent test.

**How it showed.** The survivor was then lost. The mirror returned with every byte that the clone inherits, and erased them.

**Cause.** The snapshot left the map though that disk had missed the fold, and had the blocks only under its id.

**Fix.** While an older snapshot has a clone, `Drop` is refused if a shard may have an old copy. A snapshot that began after the mirror left is exempt, or a replica's rounds would fill the map during an outage.

**Cost.** The line stays, with no space, until the volume's next deletion. The exemption compares two times of the coordinators' clocks. With no clone the snapshot still goes at once, so a salvage of an older, doubtful one may lack those blocks.

**Test.** `tests/cases/snapshots/snapshot_deleted_without_a_mirror_costs_a_clone.py`.
