# A lane that is stopped under a shared lock stops the others

**Shown by** stopping a busy lane with `ptrace` while the partner was dead. Of 65 stops in `sendto`, 16 stopped the other lane too. All 11 whose socket was looked up were on the link to a coordinator.
Of 26 stops in any busy call, with a flash cache, 7 did. No answer was wrong, and it ended when the lane ran.

**Cause.** The lanes share the store's state, a flash cache's line and the link to the coordinators, each under a lock. A lane holds the link's over its send, which never blocks.
So it takes a thread that is stopped from outside.

**Still open.** The store's lock guards the one journal, and no other thread can take it over in the middle of an entry. A thread that sends for the lanes would shorten their hold on the link's lock, but not end it.
It would also put one more wake-up into each renewal of a lone primary's lease and each failover, on a busy host too. It was not built.

**Test.** `a_lane_that_is_stopped_under_the_stores_lock_holds_up_no_other` is expected to fail. The link's lock has no test.

Found by: a separate check of the fix.
