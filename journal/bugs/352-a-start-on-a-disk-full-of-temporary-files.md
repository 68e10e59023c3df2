# PostgreSQL did not start while its own temporary files filled a tablespace's disk

**How it showed.** A temporary table filled the disk, and PostgreSQL was stopped at once. Every start then failed with `cannot stamp the directory`.

**Cause.** Since 182, a stamp that cannot be written is an error, at a start too. PostgreSQL removes temporary files only after the agent has started.

**Fix.** A start still checks every directory, but goes on if it cannot stamp one. The record keeps the stamp that the directory has, and no
checkpoint completes until a new one is written. So any copy that passes lacks only what the WAL has, as in 182.

**Considered.** Removing the files before the agent starts. A copy of the data directory, about to be refused, would remove a running instance's.

**Test.** `a_directory_that_only_the_start_makes_room_in_does_not_stop_it`, in `tests/postgres/directories.rs`.

**Cost.** None.

Found by: a separate check of operations.
