# 823: WAL that was never archived was left out after a crash

- **Found by.** An independent review of 0.4.0, case postgres/pg_unarchived_wal_is_marked_as_archived.py and
  postgres/pg_crash_leaves_a_hole_in_the_archive.py.
- **How it showed.** A recovery from the archive ended early, with no error.
- **Cause.** A start guessed the status of segments since the last skeleton: done on a standby, and none for one that ended inside a torn record.
- **Fix.** No guess is left. A segment from a primary or an archive has its `.done` stored before its end, so every other full segment with no status
  is due. Keeping the local statuses was rejected, as a power cut can leave one beside half a segment.
- **Test.** `tests/cases/run 823`.
- **Cost.** A standby with `archive_mode = on` stores a small skeleton for each segment. After an upgrade from a killed standby, a promotion may
  archive a few segments a second time.
