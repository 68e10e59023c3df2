# 168: SQLite's check called a sound database damaged

**How it showed.** `PRAGMA integrity_check` with a read-only credential, beside a writer, succeeded with rows such as `Page 438: unable to get the page` in 4 of 10 runs.

**Cause.** Such a reader's page fails once a writer has come. SQLite's checker makes a finding of every failed read. A lost lock or an outage takes the same path.

**Fix.** A failed read interrupts the connection if one of its running statements is such a check, so that fails before its first row. A block that no mirror has intact is still a finding.

**Considered.** Interrupting after every failed read. That would also stop the connection's other cursors.

**Test.** `a_check_that_a_writer_overtakes_fails_and_reports_no_damage` failed before. It has both pragmas, the table-valued function, and reads with and without mapping.

**Cost.** The error is `SQLITE_INTERRUPT`, with the cause on standard error. As after any interrupt, the connection's other running statements end too.

Found by: a separate check of the clients.
