# 825: A standby's settings were not stored at its start

- **Found by.** An independent review of 0.4.0, case postgres/pg_rebuilt_standby_comes_up_as_a_primary.py.
- **How it showed.** Rebuilt, it was a second primary.
- **Cause.** The first skeleton of a run came only with new WAL.
- **Fix.** The agent stores one before PostgreSQL goes on.
- **Test.** `tests/cases/run 825`.
- **Cost.** One more write of the head at each start.
