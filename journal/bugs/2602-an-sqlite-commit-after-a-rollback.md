# 2602: after a rollback, an idle SQLite connection's commit was confirmed and dropped

**Found by** the tests of the connectors after 0.6.0, case connectors/sqlite_commit_after_a_rollback_is_dropped.py. It lost three commits of four.

**Cause.** The connection remembered the ring's position of the last commit that it had put in place. A rollback sets the ring back, so the next commit got that position and passed for placed.

**Fix.** The connection's handle fails for good after a rollback: see [handles and histories](../handles-and-histories.md). Forgetting the position would have mended only this cache, and left 3401.

**Tests.** That case, and tests/setbacks.

**Cost.** A program must open another connection.
