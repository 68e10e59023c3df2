# 4240: two bad sectors stopped a replica's rounds

**Found by** an independent test of the fix of [3602](3602-a-passing-read-fault-costs-a-snapshot-a-block.md), which caused it. No release had it.

**How it showed.** Both of a replica's disks gave errors for one block, which the source overwrote. Each round timed out, so the whole volume got no newer moment. A promotion gave the old one, less that block.

**Cause.** A block's first write after a snapshot waited until a disk read its old bytes. A replica always has a snapshot, which cannot be deleted.

**Fix.** A write of a closed volume does not wait for two disks that give errors, and keeps the block as lost, as in 0.6.0. It still waits for a disk that is away or fails all reads. No message and no format changes.

**Cost.** 3602 is back for those writes. If the fault passes, the replica's last whole moment lacks the block until the round ends.

**Test.** `tests/cases/backups/replica_stops_at_two_bad_sectors.py`.
