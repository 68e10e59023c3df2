# 1050: a read transaction that SQLite leaves over can give an old first page

**Found by** a test of [169's fix](169-sqlite-old-answer-after-a-failed-commit.md).

## Beside a cursor

**How it showed.** Inside a loop over `VALUES`, an insert into a full-text table broke a constraint. After the loop and a pause, `sqlite_master` lacked a table that another process had made.

**Cause.** The extension trusted any open cursor to end the transaction, and one that reads no table ends none. SQLite then keeps the first page, and reads it with no call.

**Fix.** A cursor that was open before the lock, on a connection with no other database, reads no table. Beside it the virtual tables are rolled back early, as for a sole write.
Doing so beside every cursor but the one that took the lock was built first, and caused [1090](1090-a-table-disconnected-under-its-cursor.md).
Failing the unlock there was not built: it would refuse every later statement of the loop.

**Test.** `sqlite_old_schema_beside_a_cursor.py`.

**Cost.** Each lock walks the connection's statements once more.

**Left.** Such a cursor that begins under the lock, or on a connection with temporary tables, is still trusted.

## After a write to a temporary virtual table

This was open under any trace. [1047's fix](1047-a-temporary-tables-write.md) guards the rows.
It misses a failure that rolls a `BEGIN` back, and in a snapshot a retry of the same statement and pages that SQLite has copied.

The volume has no write lock, so SQLite makes no call to its VFS between that failure and the next read of the first page. No VFS alone can close it.

| option | why it lost |
|---|---|
| A rollback hook | It was built, as 1047 tells. A program's own replaces it, and its argument kills Perl. |
| In that hook, end the transaction by finishing an unused backup into the database | By SQLite's source that would drop the first page too, but it has the hook's faults. Not built. |
| Refuse the volume to a connection with a temporary virtual table | It breaks sound programs, and misses a table that is made inside the transaction. Not built. |

The cure is in SQLite: `sqlite3RollbackAll` should roll the virtual tables back before the databases.

## One rule, unless the program traces

**Fix.** SQLite calls its older profiler as each statement ends, before the program has the result. If a statement has ended there with a read transaction open and no `BEGIN`, the extension runs a query that reads no page.
SQLite itself then ends the transaction, unless a cursor needs it. So the rule needs no list of tables or cursors.
At first only a write counted. A test of that found failed commits and lack of memory, which `sqlite_other_failures_leave_no_transaction.py` now stages.
That wider rule then undid `PRAGMA defer_foreign_keys` beside a cursor, so such a pragma is passed over (`sqlite_deferred_keys_beside_a_cursor.py`).
It also changed what follows a rollback whose pages are refused already, which failed one of 169's tests. Those are left to 169's fix.

**Tests.** `sqlite_failed_write_leaves_no_transaction.py` gave an old schema on 8 of 18 connections before, and on none after, with SQLite 3.40.1. It holds with 3.53.4 too.
The cases of 1047, 1050 and 1090 run both plain and `traced`, so that they still reach the earlier fixes.

**Cost.** Each statement reads the clock twice. One that ends beside a cursor walks the connection's statements, and a write there runs that query.

**Left.** `sqlite3_reset` calls the profiler before it ends a statement, so that script with `reset` is expected to fail. A query that fails beside a cursor is passed over.
Any trace or profiler of the program's displaces ours, and an authorizer can deny the query. Setting ours again at each lock would end a program's `sqlite3_trace`, which nothing can detect or put back.

**A promise that it narrows.** 0.4.0's manual said that the extension sets no hook. The test of that now takes the profiler away first, and still allows no other. A review found it less strict by just that.
A `sqlite3_trace` or profiler that an earlier automatic extension sets is switched off. If an authorizer denies the query, its message stays after a write that succeeded.

## Under a trace, and at a reset

**Fix.** Each lock sets the profiler again. `sqlite3_trace_v2` goes on beside it, and the two older calls end. A `RETURNING` that is reset is stepped to its end first, so that its commit fails while the profiler can still act.
A trial of those two alone passed both expected failures, and still gave the old schema if the trace was set just before the failing statement: SQLite profiles only a statement that it timed from its start.
That timing is a call to the VFS's clock, so a lock can tell that it is missing. If the statement may write a temporary table, the lock then answers `SQLITE_SCHEMA` once, and `sqlite3_step` begins again under the profiler.

Two more forms are now refused. If an authorizer denies the empty query, the connection ends. A `RETURNING` on the volume's own tables that fails in its reset trusts no cursor, so its pages are refused.

**A trap in the trial.** It stepped any `RETURNING`. Newer SQLite still counts a row while the profiler runs after a step, and a commit that was busy leaves the statement running.
By SQLite's source, the profiler could then commit a write whose caller is told "busy", and runs it again. So only a statement that merely reads the volume is stepped.

**Tests.** `sqlite_displaced_profiler_leaves_no_transaction.py`, and the two former expected failures.

**Cost.** A program's `sqlite3_trace` or `sqlite3_profile` ends at its next transaction. A statement from the oldest `sqlite3_prepare` gets `SQLITE_SCHEMA` once after a trace is set, on a connection with temporary tables.

## What is left, and why no refusal works

A trace that is set *inside* a transaction, in which a temporary virtual table's write then fails and rolls the `BEGIN` back. `sqlite_old_schema_after_a_trace_inside_begin.py` is expected to fail.
The same holds for an SQLite that was built with no profiler, and for a query that runs out of memory beside a cursor that reads no table.

From the last lock to the old answer, SQLite makes no call that differs from those of a sound transaction: setting a trace makes none, the temporary table's rollback makes none, and the first page is read with none.
Every hook that would be called has one slot, which the program may take. So a refusal must come at the lock, before anything is wrong, and must turn away every transaction that *could* go that way.
A table can be made inside the transaction, so that is every transaction of a connection that has FTS or R*Tree at all. Dropping those modules would break every sound program that searches text, to stop one that traces in mid-transaction and then freezes for 3 s.

A trace that is set outside a transaction can do the same, if the very next statements read the clock and take no lock, as `SELECT datetime('now')` does. The failing write after them then passes for profiled,
as the clock is told neither who asks nor why. `sqlite_old_schema_after_a_trace_and_the_time.py` is expected to fail. Any read of the database in between sets the profiler again.
Running a statement inside each lock would show whether the profiler is set, but the program's trace and authorizer would see it at every write. That was not built.
