# 1066: A standby showed rows that its volume lacked

- **Found by.** A test of 0.5.0's PostgreSQL, in which a standby once lacked 8,000 rows that it had replayed.
- **How it showed.** A query showed 100 rows from an archive. The host was lost, and the rebuilt instance, started as a primary, had none.
- **Cause.** On files a restored segment is flushed before it is replayed. A volume takes only records that replay has checked, and gets them up to 0.1 s later.
- **Fix.** A snapshot on a standby, and `pg_last_wal_replay_lsn()`, wait until the volume has what was replayed. The wait can be cancelled. Having replay wait at each commit was rejected, as it would cost each a write's round trip.
- **Test.** `tests/cases/run 1066`, which fails without the fix.
- **Cost.** While a standby replays an archive, a new snapshot waits for one write. Streamed WAL is stored before it is replayed, so it causes no wait.

**Left.** A test of this fix found a form in a new timeline's first segment, before the switch point: `wal/files.rs` drops the pieces that it holds back. A standby showed 100 rows, and had none once rebuilt.
No fix was tried. `pg_standby_shows_a_new_timelines_first_segment.py` is expected to fail.
