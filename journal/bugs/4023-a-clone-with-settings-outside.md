# 4023: A clone whose settings lay outside its directory could not be made separate

- **Found by.** An independent test.
- **How it showed.** `rebuild --separate` failed, as `postgresql.conf` was missing.
- **Cause.** It runs a recovery in a directory that had to be empty.
- **Fix.** If the settings cannot be read, that recovery runs with none but `postgresql.auto.conf`, the extension, and what `pg_control` says of prepared transactions and commit timestamps.
- **Test.** `tests/cases/run 4023`.
- **What is left.** Such a recovery still fails if its WAL needs another preloaded library, or more than ten replication origins.
