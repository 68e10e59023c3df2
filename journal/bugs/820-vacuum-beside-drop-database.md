# 820: A VACUUM beside DROP DATABASE hid rows that were committed later

- **Found by.** An independent review of 0.4.0, case postgres/pg_vacuum_beside_drop_database_loses_rows.py.
- **How it showed.** With no fault, an INSERT committed, no scan saw the row, and `VACUUM FULL` dropped it.
- **Cause.** A page's read handled every interrupt. A barrier then closed the files that `RelationTruncate` had just counted, so the fork was cut and
  its sparse file was not. The next extension went by the file, and did not grow the fork.
- **Fix.** A read gives up only for an interrupt that raises an error, or where nothing truncates (a standby, a parallel query). An extension also
  goes by the shorter of the file and the fork.
- **Test.** `tests/cases/run 820`.
- **Cost.** `DROP DATABASE` waits for other sessions' reads, as it does on files.
