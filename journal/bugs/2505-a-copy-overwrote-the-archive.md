# 2505: A separate copy overwrote the original's archive

- **Found by.** The test of 0.6.0's PostgreSQL on real processes.
- **How it showed.** `rebuild --separate` left archiving on if postgresql.conf named a `data_directory` that the host lacked. The copy wrote 2 segments over the original's.
- **Cause.** It wrote a harmless value only if `postgres -C` showed another, and that read another directory's `postgresql.auto.conf`.
- **Fix.** It always writes every harmless value, and each call of `postgres` names the directory.
- **Test.** `tests/cases/run 2505`.
- **What failed on the way.** An empty `primary_conninfo` then overrode the one that an operator gave an import to make it a standby, and cases 821 and 1033 failed. So a primary's copy with no role named keeps that unwritten.
- **Cost.** `cluster_name` is set even if it was empty.
