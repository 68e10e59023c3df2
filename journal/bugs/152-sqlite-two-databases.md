# SQLite committed two databases one after the other

**How it showed.** A transaction that wrote a volume and another database was not refused, if either had `synchronous = OFF` or the other
was a local file in WAL mode. A crash between the two commits would keep one.

**Cause.** The refusal relied on SQLite asking for a super-journal, which it does not in those modes.

**Fix.** Before its commit, a volume asks the connection which of its other databases are being written. A file in WAL mode that was attached
earlier commits before that, so the volume also looks when it takes its exclusive lock. If it takes that early, to spill pages, no later
call would come in time, and it refuses then.

The list comes from `sqlite3_db_name`. Before SQLite 3.39 it comes from [the connection itself](190-sqlite-ran-sql-in-a-lock.md).

**Test.** `a_transaction_over_two_databases_is_refused_in_any_mode_and_changes_neither`, in `tests/sqlite`.

**Cost.** A local file shows only its lock. So `BEGIN IMMEDIATE` beside one in WAL mode is refused, as it was beside any other, even if only
the volume is written. So is a large transaction on a volume that was attached after such a file.

**Tried against it.** Four attempts broke it, on SQLite 3.36 and the first three on 3.40 too. Each has a test in `tests/sqlite/attached.rs`.

| what happened | now |
|---|---|
| A reader in `BEGIN`, beside an earlier file in WAL mode, was refused the lock to roll a dead writer back. | Only a transaction that writes is checked. |
| `ROLLBACK` of two databases was refused at its sync, which left a hot journal and failed an open cursor. | Only a commit is checked there. |
| An earlier file with `journal_mode = OFF` kept its half of a refused commit. | The refusal comes at the exclusive lock, before any file is written. |
| An authorizer that denied pragmas hid the other database, and both committed. | A commit that cannot list the databases is refused, even if there is only one. |

A volume that has spilt pages has its lock already, so an earlier file with no journal still kept its half. That file's own exclusive lock is now
[seen](154-sqlite-lost-read-lock.md), and refused. `so_it_does_if_the_volume_has_spilt_pages` failed before. What such a file has spilt itself
stays after any rollback, in any SQLite.

Found by: the review of 317d1f6.
