# 871: With a tablespace, the ways to another major version failed

- **Found by.** An independent review of 0.4.0, case postgres/pg_tablespace_stops_upgrade_and_dumpall.py.
- **How it showed.** A restored dump lacked the tablespace and its databases, and `pg_upgrade` of a backup ended with `does not exist`.
- **Cause.** Tablespaces are in place, so they have no location.
- **Fix.** An instance on a volume takes `LOCATION ''`. The manual has the commands that give a backup's tablespaces locations.
  Patching `pg_upgrade` is of no use, since the one that runs is the next version's.
- **Test.** `tests/cases/run 871` runs the manual's commands. It no longer upgrades from 17 to 17, which stock PostgreSQL refuses with any tablespace.
- **Cost.** None.
