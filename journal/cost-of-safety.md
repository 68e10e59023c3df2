# What closing the ways to lose data cost

After 0.2.0 a hit gained a wider checksum, a look at the wall clock and a check for a fork. A write gained a logical time, a
fingerprint and a second copy of its commit's head. None was optional, so the question was only the price.

5184592 and 58e94cb took turns, three runs each, on a 32-core EPYC whose host was **busy**: its cores waited 9 to 59 s in runs of
about a minute. So only large differences mean anything. Two servers on tmpfs unless said, release builds, every answer checked.
Each cell is the median of three, and their range. Times are µs unless said.

| | 0.2.0 | after |
|---|--:|--:|
| a hit in the node's pool, ns | 71 (71 to 84) | 76 (56 to 86) |
| one RAM hit at a time, p50 | 33 (32 to 38) | 26 (23 to 35) |
| RAM hits a second, 4 nodes at depth 32 | 211k (181 to 218) | 286k (244 to 329) |
| one write at a time, p50 | 94 (93 to 95) | 85 (74 to 88) |
| the same on the real disk | 454 (419 to 468) | 426 (409 to 593) |
| four nodes write one block, p50 | 137 (129 to 164) | 153 (145 to 235) |
| a write with one of three servers down, real disk | 335 (316 to 370) | 390 (362 to 473) |
| with one of two down | 257 (249 to 289) | **1,974** (1,850 to 2,022) |
| longest write after a kill, 9 servers at 100,000 reads/s, ms | 11 (7 to 75) | 27 (7 to 33) |
| after a freeze, ms | 791 (787 to 811) | 803 (797 to 819) |
| `up` on an existing directory, ms | 1,400 (1,384 to 1,412) | 1,404 (1,391 to 1,493) |
| `up` on a new one, real disk, ms | 101 (95 to 156) | **800** (714 to 850) |

Two costs stand out of the noise. A lone server of two waits for the coordinators' commit as its [witness](lone-primary-witness.md). And a
founding waits half a second, in case a running process knows of an earlier one. We claim no gain from the rows that look
faster: nothing was done to speed them up, and we did not find their cause.

## At the peak

12 + 36 at 500,000 reads a second, on two slow hosts (Zen 3) where every node's core is full. There a little more work for each read
becomes a much longer queue. No run had a wrong answer or an error.

| | 0.2.0 | after |
|---|--:|--:|
| e39dead, three runs: mean miss | 506 (366 to 510) | 533 (465 to 693) |
| RAM hit, p99 | 1,666 (1,355 to 1,732) | 2,073 (1,577 to 3,746) |
| 040e03c, four runs on a host that neither could keep up on: mean miss | 2,854 (2,372 to 3,280) | 3,690 (3,231 to 4,314) |
| reads a second there | 469k (463 to 474) | 466k (461 to 470) |

So the mean miss is 5% and 29% longer, and the rate within 1%. The ranges overlap, but the medians lie above 0.2.0's range both times.

## Power cuts on separate machines

e6a5e49 ran `write-heavy` for 100 s on three servers' machines and a client's. One machine lost power twice, all three together three
times, and one was frozen for 5 s. 448,571 misses and 220,860 writes gave no wrong answer and no error, the cluster came back each time with no
operator, and the audit was clean.
