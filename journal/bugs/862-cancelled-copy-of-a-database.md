# 862: A cancelled CREATE DATABASE crashed PostgreSQL

- **Found by.** An independent review of 0.4.0, case postgres/pg_cancelled_copy_of_database_crashes.py.
- **How it showed.** `base/N/PG_VERSION is gone` at the next checkpoint.
- **Cause.** The abort closed a new file, and so announced it, after the cleanup had removed it.
- **Fix.** A file with no link left is not announced at its close.
- **Test.** `tests/cases/run 862`.
- **Cost.** None.
