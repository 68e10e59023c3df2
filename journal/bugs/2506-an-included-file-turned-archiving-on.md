# 2506: A file that was included later turned a separate copy's archiving on

- **Found by.** The test of 0.6.0's PostgreSQL on real processes.
- **How it showed.** With archiving in an `include_if_exists` file that came after the `rebuild`, the copy wrote 2 segments over the original's.
- **Cause.** As for [2505](2505-a-copy-overwrote-the-archive.md): a setting that looked harmless was not written.
- **Fix.** The same.
- **Test.** `tests/cases/run 2506`.
