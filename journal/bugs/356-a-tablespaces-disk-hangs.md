# One tablespace's hung disk held up all others on the volume

**How it showed.** Reads of one tablespace's stamp hung. After one query of that tablespace, no session could open a table in another.

**Cause.** One thread of the agent made all checks, under a lock that growth needed too. A checkpoint stamped the directories on the thread that commits wait for.

**Fix.** Each process [looks at its directory itself](193-other-paths-into-a-wrong-directory.md), and asks the agent only after the disk has answered. Checkpoints have a thread of their own.
No lock is held across a call on a tablespace's disk, and the thread that places extents makes none.

**Test.** `a_disk_that_hangs_holds_up_no_other_tablespace` in `tests/postgres/directories.rs`, where a pipe stands for the stamp.

**Cost.** One more thread. Checkpoints still wait for every disk, as in local files. With `wal_level = minimal`, so does a commit that skipped the WAL, as it stamps every directory.

Found by: a separate check's lead.
