# 501: `status` was silent about a coordinator that could not help the majority

**How it showed.** A follower was shut out by the other two. `status` had no warning and said `settled`, so the recipe for a reboot left no leader.

**Cause.** The state `no-majority` had no warning of its own, as it usually comes with `no-leader`.

**Fix.** Beside a leader it gives `coordinator-cut-off`, and the cluster is not `settled`.

**Test.** `status_warns_of_a_coordinator_that_is_cut_from_the_other_two`.

A [hung disk](408-slow-disks-of-coordinators.md) shows the same way. A server with a bad link now leaves service, which `status` shows, but for what remains of 420.

**Cost.** None.

Found by: the review of 317d1f6.
