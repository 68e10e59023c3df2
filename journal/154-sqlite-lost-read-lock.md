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

**Cost.** Each lock looks through the process's open databases, even that of a local file whose connection has no volume. A local file that has spilt pages
and has no journal commits though the lock is lost. It had all its locks at one moment, and could not go back.

**Left.** A shared cache is read under another connection's lock, with no call to any VFS, as `a_transaction_that_has_lost_its_lock_reads_no_shared_cache` shows.
A database in memory makes none either, and a VFS that is not built on `unix` is not wrapped, since it may know its files by their methods. The hook did stop
commits to those two, unless the program had its own.

Found by: a tester of the clients.
