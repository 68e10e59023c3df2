# 1080: `status` hid writes that failed unsent

**Found by** a test of slow disks on real processes.

**Shown by** more writers than the disks could serve in their timeout. Writes failed, and `status` said `healthy` with only `calls-queue`.

**Cause.** A node fails a write shortly before its deadline if it could no longer end in time. It counted only those that reached the deadline.

**Fix.** It counts both, by the same rule. All 8 statuses of that load are now `degraded`, with `calls-time-out`.

**Test.** `writes_that_fail_unsent_are_reported_as_timeouts` fails without the fix.

**Cost:** none known.
