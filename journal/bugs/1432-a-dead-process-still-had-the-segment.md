# 1432: a dead process still had the segment

**Found by** an independent test of [the watermarks](../watermarks.md), which killed a coordinator twice in a row beside a dead one, on a very busy host.

**How it showed.** In 1 of 23 rounds the next process logged that "another process has" its segment, though the killed one had been reaped. It then waited for the dead coordinator, and so did every call.
Had it caught up from others, it would have had no watermarks for its whole life.

**Cause.** A start looked once whether it was alone on the segment. The kernel detaches that when it frees the process's memory, which any reader of `/proc`, or a thread of its own, can delay past the death.
We did not see which of those it was.

**Fix.** A start waits up to 2 s for the other holder to go. Its test is `a_holder_that_is_about_to_go_is_waited_for`.
