# 1090: a failed write disconnected a virtual table under its cursor

**Found by** a test of c99d4aaa, the first fix of [1050](1050-a-left-over-first-page.md). No release has it.

**How it showed.** With no fault, an R*Tree query gave a row twice, a full-text search ended in `SQLITE_CORRUPT`, and other cursors were aborted.

**Cause.** That fix rolled the tables back, which disconnects them, beside any cursor but the one that had taken the lock. Later writes went through a new instance, which did not know of the cursor.

**Fix.** It is done only beside cursors that are known to read no table. 288 pairs of a cursor and a failing write then answered as a file does.

**Tests.** `tests/cases/run 1090`.

**Cost.** A form of 1050 is open again.
