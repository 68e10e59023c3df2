# 1040: A switch of segments crashed a standby that passes WAL on

- **Found by.** A test of 0.5.0's PostgreSQL, with no fault.
- **How it showed.** After `pg_switch_wal` on its primary, a standby that archives or cascades restarted with `has been overwritten`.
- **Cause.** A switch's record ends with its segment. Its replay had all of that stored while the receiver was still writing the padding, so the volume took a recycled file's old bytes.
- **Fix.** Replay waits until the receiver has that segment's end, or has stopped. A promotion or a new primary stops it.
- **Rejected.** Only leaving the padding to the receiver. A cascading sender goes as far as replay, so it could read the old bytes and check them against the new.
- **Test.** `tests/cases/run 1040`.
- **Cost.** None: the next record comes after the padding anyway.
