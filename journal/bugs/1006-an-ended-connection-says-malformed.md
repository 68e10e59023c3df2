# 1006: an ended SQLite connection said "malformed"

**Found by** a draft of the sweep over SQLite's calls, after [841's fix](841-sqlite-half-a-transaction.md), which caused it.

**How it showed.** About 90 of 1,472 trials said "malformed database schema" of a sound database. A program may answer that by deleting it.

**Cause.** An ended connection refused statements by a limit of 9 bytes on SQL. SQLite parses the schema under the same limit, and takes any failure there for damage, but for an interrupt and a lack of memory.

**Fix.** No limit is set. The connection gets an authorizer that denies all but `BEGIN`, `COMMIT` and `ROLLBACK`, which SQLite skips while it loads a schema, and a progress handler that interrupts queries.
Either is enough, so a program that replaces one changes nothing. Its private pages are dropped too, so without both a query still fails at the first page that is not in use.

| option | against |
|---|---|
| Another limit | each either applies to the schema too, or makes every statement fail for lack of memory |
| The limit only when no schema is being loaded | a later `ANALYZE` or blob handle loads one |
| An interrupt that lasts, under a statement of the extension's own | that must be prepared inside a call to the VFS, and keeps `sqlite3_close` from closing |

These were judged from SQLite's source, and not built.

**What failed.** SQLite calls the progress handler once more after a statement has ended, so at first a `ROLLBACK` that had worked was reported as interrupted.

**Tests.** `an_ended_connection_does_not_call_the_schema_malformed`, `nor_does_it_answer_once_the_program_has_reset_its_limits_and_hooks`, and the sweep (tests/sqlite/sweep.py).

**Cost.** The program's own authorizer and progress handler are gone from an ended connection.

**Left.** SQLite looks up the table of an `INSERT`, `UPDATE` or `DELETE` before it asks the authorizer. So one that another connection has made since fails as "no such table", as it does on a file whose lock cannot be taken.

## The sweep

It meets a fault at each of the 736 calls that 13 transactions make to the VFS: once a freeze in which another process commits, and once a revoked credential.
Then the volume must hold the whole transaction if the program got no error, and none of it otherwise. The same connection must give every right answer, or none.

| library | trials under a revoked credential |
|---|---|
| 0.4.0 | 23 commit half a transfer, 9 have an R*Tree that denies rows, and 13 say "unable to open database file" |
| before this fix | 71 say "malformed", and 7 more blame a table |
| now | none of those |

The draft's 34 I/O errors came from the draft itself. It waited for the new credential on a new connection, which has links of its own, while the trials' links had yet to take it up.
32 showed so when the draft was run again, and none once it waited on a connection that shares their links.
