# 865: A standby that was lost at a new timeline never started

- **Found by.** An independent review of 0.4.0, case postgres/pg_standby_lost_at_a_new_timeline_never_starts.py.
- **How it showed.** `previous recovered WAL file came from timeline 2` at each start.
- **Cause.** A timeline's first file was made from half a copy of its parent's WAL, and recovery preferred it to the parent's.
- **Fix.** A start makes that file only once the log reaches the switch that the history names. Not storing the copy was rejected, as 0.4.0 could not
  read such a log.
- **Test.** `tests/cases/run 865`.
- **Cost.** None.
