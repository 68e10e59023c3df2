# Every run behind the goals of 0.4.0

The changes since 0.3.0 were timed one by one, on different hosts. These runs time them together: 0a347079 ("new") beside 7c9d4db (0.3.0) and the bare messages.
Most goals ran again [at 21125170](#the-release-builds-at-21125170). [The release's medians](#the-releases-medians) are at the end.

```sh
onecopy-compare goal GOAL --duration 2s NEW/onecopy OLD/onecopy    # the peak with --ram 26MiB
```

The host had 32 virtual cores of an AMD EPYC of family 25 (Zen 3), and Linux 6.18. Other tenants took 0.7% of its CPU time during `two-servers`, and 0.1% or less otherwise.
Both builds had thin LTO and 16 codegen units. The new `onecopy-compare` ran both, each with its own `bench`. Each round had a new seed, and the new build always ran first.
Rows are in the order of the runs. Times are µs, and CPU is µs for a read.

## What they show

- Writes wait less than half as long, at every load.
- At the peak the mean miss is a quarter shorter, at 11% more reads. A RAM hit is no faster: its mean and p99 lie within 0.3.0's ranges, and the bare messages' mean is a ninth of it.
- On the twelfth a hit's p99 was lower than 0.3.0's in all five rounds. At [783883b5](#before-the-cheaper-commit) it was higher. No run says which change mended it, or whether the host did.
- With a mirror down, hits were slower than 0.3.0's in one round of three.
- Two goals that 783883b5 met are missed here: a write with a mirror down, and one hit's p50. Both limits are times from other hosts.
  0.3.0's one hit was a fifth slower here too, and all three contenders slowed in the twelfth's last round, just before `mirror-down`. So the host may be the cause. The two commits did not run side by side.

## `peak`

| | k reads/s | hit mean | p50 | p99 | miss mean | write p50 | hit % | check % | node CPU | server CPU | other CPU | all CPU | node cores | server cores |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| new | 437 | 1004 | 404 | 8040 | 1184 | 6287 | 67.4 | 6.3 | 25.1 | 42.9 | 3.2 | 71.2 | 12.0 | 18.8 |
| 0.3.0 | 393 | 1133 | 530 | 7889 | 1634 | 14713 | 66.2 | 6.4 | 27.1 | 45.1 | 5.9 | 78.2 | 11.9 | 18.7 |
| bare | 500 | 129 | 69.9 | 909 |  |  |  |  | 17.4 | 20.4 | 0.0 | 37.7 | 12.0 | 20.0 |
| new | 435 | 1014 | 440 | 8528 | 1224 | 6304 | 67.3 | 6.1 | 25.4 | 42.9 | 3.3 | 71.6 | 11.9 | 18.7 |
| 0.3.0 | 394 | 1083 | 530 | 7574 | 1577 | 14393 | 66.2 | 5.9 | 27.6 | 45.6 | 5.8 | 79.0 | 11.9 | 18.7 |
| bare | 500 | 109 | 75.6 | 409 |  |  |  |  | 17.8 | 21.4 | 0.0 | 39.2 | 12.0 | 20.0 |
| new | 440 | 780 | 391 | 6357 | 1001 | 6201 | 67.3 | 4.2 | 25.5 | 41.9 | 3.3 | 70.7 | 11.9 | 18.7 |
| 0.3.0 | 394 | 1001 | 465 | 7504 | 1574 | 14434 | 66.0 | 5.6 | 27.6 | 44.0 | 5.7 | 77.3 | 11.9 | 18.7 |
| bare | 501 | 123 | 72.4 | 458 |  |  |  |  | 17.9 | 20.0 | 0.0 | 38.0 | 12.0 | 19.9 |
| new | 436 | 969 | 422 | 8024 | 1151 | 6250 | 67.4 | 5.9 | 25.4 | 42.4 | 3.1 | 70.9 | 12.0 | 18.8 |
| 0.3.0 | 397 | 746 | 327 | 6078 | 1259 | 13369 | 66.1 | 4.2 | 26.0 | 42.6 | 5.5 | 74.1 | 11.9 | 18.7 |
| bare | 500 | 117 | 64.4 | 329 |  |  |  |  | 16.4 | 20.5 | 0.0 | 36.9 | 12.0 | 20.0 |
| new | 435 | 1013 | 377 | 9347 | 1266 | 6287 | 67.3 | 4.9 | 24.8 | 41.5 | 3.1 | 69.4 | 11.9 | 18.8 |
| 0.3.0 | 401 | 1189 | 541 | 9019 | 1661 | 12345 | 66.4 | 6.6 | 26.1 | 44.9 | 6.6 | 77.6 | 11.9 | 18.5 |
| bare | 501 | 106 | 67.5 | 397 |  |  |  |  | 17.1 | 20.4 | 0.0 | 37.4 | 12.0 | 20.0 |

## `twelfth`

| | k reads/s | hit mean | p50 | p99 | miss mean | write p50 | hit % | check % | node CPU | server CPU | other CPU | all CPU | node cores | server cores |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| new | 41.2 | 55.0 | 45.7 | 164 | 111 | 1966 | 67.5 | 0.2 | 31.2 | 53.4 | 33.3 | 118 | 4.0 | 6.5 |
| 0.3.0 | 40.3 | 68.1 | 56.8 | 199 | 127 | 5218 | 67.3 | 0.3 | 30.4 | 50.5 | 113 | 194 | 4.0 | 8.9 |
| bare | 41.6 | 37.2 | 35.7 | 85.6 |  |  |  |  | 18.6 | 22.1 | 0.0 | 40.7 | 4.0 | 6.0 |
| new | 41.1 | 64.2 | 53.8 | 188 | 120 | 2480 | 67.6 | 0.3 | 34.5 | 55.8 | 28.7 | 119 | 4.0 | 6.4 |
| 0.3.0 | 40.2 | 68.3 | 56.4 | 205 | 129 | 5837 | 67.4 | 0.3 | 29.8 | 50.7 | 111 | 192 | 4.0 | 8.9 |
| bare | 41.4 | 38.0 | 35.6 | 89.4 |  |  |  |  | 18.5 | 22.6 | 0.0 | 41.1 | 4.0 | 6.0 |
| new | 41.2 | 53.7 | 44.2 | 167 | 109 | 1945 | 67.5 | 0.3 | 30.4 | 51.4 | 32.2 | 114 | 4.0 | 6.5 |
| 0.3.0 | 40.2 | 70.2 | 57.3 | 226 | 132 | 5345 | 67.5 | 0.3 | 32.5 | 48.6 | 112 | 193 | 4.0 | 8.9 |
| bare | 41.7 | 38.2 | 36.6 | 88.5 |  |  |  |  | 18.7 | 22.7 | 0.0 | 41.4 | 4.0 | 6.0 |
| new | 41.1 | 54.9 | 45.7 | 164 | 110 | 2150 | 67.8 | 0.3 | 32.7 | 49.7 | 29.1 | 111 | 4.0 | 6.4 |
| 0.3.0 | 40.1 | 70.4 | 58.5 | 208 | 130 | 5714 | 67.4 | 0.3 | 31.8 | 51.0 | 113 | 196 | 4.0 | 8.9 |
| bare | 41.8 | 37.8 | 35.4 | 93.8 |  |  |  |  | 18.6 | 22.3 | 0.0 | 40.9 | 4.0 | 6.0 |
| new | 40.8 | 73.4 | 62.1 | 213 | 131 | 2851 | 67.9 | 0.4 | 40.0 | 57.3 | 28.7 | 126 | 4.0 | 6.4 |
| 0.3.0 | 39.9 | 81.5 | 66.5 | 245 | 144 | 6353 | 67.5 | 0.4 | 35.2 | 54.3 | 112 | 201 | 4.0 | 8.9 |
| bare | 41.6 | 44.1 | 39.9 | 110 |  |  |  |  | 20.5 | 26.0 | 0.0 | 46.4 | 4.0 | 6.0 |

## `mirror-down`

| | k reads/s | hit mean | p50 | p99 | miss mean | write p50 | hit % | check % | node CPU | server CPU | other CPU | all CPU | node cores | server cores |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| new | 40.7 | 71.4 | 60.6 | 208 | 129 | 2472 | 67.8 | 0.4 | 36.7 | 50.5 | 27.1 | 114 | 4.0 | 4.3 |
| 0.3.0 | 39.7 | 88.1 | 70.7 | 299 | 153 | 5284 | 67.1 | 0.4 | 34.7 | 48.8 | 91.4 | 175 | 4.0 | 6.0 |
| new | 40.5 | 72.6 | 60.8 | 218 | 129 | 2552 | 68.3 | 0.3 | 39.5 | 47.2 | 25.5 | 112 | 4.0 | 4.3 |
| 0.3.0 | 39.6 | 96.3 | 76.7 | 317 | 160 | 5263 | 67.8 | 0.5 | 35.5 | 50.6 | 91.9 | 178 | 4.0 | 6.0 |
| new | 40.9 | 91.6 | 71.9 | 323 | 153 | 2839 | 67.5 | 0.4 | 41.7 | 53.4 | 26.4 | 121 | 4.0 | 4.3 |
| 0.3.0 | 39.9 | 84.3 | 68.5 | 277 | 148 | 5407 | 67.6 | 0.4 | 33.7 | 47.3 | 91.1 | 172 | 4.0 | 6.0 |

## `two-servers`

| | k reads/s | hit mean | hit % | check % | node CPU | server CPU | other CPU | all CPU | node cores | server cores |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| new | 624 | 662 | 67.9 | 7.3 | 19.0 | 24.6 | 0.6 | 44.2 | 12.1 | 15.9 |
| 0.3.0 | 569 | 873 | 67.9 | 8.6 | 20.4 | 27.3 | 4.7 | 52.4 | 12.1 | 15.6 |
| new | 657 | 713 | 68.3 | 7.8 | 18.1 | 23.1 | 0.6 | 41.8 | 12.1 | 15.9 |
| 0.3.0 | 515 | 864 | 67.8 | 8.2 | 21.8 | 29.8 | 4.4 | 56.0 | 12.0 | 15.2 |
| new | 604 | 721 | 68.0 | 7.7 | 19.6 | 25.0 | 0.7 | 45.3 | 12.1 | 15.8 |
| 0.3.0 | 528 | 836 | 67.8 | 8.2 | 21.4 | 29.0 | 4.4 | 54.7 | 12.1 | 15.2 |

## `one-hit`

| | hit mean | p50 | p99 | server cores |
|---|--:|--:|--:|--:|
| new | 27.8 | 25.9 | 70.3 | 2.3 |
| 0.3.0 | 36.3 | 33.7 | 83.8 | 16.0 |
| new | 28.4 | 26.5 | 73.9 | 2.1 |
| 0.3.0 | 37.0 | 34.3 | 87.2 | 16.0 |
| new | 30.9 | 28.3 | 77.5 | 2.3 |
| 0.3.0 | 39.6 | 38.1 | 91.6 | 16.0 |

## `one-write`

| | write p50 | p99 | disk bytes for a byte | server cores | coordinator cores |
|---|--:|--:|--:|--:|--:|
| new | 1066 | 1555 | 7.6 | 2.7 | 0.4 |
| 0.3.0 | 2161 | 2894 | 11.6 | 2.4 | 0.9 |
| new | 956 | 1371 | 7.6 | 2.7 | 0.4 |
| 0.3.0 | 2152 | 2941 | 11.6 | 2.4 | 0.9 |
| new | 994 | 1442 | 7.6 | 2.7 | 0.4 |
| 0.3.0 | 2222 | 2996 | 11.6 | 2.4 | 0.9 |

## `write-if`

The new build made 1,023, 993 and 966 updates a second, and 0.3.0 made 425, 433 and 421.

## `coordinator`

A time limit ended this goal in the second of its three rounds. These are the runs that had reported by then. None had a failover.

| | the leader | k reads/s | longest read (ms) | longest write (ms) | write p50 |
|---|--:|--:|--:|--:|--:|
| new | calm | 41.3 | 4.4 | 7.3 | 2812 |
| 0.3.0 | calm | 40.7 | 5.7 | 9.9 | 4944 |
| new | killed | 41.4 | 3.2 | 6.0 | 2218 |
| 0.3.0 | killed | 34.1 | 1032 | 1031 | 8618 |
| new | frozen | 41.2 | 4.4 | 5.8 | 2980 |
| 0.3.0 | frozen | 34.0 | 1034 | 1046 | 8049 |
| new | slowed | 41.4 | 3.6 | 5.8 | 2300 |
| 0.3.0 | slowed | 28.4 | 370 | 370 | 117899 |
| new | calm | 41.1 | 2.2 | 5.6 | 2059 |
| 0.3.0 | calm | 40.1 | 8.1 | 14.3 | 5951 |
| new | killed | 41.1 | 2.0 | 8.2 | 1907 |

## Before the cheaper commit

These are the medians and ranges of three runs of 783883b5, by the same method, on another such host.

| `goal` | figure | 783883b5 | 0.3.0 | wanted | |
|---|---|--:|--:|---|---|
| `twelfth` | RAM hit, p50 | 50 (50 to 50) | 54 (48 to 56) | | |
| | p99 | 268 (176 to 365) | 197 (173 to 198) | 1.2 times bare TCP's 93 | **missed, and worse** |
| | any miss, mean | 124 (115 to 125) | 125 (115 to 125) | a quarter less | **missed** |
| | write, p50 | 2,347 (2,275 to 2,615) | 5,145 (4,485 to 5,194) | 2,100 | **missed** |
| `mirror-down` | write, p50 | 1,863 (1,806 to 1,932) | | 2,100 | met |
| `peak` | thousands of reads a second | 437 (430 to 444) | 397 (385 to 408) | 500 | **missed** |
| | RAM hit, mean | 986 (817 to 1,344) | 1,119 (770 to 1,178) | half of 0.2.0's, which was 430 on another such host | **missed** |
| | p99, ms | 8.7 (8.2 to 14) | 8.6 (7.1 to 12) | half of its 2.2 | **missed** |
| | any miss, mean | 1,168 (1,059 to 1,603) | 1,599 (1,165 to 1,858) | | |
| | misses that storage RAM answers | 67.2% | 66.1% | no fewer | met |
| | CPU for a read | 71 (67 to 74) | 77 (68 to 79) | 1.25 times bare TCP's 36 | **missed** |
| `two-servers` | thousands of reads a second | 659 (649 to 660) | 577 (569 to 587) | twice as many | **missed** |
| `one-server` | thousands of hits a second, 8 lanes | 693 (667 to 732) | | 3 times memcached's 358 | **missed** |
| | one lane | 132 (129 to 140) | | 2.5 times its 121 | **missed** |
| `one-hit` | p50 | 26.0 (25.6 to 29.7) | 28.6 (28.1 to 29.6) | 26 | met |
| | servers' cores | 2.2 (2.2 to 2.3) | 16 | 3 | met |

## PostgreSQL and the coordinators, at 2aa7518f

Three runs each, on 32 cores of a Zen 3. PostgreSQL's figures are its speed over the local disk's: the median, and the worst run.

| clients | 1 | 8 | 64 | 200 |
|---|--:|--:|--:|--:|
| read-only | 1.21, 1.21 | 1.45, 1.34 | 1.09, 0.96 | 0.99, 0.95 |
| read-write | 0.51, 0.42 | 0.40, 0.35 | 0.22, 0.17 | 0.34, 0.32 |
| `synchronous_commit = local` | 0.68, 0.67 | 0.84, 0.51 | 0.50, 0.48 | 0.64, 0.59 |

The longest call was 15, 16 and 20 ms with a coordinator killed, frozen and slowed. That is more than the single runs above had.
The notes of 750 servers at a million writes a second took 2.0 to 2.3 cores of each coordinator. Their p99 was 184 to 195 ms, but the host withheld 9% of the CPU then.

## The release builds, at 21125170

21125170 ("new") and 0.3.0 were built as users build them, with `cargo build --release`. So both had fat LTO, and the new one was guided, by the counts of bc0890fc.
It lacks the cheaper copies and cipher of d1c47569. Each build in turn ran all six goals, 0.3.0 first, with a new seed for each run. The bare messages ran after each build.

```sh
ONECOPY_TRIAL=1 onecopy-compare goal GOAL --runs 1 --duration 2s BUILD/onecopy    # peak, kill and freeze with --ram 26MiB
```

The host was another Zen 3 with Linux 6.18. It withheld 1.6% of the CPU during 0.3.0's first turn, when even the bare messages had a p99 of 126 ms, and 0.05 to 0.15% in the other five.
A wrong answer or an error fails a run, and none failed.

- At the peak the mean miss was shorter than 0.3.0's in every run, at 16% more reads. The medians overstate the gain: the host grew calmer, as the bare messages show.
  Beside the run of 0.3.0 that followed it, a new run waited 36% and 37% less, and its hits' p99 was 20% and 25% **longer**.
- A crowded `up` now pins its processes, which 0.3.0's did not. That gains only on one host, and nothing where servers have machines of their own.
- The [single runs](#earlier-single-runs) with a mean miss of about 500 µs did not repeat. They had half the RAM, another host and earlier code. No run says which of those matters.
- A killed server holds reads for a third as long, and a frozen one as long as before. In both, the other shards' p99 has a higher median than 0.3.0's, and the ranges overlap.
- Two servers' rate lies within 0.3.0's range. 0a347079 led by 18%, with thin LTO on both. The two commits did not run side by side, so a loss since then is not ruled out.

### The peak

| | k reads/s | hit mean | p50 | p99 | miss mean | write p50 | hit % | check % | node CPU | server CPU | other CPU | all CPU | node cores | server cores |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.3.0 | 373 | 5185 | 1363 | 47448 | 6061 | 24035 | 66.0 | 7.7 | 31.2 | 52.1 | 5.7 | 89.0 | 11.6 | 18.3 |
| bare | 501 | 7022 | 201 | 125698 |  |  |  |  | 21.0 | 24.7 | 0.0 | 45.8 | 11.2 | 19.2 |
| new | 440 | 1786 | 736 | 17547 | 1959 | 6296 | 67.5 | 6.4 | 26.3 | 43.4 | 3.8 | 73.5 | 11.9 | 18.5 |
| bare | 500 | 275 | 173 | 1298 |  |  |  |  | 21.2 | 24.7 | 0.0 | 45.9 | 12.0 | 20.0 |
| 0.3.0 | 382 | 2125 | 1038 | 14664 | 3068 | 20005 | 65.8 | 7.1 | 28.5 | 51.3 | 6.2 | 86.0 | 11.9 | 18.6 |
| bare | 499 | 318 | 186 | 2193 |  |  |  |  | 21.3 | 25.3 | 0.0 | 46.6 | 12.0 | 19.9 |
| new | 445 | 1202 | 517 | 13656 | 1347 | 5595 | 67.4 | 5.6 | 25.9 | 40.9 | 3.6 | 70.4 | 11.9 | 18.6 |
| bare | 500 | 152 | 83.7 | 958 |  |  |  |  | 18.3 | 21.2 | 0.0 | 39.5 | 12.0 | 20.0 |
| 0.3.0 | 387 | 1448 | 596 | 10912 | 2132 | 17367 | 66.2 | 6.5 | 27.2 | 46.6 | 5.7 | 79.5 | 11.9 | 18.7 |
| bare | 499 | 117 | 75.8 | 753 |  |  |  |  | 17.6 | 22.1 | 0.0 | 39.7 | 12.0 | 19.8 |
| new | 444 | 873 | 472 | 5698 | 1019 | 5571 | 67.5 | 5.6 | 25.4 | 41.1 | 3.6 | 70.2 | 11.9 | 18.5 |
| bare | 501 | 154 | 102 | 782 |  |  |  |  | 19.6 | 22.6 | 0.0 | 42.2 | 12.0 | 20.0 |

### The twelfth

| | k reads/s | hit mean | p50 | p99 | miss mean | write p50 | hit % | check % | node CPU | server CPU | other CPU | all CPU | node cores | server cores |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.3.0 | 39.7 | 104 | 83.2 | 351 | 180 | 7983 | 67.3 | 0.4 | 40.7 | 62.6 | 105 | 208 | 4.0 | 8.7 |
| bare | 41.8 | 50.7 | 46.3 | 128 |  |  |  |  | 22.4 | 30.3 | 0.0 | 52.8 | 4.0 | 6.0 |
| new | 41.3 | 63.2 | 48.5 | 265 | 120 | 2378 | 67.0 | 0.4 | 31.5 | 53.7 | 29.2 | 114 | 4.0 | 6.5 |
| bare | 41.6 | 38.6 | 36.0 | 97.9 |  |  |  |  | 18.5 | 23.2 | 0.0 | 41.7 | 4.0 | 6.0 |
| 0.3.0 | 40.1 | 63.6 | 53.2 | 190 | 124 | 5755 | 67.4 | 0.3 | 30.9 | 45.2 | 110 | 186 | 4.0 | 8.9 |
| bare | 41.7 | 39.4 | 36.0 | 94.4 |  |  |  |  | 18.9 | 22.6 | 0.0 | 41.6 | 4.0 | 6.0 |
| new | 41.1 | 63.1 | 53.2 | 186 | 123 | 2730 | 67.6 | 0.3 | 36.3 | 51.7 | 27.6 | 116 | 4.0 | 6.4 |
| bare | 41.6 | 40.0 | 36.4 | 99.3 |  |  |  |  | 19.1 | 23.0 | 0.0 | 42.1 | 4.0 | 6.0 |
| 0.3.0 | 40.0 | 71.9 | 59.3 | 209 | 134 | 6025 | 67.0 | 0.3 | 31.7 | 50.9 | 112 | 194 | 4.0 | 8.9 |
| bare | 41.8 | 38.8 | 37.0 | 87.3 |  |  |  |  | 19.1 | 22.8 | 0.0 | 41.9 | 4.0 | 6.0 |
| new | 41.1 | 54.4 | 44.8 | 170 | 110 | 2222 | 67.7 | 0.3 | 33.0 | 45.6 | 30.2 | 109 | 4.0 | 6.5 |
| bare | 41.9 | 42.5 | 38.3 | 101 |  |  |  |  | 20.6 | 23.3 | 0.0 | 43.9 | 4.0 | 6.0 |

### A server lost at the peak

| | the server | k reads/s | longest read (ms) | longest write (ms) | other shards' p99 | failovers |
|---|--:|--:|--:|--:|--:|--:|
| 0.3.0 | calm | 380 | 99.9 | 117 | 17433 | 0 |
| 0.3.0 | killed | 380 | 155 | 160 | 27771 | 16 |
| 0.3.0 | frozen | 381 | 877 | 877 | 13754 | 16 |
| new | calm | 429 | 68.0 | 96.2 | 30327 | 0 |
| new | killed | 434 | 99.4 | 94.6 | 11182 | 16 |
| new | frozen | 426 | 858 | 855 | 26886 | 16 |
| 0.3.0 | calm | 397 | 69.3 | 78.1 | 7311 | 0 |
| 0.3.0 | killed | 403 | 122 | 123 | 9757 | 16 |
| 0.3.0 | frozen | 389 | 875 | 879 | 9486 | 16 |
| new | calm | 442 | 41.6 | 42.8 | 8913 | 0 |
| new | killed | 442 | 50.2 | 61.0 | 14909 | 16 |
| new | frozen | 436 | 859 | 855 | 7172 | 16 |
| 0.3.0 | calm | 390 | 71.3 | 88.1 | 9306 | 0 |
| 0.3.0 | killed | 386 | 150 | 155 | 11330 | 16 |
| 0.3.0 | frozen | 388 | 864 | 869 | 10183 | 16 |
| new | calm | 440 | 37.0 | 44.1 | 9396 | 0 |
| new | killed | 437 | 46.7 | 38.8 | 14959 | 16 |
| new | frozen | 431 | 857 | 859 | 13009 | 16 |

### Two servers

| | k reads/s | hit mean | hit % | check % | node CPU | server CPU | other CPU | all CPU | node cores | server cores |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.3.0 | 468 | 1018 | 67.9 | 8.3 | 24.2 | 32.6 | 5.2 | 62.0 | 12.1 | 15.3 |
| new | 549 | 1065 | 68.3 | 8.8 | 21.8 | 26.9 | 0.8 | 49.5 | 12.2 | 15.8 |
| 0.3.0 | 595 | 848 | 68.0 | 8.5 | 19.2 | 25.8 | 4.6 | 49.6 | 12.1 | 15.6 |
| new | 582 | 982 | 68.3 | 8.6 | 20.5 | 25.1 | 0.8 | 46.5 | 12.1 | 15.9 |
| 0.3.0 | 531 | 967 | 67.9 | 8.5 | 22.0 | 28.8 | 5.2 | 55.9 | 12.1 | 15.6 |
| new | 567 | 883 | 68.2 | 8.1 | 20.9 | 26.7 | 0.7 | 48.3 | 12.2 | 16.0 |

### One hit

| | hit mean | p50 | p99 | server cores |
|---|--:|--:|--:|--:|
| 0.3.0 | 44.9 | 41.2 | 111 | 16.0 |
| new | 28.4 | 26.1 | 74.6 | 2.2 |
| 0.3.0 | 36.5 | 34.1 | 84.5 | 16.0 |
| new | 28.1 | 26.5 | 74.0 | 2.2 |
| 0.3.0 | 33.9 | 30.9 | 81.0 | 16.0 |
| new | 31.0 | 28.4 | 79.2 | 2.4 |

### Earlier single runs

An earlier guided build gave these on another such host. Its peak had `--ram 13MiB`, and other tenants took 2% of the CPU then.

| load | thousands of reads/s | RAM hit, mean | p99 | any miss, mean | write, p50 |
|---|--:|--:|--:|--:|--:|
| the twelfth | 41 | 48, 57, 50 | 138, 160, 146 | 103, 112, 104 | 2,267, 2,361, 2,222 |
| the peak | 439, 437 | 386, 435 | 2,441, 2,760 | 488, 554 | 4,599, 4,734 |
| the peak's cluster at `--rate 570k` | 472, 483 | 2,641, 643 | 39,845, 4,956 | 2,838, 771 | 6,533, 5,083 |

## The peak beside 0.2.0, on a busy host

18332520 ("new", guided) took turns with 0.2.0 by the same method, both with thin LTO. No run failed. The host withheld too much CPU to judge the goal.
The stolen share covers a whole turn, with its fill and the bare messages.

| | stolen % | k reads/s | hit mean | p50 | p99 | miss mean | write p50 | hit % | server cores | bare p99 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.2.0 | 7.1 | 426 | 6996 | 1518 | 75825 | 7391 | 5034 | 68.2 | 17.8 | 231997 |
| new | 23 | 306 | 50895 | 28541 | 252707 | 54776 | 92602 | 66.6 | 11.7 | 204472 |
| 0.2.0 | 21 | 381 | 13403 | 6271 | 109314 | 14807 | 17285 | 67.8 | 15.6 | 75891 |
| new | 3.8 | 449 | 589 | 337 | 4008 | 725 | 5222 | 67.4 | 18.6 | 9978 |
| 0.2.0 | 1.7 | 467 | 1630 | 695 | 14213 | 1831 | 1563 | 68.3 | 19.4 | 33063 |
| new | 3.9 | 342 | 27938 | 15950 | 142213 | 29902 | 50627 | 66.8 | 13.3 | 652 |

The new code had the shortest mean miss and the two longest. We suspected pinning, [wrongly](a-crowded-host.md#the-collapse).

## The medians at 21125170

Commit 21125170 took turns with 0.3.0 on a Zen 3 with Linux 6.18. Both were built with `cargo build --release`, which is now [guided](../docs/performance.md#the-release-build), and ran with `--duration 2s`.
`peak`, `kill` and `freeze` had `--ram 26MiB`. No run had a wrong answer or an error.

A crowded `up`, as in those three goals, now pins its processes to cores, which 0.3.0's did not. That gains only where the whole cluster shares one host.
Other tenants took 1.6% of the CPU during 0.3.0's first round, which gave most of its worst figures, and under 0.2% otherwise.
The peak's waits fell from round to round, and 0.3.0 ran first in each, which favours the new code.

| `goal` | figure | 21125170 | 0.3.0 | wanted | |
|---|---|--:|--:|---|---|
| `twelfth` | RAM hit, p50 | 49 (45 to 53) | 59 (53 to 83) | | |
| | p99 | 186 (170 to 265) | 209 (190 to 351) | 1.2 times bare TCP's 99 | **missed** |
| | any miss, mean | 120 (110 to 123) | 134 (124 to 180) | a quarter less | **missed** |
| | write, p50 | 2,378 (2,222 to 2,730) | 6,025 (5,755 to 7,983) | 2,100 | **missed** |
| `peak` | thousands of reads a second | 444 (440 to 445) | 382 (373 to 387) | 500 | **missed** |
| | RAM hit, mean | 1,202 (873 to 1,786) | 2,125 (1,448 to 5,185) | half of 0.2.0's, which was 430 on another such host | **missed** |
| | p99, ms | 13.7 (5.7 to 17.5) | 14.7 (10.9 to 47.4) | half of its 2.2 | **missed** |
| | any miss, mean | 1,347 (1,019 to 1,959) | 3,068 (2,132 to 6,061) | | |
| | write, p50, ms | 5.6 (5.6 to 6.3) | 20.0 (17.4 to 24.0) | | |
| | misses that storage RAM answers | 67.5% | 66.0% | no fewer | met |
| | CPU for a read | 70 (70 to 74) | 86 (80 to 89) | 1.25 times bare TCP's 44 | **missed** |
| `kill` | longest read, ms | 50 (47 to 99) | 150 (122 to 155) | | |
| | other shards' p99, ms | 14.9 (11.2 to 15.0) | 11.3 (9.8 to 27.8) | | |
| | the same two with no fault | 42 (37 to 68) and 9.4 (8.9 to 30.3) | 71 (69 to 100) and 9.3 (7.3 to 17.4) | | |
| `freeze` | longest read, ms | 858 (857 to 859) | 875 (864 to 877) | | |
| | other shards' p99, ms | 13.0 (7.2 to 26.9) | 10.2 (9.5 to 13.8) | | |
| `two-servers` | thousands of reads a second | 567 (549 to 582) | 531 (468 to 595) | twice as many | **missed** |
| `one-hit` | p50 | 26.5 (26.1 to 28.4) | 34.1 (30.9 to 41.2) | 26 | **missed** |
| | servers' cores | 2.2 (2.2 to 2.4) | 16 | 3 | met |

At the peak the cores of both nodes and servers are full. The journal has [the profile](the-peaks-tail.md#what-is-left).
On [a host that withheld 2 to 23% of the CPU](figures-of-0.4.0.md#the-peak-beside-020-on-a-busy-host), the mean miss of 18332520 was 30 ms (0.7 to 55), and 0.2.0's was 7.4 (1.8 to 15).

The other goals were last timed at earlier commits, on other such hosts.

| `goal` | commit | figure | that commit | 0.3.0 | wanted | |
|---|---|---|--:|--:|---|---|
| `mirror-down` | 0a347079 | write, p50 | 2,552 (2,472 to 2,839) | 5,284 (5,263 to 5,407) | 2,100 | **missed** |
| `one-write` | 0a347079 | p50 | 994 (956 to 1,066) | 2,161 (2,152 to 2,222) | | |
| | | bytes on all disks for each byte | 7.6 | 11.6 | 8 | met |
| `write-if` | 0a347079 | updates a second | 993 (966 to 1,023) | 425 (421 to 433) | ten times as many | **missed** |
| `coordinator` | 2aa7518f | longest call, ms, with the leader killed | 15 | 1,032 | 250 | met |
| | | frozen | 16 | 1,046 | 250 | met |
| | | slowed | 20 | 370 | 250 | met |
| `one-server` | 783883b5 | thousands of hits a second, 8 lanes | 693 (667 to 732) | | 3 times memcached's 358 | **missed** |
| | | one lane | 132 (129 to 140) | | 2.5 times its 121 | **missed** |

The figures of `coordinator` are the worst of three runs. 0.3.0's are single runs, on another host.

A ninth of the peak's arrivals are reads that wait behind a write of their own node, and reach no server. On the twelfth's one disk,
[the flushes alone](a-writes-floor.md) take 1.2 ms for a write, and allow one caller 1,400 updates a second.

## The interfaces, before the release

### PostgreSQL

```sh
integrations/postgres/compare.py --arms local buffered on off    # with onecopy and PostgreSQL on the PATH
```

pgbench with data checksums and 32 MiB of `shared_buffers`, in thousands of transactions a second. Half the cores run two servers, whose flash takes 250 µs to read.
All processes share one disk. Each figure is a single run of 2 s, and runs that write differ by up to a third.

On 32 virtual cores, at scale 20, from [trials of each part of the design](postgresql-commits-and-misses.md):

| clients | 1 | 8 | 64 | 200 | goal, over the disk |
|---|--:|--:|--:|--:|---|
| **read-only**, on the local disk with direct I/O | 4.3 | 21.4 | 50.4 | 56.0 | |
| from the operating system's cache | 8.2 | 52.4 | 124.1 | 111.0 | |
| on a volume, with storage RAM for all the data | 5.4 | 25.2 | 55.7 | 59.1 | 2: **missed** |
| **read-write**, on the local disk | 0.83 | 4.3 | 10.3 | 8.4 | |
| on a volume | 0.53 | 1.7 | 3.7 | 2.5 | 0.7, and 1 from 64 on: **missed** |
| with `synchronous_commit = local` | 0.87 | 3.9 | 7.6 | | 1: **missed** from 8 on |
| on a volume, with everything on tmpfs | 1.01 | 4.1 | 8.8 | 7.3 | |

A commit waits 1.4 to 5.4 ms for the volume, and all but 0.5 to 1.1 ms of that is for the disk. With 1,000 clients, read-only falls to about 37. Scans of ranges read 135,000 pages a second, of a goal of 200,000.

Read-only on four cores of a machine that was **busy with other work** (load average over 100), at scale 10. Such runs differ by two times:

| clients | 1 | 8 | 64 | 200 |
|---|--:|--:|--:|--:|
| a volume, with storage RAM for all the data | 11.6 | 16.0 | 10.2 | 8.3 |
| for 23% of it, which answers 45% of the reads | 3.0 | 11.1 | 7.6 | 6.4 |
| with the victim cache off | 1.9 | 8.3 | 8.1 | 6.9 |
| the local disk, with direct I/O | 4.4 | 17.4 | 11.2 | 12.7 |
| the operating system's cache | 28.8 | 53.2 | 27.7 | 15.9 |

Storage RAM gains most where clients wait for each page. Once they fill the host's cores, a volume is no faster than a quick local disk.
On that machine, creating and dropping tables ran at 0.47 of the disk's speed, of a goal of 0.7. `COPY`, scans, an index and `VACUUM` ran at 1.1 to 2.3.

### SQLite

With flash at 250 µs and the data in storage RAM, one process answers 25,000 to 31,000 point queries a second, against 3,300
with the victim cache off, on a **busy** machine. [The journal](sqlite.md#figures) has the method, and writers.

A commit is nine writes in a row, and six or seven for a connection that is alone. In a loop of them on a quiet Zen 3, f5014469 took 1.6 ms with the cluster on tmpfs, and 7.5 ms with all of it on one disk.
A file on that disk takes 1.0 ms. [Scans and bulk updates](fewer-writes-for-a-commit.md) take four to five times as long as on a cached file.

## The release

[The next section](#the-releases-medians) has each figure's median and, for the goals, its range, which with three runs is every run. No run failed.

- The goals, encryption and the victim cache's gain are of dcf9df55. In each round 0.4.0 ran first, then 0.3.0, 0.2.0, b3e3d2f and the bare messages. A time limit cut off 0.3.0's third `one-write`, and `victim-cache` at the peak.
- The interfaces, the plots, PostgreSQL and both coordinators' goals are of dabe8a91, on another such host. It has older counts and lacks a few lines of fixes. The notes' generator had the profile `quick`.
  The host was busy in the first round of the interfaces, which gave most of the worst figures. The scripts for C, NBD and SQLite grew from those of fedd2fc8.
- b3e3d2f ran through a script that took out `encryption` and `--apart-from`, which it lacks.

| in the order of the runs | 0.4.0 | 0.3.0 | 0.2.0 | b3e3d2f | bare |
|---|---|---|---|---|---|
| the peak: mean miss | 735, 457, 433 | 1771, 1991, 1973 | 1155, 899, 656 | 7767, 10938, 26493 | |
| hit p50 | 240, 228, 215 | 554, 598, 535 | 587, 479, 357 | 6271, 9060, 22970 | 91, 75, 110 |
| hit p99 | 6255, 2050, 1971 | 9093, 8577, 11600 | 7008, 6169, 4080 | 26788, 36504, 80151 | 1972, 771, 35226 |
| the twelfth: mean miss | 129, 131, 128 | 169, 135, 157 | | 224, 200, 186 | |
| hit p99 | 238, 268, 194 | 296, 228, 270 | | 316, 269, 257 | 146, 136, 125 |

In one round of the twelfth, 0.4.0's p99 was worse than 0.3.0's. At the peak, only the medians and the second round have half of 0.2.0's hit mean.

## The release's medians

These stood in the manual until [0.6.0 was measured](figures-of-0.6.0.md). A figure is the median of three runs, with the range in brackets, and times are µs unless marked.
"First" is the first working version, b3e3d2f. With 4 nodes and 3 servers on tmpfs at `--access-rate 75000`, a miss waited 112 (111 to 114), against 212 (205 to 218) with `--no-victim-cache`.

### One machine's load

`twelfth` is what each of Larkspur's machines carries: 4 nodes and 3 servers at 41,667 reads a second, encrypted, at an MTU of 1,500 and on one real disk. The first version has no encryption.

| | 0.4.0 | 0.3.0 | first | bare | goal |
|---|--:|--:|--:|--:|---|
| any miss, mean | 129 (128 to 131) | 157 (135 to 169) | 200 (186 to 224) | | a quarter under 0.3.0: **missed** |
| RAM hit, p50 | 59 (58 to 61) | 75 (61 to 84) | 91 (80 to 107) | 45 (42 to 53) | |
| RAM hit, p99 | 238 (194 to 268) | 270 (228 to 296) | 269 (257 to 316) | 136 (125 to 146) | 1.2 times bare: **missed** |
| write, p50, ms | 3.0 (2.8 to 3.1) | 7.3 (5.6 to 7.4) | 1.3 (1.3 to 1.5) | | 2.1: **missed** |
| the same with a mirror down | 2.7 (2.6 to 2.7) | 5.2 (5.1 to 5.8) | | | 2.1: **missed** |

### The whole peak on one machine

`peak` runs 12 nodes and 36 servers at 500,000 reads a second, on tmpfs. A wait counts from when its read was due. The host's other tenants took 1.9% of the CPU.

| | 0.4.0 | 0.3.0 | 0.2.0 | first | bare |
|---|--:|--:|--:|--:|--:|
| any miss, mean | 457 (433 to 735) | 1,973 (1,771 to 1,991) | 899 (656 to 1,155) | 10,938 (7,767 to 26,493) | |
| RAM hit, mean | 343 (324 to 638) | 1,278 (1,218 to 1,385) | 779 (544 to 980) | 11,020 (7,775 to 26,723) | 178 (122 to 1,487) |
| RAM hit, p99, ms | 2.1 (2.0 to 6.3) | 9.1 (8.6 to 11.6) | 6.2 (4.1 to 7.0) | 37 (27 to 80) | 2.0 (0.8 to 35) |
| thousands of reads a second at the servers | 449 (448 to 449) | 391 (387 to 396) | 481 (478 to 487) | 409 (378 to 422) | 500 |
| misses that storage RAM answers | 67.3% | 66.2% | 68.2% | 69.4% | |
| write, p50, ms | 5.3 | 15.2 | 1.0 | 9.5 | |
| CPU for a read | 65 (64 to 65) | 79 (78 to 81) | | | 41 (39 to 43) |

The medians meet the goal of half of 0.2.0's hit mean and p99. The goals of 500,000 reads at the servers, a mean of 100, and 1.25 times the bare CPU are **missed**.
About a tenth of the reads wait behind a write of their own node. They reach no server, and are not in these waits. 0.2.0's writes did not wait for the coordinators.

The peak nearly fills every core, so a host that withholds 3% of the CPU [triples the wait](a-crowded-host.md#the-collapse). Part of the gain comes from how `up` places processes on cores, which helps only on one host.

### Losing a server at the peak

Other tenants took 4% of the CPU during `kill` and 6% during `freeze`, which lengthens the p99s. Times are ms.

| | | 0.4.0 | 0.3.0 | first |
|---|---|--:|--:|--:|
| `kill` | longest read | 31 (29 to 68) | 159 (134 to 185) | 1,278 (1,228 to 1,298) |
| | other shards' hits, p99 | 3.0 (2.2 to 23) | 16 (13 to 27) | |
| `freeze` | longest read | 825 (813 to 844) | 936 (901 to 998) | 1,261 (1,231 to 1,306) |
| | other shards' hits, p99 | 24 (9.9 to 68) | 39 (30 to 43) | |

### The other goals

| | figure | 0.4.0 | 0.3.0 | first | goal |
|---|---|--:|--:|--:|---|
| `two-servers` | thousands of reads a second | 536 (426 to 554) | 400 (333 to 422) | 141 (138 to 162) | twice 0.3.0: **missed** |
| `one-server` | thousands of hits a second, 8 lanes | 652 (628 to 663) | 578 (554 to 616) | | 3 times memcached's 315: **missed** |
| | one lane | 120 (118 to 140) | 99 (78 to 117) | 116 (82 to 119) | 2.5 times its 85: **missed** |
| `one-hit` | p50 | 32 (26 to 43) | 47 (47 to 50) | 84 (68 to 92) | 26: **missed** |
| | servers' cores | 2.5 | 16 | 0.7 | 3: met |
| `write-if` | updates a second | 1,059 (1,018 to 1,166) | 423 (383 to 424) | | ten times 0.3.0: **missed** |
| `one-write` | p50 | 1,134 (1,066 to 1,164) | 2,337 and 2,488 | | |
| | bytes on all disks for a byte | 7.6 | 11.6 | | 8: met |
| `coordinator` | longest call in nine runs, ms | 8.2 | | | 250: met |

Other tenants took 3% of the CPU during `two-servers`, whose nodes and servers [are both full](a-nodes-side-of-a-miss.md#what-bounds-two-servers-flat-out).
memcached does a `get` and a `set` for each hit. On the one disk, [the flushes alone](a-writes-floor.md) allow a caller 1,400 updates a second.

Three coordinators carry the notes of 750 servers at a million writes a second, on 3.7 cores each, with a p99 of 12 ms. The test `writes_of_many_servers` generates that load.

### Encryption

With `encryption = "always"`, one hit at a time takes 34 (33 to 44) at the median, against 30 (26 to 35) in the clear. Loopback is not encrypted by default.

### The interfaces

These ran on three servers of four lanes. The libraries' cluster was on tmpfs. For NBD and SQLite, all processes and the peer shared one disk, and storage RAM held all the data.

#### The libraries in the release

| | 0.4.0 | 0.3.0 |
|---|--:|--:|
| Rust, a blocking miss, p50 | 29 (29 to 35) | 34 (33 to 38) |
| an engine's miss, p50 | 27 (24 to 29) | 36 (34 to 55) |
| thousands of misses a second, 16 threads | 199 (191 to 205) | 193 (172 to 211) |
| the same from one thread's queue | 93 (82 to 96) | 90 (54 to 100) |
| C, a miss, mean | 35 (31 to 57) | 40 (39 to 63) |
| C, a hit in the node's cache | 0.09 | 0.08 |
| C, a write | 287 (239 to 370) | 1,048 (1,016 to 1,297) |
| replaying the OLTP trace at depth 32, seconds | 5.1 (4.7 to 5.4) | 5.2 (4.8 to 5.5) |

The Rust rows come from `cargo run --release -p onecopy-client --example waits -- CLUSTER.toml misses`.

#### NBD in the release

Requests a second from fio's `nbd` engine, on 512 MiB with `--cache 64MiB`. qemu-nbd keeps one copy, and syncs each write.

| request | depth | 0.4.0 | 0.3.0 | qemu-nbd |
|---|--:|--:|--:|--:|
| read, 1 MiB | 8 | 1,231 | 656 | 1,175 |
| random read, 8 KiB | 1 | 10,025 | 8,083 | 7,326 |
| | 16 | 47,397 | 41,693 | 29,552 |
| write, 1 MiB | 4 | 360 | 238 | 912 |
| random write, 8 KiB | 1 | 884 | 447 | 2,737 |
| | 16 | 6,641 | 3,566 | 12,142 |

#### SQLite in the release

From Python, on 400,000 rows of uneven size with skewed keys, and `pool=16MiB`. The file is in the operating system's cache. Times are ms.

| | 0.4.0 | 0.3.0 | a local file |
|---|--:|--:|--:|
| a point query | 0.039 | 0.056 | 0.014 |
| the same on 5,000 rows | 0.006 | 0.008 | 0.014 |
| a scan | 155 | 284 | 62 |
| updating one row in 50 | 968 | | 293 |
| a commit of one row | 7.8 (7.0 to 13.6) | 22 (19 to 22) | 1.2 |
| commits a second from 8 processes | 82 (45 to 83) | 24 (24 to 26) | 975 |
| their longest wait | 346 (271 to 556) | 1,809 (1,709 to 2,587) | over 3,000 |

#### PostgreSQL in the release

```sh
integrations/postgres/compare.py --arms local on --seconds 2    # with onecopy and PostgreSQL on the PATH
```

pgbench at scale 20 with 32 MiB of `shared_buffers`, in thousands of transactions a second. Two servers hold all the data in RAM, and all processes share one disk.

| clients | 1 | 8 | 64 | 200 | goal, over the disk |
|---|--:|--:|--:|--:|---|
| read-only, on the local disk with direct I/O | 4.4 | 20.3 | 54.0 | 56.7 | |
| on a volume | 5.1 | 28.7 | 59.0 | 62.3 | 2: **missed** |
| read-write, on the local disk | 0.82 | 4.2 | 9.4 | 7.3 | |
| on a volume | 0.57 | 2.1 | 2.8 | 3.1 | 0.7, and 1 from 64 on: **missed** from 8 on |
