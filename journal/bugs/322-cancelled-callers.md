# A cancelled caller froze its node

**How it showed.** `pthread_cancel` of a thread that waited in `onecopy_write` left every later call waiting.

**Cause.** The thread was unwound from a system call while it held a lane.

**Fix.** The C interface and SQLite's VFS put cancellation off until the call returns.

**Test.** `a_thread_is_cancelled_only_between_calls`, in `tests/c`.

**Cost.** Two calls into the C library for each call, hits too, and no system call. A cancelled thread waits until its call's deadline at most.

**Tried against it.** A second reading of the change found no way round it, and the case that first showed it now holds.

Found by: the review of 317d1f6.
