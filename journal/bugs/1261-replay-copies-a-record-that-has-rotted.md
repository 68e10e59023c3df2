# 1261: Replay copies a record that was spoiled after it had been checked

- **Found by.** An independent test of [1202's fix](1202-replay-spoiled-a-parents-segment.md), which deleted, cut or spoiled each of a switch's files, before a start and under a waiting replay.
- **How it shows.** A standby has one segment on two timelines, copied in by hand, and `recovery_min_apply_delay` holds its replay. Three bytes of the new timeline's file are spoiled, in a record that recovery has read ahead.
  Replay then applies that record from memory and shows all 4 rows, but the parent's sound file gets the bad bytes: `pg_waldump` reads 13 of its 18 records. On local files the parent's stays sound.
  After a `rebuild` the standby had 2 rows, and kept to those with sound files copied in. Its primary's archive was whole.
- **Cause.** Recovery checks the bytes that it read, but `VolumeFillParentSegment` reads the file again, and so does the agent. The window is usually short, and a delay or a pause of replay makes it long.
  The agent's half needs no second timeline: with a segment from an archive, a standby showed 2 rows, and had 1 once rebuilt.
- **Fix.** Recovery keeps each page as it read it, until replay has passed it. The parent's file is filled from those pages, and so is the new timeline's where it differs.
  Recovery and the receiver also seal their pages, as a primary does. So the agent stores nothing else, and PostgreSQL restarts if a file has changed.
- **Test.** `pg_new_timelines_segment_changes_under_replay.py rot` and `pg_restored_segment_rots_under_replay.py`. Both fail without the fix.
- **Cost.** A copy of each page that recovery reads. For WAL that the volume lacks, a checksum of up to a page for each record.
- **What held.** A spoiled or deleted parent, and damage from before the start, gave every row or stopped replay until sound files were copied in.
  In 18 rounds that deleted a primary's or a standby's current segment, and then crashed, stopped or rebuilt it or let it run on, no commit was lost.

| option, judged on paper | why it lost |
|---|---|
| Read each record again, and check its CRC | It costs a system call for each record, and the agent's read would still come later. |
| The agent checks the CRCs | A group may end inside a record, so bad bytes would be stored before their check. |
| Seal a whole page as it is read | What follows its last whole record may rightly change, and so may a segment's padding. |

**Left.** A timeline's first file begins with a copy of its parent's WAL, and recovery reads none of that before the point where it has come to. The volume takes that part as the file has it, as a local disk would.

**An independent test.** The receiver's half had no test. `pg_received_wal_rots_before_it_is_stored.py` spoils a streamed record while the agent is frozen. The standby restarts, receives it again, and has every row after a rebuild. With 0.5.0's build it never got past that record.
The seals gave no false alarm in 25 rounds that killed the primary, the receiver, the standby or its host under records of 18 MB and switches of the segment, some of which the primary then overwrote.
