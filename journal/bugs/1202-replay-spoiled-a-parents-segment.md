# 1202: Replay copied spoiled bytes over a parent timeline's sound file

- **Found by.** A reading of [1066's last fix](1066-a-standby-shows-wal-that-its-volume-lacks.md#in-a-new-timelines-first-segment), which was then staged.
- **How it showed.** A standby had one segment on two timelines. Three bytes of the new timeline's file were spoiled, before the redo point. After replay the parent's file had them too, and `pg_waldump` found 0 of its 16 records.
- **Cause.** Replay fills the parent's file from the new timeline's, as a sender reads the parent's. At its first record it copied from the segment's start, though it had checked nothing before the redo point.
- **Fix.** What comes before the replayed records goes only where the parent's file ends in zeros. Checked records still replace whatever is there, as a recycled file has old bytes.
- **Test.** `pg_new_timelines_segment_changes_under_replay.py spoil`, which fails without the fix.
- **Cost.** One backward scan of the parent's file for each switch of timelines.

## If that file is deleted

With `delete`, the new timeline's file went while replay waited before the switch. On files, recovery reads on from its descriptor. On a volume it restarted, and then lacked the file. Nothing was lost.

Recovery now copies the file back from its descriptor. That was not enough: an `ALTER SYSTEM` saved the directory first, and found the file gone.
So a save passes over the one segment that the WAL is being stored from. If nobody puts it back, the agent still ends at its next read of it.

Having the agent read on from its own descriptor lost on paper. PostgreSQL may have replaced the file with an archive's before someone deleted that, and the agent would then store the older file's bytes.
