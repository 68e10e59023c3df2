# 821: A standby from a crash image lost confirmed commits

- **Found by.** An independent review of 0.4.0, case postgres/pg_standby_from_a_crash_image_loses_commits.py.
- **How it showed.** Promoted and crashed, it came back on timeline 1 with 0 of 100 commits.
- **Cause.** The volume ended in a torn record, which the primary had since written over. The standby took all WAL before that end for stored, and
  each start laid the torn bytes over it.
- **Fix.** A start walks the records' lengths, and only whole records count as found. The watermarks now count in positions that never go back, so the
  log can follow an LSN that does.
- **Test.** `tests/cases/run 821`, and `wherever_the_wal_is_cut_only_its_last_record_is_torn`.
- **Cost.** None.
- **Since.** If 0.4.0 had already skipped such records, a later start still ended its recovery at the gap, and dropped all since the promotion. No fix can supply
  records that were never stored. So a crash recovery that ends before `pg_control`'s minimum recovery point is now refused, until the segment is copied into `pg_wal`.
  Where the next stored record began just at the torn one's end, a start saw no gap, and laid the torn bytes over the good file. That record's link to its predecessor now shows the gap.
  Tests: postgres/pg_gap_in_a_standbys_wal_undoes_its_promotion.py, which tears the record itself, and `a_later_run_continues_a_torn_record_unless_it_starts_another`.
- **Rejected.** Refusing whenever the volume has whole records past recovery's end. A page that gives up a torn record counts as whole by its header alone, so a rare crash would have stopped a sound instance.
