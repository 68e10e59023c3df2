# 721: light links first

**Problem.** A bulk load or a scan that uses up a lane's core multiplies a quiet volume's p99 of reads. The goal is 3 times at most, at no cost to the peak.

**01bae703 meets the first half and misses the second,** so 36e737b2 takes it out.

## Where the read waits

It waits in its socket, for the round to end. We sampled a lane's CPU time, and counted from each sample to its next look at its sockets (`trial/gaps.py` in e39d3395).
On a busy host the p99 of that was 0.4 to 1.6 ms beside a bulk load, and 0.6 to 2.4 ms beside a scan. No one step fills those rounds: receiving, the rules, copies, the store and sending each take a quarter or less.
The holds of a saturated lane delay only writes.

## What was built

A caller whose turns average four frames or fewer is light, and goes first. After each heavy link's turn, around the store's work and after each 16 answers from flash, the lane looks at its sockets and serves up to four light links.
Batches stay whole. A second variant also cut turns to 24 frames and 68 KiB, and began only 32 reads at once.

## Results

A Zen 3, three servers with a core each, and 5,000 quiet calls a second. Waits are in µs, as the median and range of three runs. On tmpfs the quiet p99 is 157 alone.

| | before | light links first | and short turns |
|---|--:|--:|--:|
| quiet p99 beside a bulk load | 627 (497-664) | 264 (264-296) | 235 (186-249) |
| its writes a second, thousands | 36 (36-39) | 38 (37-41) | 40 (35-41) |
| quiet p99 beside a scan | 1,253 (1,253-1,328) | 418 (373-418) | 222 (197-352) |
| its reads a second, thousands | 188 (162-217) | 208 (199-218) | 189 (159-208) |
| on a disk, where it is 332 alone: beside a bulk load | 279 (235-527) | 279 (264-279) | 235 (222-264) |
| beside a scan | 592 (527-627) | 313 (264-470) | 352 (313-395) |
| that scan's reads a second, thousands | 107 (97-151) | 92 (72-94) | 97 (66-102) |
| `larkspur` at a third, a hit's p99 | 670 (645-772) | 822 (688-835) | 714 (690-785) |
| at the peak, its mean | 1,434 (1,313-1,550) | 1,447 (1,391-1,525) | 1,595 (1,441-1,646) |
| its p99 | 7,520 (7,430-7,995) | 8,659 (7,864-8,978) | 9,134 (8,389-12,640) |

The three variants shared that disk at once, so its rates say little. `larkspur` ran [in slices](../copies-and-the-cipher.md#results), and its p99 rose in all six runs.
We guess that a node that has fallen behind counts as heavy, and then falls further.

With a core for each server, the bulk load's factor was 4 and not the 10 that we had seen before.

## By volume (f8641eb3)

A link is now light if its last request was for a volume that is not heavy, while another is. Credit already knows that at each tick. So nodes that share a volume never pass each other,
and with one volume in use no link is light: there is no further look at the sockets, and turns stay whole. Otherwise turns are short, as in the second variant.

An idle EPYC, a debug build on tmpfs, three servers with a core each, and 5,000 quiet calls a second (`trial/quiet_volume.py` in 31220a50). Three runs each, in turn. Waits are in ms.

| | off | on |
|---|--:|--:|
| quiet p99 of reads, alone | 0.37, 0.34, 0.37 | 0.37, 0.30, 0.34 |
| beside a bulk load | 2.43, 1.34, 1.60 | 0.74, 0.74, 0.67 |
| beside a scan | 4.86, 4.35, 4.86 | 0.74, 0.86, 0.61 |
| of writes, alone | 1.3, 3.5, 1.5 | 1.2, 1.2, 1.2 |
| beside a bulk load | 9.7, 4.9, 7.4 | 4.0, 5.4, 4.4 |
| beside a scan | 19, 19, 17 | 6.9, 6.4, 5.9 |
| the bulk load's writes a second, thousands | 35, 40, 40 | 32, 30, 36 |
| the scan's reads | 192, 180, 184 | 172, 152, 194 |

Reads meet the goal, at 1.8 to 2.9 times, for about a tenth of the heavy volume's rate. Writes take 3.3 to 5.7 times as long: they still share the link to the mirror, and their commit waits for a whole round.

A stream of RAM hits makes no volume heavy. A node that uses both kinds of volume has one connection for them, so its light calls pass nothing of its own.

[Neighbours](../neighbours.md) goes on from here, with the writes and the RAM hits.
