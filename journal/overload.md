# More work than a link carries

## The problem

24 queues of 16,384 writes over a 2 Gbit/s link ended 9% to half of them as "outcome unknown", on a healthy cluster. A queue passed
`max_in_flight`, so every write went into its link's buffer at once. The link was cut at 256 MiB, and each redial queued them all again.

The other two directions had the same fault, and `tests/overload` shows each on the old code:

- Answers from slow flash piled up behind a narrow link, and the server cut the node at 32 MiB.
- A primary took 512 writes for each shard, whatever its mirror's link could carry. Heartbeats waited behind 24 MiB.

## Node and server

| option | against |
|---|---|
| Let renewals pass blocks | They lean on the order of the stream. |
| A fixed number of requests for each link | 256 is too few for a slow disk that commits in groups, and fills 6 s of a 100 Mbit/s card that 36 links share. |
| A window that follows the requests' round trip | A slow disk, or a write that waits for a frozen holder, would close it. |
| **A window that follows the renewals' round trip** | It reacts only every 150 ms. |

A renewal shares the stream and touches no disk, so its wait is the very thing to be bounded. The window starts at 128 requests each way, and
moves between 4 and 1,024. It is in the node's rules, which know the link and see the redial, and the simulator drives it. The rules look at
every operation in each tick, so queues together put at most 16,384 there, and the rest wait in [the one queue](one-queue.md).

A write that waits gives its block's frame back, or a hit would pass it.

**A mistake.** A waiting write was at first failed unsent if it had under four round trips left. One hung disk then inflated the mean round
trip, and four of 20,000 simulated seeds failed writes that had waited 3 ms. Now it is failed only after it has waited seven times as long as it has left.

## Primary and mirror

The primary answers `Busy` while its link holds more than 512 KiB, and more than about a tenth of a second at the link's recent rate. A limit
on age alone would let a whole burst in. A fixed size is either a second of a slow link, or turns writes away on a fast one whenever the mirror loses its core.

Each `Busy` frees a place in the window, so a node would send all its waiting writes in vain in every tick. It now sends no more to that shard until the next.

## Results

Two servers, with all of loopback limited by `tc`, so the mirrors' bytes share the limit. No connection was lost in any row.

| link | load | result |
|---|---|---|
| 4 Gbit/s | 24 queues of 16,384 writes | all written, in 16 s |
| 100 Mbit/s | 2 such queues | 21,545 written, which fills the link. The rest failed at their deadline, none with an unknown outcome |
| 100 Mbit/s | 2 queues of reads | 26,948 read, and the rest failed at their deadline |

## A saturated server is no narrow link

Two servers' rate of RAM hits halved from 4 nodes at depth 32 to 16 at depth 128. We expected the window to cure that, but a link had only 64 in
flight. The profile showed reads of flash in a workload that has none: `by-load` took the queue at the server for a narrow link, and sent
evictions without their bytes. So the one full core had to reload them.

TCP's own round trip should not tell the two apart, since a busy reader delays its acknowledgements, so we did not try it. The answer to a renewal now says
how long the server has had no idle moment, which bounds its part in any wait. From 2 ms on, the node keeps shipping.

| thousands of hits a second, one lane a server | 4 at depth 32 | 16 at depth 128 |
|---|--:|--:|
| 0.2.0, 12 busy Zen 5 cores | 274, 323 | 133, 144 |
| now, there | 261, 277 | 190, 170 |
| now, 32 quiet Zen 3 cores | 321 to 348 | 224 to 243 |

So it still falls by 25 to 32% on the quiet host. Our guess is that the 8 MiB of evictions which wait in each server's sockets no longer fit its caches. The next thing to
try is a smaller window towards a saturated server. Larkspur's 12 + 36 does not fall: 632k to 697k reads a second at depth 128, and 657k to 698k at 2,048.
