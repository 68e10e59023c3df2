# 1064: Half of a segment from before a `move` was archived

- **Found by.** Reading the code after 0.4.0's fixes. The case then staged it.
- **How it showed.** A rebuilt standby with `archive_mode = always` archived a segment that ended early.
- **Cause.** The standby had fetched the whole segment, and its `.ready` was stored. A start removed that mark only from segments of which the log had a piece.
- **Fix.** It also removes it from moved segments whose end recovery has yet to pass. Replay marks them again.
- **Test.** `tests/cases/run 1064`, which fails without the fix.
- **Cost.** None.
