# 869: A table that a crash had orphaned kept its space for good

- **Found by.** An independent review of 0.4.0, case postgres/pg_orphaned_table_keeps_its_space.py.
- **How it showed.** The file came back when it was deleted, and `DROP TABLESPACE` failed.
- **Cause.** Only PostgreSQL's own removal of a file frees its extents.
- **Fix.** `onecopy_drop_orphans()` drops the files that no row of `pg_class` names. It first waits for open and prepared transactions. Its commit takes the drop to standbys.
  So an orphan stays until an administrator acts, as on files. Two ways to do without that were rejected, as each can destroy a table:
  a sweep at each start would act on a damaged catalog, and honouring a deleted file would act on a slip of the hand.
- **Second fix.** The two together are safe. A start still makes a deleted file again, but lists it. After recovery a background worker looks it up, and acts only if the catalog lacks it too.
  Dropping just that file was tried, and left its TOAST table in the tablespace. So the worker drops all orphans of that database, as the function does.
- **Test.** `tests/cases/run 869`. One case calls the function, and the other deletes the file.
- **Cost.** The extension has a version 3. A start looks for each file once more, and needs two free workers if it finds some deleted.
  An orphan's file that a power cut or a crash late in a checkpoint has left missing counts as deleted too.
