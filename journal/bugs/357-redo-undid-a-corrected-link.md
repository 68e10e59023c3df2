# Redo of CREATE TABLESPACE undid a corrected link

**How it showed.** PostgreSQL crashed with no checkpoint since a `CREATE TABLESPACE`. The directory was moved and its link corrected, as the manual says. Recovery
pointed the link at the old path again and failed, at every start.

**Cause.** Redo makes the link anew from the path in the WAL. The agent had just stamped the new directory, so an old one at that path was rightly refused.

**Fix.** Redo leaves a tablespace alone that the data directory records as on the volume. That record is written after the link and the directory are durable, and removed before they are.

**Test.** `a_link_that_was_corrected_after_a_crash_stays` in `tests/postgres/directories.rs`.

**Cost.** None known.

Found by: a separate check's lead.
