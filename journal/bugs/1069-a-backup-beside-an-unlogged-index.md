# 1069: A backup beside an unlogged table's index build could not end its recovery

- **Found by.** A test of 0.5.0's PostgreSQL, with backups beside many changes of the schema.
- **How it showed.** On files, the first start or the promotion ended with `could not create file: File exists`. A second start worked.
- **Cause.** It is PostgreSQL's own. An index gets its init fork last, so the backup has its main fork. Recovery removes such forks only before redo, which then makes the init fork.
- **Fix.** This build removes them again after redo.
- **Not fixed** for a backup that stock PostgreSQL runs. The primary would have to make each init fork first, which every access method assumes it does not.
- **Test.** `tests/cases/run 1069`, which fails without the fix.
- **Cost.** The end of a recovery lists each database once more.
