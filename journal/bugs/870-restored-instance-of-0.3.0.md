# 870: A restored 0.3.0 instance was refused after one interrupted start

- **Found by.** An independent review of 0.4.0, case postgres/pg_backup_of_earlier_release_stuck_after_failed_start.py.
- **How it showed.** Each start said `has used another volume`.
- **Cause.** With the volume left attached, the claim checked the old volume's id, which no import keeps.
- **Fix.** A conversion that has begun on this volume skips that check. The stamp is still checked after attaching.
- **Test.** `an_imported_volume_of_an_earlier_release_is_not_refused_after_a_failed_start`.
- **Cost.** None.
- **Since.** The first case still failed: the conversion was noted only after attaching, and the kill came in between. It is now noted before. The test has a start that fails there.
