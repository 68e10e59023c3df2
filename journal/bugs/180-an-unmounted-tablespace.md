# Recovery into an empty mount point freed a table's pages

**How it showed.** A tablespace's disk was unmounted under PostgreSQL. A checkpoint panicked, and the restart recovered into the mount point.
With the disk back, the table had 108 of its 100,000 rows.

**Cause.** The agent listed tablespaces by the marker in their own directories, so the checkpoint forgot this one. The patch checks for a missing
directory only at a first start. Redo then made empty files, and the agent freed every page past their ends.

**Fix.** The agent takes its list from the data directory. It checks each directory, for its stamp and for PostgreSQL's subdirectory, at three points:

- At each of its starts, so also after a crash. A link to nothing no longer passes for a dropped tablespace.
- Before and after a checkpoint stamps it, so that a wrong directory does not become the right one.
- Before it frees a page because a file is short, in recovery or as a fork grows. This covers a disk that goes after the start.

**Considered.** Never freeing pages for a short file. A crash between a file's truncation and the volume's leaves old pages past the end, and redo that
grew the fork over them would bring dead rows or a stale visibility map back. Nor does a missing file prove a fault: a power cut can undo its
creation, and a later record may drop it. So one file that is deleted from a directory with the right stamp still loses its pages, as in local files.
Telling that apart needs each fork's size at the last checkpoint, which the volume does not keep.

**Tests.** In `tests/postgres/directories.rs`: `an_unmounted_directory_fails_checkpoints_and_the_restart_after_a_crash`,
`a_directory_that_is_unmounted_during_recovery_costs_no_page` and `an_older_directory_under_a_running_instance_is_not_stamped_and_costs_no_page`.

**Cost.** PostgreSQL stays down if it crashes while the disk is away. Each checkpoint reads and syncs each directory once more, and a fork's first growth
after a start reads the stamp. Neither was measured.

Found by: a separate check of the clients.
