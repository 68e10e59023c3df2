# 1031: Half of a segment that was brought back spoilt the archive

- **Found by.** A review of the fix of 827, which keeps such segments.
- **How it showed.** An old segment was copied back into `pg_wal`, and the host was lost. The rebuilt instance archived it again, with zeros for its first part.
- **Cause.** The log is trimmed by chunks, so it still had the segment's end. The skeleton listed the segment again, and a start made the file from that end alone.
- **Fix.** A start makes a segment's file only from its first byte on.
- **Test.** `tests/cases/run 1031`.
- **Cost.** If the block with an old segment's first bytes is lost, a rebuilt instance lacks that whole segment.
