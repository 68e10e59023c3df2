# 1261: Replay copies a record that was spoiled after it had been checked

- **Found by.** An independent test of [1202's fix](1202-replay-spoiled-a-parents-segment.md), which deleted, cut or spoiled each of a switch's files, before a start and under a waiting replay.
- **How it shows.** A standby has one segment on two timelines, copied in by hand, and `recovery_min_apply_delay` holds its replay. Three bytes of the new timeline's file are spoiled, in a record that recovery has read ahead.
  Replay then applies that record from memory and shows all 4 rows, but the parent's sound file gets the bad bytes: `pg_waldump` reads 13 of its 18 records. On local files the parent's stays sound.
  After a `rebuild` the standby had 2 rows, and kept to those with sound files copied in. Its primary's archive was whole.
- **Cause.** Recovery checks the bytes that it read, but `VolumeFillParentSegment` reads the file again, and so does the agent. The window is usually short, and a delay or a pause of replay makes it long.
- **No fix yet.** Both would have to take the bytes that recovery checked, or check the record's CRC again.
- **Test.** `pg_new_timelines_segment_changes_under_replay.py rot`, which is expected to fail.
- **What held.** A spoiled or deleted parent, and damage from before the start, gave every row or stopped replay until sound files were copied in.
  In 18 rounds that deleted a primary's or a standby's current segment, and then crashed, stopped or rebuilt it or let it run on, no commit was lost.
