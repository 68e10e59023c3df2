# 1084: A disk on `base/pgsql_tmp` kept PostgreSQL from starting

- **Found by.** A test of 0.5.0's PostgreSQL.
- **How it showed.** Every start failed with `cannot remove`, also after a crash.
- **Cause.** A start removed that directory, which a mount point does not allow.
- **Fix.** It removes only PostgreSQL's temporary files in it.
- **Test.** `tests/cases/run 1084`, which is the script that found it.
- **Cost.** None.
