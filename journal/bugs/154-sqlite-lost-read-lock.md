# An SQLite transaction committed after it had lost a read lock

**How it showed.** Two transactions each read two volumes and wrote a different one. The first froze, and lost its shared lock to the second. Both
committed, with a result that no order of the two gives.

**Cause.** A commit confirmed only the lock of the database that it wrote.

**Fix.** Each new lock on a volume confirms the connection's other locks, so there was a moment at which it had them all. That also covers a transaction
that only reads two volumes. A commit confirms them too.

**Local files.** Their locks make no call to our VFS. At first a commit hook stood in. It missed reads, a program could replace it, and it caused
[334](334-the-commit-hooks-argument.md). The extension now replaces `xOpen` in the `unix` VFSes, and gives each database and WAL methods of its own. They confirm the
volumes' locks after a shared or exclusive lock, after a WAL reader's lock, before a WAL's commit frame, and at the sync of a commit that has a journal.

| option | against |
|---|---|
| Wrap the attached files when a volume is locked | misses one that is attached inside the transaction |
| A virtual table's `xSync` | is called only if the transaction wrote that table, and never for a read |
| Refuse the commit's first write to the file | a rollback's looks the same, and with `journal_mode = MEMORY` refusing that corrupts the file |

These three were judged from SQLite's source, and not built.

**Write skew with a WAL.** A process can freeze between the confirmation and the commit frame, and another can then read the old snapshot and write the volume.
Plain SQLite 3.40 gives the same result with no freeze: with one ordinary file and one in WAL mode, two transactions each counted the other's table as empty, and both committed.
So nothing was changed, and the manual says so.

**Tests.** `a_transaction_that_has_lost_one_lock_takes_no_other_and_does_not_commit` and the three after it, in `tests/sqlite/attached.rs`.

**What the wrappers missed.** A separate check of them got 7 of 15 setups to commit, all of which the first hook had refused. A file that is never unlocked, under `locking_mode = EXCLUSIVE`
or `nolock`, was checked no more after one refusal. Now a refusal exempts only the rollback's own sync. The other setups make no call that can be refused, and neither does a database in memory.

**So there is a hook again,** for those alone, since its refusal is reported as a failed constraint. It is set while the connection opens, before any extension can set one. Its argument is null, and
it knows its connection by being one of 512 functions. An empty collation named `onecopy` tells when that function is free again. 14 of the 15 setups are now refused.
`a_file_that_is_never_unlocked_refuses_each_commit_after_a_lost_lock` and `a_commit_hook_stops_what_no_file_can` failed before.

**Cost.** Each call to a wrapped file looks through the process's wrapped files. The wrappers also caused [346](346-sqlite-crashed-its-host.md) and [347](347-sqlite-hung-a-fork.md).

**Reads that make no call.** A shared cache is read under another connection's lock, a database in memory has none, and a VFS that is not built on `unix` is not wrapped, since it may know its
files by their methods. So the connection also gets a trace, set as the hook is. While such a database is attached, each query in a transaction first confirms the locks, and is stopped if one is lost.
`a_transaction_that_has_lost_its_lock_reads_no_shared_cache` failed before. It costs each statement a call, and a query inside a transaction a look at the attached databases.

| option | against |
|---|---|
| A progress handler, which could confirm after the read has begun | runs at every step, and can report a commit that stands as interrupted |
| Put the hook or the trace back when the program replaces it | SQLite does not give out the program's function, so that could not be called |
| Refuse to attach such a database | `ATTACH` of one makes no call that can fail, other than to the authorizer, which programs replace too |

These three were judged from SQLite's interface, and not built. It has no other call between a statement's start and its first row.

**Two faults of the first trace,** which a separate check of it found.

- It passed over a database that was already in the transaction. But SQLite notices an interrupt only after it has put the database there, so the same query succeeded at its second try.
  A shared cache also locks each table on its own. Now every query confirms, and the test above tries three times.
- An interrupt lasts until no statement runs, so under an open cursor `ROLLBACK` failed too. There the trace now expires the statements instead, by changing a setting and changing it back.
  The query then fails with `SQLITE_ABORT` as it opens a table. That is in the source of 3.35 and 3.53 and tested with 3.40, but SQLite does not document it.
  `a_transaction_that_was_refused_a_shared_cache_rolls_back_under_an_open_cursor` failed before.

SQLite does not show whether a database in memory is shared, so a private one counts too. With one attached, a reader that cannot write its lock pays a read of storage for each query in a transaction,
and once it is overtaken it cannot query that database either until it has rolled back.

**A progress handler after all.** The trace comes too early, and can only interrupt or expire. SQLite forgets an interrupt as it prepares a query anew for a changed schema, and expiry
stops neither a pragma nor an R*Tree. But no statement returns a row or its end without a call to the progress handler, whose refusal ends that statement alone. So the trace now marks a statement, and the handler's
next call confirms the locks. That comes after the statement has taken its own, which also covers a freeze in between. A blob handle's start is not traced, but its row is, and is marked there.

Nothing that can commit is marked, which meets the objection above. Nor is a write, since [174](174-sqlite-kept-a-failed-insert.md), or a query inside a commit, since [377](377-sqlite-refused-a-temporary-commit.md). A query whose text can name no table is not,
so `SELECT 1` still runs beside a failed cursor. The interrupt and the expiry stay, for a program that sets its own handler.

`a_change_of_its_schema_lets_no_lost_lock_read_a_shared_cache` and the four after it failed before.

A separate check found two more faults. Without storage, the trace and the handler each waited out the timeout, so the mark now carries the trace's refusal: `a_refused_query_tries_its_lock_once`.
A busy handler that queried another connection cleared the thread's one mark, so a thread now keeps those of four connections: `nor_does_a_busy_handler_that_queries_another_connection`.

Expiry also [left half a write](173-sqlite-kept-half-a-write.md).

**Cost of the handler.** SQLite calls it for each step. In the development build on a busy host, the best of 15 sums over 300,000 cached rows took 11.7 and 12.0 ms of CPU, against 9.9 and 10.1 before.
Beside such a database, a reader that cannot write its lock pays a second read for each query, and one for each blob.

**Left.** Each test here is expected to fail.

| case | test | what was tried, or why nothing can be |
|---|---|---|
| The program has its own trace, or the build has `SQLITE_ENABLE_API_ARMOR` or `SQLITE_OMIT_TRACE` | `a_programs_own_trace_lets_no_lost_lock_read_a_shared_cache` | A handler that confirmed at every step was built. It stopped the query, but also `ROLLBACK`, as it is not told the statement. The sum above took 88 ms, and 265 ms with a database in memory attached. |
| It has its own progress handler. Then only plain queries are stopped: not a blob or a query after a change of schema, nor a pragma or an R*Tree beside a cursor | `a_programs_own_progress_handler_lets_no_lost_lock_open_a_blob` and the three after it | SQLite has one handler and does not give out the program's, so ours cannot call it. Interrupt and expiry are the attempts above. |
| The statement writes, and is left to its commit. Beside an unfinished write to a file with no journal, so are a blob and a query that another statement runs | `nor_does_a_write_under_the_programs_own_commit_hook` | Marking writes was built, and [kept an `INSERT` that had failed](174-sqlite-kept-a-failed-insert.md). |
| The freeze comes while SQLite prepares a started query anew, or before the program resumes one that was busy | `a_freeze_while_a_query_is_prepared_anew_lets_it_read_no_shared_cache` | The first start uses up the mark, and the second is not traced. Keeping the mark is the handler of the first row. |
| There is no hook, as the program has its own, 512 others have one, or the build has `SQLITE_ENABLE_API_ARMOR`. It commits to a database in memory or not built on `unix`, to a file under a VFS on top of `unix` that has spilt pages or has a WAL, or to one that has no journal and is never unlocked | `a_programs_own_commit_hook_lets_no_lost_lock_commit_to_memory` | A progress handler was tried on `COMMIT`. SQLite 3.40 and 3.53 call it in time, but 3.35 committed and then reported an interrupt. Nor does anything but its text tell `COMMIT` from `ROLLBACK`. |
| With `journal_mode = OFF`, a file that has spilt pages commits, as does one that is not wrapped | `a_lost_lock_commits_to_no_file_without_a_journal` | Its old pages exist nowhere. In plain SQLite 3.40, a rollback left invalid page numbers in the file. |

Found by: a separate check of the clients, and what the wrappers and the trace missed by separate checks of those fixes.
