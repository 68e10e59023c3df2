# An old tablespace directory emptied a table that had skipped the WAL

**How it showed.** With `wal_level = minimal`, a table of 200,000 rows was committed, PostgreSQL crashed, and the tablespace's directory was set back by
some seconds. The start succeeded, and the table was empty.

**Cause.** That directory was stamped only at checkpoints, as the WAL replays every later extension. Here only the file had the size.

**Fix.** At that `wal_level`, the sync that stands in for the WAL also stamps the directories.

**Test.** `a_tablespace_from_before_a_table_that_skipped_the_wal_is_refused`, in `tests/postgres`.

**Cost.** Two changes of the stamp for each such fork, before its commit.

Found by: a separate check of the clients.
