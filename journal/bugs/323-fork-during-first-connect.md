# A child that was forked during the first connect hung

**How it showed.** One thread connected for the first time while another forked. Now and then the child hung in its own connect.

**Cause.** The parser of certificates makes its tables on first use, under a lock that the child inherited.

**Fix.** Certificates are parsed without those tables. At first forks waited for the parse, which [could not hold for a slow one](362-a-programs-own-fork-handlers.md). The calendar had a lock of the same kind, and now has none.

**Test.** `a_child_that_was_forked_during_the_first_connect_can_connect`, in `tests/c`, forks at every third allocation of that connect.

**Cost.** None.

**Tried against it.** Another program forked at the allocations of every thread, from the first connect through the first read. All 802 children connected and read.

Found by: the review of 317d1f6.
