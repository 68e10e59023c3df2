# A crash in CREATE TABLESPACE left a record that outlived its directory

**How it showed.** PostgreSQL crashed before `CREATE TABLESPACE` had committed. The retry was refused, as in any PostgreSQL, so the user cleared the directory.
Checkpoints then failed and every start was refused, with a hint to mount a tablespace that had never existed. No row was lost.

**Cause.** The link and the record are durable before the commit, and nothing compared them with the catalog.

**Fix.** `CREATE TABLESPACE` and `DROP TABLESPACE` first remove the record and link of each tablespace on the volume that the catalog lacks, even if they then fail.
They do so under a lock on `pg_tablespace`, so none is being made, and skip it if the lock is taken. No directory is touched. The OID counter is moved past the orphan,
as the crash may have taken it back, and the agent would expect the old directory under that OID. The refused start names the two files to remove.

**What is left.** If the directory is cleared and neither statement runs, checkpoints fail and a start is refused. Removing the link alone is not enough.
A start cannot read the catalog, and a record with no link is also what a true tablespace looks like once its link is lost. Accepting that would let recovery free its pages.

**Considered.** A mark on tablespaces that were never used, which changes the stored format. A comparison at every connection, where an error would lock users out.

**Tests.** `a_tablespace_that_was_never_committed_is_forgotten_at_the_retry` and `a_start_that_misses_such_a_tablespace_names_what_to_remove` in `tests/postgres/directories.rs`.
`removing_the_link_of_a_tablespace_that_was_never_committed_is_enough` is expected to fail.

**Cost.** Both statements scan `pg_tablespace` once for each tablespace on the volume.

Found by: a separate check of the clients.
