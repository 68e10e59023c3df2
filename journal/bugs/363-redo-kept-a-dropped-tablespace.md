# Redo brought a dropped tablespace back for good

**How it showed.** A tablespace was made and dropped, another was made in its directory, and PostgreSQL crashed before a checkpoint. The directory was copied and the link corrected, as in
[357](357-redo-undid-a-corrected-link.md). Once the old path was removed, checkpoints and starts failed for the dropped tablespace, which no catalog had. No row was lost.

**Cause.** Redo of the first `CREATE` linked it to the old path. Redo of its `DROP` found the later one's files there, but no link that shared the directory. PostgreSQL only logs
that it cannot empty a directory, so the link stayed, and the next start recorded it as on the volume.

**Fix.** Redo of a `DROP` removes the record and the link of a tablespace on the volume in any case, as the statement itself had. The files stay.

**Test.** `redo_leaves_no_link_to_the_path_that_a_dropped_tablespace_had` in `tests/postgres/directories.rs`.

**Cost.** None known.

Found by: a separate check of the fix for 357.
