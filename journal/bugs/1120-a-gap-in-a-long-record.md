# 1120: A gap in a long record drops its whole segment

- **Found by.** A test of [1103's fix](1103-a-standby-is-refused-at-a-gap.md), though it is older.
- **How it shows.** The start passes over the gap, and then ends with `could not locate a valid checkpoint record`.
- **Cause.** The log has no whole record before the gap, so `wal/files.rs` writes none of those pieces. It then drops the later ones, as their file is missing.
- **Fix.** A torn record's pieces are also written while the log has had no whole one, if they are past their timeline's start.
- **Test.** `tests/cases/run 1120` fails without it.
