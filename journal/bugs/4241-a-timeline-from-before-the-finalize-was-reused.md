# 4241: A timeline that began before the finalize was used again after it

- **Found by.** An independent test of the fix of [4104](4104-a-crash-in-the-first-start-skips-a-timeline.md).
- **How it showed.** A standby was promoted to timeline 2 in version 7, and ran on through the finalize. A rollback past the failover then began timeline 2 again.
- **Cause.** Version 7 keeps no counter, and the call answered 0 as if it had stored one. So the agent took the coordinators for told until its next start.
- **Fix.** The call says when nothing was stored. A thread then watches the version that the node has heard, and tells the coordinators once that is 8.
  A retry at each write of the head was the other option. It would have made checkpoints wait for the coordinators, and an idle instance would never have told them.
- **Test.** `tests/cases/run --slow 4241`, which needs 0.6.0.
- **Cost.** Until the finalize, a thread for each claimed timeline that wakes 20 times a second and sends nothing.
- **What is left.** An instance that is down at the finalize, or ends just after it, tells at its next start. Until then its timeline is as unknown as in [4106](4106-another-cluster-reuses-a-timeline.md).
