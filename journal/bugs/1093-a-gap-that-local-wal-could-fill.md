# 1093: after an accepted loss, PostgreSQL does not start on its own whole WAL

**Found by** a test of [1024's fix](1024-set-back-within-a-run.md). **Open.**

**How it shows.** The loss takes WAL from after the last checkpoint. The operator rebuilds and copies `pg_wal` in, as the refusal says. The start then says that a block of its WAL is missing, in 8 of 8 runs.

**Cause.** `wal/gaps.rs` refuses a gap after the redo point, and does not look at the local segments. Since 1024's fix the running instance stops at once, so it can make no checkpoint past the gap.

No fix was tried. A start could fill the gap from the segments that were brought.

**Test.** `tests/cases/run 1093` is expected to fail.
