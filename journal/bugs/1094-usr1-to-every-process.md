# 1094: `SIGUSR1` to all of an instance's processes crashed it

- **Found by.** A test of [1081's fix](1081-a-signal-to-every-process.md). 0.3.0 does it too.
- **How it showed.** After `systemctl kill -s USR1` the instance recovered from a crash, which emptied its unlogged tables. On local files that signal is harmless.
- **Cause.** The agent took it for its postmaster's goodbye, whoever had sent it.
- **Fix.** The goodbye is `SIGQUIT`, which ends PostgreSQL too. The agent also ignores `SIGUSR1`, `SIGUSR2` and `SIGALRM`.
  Checking the sender was rejected, as two signals that come together count as one.
- **Test.** `tests/cases/run 1094`, which fails without the fix.
- **Cost.** None.
- **What it broke.** A test of it found that a stop during a start made the agent dump core. It now has a handler from the first. `pg_stop_in_a_start_dumps_core.py` fails without that.
