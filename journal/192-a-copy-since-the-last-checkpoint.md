# A running PostgreSQL believes a copy of a directory from after the last checkpoint

**How it showed.** A tablespace's directory was copied, a table grew, and the copy took the directory's place for a moment. `count(*)` gave 0 of 98,000, and
`VACUUM` freed every page. With a checkpoint after the copy, the statements were refused and the rows stayed. Local files lose rows in the same way: 1,000 were left.

**Cause.** A directory's stamp changes only at checkpoints. Such a copy lacks only what the WAL has, which helps a recovery but not a running instance.

**Open.** No fix has been tried. The agent could also compare the directory's device and inode with those of the last checkpoint. It would have to
allow for the true disk coming back under another device number.

**Test.** `a_copy_since_the_last_checkpoint_costs_no_row` in `tests/postgres/directories.rs` is expected to fail.

Found by: a tester of the fix.
