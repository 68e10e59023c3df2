# 4101: Archived WAL hid that a publisher had gone back

- **Found by.** An independent test.
- **How it showed.** After a rollback, a start as a standby and a promotion, a subscriber got 1,070 of 2,000 new rows, and no error.
- **Cause.** Any WAL past the volume's end counted as having caught up with a shared history. But an archive lacks the last segment, which the subscriber had had.
- **Fix.** Only WAL that a server has streamed counts.
- **Test.** `tests/cases/run 4101`.
- **Cost.** A copy that follows an archive alone loses its logical slots and stops its subscriptions, with a warning.
