# 203: a restore revived revoked credentials

**How it showed.** An administrator who had been revoked after the backup deleted a volume after the restore.

**Cause and fix.** Only the map held revocations. Each server now syncs them to `map.known`, and the plan takes those of every survey ([146](146-restore-forgets-the-map.md), which has the cost).
If the disks have no such file, the plan names the risk.

**Test.** `a_restore_keeps_names_revocations_and_unfinished_work_from_after_the_backup`.

**Tried against it.** The first case was run again on real processes, and held.

Found by: the review of 317d1f6.
