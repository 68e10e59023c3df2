# 4422: a longer route with jitter kept the node's window shut

**Found by** a test of [2701](2701-a-longer-route-passes-for-a-queue.md)'s fix, which caused it. It was never released.

**How it showed.** A node's round trip came to vary between 140 and 200 ms. About a fifth of its calls failed at their timeout of 10 s. Before that fix, none took over 4 s.

**Cause.** The delay was not always over 170 ms, so it never counted as a new route. Nor did it stay within 15 ms, so every trial failed.

**Fix.** A trial allows for the jitter of the six round trips before it: their movement against the trend, and at most their spread. A new route needs 2 s with the least window again, as trials can now hold a longer queue.

**Tests.** `nor_do_they_on_a_longer_route_that_varies`, and failover/route_grows_and_varies.py. That took 4.4 s at 140 to 200 ms and 3.9 s at 150 to 180, in one run each, and no call failed.

These are the longest waits in seconds, in a model of one link with 250 calls a second and a round trip that is drawn anew every 100 ms. Cells are the median and the worst of 30 seeds.

| round trip, ms | 0.6.0 | 2701's fix | now |
|---|--:|--:|--:|
| 80 to 140 | 16.7, 18.1 | 5.1, 11.5 | 1.2, 1.7 |
| 140 to 200 | 3.6, 3.9 | 23.3, 23.4 | 2.3, 7.3 |
| 150 to 180 | 3.3, 3.5 | 9.6, 19.3 | 2.2, 2.9 |
| 200 to 260 | 4.1, 4.8 | 3.0, 3.9 | 3.9, 4.4 |
| 160 to 300 | 5.3, 9.0 | 4.0, 8.1 | 5.0, 9.9 |
| 200 to 400 | 14.2, 22.6 | 13.5, 23.0 | 10.4, 17.4 |

**What failed.** The whole spread took a filling queue for jitter, and `nodes_that_share_a_narrow_link_do_not_take_its_queue_for_the_route` failed.
So did the movement against the trend, until it counted only for renewals that are under 500 ms apart.
Twice that movement cut the 7.3 s to 4.1, but `long_lines_behind_a_narrow_link_raise_its_queue_only_so_far` failed.

**Cost.** In 2701's model of an overloaded, shared link, the median queue is now up to 168 ms in 20 mixes and 386 in one, and the longest is 452. Before, the median was up to 152 and the longest 264, and in 0.6.0 they were 144 and 164.

**Left.** With jitter of well over 100 ms, calls still wait over 5 s, as in 0.6.0. At 140 to 200 ms the worst seed is worse than it was there.
