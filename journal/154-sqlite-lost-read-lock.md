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

**What the wrappers missed.** A tester of them got 7 of 15 setups to commit, all of which the first hook had refused. A file that is never unlocked, under `locking_mode = EXCLUSIVE`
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

**Two faults of the first trace,** which a tester of it found.

- It passed over a database that was already in the transaction. But SQLite notices an interrupt only after it has put the database there, so the same query succeeded at its second try.
  A shared cache also locks each table on its own. Now every query confirms, and the test above tries three times.
- An interrupt lasts until no statement runs, so under an open cursor `ROLLBACK` failed too. There the trace now expires the statements instead, by changing a setting and changing it back.
  The query then fails with `SQLITE_ABORT` as it opens a table. That is in the source of 3.35 and 3.53 and tested with 3.40, but SQLite does not document it.
  `a_transaction_that_was_refused_a_shared_cache_rolls_back_under_an_open_cursor` failed before.

SQLite does not show whether a database in memory is shared, so a private one counts too. With one attached, a reader that cannot write its lock pays a read of storage for each query in a transaction,
and once it is overtaken it cannot query that database either until it has rolled back.

**Left.**

- Such a database can be read if the program has replaced the trace, as `a_programs_own_trace_lets_no_lost_lock_read_a_shared_cache` shows, or if the freeze falls between the trace and the read's
  beginning. So it can by a statement that writes, whose commit is then refused, and with `SQLITE_ENABLE_API_ARMOR` or `SQLITE_OMIT_TRACE`.
- So it can by a prepared query after another connection has changed that database's schema, as SQLite does not trace the second start: `a_change_of_its_schema_lets_no_lost_lock_read_a_shared_cache`.
  By SQLite's source, a blob handle is not traced either, and beside an open cursor a pragma that opens no table, such as `user_version`, is not stopped.
- Beside an open cursor an R*Tree can be queried, as a tester showed on SQLite 3.40 and 3.55. By its source it reads through a blob handle, which expiry does not reach. Interrupting stopped that, but broke `ROLLBACK`.
- A connection has no hook if the program sets its own, if 512 others have one, or if SQLite was built with `SQLITE_ENABLE_API_ARMOR`. It can then commit to those two, to a file
  under a VFS on top of `unix` once it has spilt pages or has a WAL, and to one that has no journal and is never unlocked.
- With `journal_mode = OFF`, a file that has spilt pages commits, as does one that is not wrapped. It had all its locks at one moment, and cannot go back: in plain SQLite 3.40, such a rollback left
  invalid page numbers in the file.

Found by: a tester of the clients, and what the wrappers and the trace missed by testers of those fixes.
