# Recovery found a volume full that never was

**How it showed.** On 64 MiB, a table of 39 MiB was made and dropped, another was made, and PostgreSQL crashed before a checkpoint. Recovery stopped with
"the volume is full".

**Cause.** Redo makes the dropped table again while the later one has its space.

**No change.** Local files do the same: with the tablespace on a file system of 64 MiB, 60% full, the same steps end recovery with "No space left on
device". Nothing is lost, and the message names the cure. The manual now says so.

**Test.** `a_recovery_that_finds_the_volume_full_says_so_and_ends_once_it_is_grown`, in `tests/postgres/space.rs`.

Found by: a separate check of the clients.
