# 1056: A verified backup lacked a database that was copied while it ran

- **Found by.** A test of [1017's fix](1017-a-moved-database-is-erased.md).
- **How it showed.** During `pg_basebackup`, a database was made with `STRATEGY file_copy`, and its template was dropped. The restored copy could not be opened.
- **Cause.** Replay copies from the template as the backup has it. Only a move made a backup fail.
- **Fix.** Every copy of a database's files does.
- **Test.** `tests/cases/run 1056`.
- **Cost.** A backup beside that command must be taken again.
