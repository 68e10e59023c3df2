# 1211: with no fault, an SQLite connection was refused

**Found by** two comparisons of a volume with a file: one stops `VACUUM` at each call of a progress handler, and one fails writes beside an open blob handle. Neither gave a wrong answer.

## After a stopped `VACUUM`

**How it showed.** After 6 of 176 stops, every later statement failed as "unable to open database file".

**Cause.** SQLite had attached its temporary file, and was stopped before it noted that. The extension allowed that file only while a `VACUUM` ran.

**Fix.** A temporary file of that name is allowed at any time. A database in memory has the same empty path and may be shared, so it is still refused. SQLite gives all of those one address for their path, which tells them apart.

**Tests.** `sqlite_stopped_vacuum.py`. `attached.py` gives seven other kinds of database that name.

## Beside a blob handle

**How it showed.** A write to a full-text table found the database full. In 22 of 224 cases, later calls failed that work on a file, and in 18 the connection ended.

**Cause.** The extension took the program's handle for a virtual table's, which would [leave a read transaction over](1050-a-left-over-first-page.md). So it refused pages until that transaction ended.

**Fix.** As a write begins with no cursor open, no virtual table has a handle, so those that are open are the program's. Such a handle ends the transaction itself, as a cursor does.
They are marked by clearing their count of runs. Remembering their addresses lost on paper: a table's later handle may get the same one.

**Test.** `sqlite_failed_write_beside_a_blob.py`.

**Left.** A handle that is opened after the transaction's first write, beside a cursor, or on a connection with temporary tables, cannot be told from a table's. A failed write to a virtual table beside it can still end the connection.
With a temporary table, 22 of that script's 224 cases did so, and after an earlier write 11. None lost a write or gave a wrong answer, so [the manual](../../docs/sqlite.md) has it, and the known issues do not.
