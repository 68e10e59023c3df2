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

## A lost block that became an empty one

A block that was discarded, or left out of a salvaged image, had no data. That is byte for byte the volume of a crash a moment earlier, so PostgreSQL started with 1 of 2 confirmed commits.
The cause was not in PostgreSQL: the cluster forgot that a block was lost, and a heap page, an SQLite page or a file's block became zeros in the same way.

- **Fix.** Lost is a state that travels.
  - An import writes a version with no bytes, which the store already had for a resync. Only a volume that is being imported takes one, so no tenant can raise the alarm.
  - A raw image has lines of text that name the block, and an import knows them again.
  - A primary refuses to discard a lost block, unless the volume's engine asks, or the discard names the version, as a shrink's does. A shared gateway's trim passes over it, so `fstrim` goes on.
- **Tests.** `tests/cases/run 1018` with `salvage` and `raw`, `only_an_engine_or_a_shrink_discards_a_lost_block`, `blocks_that_are_lost_on_both_disks_are_listed_and_the_rest_is_saved`, and the guard `DiscardLeavesLost`.
- **Cost.** A cluster that imports such an image is unhealthy until the blocks are written or the volume is deleted. One that is not finalized refuses it. A discard looks at its block's flaw.

| option | why it lost |
|---|---|
| The import stores zeros as data (a trial of 4 lines, which ended the expected failure) | Only the agent's check of the WAL tells those from an empty block |
| A discard of a lost block stores zeros as data | The same |
| Nobody may discard one | An engine could not drop a damaged table |
| A trim fails at one | `fstrim` would stop there, and free nothing beyond |
| Refuse `--raw --salvage` | It is the only way to hand the rest of a disk to `fsck` |
| Refuse a gap in the WAL that has blocks behind it | That refuses the images of ordinary crashes |
| Wait for a witness before each answer | It doubles a commit's time, and only moves the problem to the loss of a block with its witness |

**What is left.** A write is believed. An operator who puts an older piece of WAL back from a backup makes the volume of an earlier crash, and so does one who discards a sound block.
A block that has rotted unnoticed is discarded like a sound one, as a discard reads nothing.
