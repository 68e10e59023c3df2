# 826: The volume freed WAL that recovery needed

- **Found by.** An independent review of 0.4.0, case postgres/pg_reload_frees_wal_that_recovery_needs.py.
- **How it showed.** `could not locate a valid checkpoint record` after a rebuild.
- **Cause.** A segment that is fetched again was unlinked first, and a skeleton of that moment lacked it.
- **Fix.** The rename alone replaces it. The log is also never trimmed past the head's redo point.
- **Test.** `tests/cases/run 826`.
- **Cost.** None.
