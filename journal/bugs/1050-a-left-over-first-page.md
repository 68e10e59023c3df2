# 1050: a read transaction that SQLite leaves over can give an old first page

**Found by** a test of [169's fix](169-sqlite-old-answer-after-a-failed-commit.md). It is open.

**How it shows.** Inside a loop over `VALUES`, an insert into a full-text table breaks a constraint. After the loop and a pause, `sqlite_master` lacks a table that another process has made.
By reading, the same follows a failed write to a temporary virtual table. [1047's fix](1047-a-temporary-tables-write.md) also misses one that rolls a `BEGIN` back, and in a snapshot it misses a retry of the same statement and pages that SQLite has copied.

**Cause.** The extension trusts an open cursor to end the transaction, and one that reads no table ends none. SQLite then keeps the first page, and reads it with no call.

| option | why it lost |
|---|---|
| Trust no cursor | The way to refuse that page ends every cursor, so a caught constraint error would break ordinary loops. |
| Ask whether the cursor reads the database | SQLite has no call for that. |
| End the connection at a temporary table's failure | It would do so for a plain constraint error, with no fault. |

None of those was built. A rollback hook was, as 1047 tells, but it cannot refuse the first page either.

**Test.** `tests/cases/run 1050` is expected to fail.
