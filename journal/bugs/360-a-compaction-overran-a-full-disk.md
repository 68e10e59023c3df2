# 360: a compaction overran a full disk

**Shown by** a pair whose disks were full. Up to 32 programs then each queued 16,384 discards and ended, and both servers were restarted. One or both stayed `disk-hung`, in 3 of 3 runs.
Where both did, no restart and no `volume delete` ended it. No answer was wrong. 317d1f6 hung too.

**Cause.** A lane begins its turn of a compaction with all its shards' receipts, and did not ask for room. The room that was kept for them was what the last compaction had taken, and none after a start.

**Fix.** The reserve counts the receipts that there are now. A compaction begins, and a lane's turn does, only if those that are still to be repeated fit. Otherwise it waits, and discards that free space go on.

**Test.** `a_compaction_waits_for_room_for_the_receipts_that_came_once_the_disk_was_full` fails without the fix. Two smaller forms of it did not, as three shards' receipts never outgrew the reserve.
In three reruns of the first case no server hung. Their shards had one copy after the restart, and two again once the volume was deleted.

**More space did not always help.** After such a hang, a deletion and a restart, a server stayed hung with 655 MiB free. The file grew only if its reserve was short, though a commit lay past its end.
It now grows for that too. `the_file_grows_for_a_commit_past_its_end_though_slots_have_come_free_since` failed before.

**Cost.** The reserve takes 63 bytes for each receipt, which is at most 2 MiB for a shard.

A separate check repeated such bursts in six runs on tmpfs, with 11 restarts of both servers, and saw no hang and no wrong read. Full stores from 0.2.0, and one from 317d1f6 with many receipts, had one copy after their upgrade until space was freed.
By a reading of the code, the stand-in for a hung lane still repeats receipts without asking for room. That was not staged, nor was a kill during a compaction.

Found by: a separate check of the fix for [379](379-marks-overran-a-full-disk.md).
