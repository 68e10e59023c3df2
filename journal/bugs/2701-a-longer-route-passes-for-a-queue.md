# 2701: a link gains 100 ms, and the node's window stays at a few blocks

**Found by** a test of 0.6.0 on separate machines.

**How it showed.** One link's round trip grew by 110 ms under load. Calls waited ever longer, and failed at their timeout. No shard moved.

**Cause.** The node took the delay for a queue, and cut its window. The queue that it bears grows by 10 ms for each doubling of its line, so the window
settled where it bore just that delay. A delay counted as the route's only with the least window, which it never reached.

**Fix.** A delay under 170 ms is put on trial once it has lasted a second and would make a new call wait as long. The window takes four small steps up.
If the round trip stays as it was, the delay is tolerated and the window opens. If it grows by 15 ms, the window goes back. All tolerance ends when two round trips
are 170 ms too long. Only such a delay is still tested with the least window, now for 1 s in place of 2. That can happen again once the window has opened fully.

**Tests.** `calls_do_not_pile_up_when_the_route_grows_suddenly_or_by_degrees` fails without the fix. These are its longest waits, with 1,000 scans a second:

| round trip, ms | 70 | 90 | 110 | 130 | 170 | 250 | 100, then 220 | up to 300, at 10 a second | up to 150, at 50 and 25 a second |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| seconds | 0.8 | 1.5 | 1.8 | 2.0 | 2.7 | 3.4 | 1.6 | 3.5 | 2.6 and 4.0 |

`long_lines_behind_a_narrow_link_raise_its_queue_only_so_far` bounds the cost.

**What failed, and the cost.** One node cannot tell a longer route from a queue that other nodes keep up. So each design was run in a model of 1 to 100 nodes that overload
one link, with renewals 150 to 200 ms apart. These are the link's queues in ms, over 21 mixes of nodes, widths and lines:

| design | median, at worst | longest |
|---|--:|--:|
| before | 144 | 164 |
| Tolerate any delay under 170 ms that makes calls wait | 428 | 724 |
| that, and test only longer delays with the least window | 410 | 668 |
| that, with a trial | 267 | 511 |
| the fix: tolerance also ends at once at 170 ms, and a run needs six round trips | 152 | 264 |

In the first three, one node's tolerated queue drove another to its least window, and that one took the sum for the route.
Backing off after a failed trial kept the longest queue to 214 ms, but a call then waited over 5 s on a route that grew by 10 ms a second.
We did not build the comparison before and after a cut. By reasoning, a node's cut hardly changes a queue that it shares with many.

So a shared link that is overloaded until calls wait a second now has a queue of up to about 260 ms, and not 160. Nothing changes while calls wait less, unless the window is at its least.

[4422](4422-jitter-fails-every-trial.md) came of this fix. Its own fix put the 2 s back, and changed these figures.

**Left.** While a round trip grows by 50 ms a second, each trial fails. Up to 300 ms, a call then waits 6.4 s, and at 20 ms a second 4.8 s.
`nor_do_they_while_it_grows_by_50_ms_a_second` is expected to fail. By the code, a second rise of over 170 ms is also not accepted until the line has emptied or the window has opened fully.
