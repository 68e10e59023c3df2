# 863: Recovery from an archive crashed now and then

- **Found by.** An independent review of 0.4.0, case postgres/pg_archive_recovery_crashes.py.
- **How it showed.** `cannot store the WAL: … No such file or directory`.
- **Cause.** That of 826: the shipper opened the segment between its unlink and its rename.
- **Fix.** That of 826.
- **Test.** `tests/cases/run 863` watches the directory for that unlink.
- **Cost.** None.
