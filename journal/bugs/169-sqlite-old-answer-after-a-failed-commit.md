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

**What the fix broke.** If an authorizer ignored pragmas, that one ended nothing and was traced in turn, until the stack overflowed. A review of the code showed that. It now runs once, and
`nor_does_one_whose_authorizer_ignores_pragmas` crashed before. It also caused [381](381-sqlite-interrupted-every-ping.md), and made [380](380-sqlite-crashed-under-a-default-shim.md) worse.

## Beside a cursor

**How it showed.** A separate check tried the fix on the real system. With a cursor open on a temporary table or `json_each`, statements after a lost lock gave old answers, with no full-text table and no trace of the program's.
At the default settings only the first page was old. With `page_size = 16384` or `mmap_size = 0`, rows were too. SQLite 3.37.1 also let `BEGIN` pass the interrupt after a failed reset.

**Cause.** SQLite ends no read transaction while any statement runs, so the next takes no lock and finds its pages in SQLite's cache.

**Tried, and undone.** Outside `BEGIN`, the trace dropped those pages as a statement started, and a query that named the header or the schema confirmed the locks, as did a blob handle.
A second check showed that it could not drop the pages that a cursor holds, so old rows remained, and that it refused an overtaken reader its temporary full-text tables and blobs.
Worse, another thread's statement dropped the pages under `sqlite3_serialize`: 16 of 3,430 images had zeroed pages, and 2 of 18 runs crashed. With it undone, none of 7,260 had.
Confirming the locks at every statement was not built. It would refuse an overtaken reader all its temporary tables.

**Left.** Each test is expected to fail. SQLite 3.37.1's `BEGIN` has none, as the tests use the system's SQLite.

| case | test | why |
|---|---|---|
| Statements and blobs beside a cursor | `a_failed_commit_leaves_no_old_answer_beside_a_cursor` and the two after it | See above. |
| The header or a blob, under the program's own progress handler | `nor_does_it_get_an_old_header_under_its_own_progress_handler` | An interrupt would end the cursor and stop `ROLLBACK`, and expiry stops no pragma, as [154](154-sqlite-lost-read-lock.md) found. |
| A backup, if SQLite has every page in its cache | `nor_does_it_back_up_old_pages` | It makes no call. Dropping the pages as each statement ends would miss a query that is reset, and was not built. |
| The schema is old, so a new table is not found. After a failed reset, that lasts until any statement has run | `a_new_table_is_found_after_a_commit_has_failed_in_a_reset` | SQLite makes no call as it fails to prepare a statement. |

Found by: a separate check of the clients, and the cursor's case by a separate check of the fix.

## After a failed constraint

The trace and the handler above are gone: see [840](840-sqlite-old-rows-after-a-failed-write.md) and [841](841-sqlite-half-a-transaction.md).

**How it showed.** A write to a full-text table broke a constraint, the process froze, and `sqlite_master` lacked a table that was made meanwhile. Found by an independent review of 0.4.0.

**Cause.** The same leftover read transaction. No storage error had ended the connection, and SQLite reads the first page with no call.

**Fix.** The transaction is not left over. As the failed write unlocks, the extension has the virtual tables rolled back first, which closes their handles.
The only call that does so is `sqlite3_close`, which then finds the running statement and refuses to close. So the next statement takes a new lock, and no longer fails after a freeze either.

| option | against |
|---|---|
| End the connection, or fail the unlock so that the pager refuses the next read | a plain constraint failure would then fail later statements |
| Have the schema loaded anew, which ends the transaction | not after `BEGIN` |
| Reset the handles | one may be the program's, whose next read would use freed memory |

These were judged from SQLite's source, and not built.

**Tests.** `a_new_table_is_listed_after_a_refused_full_text_write_and_a_freeze`, which was expected to fail, and `such_a_write_spoils_no_prepared_statement_and_no_blob_handle`.

**Cost.** After such a failure the virtual tables are connected anew, and statements are prepared anew. A trace of `SQLITE_TRACE_CLOSE` is called, as for any refused close.

## After a commit that is interrupted or has no room

**Found by** trying the fix above with `max_page_count`. If one table fails in the commit while another has a handle open, the failing statement is not a sole write, and the same old `sqlite_master` showed.

**Fix.** The tables cannot be rolled back early there, as one may be at work. So the rollback's unlock fails. SQLite reports that to nobody, but refuses every page until its read transaction ends.
That is usually at once, with no effect. If the transaction is left over, the next query fails, and ends the connection, since it may be one whose error SQLite passes over.

**What failed.** At first `sqlite3_serialize` gave zeros for the refused pages. A pragma now ends such a connection too.

**Test.** `nor_is_it_denied_after_a_commit_has_found_no_room_or_been_interrupted`. It interrupts a write to three tables at each step, and failed before.

**Cost.** Such a connection must be opened again, even if its process never froze.
