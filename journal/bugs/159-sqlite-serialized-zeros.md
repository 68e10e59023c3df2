# 159: `sqlite3_serialize` gave zeroed pages and no error

**How it showed.** A reader with a read-only credential called Python's `serialize()`, and another process committed meanwhile. Half or more of the image's pages were zeros.
So they were for a reader that froze and lost its lock.

**Cause.** SQLite steps `PRAGMA "main".page_count`, and then reads each page under that statement's lock. It fills a page with zeros if the read fails. Only the step can fail the call,
so the interrupt of [168](168-a-check-reported-failed-reads.md) comes too late.

**Fix.** While a statement with exactly that text steps, the extension reads the whole file, and fails the step if it cannot. The later reads are answered from that copy.
It is made at the transaction's read of the first page, or by the trace if the volume is locked already. Pinning the pages would not do, as the pool may be smaller than the database.

**Tests.** `a_serialized_image_is_whole_though_a_writer_comes` and `an_overtaken_transaction_is_not_serialized` failed before.
`counting_the_pages_reads_none` and `a_serialized_image_has_the_transactions_own_changes` guard what worked.

**Cost.** The call needs the database's size in memory once more. Python calls twice, first for the size alone, so it reads the database twice.
A program that writes the pragma in those exact bytes pays for one read of the database, unless that has 2 GiB or more, which SQLite cannot serialize.

**What the fix missed.** A separate check tried it on the real system, and got zeros in two more ways.

| case | cause | fix | test, which failed before |
|---|---|---|---|
| Inside `BEGIN`, after another process had changed a schema of several pages: about 3,000 of 4,050 pages | SQLite stops the statement, reads the schema and restarts it untraced. Those reads dropped the copy, as the statement was not running. | The copy is kept until the statement is finalized, or the lock changes. | `a_serialized_image_is_whole_though_the_schema_has_changed` |
| The program has its own progress handler and an open cursor: 4,007 of 4,008 | The trace spared the cursor, and left the refusal to a handler that was gone. | It interrupts all the same, unless that would roll back an unfinished write to a file with no journal. | `nor_is_it_serialized_beside_a_cursor_under_the_programs_own_progress_handler` |

So a call that fails now interrupts the connection's cursors. A program that keeps a statement with those exact bytes keeps the copy's memory until its transaction ends.

**Left.** Both cases are inside a transaction that has its lock already, and each test is expected to fail.

| case | test | why |
|---|---|---|
| The program has its own trace | `nor_is_it_serialized_under_the_programs_own_trace` | The step makes no other call. The VFS hears of the pragma as it is prepared, but without its text, so every `page_count` would have to read the database. |
| The transaction's changes overfill `cache_size`, and a spill fails during the call | `a_serialized_image_is_whole_though_a_spill_fails` | SQLite then asks for no more pages. A flush during the step would take the exclusive lock of every attached database that is written. To refuse spills as busy would also refuse a commit beside such a statement. Both were judged from the source, and not built. |

Beside that unfinished write, the program's own handler still lets zeros through. That was read from the code and not run.

Found by: a separate check of the clients, and what the fix missed by a separate check of it.
