# 1024: A volume that went back within its last run was not refused

- **Found by.** A test of 0.5.0's PostgreSQL, with `declare-lost --accept-data-loss` beside a server that had been down.
- **How it showed.** The directory started without a word, and with 1 of 100 confirmed rows.
- **Cause.** The directory knew only how many runs the volume had had.
- **Fix.** After each checkpoint it also notes the redo point, before any WAL is removed. A volume that went back less far is brought up to date by the directory's WAL.
- **Test.** `tests/cases/run 1024`.
- **Cost.** Two more local flushes for each checkpoint.
- **Left.** Only the head is compared. If just other shards went back, the loss that was accepted is not noticed here.
