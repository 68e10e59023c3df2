# 840: SQLite gave old rows after a failed write

**How it showed.** After a failed write to a full-text table and a pause, a query gave an old row.

**Cause.** SQLite keeps its read lock for the table's handle, and the extension gave that lock a snapshot.

**Fix.** [It gets none](701-callers-that-pass-over-errors.md), and its loss now ends the connection, as in 841.

`sqlite_master` could still be old, which [169](169-sqlite-old-answer-after-a-failed-commit.md#after-a-failed-constraint) mends.

**Test.** `nor_does_a_freeze_after_a_full_text_write_that_broke_a_constraint`.

Found by an independent review of 0.4.0, whose case is listed under this number.
