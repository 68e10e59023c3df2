# 1047: SQLite gave old rows after a failed write to a temporary table

**Found by** a test of the fixes of [840](840-sqlite-old-rows-after-a-failed-write.md) and 169.

**How it showed.** An `INSERT INTO temp.fts SELECT ...` broke a constraint. After a pause a new query gave an old price, and with a read-only credential it did so with no fault.

**Cause.** SQLite keeps the volume's read transaction for the temporary table's blob handle. The volume had no write lock, so that rollback made no call to the VFS, and the transaction kept or got a snapshot.

**Fix.** On a connection with temporary tables, a transaction that is one writing statement gets no snapshot if its lock is lost. If it began with one, it reads only while that statement runs.

**What failed.** A rollback hook passed both cases, and would cover more. But the extension promises to set none, and [a hook's argument kills Perl](334-the-commit-hooks-argument.md).
A test of the next form found that it ended a cursor which outlived a sound `RETURNING`, so the watch now ends at a first row.

**Test.** `tests/cases/run 1047`.

**Cost.** With a read-only credential, such a failure ends the connection. So does a freeze during a write to a temporary table.

**Left.** [1050](1050-a-left-over-first-page.md).
