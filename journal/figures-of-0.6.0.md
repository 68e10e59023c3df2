# Every run behind the figures of 0.6.0

The changes since 0.5.0 were timed one by one, on different hosts and mostly as `quick` builds. These runs time them together, as release builds. [Performance](../docs/performance.md) has the medians and the goals.

"0.5.0" is 6a869d82, which is that release with [the yardsticks](yardsticks.md). "0.6.0" is the code of 211a2bb1, but for a fix of `restore`, and from [the second host](#the-second-host) on 275d98ba.
All hosts had 32 cores of an AMD EPYC (Zen 3) and Linux 6.18. In each round 0.5.0 ran first, then 0.6.0, then the bare messages. No run failed, and none is left out.
A cell has the runs in their order, in µs unless marked. "Withheld" is the share of all 32 cores' time that the host gave to others during that table.

## The peak

`goal peak --ram 26MiB --duration 2s`

| withheld: 0.1% | 0.5.0 | 0.6.0 | bare |
|---|---|---|---|
| thousands of reads a second | 442, 446, 452, 449, 451 | 488, 488, 490, 488, 489 | 501, 500, 500, 500, 500 |
| a hit, mean | 716, 445, 266, 318, 338 | 386, 483, 263, 593, 313 | 81.8, 102, 90.4, 98.5, 82.0 |
| a hit, p50 | 299, 236, 186, 202, 243 | 268, 306, 190, 224, 226 | 65.7, 77.1, 66.7, 68.5, 61.4 |
| a hit, p99 | 11706, 3088, 1500, 1905, 1490 | 1758, 4243, 1117, 2179, 1156 | 273, 356, 300, 353, 239 |
| any miss, mean | 863, 569, 369, 433, 443 | 476, 591, 345, 700, 391 | |
| all reads, mean | 1224, 866, 601, 696, 671 | 511, 638, 373, 778, 422 | |
| a write, p50 | 6062, 5669, 4903, 5231, 4940 | 5501, 5804, 5050, 5300, 5161 | |
| a write, p99 | 22233, 13017, 11330, 12001, 11207 | 11747, 17089, 11010, 15745, 10887 | |
| misses that RAM answers, % | 67.3, 67.4, 67.4, 67.3, 67.2 | 67.9, 68.0, 67.9, 67.9, 67.8 | |
| CPU for a read | 68.0, 66.5, 63.3, 64.8, 64.0 | 60.8, 61.9, 58.5, 59.2, 59.6 | 37.4, 39.7, 37.2, 38.0, 37.0 |

The servers see 9% more reads, each for 8% less CPU, and the mean of all reads is 0.73 of what it was. It was worse in the fourth round. A hit and a write take as long as before.
[The whole machine's profile](the-whole-machine-at-the-peak.md) says why the goals are out of reach.

`goal sick-server --ram 26MiB --rate 500000 --duration 2s`

| withheld: 0.4% | 0.6.0 calm | 0.5.0 kill | 0.6.0 kill | 0.5.0 freeze | 0.6.0 freeze |
|---|---|---|---|---|---|
| thousands of reads a second | 481, 490, 488 | 450, 449, 445 | 483, 487, 486 | 428, 443, 442 | 476, 487, 485 |
| the longest read, ms | 29.6, 27.5, 22.9 | 22.2, 25.1, 29.2 | 33.5, 34.2, 32.4 | 825, 826, 813 | 834, 311, 319 |
| the longest write, ms | 42.0, 33.0, 30.8 | 29.4, 28.6, 38.5 | 39.2, 37.0, 33.5 | 823, 824, 825 | 877, 320, 318 |
| other shards' hits, p99 | 6476, 1207, 3383 | 1598, 1797, 2099 | 4547, 2443, 5931 | 14328, 2505, 2949 | 16163, 1112, 1245 |

In one freeze of three the verdict took its old 0.8 s. After a kill, the other shards' p99 is worse than 0.5.0's in every round, though within the range of the calm runs.

## A twelfth

`goal twelfth --duration 2s`, on the one shared disk:

| withheld: 0.0% | 0.5.0 | 0.6.0 | bare |
|---|---|---|---|
| a hit, p50 | 58.7, 43.5, 43.1 | 61.9, 42.6, 40.9 | 50.1, 34.5, 39.1 |
| a hit, p99 | 196, 156, 150 | 204, 151, 161 | 134, 81.3, 171 |
| any miss, mean | 130, 107, 105 | 134, 104, 104 | |
| all reads, mean | 179, 130, 123 | 138, 106, 107 | |
| a write, p50 | 3265, 2595, 2329 | 2707, 1593, 1876 | 342, 328, 388 |
| a write, p99 | 10306, 4813, 3680 | 5300, 2546, 5714 | 611, 590, 749 |
| CPU for a read | 122, 109, 108 | 139, 137, 124 | 55.2, 39.3, 45.7 |

With `--sync-latency 500us`:

| withheld: 2.1% | 0.5.0 | 0.6.0 | bare |
|---|---|---|---|
| thousands of reads a second | 40.9, 40.9, 40.8 | 41.6, 41.5, 41.6 | 41.6, 41.8, 41.9 |
| a hit, p50 | 40.2, 46.1, 54.8 | 67.3, 72.7, 74.3 | 42.2, 57.9, 58.8 |
| a hit, p99 | 155, 185, 212 | 826, 1072, 964 | 126, 151, 156 |
| any miss, mean | 103, 111, 121 | 170, 194, 187 | |
| all reads, mean | 132, 138, 155 | 173, 198, 191 | |
| a write, p50 | 3027, 3090, 3185 | 2603, 2933, 2830 | 616, 621, 669 |
| a write, p99 | 4000, 4119, 4219 | 5788, 6136, 6001 | 915, 996, 1664 |
| its mean on disks | 1581, 1609, 1647 | 2255, 2454, 2384 | |
| and then at the witness | 1396, 1411, 1452 | 412, 539, 511 | |
| CPU for a read | 100, 107, 118 | 157, 154, 155 | 49.4, 61.5, 62.3 |

**All three runs of 0.6.0 were far worse here than 0.5.0's for a hit,** and gained little for a write. A quarter of an hour later, with nothing withheld, the same command gave the first column below. [The second host](#the-second-host) ran it once more.

| withheld: 0.0% | 0.6.0 larkspur | 0.6.0 write-heavy |
|---|---|---|
| a hit, p50 | 37.0, 40.9, 39.4 | 58.0, 58.9, 63.4 |
| a hit, p99 | 136, 171, 148 | 232, 225, 251 |
| any miss, mean | 97.2, 105, 101 | 128, 128, 136 |
| all reads, mean | 98.8, 106, 103 | 139, 141, 149 |
| a write, p50 | 1619, 1665, 1653 | 1860, 1848, 1902 |
| a write, p99 | 2189, 2331, 2204 | 2621, 2562, 2697 |
| CPU for a read | 145, 153, 152 | 202, 200, 209 |

With `--sync-latency 20us`:

| withheld: 0.5% | 0.5.0 | 0.6.0 | bare |
|---|---|---|---|
| a hit, p50 | 60.0, 65.3, 67.5 | 44.7, 51.8, 63.2 | |
| a hit, p99 | 238, 424, 306 | 181, 195, 442 | |
| all reads, mean | 129, 146, 142 | 108, 117, 141 | |
| a write, p50 | 741, 862, 804 | 476, 519, 649 | 160, 136, 142 |
| a write, p99 | 1475, 2451, 1682 | 1134, 1095, 2693 | 1453, 1750, 2243 |
| CPU for a read | 149, 157, 157 | 168, 176, 184 | |

A read's CPU has grown in all of these, since it counts [the coordinators' polling](a-coordinator-polls.md).

`goal mirror-down --duration 2s`

| withheld: 0.0% | 0.5.0 | 0.6.0 |
|---|---|---|
| all reads, mean | 130, 168, 139 | 113, 123, 116 |
| a write, p50 | 2212, 2830, 2398 | 2077, 2078, 2057 |
| a write, p99 | 3734, 4805, 3764 | 3953, 3715, 3570 |

The same accesses for each, from `bench --workload larkspur --nodes 4 --access-rate 75000` on three servers of two lanes, with flushes of 500 µs. "Off" has `--no-victim-cache`.

| withheld: 2.1% | 0.5.0 | 0.6.0 | 0.6.0 off |
|---|---|---|---|
| ms of wait in 1,000 accesses | 275.5, 254.3, 258.9 | 170.0, 209.2, 150.0 | 233.5, 212.8, 312.9 |
| any miss, mean | 116, 100, 109 | 111, 132, 95 | 224, 204, 295 |
| all reads, mean | 148, 128, 139 | 113, 134, 96 | 226, 206, 298 |

## At full size

`goal full-twelfth --sync-latency 500us --duration 3s`

| withheld: 1.4% | 0.5.0 | 0.6.0 | bare |
|---|---|---|---|
| a hit, p50 | 40.4, 67.6, 46.1 | 34.6, 38.1, 61.6 | 36.2, 53.4, 39.1 |
| a hit, p99 | 165, 312, 171 | 107, 130, 170 | 93.6, 179, 109 |
| CPU for a read | 82.9, 108, 88.4 | 70.5, 75.4, 95.6 | 41.6, 58.8, 46.4 |

`goal watched`, with the same flags:

| withheld: 0.1% | 0.6.0 quiet | 0.6.0 watched |
|---|---|---|
| a hit, p50 | 34.7, 45.1, 32.1 | 36.9, 34.6, 35.7 |
| a hit, p99 | 119, 139, 95.1 | 117, 108, 122 |
| the longest audit, s | | 20.1, 19.3, 19.3 |

## One write

`goal one-write --sync-latency 500us`

| withheld: 0.0% | 0.5.0 | 0.6.0 | bare write |
|---|---|---|---|
| a write, p50 | 2068, 2090, 2089 | 1550, 1599, 1585 | 575, 589, 588 |
| a write, p99 | 2410, 2523, 2439 | 1865, 1923, 1894 | 629, 651, 651 |
| its mean on disks | 1233, 1241, 1240 | 1224, 1245, 1239 | |
| and then at the witness | 698, 707, 705 | 182, 196, 192 | |

On the shared disk:

| withheld: 0.0% | 0.5.0 | 0.6.0 | bare write |
|---|---|---|---|
| a write, p50 | 1297, 1356, 1462 | 1028, 1037, 1163 | 341, 329, 368 |
| a write, p99 | 1849, 1946, 2099 | 1471, 1487, 1752 | 526, 506, 567 |
| its mean on disks | 713, 745, 805 | 752, 742, 832 | |
| and then at the witness | 450, 470, 501 | 152, 164, 186 | |
| bytes on disks for a byte | 11.6, 11.6, 11.6 | 7.7, 7.6, 7.6 | |

## One server

`goal one-server --duration 1s`

| withheld: 1.0% | 0.5.0 | 0.6.0 | memcached |
|---|---|---|---|
| thousands of hits a second, 8 lanes | 695, 571, 527 | 628, 677, 518 | 275, 341, 294 |
| one lane | 117, 130, 100 | 118, 140, 123 | 91.8, 124, 127 |

`goal one-hit --duration 1s`

| withheld: 0.0% | 0.5.0 | 0.6.0 |
|---|---|---|
| a hit, p50 | 27.9, 26.1, 26.3 | 25.1, 26.7, 26.0 |
| a hit, p99 | 69.1, 73.3, 69.6 | 59.0, 68.4, 59.7 |
| the servers' cores | 2.3, 2.6, 2.3 | 2.6, 2.3, 2.4 |

## The second host

The twelfth with flushes of 500 µs ran again there, and this time each run has its own share of withheld time.

| withheld: 0.9% | 0.5.0 | 0.6.0 | bare |
|---|---|---|---|
| withheld, % | 0.3, 0.6, 0.3, 1.0, 0.9 | 0.8, 3.6, 0.2, 1.9, 1.8 | 0.0, 0.0, 0.0, 0.0, 0.1 |
| a hit, p50 | 55.5, 55.1, 58.0, 57.1, 57.2 | 56.7, 60.6, 55.4, 61.3, 61.7 | 48.1, 51.6, 50.4, 46.2, 56.3 |
| a hit, p99 | 227, 229, 255, 251, 244 | 285, 463, 225, 325, 320 | 133, 147, 132, 132, 148 |
| any miss, mean | 124, 124, 129, 127, 126 | 127, 142, 122, 134, 134 | |
| all reads, mean | 157, 156, 161, 159, 159 | 129, 145, 124, 136, 136 | |
| a write, p50 | 3193, 3209, 3217, 3232, 3234 | 1792, 2138, 1765, 1933, 1884 | 636, 644, 637, 627, 639 |
| a write, p99 | 4313, 4383, 4391, 4575, 4387 | 2693, 4514, 2488, 3815, 3557 | 967, 973, 951, 955, 953 |
| CPU for a read | 120, 121, 124, 122, 123 | 175, 163, 170, 172, 172 | 52.8, 56.5, 55.0, 51.9, 59.6 |

A write takes 0.59 of its old time, and all reads 0.86 of theirs. But **a hit is slower**, by 6% at the median and 31% at p99, so the goal that it be no slower is missed with such flushes. On the shared disk and with flushes of 20 µs it was not.
The p99 follows the withheld time, and in the calmest run it is 0.5.0's. In four rounds of five the host withheld more from 0.6.0, and next to nothing from the bare messages, so that is hardly chance.
We guess that [overlapping commits](commits-in-flight.md#the-limit-and-what-a-hit-pays) wake more idle cores, each of which a busy host must first schedule. We did not trace it.

## Older releases

These are 5184592c, 7c9d4db8, a2ec272c and the first working version, each under its own `bench`, in the order of the columns. 0.2.0 and b3e3d2f have no encryption, and their writes do not wait for the coordinators.

`goal twelfth --duration 2s`, on the shared disk:

| withheld: 0.1% | 0.6.0 | 0.4.0 | 0.3.0 | 0.2.0 | b3e3d2f |
|---|---|---|---|---|---|
| thousands of reads a second | 41.7, 41.7, 41.7 | 41.0, 41.0, 41.0 | 39.9, 39.9, 39.9 | 41.5, 41.4, 41.4 | 41.4, 41.4, 41.4 |
| a hit, p50 | 56.7, 59.0, 57.5 | 59.9, 56.5, 54.9 | 76.0, 74.6, 68.7 | 64.5, 60.6, 65.1 | 86.1, 89.0, 89.9 |
| a hit, p99 | 200, 785, 185 | 367, 201, 349 | 259, 255, 229 | 194, 206, 191 | 243, 254, 253 |
| any miss, mean | 129, 157, 124 | 139, 131, 128 | 159, 157, 144 | 156, 163, 159 | 188, 194, 192 |
| a write, p50 | 2537, 2552, 2304 | 3011, 2884, 2806 | 6717, 6803, 6668 | 838, 1049, 958 | 1168, 1234, 1189 |
| a write, p99 | 6283, 7741, 3797 | 5943, 6218, 5005 | 11887, 12485, 9904 | 1747, 2984, 1772 | 2075, 2241, 2136 |

A miss takes two thirds of the first version's time, and a write twice as long. Since 0.4.0 only the write has gained.

`goal peak --ram 26MiB --duration 2s`

| withheld: 13.7% | 0.6.0 | 0.4.0 | 0.3.0 | 0.2.0 | b3e3d2f |
|---|---|---|---|---|---|
| thousands of reads a second | 364, 410, 392 | 404, 355, 386 | 389, 307, 382 | 482, 406, 434 | 382, 314, 351 |
| a hit, p50 | 25526, 8897, 13992 | 940, 12444, 2386 | 503, 21217, 910 | 506, 2230, 919 | 19415, 172884, 79757 |
| a hit, p99 | 299368, 325321, 197132 | 66355, 130154, 75891 | 10609, 145228, 21348 | 8372, 114295, 63603 | 88408, 390070, 203686 |
| any miss, mean | 73041, 34146, 33324 | 6806, 24423, 11558 | 2051, 36215, 3432 | 1037, 11440, 6121 | 23821, 175223, 81481 |
| a write, p50 | 103809, 31965, 49512 | 9847, 39289, 17252 | 17121, 104858, 20300 | 1075, 9503, 2879 | 19710, 175899, 78774 |
| the servers' cores | 13.5, 15.5, 14.3 | 16.3, 13.7, 15.7 | 18.4, 13.0, 17.7 | 19.8, 16.9, 18.6 | 14.0, 11.9, 13.2 |

The host was so busy that every build [collapsed](a-crowded-host.md#the-collapse), and **0.6.0 waited longer than 0.2.0, 0.3.0 and 0.4.0 in nearly every round.** Its servers also got the fewest cores of those four in two rounds.
We cannot tell whether it suffers more from such a host, or had worse luck, and those releases did not run again. [Beside 0.5.0](#the-third-host) it does not, at 5%. On [a calmer host](figures-of-0.4.0.md#the-whole-peak-on-one-machine) a miss took 457 with 0.4.0, and 10,938 with b3e3d2f.

## The total wait at the peak

`goal victim-cache --ram 26MiB --duration 2s` gives each the same 900,000 accesses a second. The host was still busy, so only the last round says much.

| withheld: 4.6% | 0.6.0 off | 0.5.0 | 0.6.0 |
|---|---|---|---|
| ms of wait in 1,000 accesses | 70925, 57252, 1856 | 2563, 79410, 2001 | 1449, 1232, 954 |
| thousands of reads a second | 415, 414, 491 | 493, 439, 495 | 495, 492, 495 |
| any miss, mean | 71269, 56835, 1977 | 2267, 74567, 1715 | 1396, 1119, 801 |

## PostgreSQL

`compare.py --clients 1 8 64 --seconds 2`, in transactions a second. 0.5.0 did not run. Read-only, on the real disk with reads of at least 250 µs:

| withheld: 2.3% | local, direct | the system's cache | a volume |
|---|---|---|---|
| 1 client | 1825, 1765, 1826 | 6343, 6130, 6573 | 4405, 4321, 4227 |
| 8 | 11944, 11420, 11913 | 42823, 41838, 48722 | 16128, 18259, 22788 |
| 64 | 34939, 38751, 39486 | 110283, 110970, 120619 | 34732, 36432, 44623 |
| CPU for one, at 1 | 220, 235, 216 | 131, 134, 128 | 434, 442, 452 |
| at 8 | 273, 295, 276 | 120, 120, 113 | 419, 386, 344 |
| at 64 | 256, 254, 248 | 95, 95, 90 | 259, 252, 231 |

A transaction missed 1.54 to 1.60 pages. So beyond the system's cache, a miss costs 194, 167 and 102 µs of CPU at 1, 8 and 64 clients, and a direct read 56, 98 and 103.
The last pair seems to meet the goal of 1.5 times. But the direct read pays here for the sleep that slows it, which the goal's did not, so we count it as [missed](postgresql-without-full-pages.md#what-is-left-in-a-miss).

Read-write, with `--sync-us 500`:

| withheld: 2.6% | local | a volume | without full pages |
|---|---|---|---|
| 1 client | 701, 636, 636 | 361, 401, 431 | 430, 425, 395 |
| 8 | 3119, 2944, 2850 | 1835, 2198, 1739 | 1951, 2182, 1925 |
| 64 | 7933, 7673, 8642 | 2983, 3155, 2900 | 3544, 3318, 3625 |

## SQLite

`rigs/compare/sqlite.py`, in ms, as the median and range of three runs. Nothing was withheld.

| | 0.5.0 | 0.6.0 | a local file |
|---|---|---|---|
| a point query | 0.026 (0.023 to 0.031) | 0.028 (0.022 to 0.029) | 0.154 (0.152 to 0.154) |
| a commit of one row | 14.9 (14.4 to 14.9) | 3.84 (3.83 to 3.89) | 2.45 (2.42 to 2.45) |
| a scan | 137 (133 to 137) | 123 (117 to 127) | 2,632 (2,621 to 2,655) |

## NBD

Requests a second, in runs of 1 s.

| withheld: 0.2% | 0.5.0 | 0.6.0 | qemu-nbd |
|---|---|---|---|
| read, 1 MiB at depth 8 | 959, 1057, 1100 | 2674, 3309, 3300 | 850, 817, 835 |
| random read, 8 KiB at 1 | 8868, 8686, 8816 | 8600, 9231, 9205 | 4336, 4338, 4009 |
| random read at 16 | 33912, 48144, 46597 | 51852, 46829, 42736 | 25773, 25543, 24019 |
| write, 1 MiB at 4 | 229, 278, 290 | 340, 331, 327 | 959, 712, 799 |
| that with flushes of 500 µs | 465, 464, 443 | 699, 688, 611 | |
| random write, 8 KiB at 1 | 577, 651, 616 | 801, 772, 777 | 2782, 2927, 2887 |
| random write at 16 | 4844, 5235, 5178 | 6722, 6550, 6402 | 15040, 14644, 16062 |

## The libraries

| withheld: 0.0% | 0.5.0 | 0.6.0 |
|---|---|---|
| a blocking miss, p50 | 28, 27, 27 | 27, 27, 26 |
| an engine's | 28, 30, 30 | 26, 28, 26 |
| thousands a second, 16 threads | 193, 195, 204 | 210, 204, 220 |
| from one queue | 79, 93, 85 | 84, 109, 111 |
| C, a miss | 30.5, 30.4, 28.2 | 28.1, 28.3, 24.1 |
| C, a hit | 0.096, 0.095, 0.108 | 0.091, 0.092, 0.092 |
| C, a write | 238, 256, 221 | 131, 156, 141 |
| the OLTP trace, s | 5.23, 6.32, 5.24 | 5.32, 5.10, 4.87 |

## Encryption

| withheld: 0.0% | in the clear | encrypted |
|---|---|---|
| a hit, p50 | 22, 24, 21 | 26, 26, 30 |
| a hit, p99 | 58, 70, 57 | 67, 68, 84 |

## The third host

Two doubts were left: whether 0.6.0 suffers more at the peak when its cores are taken, and whether it is slower flat out, as twelve callers with batches got half of 0.4.0's figure.
Here 0.6.0 is 162db14c. Each goal ran with `--ram 26MiB --duration 2s`. For "taken", a real-time process on each core computed for 2 ms at random moments, 5% of the time. The scheduler can move threads away from that, which it cannot do when a host withholds a core.

| withheld: up to 3.0% in the first round, and then up to 0.7% | 0.5.0 | 0.6.0 |
|---|---|---|
| `two-servers`: thousands of reads a second | 530, 596, 621 | 607, 692, 724 |
| `peak`: the same | 435, 444, 446 | 481, 486, 488 |
| all reads, mean | 2012, 793, 768 | 1240, 528, 462 |
| a hit, p50 | 451, 241, 249 | 495, 287, 248 |
| a hit, p99 | 30818, 2084, 1754 | 12337, 1858, 1495 |
| `peak`, taken: all reads, mean | 3288, 1381, 1473 | 1834, 1026, 904 |
| a hit, p99 | 28688, 5972, 7135 | 15122, 5890, 4993 |
| `peak --workload hot-block`: all reads, mean | 887, 426, 414 | 314, 273, 248 |
| `peak --workload shared-index`: the same | 373, 225, 204 | 290, 184, 168 |

Neither showed: 0.6.0 had the higher rate and the lower mean in every round. The batches themselves and the twelfth's p99 did not run again.

## Not timed

Time ran out before `write-heavy` at full size, `write-if`, `coordinator` and the plot of rising loads. [The peak's limits](the-peak-and-its-limits.md#past-the-peak) have such loads. `plan` gave the same counts for the three traces as 0.4.0 did.
