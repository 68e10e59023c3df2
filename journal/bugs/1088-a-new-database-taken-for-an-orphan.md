# 1088: `onecopy_drop_orphans()` erased a database that had just been made

- **Found by.** A test of 0.5.0's PostgreSQL, by reading. The case then staged it with gdb.
- **How it showed.** `CREATE DATABASE ... STRATEGY file_copy` succeeded, and its directory was missing.
- **Cause.** The first look left "no such database" in a cache. The command then committed, and so was not waited for, but had yet to send its invalidations. The second look believed the cache.
- **Fix.** The caches are emptied before the second look. Relations were safe, as `pg_class` is scanned under a new snapshot.
- **Test.** `tests/cases/run 1088`, which fails without the fix.
- **Cost.** None.
