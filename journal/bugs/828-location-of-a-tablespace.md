# 828: A tablespace's unused location was logged

- **Found by.** An independent review of 0.4.0, case postgres/pg_tablespaces_of_one_location_erase_a_standbys_database.py and
  postgres/pg_backup_beside_a_new_tablespace_does_not_start.py.
- **How it showed.** A verified backup did not start, and a standby on files erased a database.
- **Cause.** The primary made the tablespace in place, and its WAL told others to make a link.
- **Fix.** The WAL has an empty location.
- **Test.** `tests/cases/run 828`.
- **Cost.** A standby on files needs `allow_in_place_tablespaces` once the primary makes a tablespace.
- **Since.** A primary on files still logs its location, and a backup of its standby on a volume did not start. That backup is now refused until the next restartpoint:
  postgres/pg_backup_of_a_standby_beside_a_linked_tablespace.py.
