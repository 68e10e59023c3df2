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

The three variants shared that disk at once, so its rates say little. `larkspur` ran [in slices](copies-and-the-cipher.md#results), and its p99 rose in all six runs.
We guess that a node that has fallen behind counts as heavy, and then falls further.

With a core for each server, the bulk load's factor was 4 and not the 10 that we had seen before.

## Next

Judge by volumes, as credit does, and not by a link's last turns. Nodes that share a volume would then never pass each other.
