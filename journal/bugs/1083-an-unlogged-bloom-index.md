# 1083: An unlogged table with a bloom index took no rows after a crash

- **Found by.** A test of 0.5.0's PostgreSQL.
- **How it showed.** Each insert failed with `has no place on the volume`, also on a promoted standby.
- **Cause.** It is PostgreSQL's own. The init fork's page is written through a generic record, which is skipped for an unlogged relation.
- **Fix.** This build logs that page.
- **Test.** `tests/cases/run 1083`, which is the script that found it.
- **Cost.** None. An index that is damaged already needs `REINDEX`.
