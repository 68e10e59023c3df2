# 3401: after a rollback, an idle SQLite connection emptied another table

**Found by** a review of the design after 0.6.0, case connectors/sqlite_old_schema_after_a_rollback_empties_another_table.py.

**Cause.** SQLite trusts its cached schema while the schema's number is the same. A rollback set that back, and another process raised it again with another table.

**Fix.** The connection's handle fails for good after a rollback: see [handles and histories](../handles-and-histories.md).

**Tests.** That case, and tests/setbacks.

**Cost.** A program must open another connection.
