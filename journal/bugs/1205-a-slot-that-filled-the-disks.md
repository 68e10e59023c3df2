# 1205: A slot that had filled the disks could not be dropped

- **Found by.** A trial of 0.5.0 as it would run in production.
- **How it showed.** A forgotten slot kept WAL until the servers' disks were full. PostgreSQL did not start again, and other volumes' writes failed.
- **Cause.** Every way to give WAL up began with a write: a start, a slot's drop, a checkpoint, and the table of extents before a discard. A start also brought a deleted slot back, and `rebuild` wrote too.
  Even with room, the WAL of a dropped slot only became spare, and was freed at the next trim.
- **Fix.** [A start that follows a refused write only discards at first.](../postgresql-what-is-only-kept.md#full-disks) A trim keeps at most `max_wal_size` spare, and wakes the sweep.
- **Test.** `tests/cases/run 1205`, and `slots::a_start_leaves_kept_wal…` for the trim.
