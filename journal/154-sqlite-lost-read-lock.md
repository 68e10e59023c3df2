# An SQLite transaction committed after it had lost a read lock

**How it showed.** Two transactions each read two volumes and wrote a different one. The first froze, and lost its shared lock to the second. Both
committed, with a result that no order of the two gives.

**Cause.** A commit confirmed only the lock of the database that it wrote.

**Fix.** Each new lock on a volume confirms the connection's other locks, so there was a moment at which it had them all. That also covers a transaction
that only reads two volumes. A local file's lock makes no call to the VFS, so a commit hook confirms them before such a file commits.

**Test.** `a_transaction_that_has_lost_one_lock_takes_no_other_and_does_not_commit`, in `tests/sqlite`.

**Cost.** Each lock looks through the process's open databases. A commit that the hook stops gives a constraint's error code.

**Left.** A transaction that has lost its lock can still read a local file, as `a_transaction_that_has_lost_its_lock_reads_no_local_file` shows. It can commit one if
the program has replaced the hook. Wrapping the local file's methods would miss a file that is attached inside the transaction, and was not built.

Found by: a tester of the clients.
