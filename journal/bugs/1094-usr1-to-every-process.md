# 1094: `SIGUSR1` to all of an instance's processes crashed it

- **Found by.** A test of [1081's fix](1081-a-signal-to-every-process.md). 0.3.0 does it too.
- **How it showed.** After `systemctl kill -s USR1` the instance recovered from a crash, which emptied its unlogged tables. On local files that signal is harmless.
- **Cause.** The agent took it for its postmaster's goodbye, whoever had sent it.
- **Fix.** The goodbye is `SIGQUIT`, which ends PostgreSQL too. The agent also ignores `SIGUSR1`, `SIGUSR2` and `SIGALRM`.
  Checking the sender was rejected, as two signals that come together count as one.
- **Test.** `tests/cases/run 1094`, which fails without the fix.
- **Cost.** None.
