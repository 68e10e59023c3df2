# 1094: SIGUSR1 to all of an instance's processes crashes it

**Found by** a test of [1081's fix](1081-a-signal-to-every-process.md). **Open.** 0.3.0 does it too.

**How it shows.** After `systemctl kill -s USR1` the instance recovers from a crash, which empties its unlogged tables. On local files that signal is harmless.

**Cause.** The agent takes it for its postmaster's goodbye, whoever has sent it. No fix was tried.

**Test.** `tests/cases/run 1094` is expected to fail.
