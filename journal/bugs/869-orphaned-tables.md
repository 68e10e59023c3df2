# 869: A table that a crash had orphaned kept its space for good

- **Found by.** An independent review of 0.4.0, case postgres/pg_orphaned_table_keeps_its_space.py.
- **How it showed.** The file came back when it was deleted, and `DROP TABLESPACE` failed.
- **Cause.** Only PostgreSQL's own removal of a file frees its extents.
- **Fix.** `onecopy_drop_orphans()` drops the files that no row of `pg_class` names. It first waits for open and prepared transactions. Its commit takes the drop to standbys.
  So an orphan stays until an administrator acts, as on files. Two ways to do without that were rejected, as each can destroy a table:
  a sweep at each start would act on a damaged catalog, and honouring a deleted file would act on a slip of the hand.
- **Test.** `tests/cases/run 869`. It calls the function in place of deleting the file.
- **Cost.** The extension has a version 3.
