# 1049: Python lost a blob write or a `RETURNING` with no error

**Found by** a test of [841's fix](841-sqlite-half-a-transaction.md).

**How it showed.** The process was paused before it closed the handle or cursor. The close, `commit()` and the next write succeeded, and the write was missing.

**Cause.** Such a write commits in `sqlite3_blob_close` or `sqlite3_reset`, whose results Python drops.

**Fix.** A write that gives rows, or is a blob handle, does not count as a whole transaction. So it waits out an outage, and an error ends its connection.

**Test.** `tests/cases/run 1049`. **Cost:** the program must open the database again. One that runs no further statement is still not told, as on a file.
