# 1018: A lost block of the latest run's WAL passed for the log's end

- **Found by.** A test of 0.5.0's PostgreSQL, with both copies of one block rotten, and that block written again.
- **How it showed.** The instance started without a word, and with 0 of 200 confirmed commits.
- **Cause.** Only earlier runs' blocks were known to have been stored. In the latest, a gap looked like a write that the crash had cut off.
- **Fix.** A block's padding says how many blocks were stored when it was sent, and a start takes the highest count. After 0.1 s with no WAL, one more spare block vouches for the last group, and
  doubles its tail. A gap below the count is refused, or passed over as in [873](873-lost-block-of-old-wal.md). 0.4.0 ignores the padding, so the format stays.
  Refusing any block far beyond a gap was rejected: up to 7 MiB may be in flight, and such a rule would miss this very case.
- **Test.** `tests/cases/run 1018`. `wal_beyond_a_gap_never_comes_back` staged a write that never arrived by discarding one that had, which is this bug.
  It now expects the refusal, then lowers the counts to what such a crash would leave, and goes on as before.
- **Cost.** One more write of a block at each pause in the WAL.

## A block with no witness

A block of the last groups before a crash has none. Case `pg_lost_block_of_the_last_commit.py` lost a confirmed commit so, both from a full block and from a spare one.

- **Fix.** The agent writes nothing but pieces, and a place that it never reached has an older piece or no data. So a start asks the servers whether the zeros at the log's end are data, and refuses if they are.
  Of the spare blocks, only the one after the longest tail can have had more. The message names a way on: an export and an import drop such zeros.
- **Cost.** Up to two listings of a few blocks at each start. A lost place just past the true end is refused too.
- **Still open.** A block that is discarded, or left out of a salvaged image, has no data, and one that is put back from a backup may have an older piece. That is byte for byte the volume of a crash a moment earlier.
  `tests/cases/open.txt` has the case. Refusing a gap that has blocks behind it would refuse the images of ordinary crashes. Waiting for a witness before each answer would double a commit's time,
  and only move the problem to the loss of a block with its witness. Neither was built.
