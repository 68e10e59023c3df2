# 870: A restored 0.3.0 instance was refused after one interrupted start

- **Found by.** An independent review of 0.4.0, case postgres/pg_backup_of_earlier_release_stuck_after_failed_start.py.
- **How it showed.** Each start said `has used another volume`.
- **Cause.** With the volume left attached, the claim checked the old volume's id, which no import keeps.
- **Fix.** A conversion that has begun on this volume skips that check. The stamp is still checked after attaching.
- **Test.** Only that case, which needs a build of 0.3.0.
- **Cost.** None.
