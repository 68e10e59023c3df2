# 1066: A standby showed rows that its volume lacked

- **Found by.** A test of 0.5.0's PostgreSQL, in which a standby once lacked 8,000 rows that it had replayed.
- **How it showed.** A query showed 100 rows from an archive. The host was lost, and the rebuilt instance, started as a primary, had none.
- **Cause.** On files a restored segment is flushed before it is replayed. A volume takes only records that replay has checked, and gets them up to 0.1 s later.
- **Fix.** A snapshot on a standby, and `pg_last_wal_replay_lsn()`, wait until the volume has what was replayed. The wait can be cancelled. Having replay wait at each commit was rejected, as it would cost each a write's round trip.
- **Test.** `tests/cases/run 1066`, which fails without the fix.
- **Cost.** While a standby replays an archive, a new snapshot waits for one write. Streamed WAL is stored before it is replayed, so it causes no wait.

## In a new timeline's first segment

- **Found by.** A test of that fix. A standby had paused before the switch point and showed 100 rows. It had none once rebuilt.
- **Cause.** The archive had that WAL only in the new timeline's file, so the log has it under that timeline. Since [831](831-promoted-without-commits.md), a start dropped such a copy if it stops short of the switch.
- **Fix.** A start writes it to the file of the timeline that the history gives for that point, or to the archive's file if that is still there. Recovery stores it again as it replays it.
  It is still dropped if the log has as much of that timeline, has other WAL in its place, or has gone on to a later one.
- **What lost,** on paper. Making the new timeline's file from it brings [865](865-lost-at-a-new-timeline.md) back. Storing it as the parent's from the first would name a file that the skeleton lacks.
- **Test.** `pg_standby_shows_a_new_timelines_first_segment.py`, which fails without the fix. Eleven further orders of rebuilds, promotions and streaming held once each, some with two switches in one segment.
- **Cost.** Replay before a switch, in its own segment, took 6 s for 230,000 rows where it took 2.4 s, in two runs each on a busy host. A standby that has replayed a switch must still be promoted: without `standby.signal`, PostgreSQL's crash recovery stays on the timeline in `pg_control`.
- **What it broke.** A test of it found the parent's half file archived under its full name, once replay had gone on in the archive's file. A checkpoint marks every old segment that has no status.
  On a volume it now spares one whose timeline was left inside it. `pg_half_of_a_parents_segment_is_archived.py` fails without that.
  A base backup also got zeros from that half, as a sender reads the parent's file. Recovery now fills that from the new timeline's: `pg_backup_reads_past_half_a_segment.py`.
  At first it did so when it restored a segment, and a further test got the zeros with a file that was copied in by hand: the same case with `copied`.
  It now copies each record as it replays it, which opens both files for each record between that segment's start and the switch.
  Copying when recovery opens the file lost on paper, as the file may still be arriving.
  That still passed over a parent that had come from the archive, and failed on a read-only one. It now fills any parent, but only where the bytes differ:
  `pg_restored_half_segment_is_not_filled.py` and `pg_read_only_parent_ends_recovery.py`.
