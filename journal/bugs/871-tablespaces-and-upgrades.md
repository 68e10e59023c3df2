# 871: With a tablespace, the ways to another major version failed

- **Found by.** An independent review of 0.4.0, case postgres/pg_tablespace_stops_upgrade_and_dumpall.py.
- **How it showed.** A restored dump lacked the tablespace and its databases, and `pg_upgrade` of a backup ended with `does not exist`.
- **Cause.** Tablespaces are in place, so they have no location.
- **Fix.** `pg_dumpall` allows in-place tablespaces in its output, and `pg_upgrade` moves them with the data directory.
  The next version's `pg_upgrade` lacks that patch, so the manual has the commands that give a backup's tablespaces locations.
- **Tried.** Having an instance on a volume take `LOCATION ''`. PostgreSQL's regression suite expects that to fail.
- **Test.** `tests/cases/run 871` runs both tools, and the manual's commands.
- **Cost.** None.
