# 821: A standby from a crash image lost confirmed commits

- **Found by.** An independent review of 0.4.0, case postgres/pg_standby_from_a_crash_image_loses_commits.py.
- **How it showed.** Promoted and crashed, it came back on timeline 1 with 0 of 100 commits.
- **Cause.** The volume ended in a torn record, which the primary had since written over. The standby took all WAL before that end for stored, and
  each start laid the torn bytes over it.
- **Fix.** A start walks the records' lengths, and only whole records count as found. The watermarks now count in positions that never go back, so the
  log can follow an LSN that does.
- **Test.** `tests/cases/run 821`, and `wherever_the_wal_is_cut_only_its_last_record_is_torn`.
- **Cost.** None.
- **Left.** If 0.4.0 has already skipped such records, the instance's own directory keeps them, but the volume lacks them until a checkpoint has
  passed.
