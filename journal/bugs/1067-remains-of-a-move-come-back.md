# 1067: Two files that `onecopy_drop_orphans()` had removed came back

- **Found by.** A test of [1035's fix](1035-orphaned-databases.md).
- **How it showed.** After a lost host, the tablespace could be neither used for that database nor dropped.
- **Cause.** `PG_VERSION` and `pg_filenode.map` were removed with no record in the WAL, and only the next checkpoint stored that.
- **Fix.** The function stores a skeleton when it has removed one.
- **Test.** `tests/cases/run 1035`, which now loses the host after the call, and fails without the fix.
- **Cost.** None.
