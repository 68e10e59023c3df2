# A running PostgreSQL took a table's size from an older directory, and freed the rest

**How it showed.** A tablespace's disk was unmounted for a moment, and the mount point had an older copy of the directory.

- `VACUUM` found the short file's pages empty, and truncated the table. All 98,000 rows were gone.
- A session read the table meanwhile, and inserted once the disk was back. All but 10 of 443 pages were freed.

**Cause.** The fix of 180 checked the stamp only in recovery, and as a fork grew. Truncation was not checked. The session kept its descriptor of the
old file, while the agent looked at the true directory.

**First fix.** The check was where a size is read. If a file was opened since the process last read the fork's size,
it opened the files anew, and the agent checked the stamp before and after. [193](193-other-paths-into-a-wrong-directory.md) has since moved the check to every open.

**Considered.** Refusing the truncation. Its WAL record is written by then, and redo would cut the true file. Checking at every read of a size
would add a round trip to each plan. Checking only a first or a smaller size missed an older file of the same length, which PostgreSQL had
opened again when it ran short of descriptors.

**What failed.** At first a plan called the agent before it had waited for the lease, so a statement of a superseded instance could not be cancelled.
`a_superseded_instance_answers_nothing_from_its_buffers_and_stops` hung on that.

Growth still took its own size unchecked, as a hash index doubles without asking for one. An insert failed while the directory was wrong, the session
kept the older file, and its next insert freed the index's pages. The checks first shared their slots with reads ([354](354-checks-behind-stuck-reads.md)), and they passed a copy from after the last
checkpoint ([192](192-a-copy-since-the-last-checkpoint.md)).

**Tests.** In `tests/postgres/directories.rs`: `an_older_directory_is_not_vacuumed_copied_or_read`,
`a_session_that_met_an_older_directory_does_not_keep_its_files`, `a_hash_index_does_not_grow_from_an_older_files_size` and
`a_file_that_a_session_opens_again_is_checked_again`.

**Cost** of the first fix. Two round trips to the agent each time a process opens a fork and reads its size. While a directory is
wrong, statements that open a relation there fail.

A query over more files than `max_files_per_process` opens each again, and so pays every time. With the default of 1,000, `count(*)` over 1,200 empty
partitions took 490 and 541 ms, against 107 and 106 before. With 4 clients it took 1,133 and 1,065 ms, against 146 and 157. Over 600 partitions it took 59 ms against
45, which is within the noise. Both builds ran side by side with `poll = 0s` on an overloaded host, which inflates round trips.
A higher limit should avoid the cost, but that was not tried.

Found by: a separate check of operations. A separate check of the fix found the hash index's loss, and measured the cost.
