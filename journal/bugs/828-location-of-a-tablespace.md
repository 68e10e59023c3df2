# 828: A tablespace's unused location was logged

- **Found by.** An independent review of 0.4.0, case postgres/pg_tablespaces_of_one_location_erase_a_standbys_database.py and
  postgres/pg_backup_beside_a_new_tablespace_does_not_start.py.
- **How it showed.** A verified backup did not start, and a standby on files erased a database.
- **Cause.** The primary made the tablespace in place, and its WAL told others to make a link.
- **Fix.** The WAL has an empty location.
- **Test.** `tests/cases/run 828`.
- **Cost.** A standby on files needs `allow_in_place_tablespaces` once the primary makes a tablespace.
- **Left.** A primary on files still logs its location. A backup of its standby on a volume, taken before the next restartpoint, has the same conflict
  (read, not run).
