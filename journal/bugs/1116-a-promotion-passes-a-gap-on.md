# 1116: A promotion passed a gap in the WAL on as zeros

- **Found by.** A reading of the code, in a test of 0.5.0's PostgreSQL.
- **How it showed.** A rebuilt standby had passed over a lost block in its current segment. After its promotion, `pg_receivewal` got that segment with a hole, and no error.
- **Cause.** The gap was marked on its own timeline alone, and a promotion copies the file.
- **Fix.** The mark also counts on each timeline whose history leaves that one later.
- **Test.** `tests/cases/run 1116`, which fails without the fix.
- **Cost.** Other standbys are then refused too, as in [1103](1103-a-standby-is-refused-at-a-gap.md).
- **Since.** A test of this fix found two more forms, and each has a case. Once the parent's gap was mended, the mark was gone and the copy kept its zeros. So a start now fills them in from the parent's file.
  And a copy that had come whole from a primary was refused. So the mark now counts only where the copy's records are not whole.
- **At the next restart.** A further test found that the zeros returned, unmarked. They were filled in only in memory, at each start, and that needs the beginning of their record, whose segment had been removed.
  The start now stores the filled pieces in their old blocks, at the cost of one write and sync for each. `pg_zeros_return_to_a_promotions_copy.py` fails without that.
