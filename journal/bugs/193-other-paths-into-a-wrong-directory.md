# PostgreSQL used a wrong directory wherever it read no size

**How it showed.** With an older directory in a tablespace's place, `CREATE TABLE` made its file there, so the table could not be opened once the true one was back.
A visibility map seemed not to exist. With an empty mount point, `DROP TABLESPACE` found no table and dropped it, and all its tables were out of reach.

**Cause.** The fix of [189](189-sizes-from-an-older-directory.md) checked only where a size is read, and guessed whether files had been opened since.
By reading, it also missed `mdregistersync`, a file that is opened again just before it is truncated or extended, the checkpointer's syncs, and a database's
`pg_filenode.map` and `pg_internal.init`.

**Fix.** The check is in `fd.c`, before and after each open of a file or directory in a tablespace on the volume. So no descriptor of a wrong directory survives, and the guesses are gone.
It is also made where a path is used without an open: to remove a relation's files or `pg_internal.init`, and in `pg_relation_size`. Growth and recovery check
once more before they free pages. Temporary files are not checked, since an abort removes them and must not fail.

A process looks at the directory itself, and compares a hash of its identity and stamp with the one that the agent has approved in shared memory. Only if they differ
does it ask the agent. An interrupt may close the file that is being opened, so a check serves one only as it fails.

**What failed.** At first a check that was not approved called the agent at once, and `a_superseded_instance_answers_nothing_from_its_buffers_and_stops` hung.
It now waits for the lease, and can be cancelled meanwhile. Exchanging directories under load then showed that a commit or an abort which removes a relation
asks whether its forks exist, and the check's error crashed PostgreSQL there. Outside recovery that question saves nothing, so it is no longer asked.

**Tests.** `nothing_is_made_missed_or_dropped_in_another_directory` in `tests/postgres/directories.rs`, and those of 189. The paths that were found by reading have none of their own.

**Cost.** Each open has two checks, and each extension one. A check is about 8 system calls, and as a rule no round trip.
A table that is dropped while the directory is wrong leaves its files in the true one. A check that fails where PostgreSQL cannot abort, as in a truncation or just after
a commit that changes a system catalog's own definition, restarts PostgreSQL.

Found by: a separate check's lead.
