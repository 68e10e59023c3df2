# SQLite committed two databases one after the other

**How it showed.** A transaction that wrote a volume and another database was not refused, if either had `synchronous = OFF` or the other
was a local file in WAL mode. A crash between the two commits would keep one.

**Cause.** The refusal relied on SQLite asking for a super-journal, which it does not in those modes.

**Fix.** Before its commit, a volume asks the connection which of its other databases are being written. A file in WAL mode that was attached
earlier commits before that, so the volume also looks when it takes its exclusive lock. If it takes that early, to spill pages, no later
call would come in time, and it refuses then.

The list comes from `sqlite3_db_name`. Before SQLite 3.39 it comes from `PRAGMA database_list`, which the application's authorizer can deny.

**Test.** `a_transaction_over_two_databases_is_refused_in_any_mode_and_changes_neither`, in `tests/sqlite`.

**Cost.** A local file shows only its lock. So `BEGIN IMMEDIATE` beside one in WAL mode is refused, as it was beside any other, even if only
the volume is written. So is a large transaction on a volume that was attached after such a file.
