# 1118: A standby confirmed a write that its volume lacked

- **Found by.** A reading of the manual, in a test of 0.5.0's PostgreSQL.
- **How it showed.** With `synchronous_commit = remote_write`, a commit was answered while all of the standby's servers were down. The rebuilt standby lacked it.
- **Cause.** The receiver waited for the volume before it reported WAL as flushed, but not before it reported it as written.
- **Fix.** On a volume it reports no more as written than as flushed.
- **Test.** `tests/cases/run 1118`, which fails without the fix.
- **Cost.** With such a standby, `remote_write` takes as long as `on`.
