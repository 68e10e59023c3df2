# 377: SQLite refused an overtaken reader's commit to a temporary full-text table

**How it showed.** Beside `:memory:`, `COMMIT` and `SAVEPOINT` failed as interrupted, and the transaction was rolled back.

**Cause.** The table runs queries of its own as it flushes, and the progress handler of [154](154-sqlite-lost-read-lock.md) stopped them.

**Fix.** A query inside `COMMIT`, `SAVEPOINT` or a write that commits by itself is not stopped. The commit has its own checks.

**Test.** `an_overtaken_reader_commits_to_a_temporary_full_text_table`, with FTS5 and FTS4, failed before.

**Cost.** None measured.

Found by: a separate check of the fix of 154.
