# 4103: A `rebuild` after the upgrade costs the logical slots of a volume that was ever rolled back

- **Found by.** An independent test.
- **How it showed.** An instance that had run since its rollback under 0.6.0 came up with an invalid slot.
- **Cause.** That release's skeleton has no count of rollbacks, so any past one counts as new.
- **Fix.** None yet. `rebuild` says so while it can still be avoided, by one start in the old directory.
- **What lost.** Taking an attachment, or a head that is newer than the marks, for a later run. A `rebuild` that is killed or meets full disks leaves both after a rollback, and that mistake would make a subscriber skip commits unseen.
- **Test.** `tests/cases/run 4103`, which needs 0.6.0's PostgreSQL in `OLD_PG_PREFIX`.
