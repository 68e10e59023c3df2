# 2510: A slot's WAL from before a `move` could not be freed on full disks

- **Found by.** The test of 0.6.0's PostgreSQL on real processes.
- **How it showed.** With the slot deleted, each start failed with `no room`.
- **Cause.** Only the log's chunks were discarded. Moved segments are files of the skeleton.
- **Fix.** They are discarded too, header first. No skeleton can be stored before that, so a later start passes over a moved segment from before the last checkpoint whose header is zeros.
- **Test.** `tests/cases/run 2510`.
- **Cost.** One read for each such segment at a start. It needs a finalized upgrade, as 0.6.0 would take such a skeleton for damaged.
