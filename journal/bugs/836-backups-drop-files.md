# 836: Base backups dropped files named onecopy_*

- **Found by.** An independent review of 0.4.0, case postgres/pg_base_backup_drops_files_named_onecopy.py.
- **How it showed.** A backup lacked `conf.d/onecopy_tuning.conf`.
- **Cause.** The exclusion went by prefix, in every directory.
- **Fix.** It goes by whole names, at the top.
- **Test.** `tests/cases/run 836`.
- **Cost.** None.
