# 1110: A standby crashed at every start over a segment's padding

- **Found by.** A test of 0.5.0's PostgreSQL. 0.4.0 does not do it.
- **How it showed.** `has been overwritten`, 9 times in 20 s, though nobody had touched a file.
- **Cause.** The connection had broken in the zeros after a switch of segments, so the volume got a recycled file's old bytes there (see [1040](1040-a-switch-crashes-a-standby.md)). A restart took the true segment from the archive, which then failed the volume's checksums.
- **Fix.** A page that differs counts only if it comes before the switch. The page that shows the switch must itself agree with the volume.
  Filling in the zeros was rejected: a primary's own padding can have old bytes too, and so can what 0.4.0 has stored.
- **Test.** `tests/cases/run 1110`, which fails without the fix.
- **Cost.** Padding that someone overwrites is passed on. Recovery never reads it.
