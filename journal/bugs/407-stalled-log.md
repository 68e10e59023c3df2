# 407: a server whose log was not read could not take over

**How it showed.** With a full pipe on standard error, a server blocked at the line that it logs for each new entry. Writes failed after 30 s.

**Cause.** Lanes wrote their own log lines.

**Fix.** In a server, a coordinator and the NBD gateway, a thread writes the log from a queue of 4,096 lines. Further lines are dropped, and counted in a line of their own.
The cause of an exit takes the same way, and waits 5 s at most, so a server that must stop does. The case now fails over in 0.8 s (one run).

**Tests.** `a_server_whose_log_is_not_read_joins_and_takes_over` and `a_server_that_fails_exits_though_its_log_is_not_read`.

**Cost.** Lines are lost while the reader stalls, and `SIGKILL` can lose those still queued.

Found by: the review of 317d1f6.
