# 1081: `SIGTERM` to all of an instance's processes crashed it

- **Found by.** A test of 0.5.0's PostgreSQL.
- **How it showed.** After a stop as systemd makes it, an unlogged table had 0 of 1,000 rows. `SIGHUP` did the same.
- **Cause.** The agent had those signals' default actions, and only a process group of its own.
- **Fix.** It ignores `SIGHUP`, `SIGINT` and `SIGTERM` from before its `exec`. It still ends with the postmaster.
- **Test.** `tests/cases/run 1081`, which is the script that found it.
- **Cost.** None.
