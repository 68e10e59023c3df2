# What the fixes of 0.7.0 cost

Two fixes touch the main path. Each was timed in turn with the commit before it, three times, the older first, with no warm-up run.
Each comparison had a fresh virtual machine with 32 cores of an AMD EPYC (family 25) and 128 GiB, so compare only within a table.

```sh
cargo build --profile quick -p onecopy -p onecopy-compare
target/quick/onecopy-compare goal peak --ram 26MiB --runs 1 --only A --duration 5s
target/quick/onecopy-compare goal twelfth --workload write-heavy --sync-latency 500us --runs 1 --only A --duration 5s
```

A wrapper around `onecopy` kept `bench`'s JSON, for the writes a second and the wrong answers. Each run drew its own seed.
These are `quick` builds, so the figures do not compare with those of `docs/performance.md`. Both loads have a fixed rate, so a cost shows in waits and CPU, and hardly in the rates.
Times are µs, and runs are in their order. A difference counts only if the newer median lies outside the older range.

## Failing a handle once its history has ended

39adc6a6 adds a look-up to each miss and write.

| | `peak`, 9f74572f | `peak`, 39adc6a6 | `write-heavy`, 9f74572f | `write-heavy`, 39adc6a6 |
|---|---|---|---|---|
| reads a second | 474822, 476796, 477027 | 477727, 479885, 478484 | 40874, 40833, 40872 | 40879, 40848, 40817 |
| writes a second | 50150, 50252, 50381 | 50366, 50562, 50524 | 21027, 20900, 21092 | 20980, 21006, 20922 |
| all reads, mean | 1942, 1597, 1341 | 1916, 1052, 1270 | 214, 191, 194 | 200, 206, 195 |
| a hit, p50 | 840, 784, 702 | 770, 552, 740 | 108, 92, 95 | 98, 104, 97 |
| a hit, p99 | 20054, 8733, 5263 | 25903, 4424, 4727 | 436, 372, 370 | 397, 399, 365 |
| a write, p50 | 7721, 7528, 7524 | 7393, 7098, 7393 | 2275, 2150, 2177 | 2212, 2236, 2165 |
| CPU for a read | 69.6, 69.2, 68.4 | 68.4, 65.9, 67.3 | 251, 241, 243 | 245, 249, 245 |
| wrong answers | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |

No cost shows. Under `write-heavy` every median is inside the older range. At the peak all but a hit's p50 are outside it on the better side.
Nothing in the change should gain, and the older runs grew quicker one by one, so that is probably the host.

## Keeping memory to what is in use

0306036e changes malloc's thresholds, shrinks queues at each tick, and adds a field to each `Append`.

| | `peak`, 143d67df | `peak`, 0306036e | `write-heavy`, 143d67df | `write-heavy`, 0306036e |
|---|---|---|---|---|
| reads a second | 473935, 477248, 475278 | 472968, 478059, 473170 | 40940, 40896, 41073 | 40846, 40828, 41024 |
| writes a second | 49901, 50185, 50090 | 49840, 50384, 50060 | 20920, 20922, 20826 | 20933, 20791, 21021 |
| all reads, mean | 2021, 1343, 1694 | 2244, 1351, 1995 | 202, 203, 203 | 193, 200, 193 |
| a hit, p50 | 909, 765, 950 | 891, 745, 1017 | 101, 102, 104 | 95, 99, 94 |
| a hit, p99 | 18743, 5190, 6361 | 24084, 5329, 12354 | 392, 396, 380 | 362, 387, 380 |
| a write, p50 | 7950, 7377, 7758 | 7983, 7459, 8106 | 2228, 2234, 2214 | 2193, 2228, 2212 |
| CPU for a read | 70.8, 68.2, 71.1 | 71.1, 68.5, 72.3 | 247, 248, 248 | 245, 246, 243 |
| wrong answers | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| seconds that the CPUs waited for the host, over both loads | 1.4, 1.0, 1.7 | 3.0, 1.0, 2.9 | | |

At the peak two medians are just outside the older range on the worse side: a write's p50 by 2.9% of the older median, and reads a second by 0.4%.
The mean of all reads and a hit's p99 are worse in each pair, but inside the range. The host withheld more in the two worse runs, so it may be the cause.
Under `write-heavy` the mean of all reads is 5% better, a hit's p50 6% and the CPU 1%. The rates and a write's p50 are outside the range too, but move by under 1%.

## All the work from 701cbfb8 to 0306036e

| | `peak`, 701cbfb8 | `peak`, 0306036e | `write-heavy`, 701cbfb8 | `write-heavy`, 0306036e |
|---|---|---|---|---|
| reads a second | 457744, 477671, 484574 | 460090, 481764, 479411 | 40652, 40902, 40938 | 40741, 40964, 40787 |
| writes a second | 48757, 50333, 51089 | 48770, 50707, 50352 | 20756, 20923, 20949 | 20872, 21017, 20872 |
| all reads, mean | 9436, 1175, 775 | 6447, 983, 1252 | 266, 170, 172 | 239, 167, 192 |
| a hit, p50 | 1952, 590, 425 | 1860, 511, 662 | 128, 78, 78 | 118, 76, 94 |
| a hit, p99 | 99353, 5231, 2791 | 50397, 4514, 5345 | 853, 309, 333 | 642, 303, 362 |
| a write, p50 | 10871, 6918, 6337 | 10502, 6779, 7332 | 2531, 2054, 2035 | 2406, 2045, 2171 |
| CPU for a read | 79.0, 67.4, 63.2 | 79.3, 65.7, 67.8 | 265, 230, 230 | 259, 228, 243 |
| wrong answers | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| seconds that the CPUs waited for the host, over both loads | 10.2, 0.4, 0.2 | 6.9, 0.4, 0.7 | | |

Every median is inside the older range. But the host disturbed the first pair, which makes that range wide: a cost of a tenth in the waits would not show.
Of the two quiet pairs, the newer commit won one and lost one. No request failed in any run of the three comparisons.

0306036e's field in each `Append` has since become [a rare message](bugs/4001-a-mirror-kept-a-leases-writes.md), which was not timed. Nor was the look-up that [4082](bugs/README.md) added to each request.

## The fixes at the limits and of grey faults

These were timed together, and not apart: the index of scattered blocks, the bound on a mirror's unsynced blocks, the node's window and receipts, and the notes' ways.
The third load is `goal flat-out --ram 26MiB --workload write-heavy`. These runs did not keep the count of wrong answers.

| | 6594ada8 | aa1ab435 |
|---|---|---|
| `peak`, thousand reads a second | 424, 482, 472 | 465, 482, 420 |
| `peak`, a hit's p50 | 5067, 432, 707 | 1240, 507, 2224 |
| `peak`, a hit's p99 | 413663, 4903, 27673 | 37847, 5423, 590873 |
| `peak`, CPU for a read | 92.6, 64.5, 70.9 | 76.2, 67.0, 90.9 |
| `write-heavy`, all reads' mean | 250, 165, 184 | 209, 195, 237 |
| `write-heavy`, a write's p50 | 2515, 2020, 2161 | 2281, 2208, 2527 |
| `write-heavy`, CPU for a read | 261, 218, 235 | 242, 238, 259 |
| flat out, thousand reads a second | 173, 245, 243 | 243, 215, 189 |
| the same, with 16 times the requests in flight | 217, 286, 262 | 313, 278, 327 |

Every newer median is inside the older range, but the last row's, which is above it. The ranges are wide, though, and most medians are on the worse side: by 3 to 14% under `write-heavy` and flat out.
So a cost of a tenth is not ruled out.
