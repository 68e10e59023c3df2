# Nothing fails over under coordinators that are 480 ms apart

**Shown by** killing a server with the coordinators 480 ms apart, or the leader 630 ms from two that are. 40 s later, 49 of 64 blocks were still down. At 9df879c they served after 5 to 19 s.

**Cause.** Not found in full. Two causes were mended, and the case still fails.

- The leader did not resign, which is part of [447](447-every-link-is-slow.md).
- Since [419](419-a-leader-with-no-majority.md), a failover waits for a majority to confirm the leader. Raft gave that up after one lease of 600 ms, and it can take two round trips.
  It now waits for 2 s. `a_leader_is_confirmed_though_that_takes_longer_than_its_lease` fails without that.

**A guess at the rest.** At this distance a leader has its lease only for moments. A proposal used to be repeated until it met one. It now leaves just after a confirmation, and may always arrive too late.

**Not undone,** as 419 stopped healthy pairs in any outage that left a leader running.

**Test.** `tests/known_issues/failover/distant_coordinators.py` is expected to fail. At 540 ms it failed 3 of 3 runs, and at 480 ms 2 of 4. At 9df879c it failed 1 of 1 and 1 of 2, so the bug is in part older.

Found by: a tester of the fix of 447.
