# 1041: A crash undid what a promotion had left for the archive

- **Found by.** A test of 0.5.0's PostgreSQL.
- **How it showed.** After two crashes while the archive was away, the new timeline's history was never archived, and a recovery ended well with 0 of 200 rows.
  After one, the old timeline's half segment was due under its full name.
- **Cause.** A promotion marks its history, and renames that segment to `.partial`, after its last skeleton. The next start marked the history again, but only after the checkpoint that hides the switch.
- **Fix.** A promotion stores a skeleton before it takes connections. A start marks the histories that it has replayed before its checkpoint.
- **Test.** `tests/cases/run 1041`.
- **Cost.** A promotion with an archive waits until the `.partial` file is stored.
