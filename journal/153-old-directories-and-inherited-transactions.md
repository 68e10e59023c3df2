# An old PostgreSQL directory, and an inherited SQLite transaction

## SQLite

**How it showed.** A child that was forked inside a transaction ran a `SELECT`, and got the parent's uncommitted row.

**Cause.** SQLite answers from its private pages with no call to the VFS, which could have refused.

**Fix.** A fork handler gives each inherited connection that is in a transaction a progress handler, which interrupts every statement.

**Test.** The last two states of `tests/sqlite/forks.py`.

**Left.** A blob handle that was open at the fork runs no statement, and a child can replace the handler.
