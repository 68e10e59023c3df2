# 1017: A standby's crash erased a database that had been moved

- **Found by.** A test of 0.5.0's PostgreSQL, which also showed it on stock 17.10.
- **How it showed.** After `ALTER DATABASE ... SET TABLESPACE` and a crash of the standby, each connection gave `could not open critical system index`.
- **Cause.** Replay of the copy throws the destination away, and the source was gone. The primary makes a checkpoint in between, but a standby need not.
- **Fix.** After such a copy, archive recovery makes a restartpoint at each checkpoint's record, and waits for it, until one has passed the copy.
  A base backup has the same replay, so it fails if a database was moved while it ran.
- **Test.** `tests/cases/run 1017`.
- **Cost.** Replay pauses for a restartpoint after that command and after `CREATE DATABASE ... STRATEGY file_copy`. A backup beside a move must be taken again.
- **Since then.** [1033](1033-a-move-in-crash-recovery.md) and [1056](1056-a-copy-during-a-backup.md) closed two more forms.
