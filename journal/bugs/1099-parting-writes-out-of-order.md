# 1099: a closed NBD connection's write overwrote a later one

**Found by** a test of [520's fix](520-nbd-at-the-end.md). No release has it.

**How it showed.** At an exclusive gateway one client wrote, said `DISC` and closed. Then an older connection did so. The first one's bytes stayed, in 10 of 10 tries.

**Cause.** Of two clients that had gone, the one that had connected first went first.

**Fix.** They go in the order of their hang-ups. One epoll set watches them all, and keeps that order even while the gateway is frozen.

**Test.** `tests/cases/run 1099`.

**Cost.** One `epoll_wait` for each batch of requests, where there was a `poll` only with several connections. It was not timed.
