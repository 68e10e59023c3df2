# A running PostgreSQL believed a copy of a directory from after the last checkpoint

**How it showed.** A tablespace's directory was copied, a table grew, and the copy took the directory's place for a moment. `count(*)` gave 0 of 98,000, and
`VACUUM` freed every page. With a checkpoint after the copy, the statements were refused and the rows stayed. Local files lose rows in the same way: 1,000 were left.

**Cause.** A directory's stamp changes only at checkpoints. Such a copy lacks only what the WAL has, which helps a recovery but not a running instance.

**Fix.** The agent opens PostgreSQL's subdirectory when it first sees a tablespace, keeps it open, and accepts only that device and inode for as long as it runs.
While it is open, no copy and no mounted snapshot can get those numbers. Nothing is stored: a new agent takes any directory with the right stamp, because a recovery
follows unless a checkpoint has outdated every copy.

**Considered.** Comparing the numbers without holding the directory. A snapshot that is attached in its disk's place has the same ones.
Changing the stamp at each change of a size would cost a write for each extension.

**Test.** `a_copy_since_the_last_checkpoint_costs_no_row` in `tests/postgres/directories.rs`. It also covers a tablespace that has no stamp yet, and a recovery into the copy.

**Cost.** A tablespace's disk is busy, so a plain `umount` fails, until PostgreSQL stops or the tablespace is dropped. A disk that comes back as
another device needs a restart of PostgreSQL.

**Limit.** Files that are overwritten inside the true directory keep its identity. If they are from after the last checkpoint, that is a file cut short, as in local files.

Found by: a separate check of the fix.
