# 1260: beside a temporary table, a write could not wait for a lock

**Found by** an independent test of [1050's fix](1050-a-left-over-first-page.md#under-a-trace-and-at-a-reset), before any release had it. It compared 32 uses of a connection on a volume and on a file.

**How it showed.** On a connection with a temporary table and no trace, a write or a `BEGIN IMMEDIATE` that met another's lock failed with "database schema has changed", whatever its busy timeout.
So did a `VACUUM` that had to read the schema, any `VACUUM` under a trace, and a backup beside an open `RETURNING`. Nothing was lost.

**Cause.** A lock took a read of the clock as the sign that its statement was profiled, and used that sign up. A run reads the clock once, but locks again after each busy wait.
That lock answered `SQLITE_SCHEMA`, the statement began again, and SQLite gave up after 50 rounds.

**Fix.** The connection remembers the run that has passed, by its statement's text and count of runs, until the profiler reports that statement. A writer that has given a row takes no more locks, so it does not count.

| option | why it lost |
|---|---|
| Give the sign back after a busy lock | It misses `VACUUM`, and a busy handler that lets another connection run on the thread. Not built. |
| Mark a run by clearing its count | It needs no state. But a statement that returned "busy" has been profiled, and could be stepped again unwatched. Programs also read that count. Built, and dropped on reading. |

**Test.** `sqlite_temporary_table_ends_a_wait.py` failed 10 of its 10 checks before, and none after.

**Left.** The comparison has one difference, with SQLite 3.40.1 and 3.53.4. If a `RETURNING` reads the volume and writes only temporary tables, an interrupt or a progress handler can now fail its reset and undo it. On a file that reset commits.
