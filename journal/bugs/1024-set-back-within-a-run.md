# 1024: A volume that went back within its last run was not refused

- **Found by.** A test of 0.5.0's PostgreSQL, with `declare-lost --accept-data-loss` beside a server that had been down.
- **How it showed.** The directory started without a word, and with 1 of 100 confirmed rows.
- **Cause.** The directory knew only how many runs the volume had had.
- **Fix.** After each checkpoint it also notes the redo point, before any WAL is removed. A volume that went back less far is brought up to date by the directory's WAL.
- **Test.** `tests/cases/run 1024`.
- **Cost.** Two more local flushes for each checkpoint.

## When only other shards go back

The head shows nothing then. In case `pg_part_of_a_volume_goes_back.py`, a running instance answered with 2,024 of 3,000 confirmed changes.

- **Fix.** At each start the directory notes every shard's `loss_accepted_below`, and it is refused if one has risen since. A running agent ends when its node hears of a rise, and the restart is refused likewise.
  `rebuild` is the operator's way to go on.
- **What lost,** on paper. Noting the newest write of each shard would refuse less often. But a merge can keep that write and lack older ones.
- **Cost.** Every accepted loss stops every instance, even if none of its own writes was lost, and even if its WAL would have mended the volume. A directory of 0.4.0 has no note until its first start.
