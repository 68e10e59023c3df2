# 866: A standby never started after commit timestamps were turned on

- **Found by.** An independent review of 0.4.0, case postgres/pg_standby_stays_down_after_commit_timestamps_are_turned_on.py.
- **How it showed.** `pg_commit_ts/0000 … read too few bytes`.
- **Cause.** The activation writes a page with no WAL, and `pg_control` relied on it before a skeleton had it.
- **Fix.** The activation stores a skeleton.
- **Test.** `tests/cases/run 866`.
- **Cost.** None.
