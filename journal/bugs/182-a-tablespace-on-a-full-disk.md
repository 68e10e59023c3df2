# After a checkpoint on a full disk, any older copy of a tablespace's directory passed

**How it showed.** The directory's disk was full at a clean stop. An older copy then started, with 1,130 of 100,000 rows, and the true one was refused.

**Cause.** The agent took any failure to write a stamp for a dropped tablespace, and forgot that one.

**Fix.** A tablespace counts as dropped only once the data directory says so. Any other failure fails the checkpoint, and the record keeps the stamp that the
directory has. A copy made since that stamp passes, rightly: no checkpoint has completed since, so the WAL has all that it lacks.

**Test.** `a_directory_that_cannot_be_stamped_fails_the_checkpoint_and_an_older_one_is_refused`, in `tests/postgres/directories.rs`.

**Cost.** While that disk has no free block, checkpoints fail and the WAL grows. Starts failed too, until [352](352-a-start-on-a-disk-full-of-temporary-files.md). With `wal_level = minimal`, so do commits that skip the WAL.

Found by: a separate check of the clients.
