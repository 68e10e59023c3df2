# 1120: A gap in a long record drops its whole segment

- **Found by.** A test of [1103's fix](1103-a-standby-is-refused-at-a-gap.md), though it is older. **Open.**
- **How it shows.** The start passes over the gap, and then ends with `could not locate a valid checkpoint record`.
- **Cause,** from reading. The log has no whole record before the gap, so `wal/files.rs` writes none of those pieces. It then drops the later ones, as their file is missing.
- **Fix.** None was tried.
- **Test.** `tests/cases/run 1120` is expected to fail.
