# 831: A rebuilt standby was promoted without commits that its volume had

- **Found by.** An independent review of 0.4.0, case postgres/pg_standby_lost_at_a_new_timeline_drops_commits.py.
- **How it showed.** It had about a third of 100 commits.
- **Cause.** A timeline's first file was made from half a copy of its parent's WAL, and recovery preferred it to the parent's.
- **Fix.** A start makes that file only once the log reaches the switch that the history names. Not storing the copy was rejected, as 0.4.0 could not
  read such a log.
- **Test.** `tests/cases/run 831`.
- **Cost.** None.
