# 169: SQLite gave an old answer just after a failed commit

**How it showed.** A transaction wrote a full-text table, froze, and lost its lock. Its `COMMIT` failed, and the next statement answered from before the other writer's commit.

**Cause.** A full-text table or an R*Tree can have a blob handle open as the commit fails. SQLite rolls back the databases before the virtual tables, so it keeps a read transaction for that handle.
The next statement takes no new lock, and reads the first page or a cached one with no call to the VFS.

**Fix.** The trace also sees each statement end. If that leaves a read transaction with no `BEGIN` and no running statement, it runs `PRAGMA user_version`, whose end unlocks the databases.
SQLite sets the failed statement's error afterwards, so the program still gets it.

A commit that fails as its statement is reset, such as that of an unfinished `INSERT ... RETURNING`, is followed by no call. So a statement that starts alone in such a transaction
confirms the locks, and is interrupted if one is lost. That comes before any of its work, unlike the interrupt of [174](174-sqlite-kept-a-failed-insert.md).
Confirming only queries was built first. It passes over `BEGIN`, which carries the old pages into the next transaction.

**Tests.** `a_failed_commit_leaves_no_old_answer` and the two after it failed before.

**Cost.** SQLite reads the clock twice for each statement. Without storage, such a failed commit can wait out further timeouts as it confirms and unlocks. A program's authorizer sees the pragma.

**Left.** A program's own trace replaces this one, and SQLite makes no other call after the commit or before the answer. `nor_does_a_failed_commit_under_the_programs_own_trace` is expected to fail.
A blob handle that is opened first after a failed reset is not stopped, which was read from the code and not run.

**A comparison with plain SQLite** over 670 random cases differed in four, before the fix and after it. In two a blob write to a local database was undone at its close, and in one a transaction at a cursor's close.
Python seems to drop the result of both calls, which was not checked. In the fourth a query was interrupted once.

**What the fix broke.** If an authorizer ignored pragmas, that one ended nothing and was traced in turn, until the stack overflowed. A reviewer saw that by reading. It now runs once, and
`nor_does_one_whose_authorizer_ignores_pragmas` crashed before. By the same reading, `SELECT 1` may be interrupted again and again after a failed reset, until a statement reads a database. That was not run.

Found by: a tester of the clients.
