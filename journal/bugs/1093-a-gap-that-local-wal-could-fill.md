# 1093: After an accepted loss, PostgreSQL did not start on its own whole WAL

- **Found by.** A test of [1024's fix](1024-set-back-within-a-run.md).
- **How it showed.** The loss took WAL from after the last checkpoint. The operator rebuilt and copied `pg_wal` in, as the refusal says. The start then said that a block of its WAL is missing, in 8 of 8 runs.
- **Cause.** `wal/gaps.rs` refused a gap after the redo point, and nothing looked at the local segments.
- **Fix.** A start writes the lost blocks again from them. The files must have the pieces on both sides of the gap, and every record that reaches into it must pass recovery's checks:
  its checksum, its link to the one before, and its pages' headers. A gap that begins a segment needs only the piece after it. Any other gap is treated as before.
- **What lost,** on paper. Ending the log at the gap and letting recovery store the rest is shorter. But a host that is lost meanwhile would leave a volume that starts without those commits.
- **What failed.** The first try let a piece run over a segment's end. Of 15 random losses, each followed by a second rebuild, 5 then did not start.
  The second was refused in 3 of 60. The table of extents had gone back too, so a new fork lay over later pieces. The start counted one as a witness, and then wrote over it.
  Searching the spare forks for them did not help. It now remembers each chunk's furthest piece.
- **Test.** `tests/cases/run 1093`, which fails without the fix, and the unit tests of `wal/local.rs` and `wal/mend.rs`.
- **Cost.** Only a start that finds a gap does more. It holds the gap's WAL in memory, and writes its blocks twice.
- **What it broke.** A test of it copied a wrong segment in, and commits were lost: the gap began that segment and ended at an empty piece, so nothing was compared. That is now refused: `pg_gap_is_mended_from_a_wrong_file.py`.
  A reading of that fix found that the wrong file still passed if it agreed with the piece before, as padding does, and the piece after was empty or zeros.
  Now the gap's records must be linked to a whole record that the log and the files both have. It may be in any later piece of that timeline.
  It may also be in the piece before, if that is of the same run and later than the last checkpoint's redo point: two hosts' WAL parts only where a run begins, and a run that follows a crash makes a checkpoint there.
  The same case with `switch both refusable` fails without this. Zeros after the gap are covered by a unit test alone.
  Accepting only later pieces lost on paper: in 3 of 3 runs of the first case, the last gap reached the log's end.
- **What that cost.** A gap with no such record was refused even with the right files, and so was one inside a torn record, which no checksum vouched for.

## A tally

Both came from asking PostgreSQL's records to vouch for bytes. Now the log does: the shipper keeps a CRC-64 of all that it has read since it began or went back, and each block with 24 bytes to spare has it, with that origin.
Local files fill a gap if their bytes lead from the last tally before it to the first after it. The block that shows a gap to be lost nearly always has room, as its count of stored blocks needs room too.

- **What lost,** on paper. Letting a torn record pass on its pages' headers needs the log's end first, and ties nothing that precedes it to the right host.
- **Earlier releases** pass over those bytes, and write zeros there. Their logs are still mended by records, with the limits above.
- **Cost.** One more checksum of the WAL on the shipper's thread, which was not timed.
- **Test.** `pg_gap_in_a_torn_record.py`, and `pg_gap_is_mended_from_a_wrong_file.py switch`, which no longer accepts a refusal of the right files.
