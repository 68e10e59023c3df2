# 867: A start read its settings twice

- **Found by.** An independent review of 0.4.0, case postgres/pg_old_directory_starts_with_old_settings.py and
  postgres/pg_recovery_target_is_refused.py and postgres/pg_createsubscriber_uses_up_the_standby.py.
- **How it showed.** Starts failed, a listed library was not loaded, and `pg_createsubscriber` used up its standby.
- **Cause.** A second pass can neither unset a setting nor load a library.
- **Fix.** There is none. If the volume has changed the settings, the process executes its command again. `pg_createsubscriber` is refused at its
  start.
- **Test.** `tests/cases/run 867`.
- **Cost.** None.
