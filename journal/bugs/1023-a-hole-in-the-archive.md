# 1023: A lost block of WAL left a hole in the archive

- **Found by.** A test of [873's fix](873-lost-block-of-old-wal.md), which caused it.
- **How it showed.** A recovery from the archive ended well, with 0 of 200 rows.
- **Cause.** A start passed over a gap unless its segment had a `.ready` file. The segment that is being filled has none yet.
- **Fix.** PostgreSQL tells the agent whether it archives. If it does, a gap passes only in segments that are done or removed, and the refusal says how to go on.
  The pages of a gap that has passed are marked, so a sender or a backup gets an error in place of zeros.
  Trusting the local file was rejected: a recycled one has other WAL there, and nothing is left to check it by.
- **Test.** `tests/cases/run 1023`.
- **Cost.** A standby that still needs such pages must be made again.
