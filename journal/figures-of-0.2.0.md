# The figures of 0.2.0

These stood in [the manual](../docs/performance.md) until it was measured again with lanes. They are from virtual machines with 32 AMD EPYC
cores, over loopback, with data on tmpfs. Each is the median of three runs, with the range in brackets, and each section had its own host.
Times are µs.

## The Larkspur peak

```sh
onecopy up --dir /dev/shm/peak --servers 36 --ram 52MiB --flash-latency 250us
onecopy bench --cluster /dev/shm/peak/cluster.toml --workload larkspur --rate 500k --duration 10s
```

That is 12 nodes and 8 GiB, in an open loop, so a wait counts from when its read was due. The first working version, b3e3d2f,
and 0.2.0 took turns, each run on a new cluster.

| | b3e3d2f | 0.2.0 | goal |
|---|--:|--:|--:|
| reads/s that servers answered | 427k (404 to 432) | 490k (488 to 492) | 500k |
| evictions/s, writes/s | 222k, 44k | 236k, 51k | 250k, 50k |
| RAM hit, p50 | 8,081 (7,077 to 18,644) | 426 (351 to 563) | |
| RAM hit, p99 | 36,667 (29,982 to 92,209) | 3,211 (2,449 to 5,574) | 100: **missed** |
| read from flash, mean | 10,045 (8,601 to 23,455) | 1,012 (842 to 1,363) | 300: **missed** |
| any miss, mean | 10,134 (8,639 to 23,851) | 741 (573 to 1,087) | 100: **missed** |
| populations dropped | 0.01% at most | 0.01% at most | under 1% |
| cores, servers + nodes | 15.6 + 9.8 | 19.9 + 11.9 | |

Servers count fewer reads than were asked for, because callers that want the same block at once may share a request. A
[check](../docs/protocol.md#one-copy) of a block that is on its way counts as a read.

The peak fills the machine, so the waits depend on its host. On a quieter one the mean was 514 (498 to 580) and the
RAM-hit p99 1,883 (1,618 to 2,803). On a busy one that p99 was 14,000.
[The baseline](baseline.md#later-comparisons) has every series.

### With and without the victim cache

The same cluster at about half the peak: `--access-rate 440k --seed 1 --duration 3s`, and then `--no-victim-cache`.

| | off | on |
|---|--:|--:|
| misses that storage RAM answers | 0% | 68% |
| RAM hit, p50 | | 67 (67 to 69) |
| RAM hit, p99 | | 498 (472 to 710) |
| read from flash, mean | 391 (386 to 399) | 388 (385 to 390) |
| any miss, mean | 315 (303 to 321) | 183 (183 to 190) |
| all waits for 1,000 page accesses, ms | 187 (179 to 192) | 119 (119 to 126) |
| cores, servers + nodes | 19.8 + 11.9 | 19.8 + 11.9 |

## Losing a server under load

```sh
cargo run --release -p onecopy-compare --example failover -- target/release/onecopy
```

The Larkspur peak, for 5 s from just before the fault. The longest wait of any read or write is the time until service
resumed. The p99 is that of RAM hits on shards that the lost server does not lead. Each run is listed.

| fault | longest wait, ms | goal | other shards' p99 |
|---|--:|--:|--:|
| none | 22, 24, 19 | | 1,382, 1,425, 1,502 |
| killed | 42, 24, 104 | 250 | 1,764, 1,385, 1,286 |
| frozen | 798, 795, 795 | 1,500 | 2,841, 3,004, 1,498 |
| none, at `--rate 350k --duration 1s` | 24, 19, 16 | | 949, 1,078, 852 |
| the same while an empty disk is filled (`--faults resync`) | 27, 17, 20 | | 888, 1,135, 658 |

The goal for the p99 is twice the calm one. Two of the freezes **miss** that, at 2.1 times. On a busy host, where a calm run's
longest wait was 144 ms, two kills took 99 and 393 ms. In a cluster of nine servers a resync [raised the p99](resync-under-load.md) 2.6 times.

With `--fence timed` in place of the default, 0.1.0 waited 1,208 ms after a kill and 1,264 after a freeze, at 350k.

## Goals that were missed, and what we meant to try

Where the CPU time of 0.1.0 goes at the peak, by `perf record -g` on each group's cores:

| | nodes | servers |
|---|--:|--:|
| `send`, which on loopback does the receiver's side of TCP too | 43% | 35% |
| `recv` | 15% | 11% |
| `epoll_wait` and `sched_yield` | 7% | 17% |
| reads and writes of tmpfs | | 5% |
| copying and checksumming blocks | 8% | 7% |
| checking answers and recording waits | 6% | |
| the rest of user space, of which no function is over 3.1% | 18% | 20% |

- **The peak's waits, and a million reads.** A read costs about 24 µs at its node, which is all of that node's core, and
  28 at the servers. So the waits are queueing. Less work alone would not reach a p99 of 100 here, as the bare echo misses
  it at every rate. Next: cores that no other tenant shares, then a network card, which takes the receiver's TCP off the
  sender, or shared memory for a node on its server's machine.
- **Hits for each core.** Half of a batched hit is the kernel, and over a quarter is fetching the block from memory (a
  profile from a Xeon). The echo itself loses two fifths of its rate once its bytes are cold. Next: a network card that
  fetches the block itself.
- **The hot block.** One copy means one server thread. Next: several threads in a server, that all lend from one RAM.
- **The mirrored write.** Two servers' flushes wait for each other on one disk, and that disk takes about 100,000
  scattered writes a second. Next: a disk for each server.

Other pages have what was tried for [the peak](peak-load.md), [a node](node-cpu.md),
[a server](ram-hits.md) and [a write](mirrored-write.md).

## Beside the first build with lanes

### The host

Below, "today" is commit f06622a with d220acc applied. It took turns with 0.2.0 on one slow host (Zen 3, Linux 6.18), and no run had a wrong answer or an error.
Flash is slowed to 250 µs in `larkspur` and `disk-read`. Each release is timed by its own `bench`, and
[that has become cheaper](own-cost-of-a-read.md#the-load-generator) since 0.2.0, which flatters today's nodes.

At times the host's other tenants took CPU time from the machine. Such a table says how much was **stolen**, and its waits say little of the code. In the
others it was under 1.5%.

### Lanes

`one-server --duration 2s`: hits that each have an eviction, from 24 callers.

| | thousands a second | server's cores | callers' cores | evictions shipped |
|---|--:|--:|--:|--:|
| 8 lanes | 568 (559 to 586) | 7.6 | 19.8 | 96% |
| one lane | 111 (80 to 116) | 1.0 | 5.1 | 82% |
| 0.2.0 | 70 (69 to 95) | 1.0 | 3.5 | 68% |
| memcached, 8 threads | 272 (258 to 281) | 5.6 | 23.7 | |
| memcached, one thread | 91 (90 to 98) | 1.1 | 23.9 | |

memcached does a `get` and a `set`. Its callers' cores were full, so they may have limited it.

`two-servers --duration 2s`: Larkspur flat out, from 12 nodes.

| | thousands of reads/s | misses that storage RAM answers | cores, servers + nodes |
|---|--:|--:|--:|
| today, with 8 lanes each | 670 (629 to 672) | 69.4% | 15.8 + 12.1 |
| 0.2.0 | 133 (126 to 147) | 67.1% | 2.0 + 9.0 |

The journal has figures for [one node with many threads](node-lanes.md#what-it-came-to) and for [one block that many change](hot-rows.md#figures).

### The Larkspur peak

```sh
onecopy up --dir /dev/shm/peak --servers 36 --ram 52MiB --flash-latency 250us
onecopy bench --cluster /dev/shm/peak/cluster.toml --workload larkspur --rate 500k --duration 3s
```

That is `peak`: 12 nodes and 8 GiB, in an open loop, so a wait counts from when its read was due. It fills the machine, and **14% of the CPU time
was stolen**, so neither release held the rate, and even the bare messages queued. Waits here are **ms**.

| | 0.2.0 | today | with `read_ahead = "off"` | with payment pages | bare TCP |
|---|--:|--:|--:|--:|--:|
| thousands of reads/s | 424 (362 to 444) | 394 (375 to 444) | 424 (378 to 426) | 386 (371 to 420) | 537 (535 to 537) |
| RAM hit, mean | 7.2 (5.2 to 31) | 21 (9.0 to 29) | 11 (11 to 35) | 24 (13 to 44) | 71 (40 to 323) |
| RAM hit, p99 | 60 (44 to 211) | 112 (106 to 185) | 84 (73 to 222) | 136 (79 to 247) | 795 (576 to 875) |
| any miss, mean | 8.0 (5.6 to 34) | 21 (9.3 to 31) | 11 (11 to 36) | 25 (13 to 46) | |
| misses that storage RAM answers | 67.7% | 68.0% | 67.8% | 74.1% | |
| reads that were only [version checks](../docs/protocol.md#one-copy) | | 9.8% | 8.5% | 9.2% | |
| populations dropped | 0.7% (0.6 to 1.5) | 0.1% | 0.1% | 0.1% | |
| µs of work for a read, servers + nodes | | 52 + 32 | 44 + 29 | 62 + 34 | 24 + 18 |
| cores, servers + nodes | 17.4 + 10.6 | 15.9 + 10.3 | 17.5 + 10.6 | 16.4 + 10.3 | 18.1 + 11.0 |

Servers count fewer reads than were asked for, because callers that want the same block at once may share a request.

#### With and without the victim cache

`victim-cache --ram 13MiB --duration 2s`: the peak's 900,000 page accesses a second, on 20 + 12 cores. With 1.2% stolen, this is the best
view of the peak here, and **today's code waits twice as long as 0.2.0** with the cache on. The journal has [the causes](the-peaks-tail.md) of a later gap.

| | 0.2.0, off | 0.2.0, on | today, off | today, on |
|---|--:|--:|--:|--:|
| thousands of reads/s | 478 (466 to 496) | 513 (512 to 514) | 494 (481 to 496) | 510 (510 to 514) |
| misses that storage RAM answers | 0% | 68.9% | 0% | 68.9% |
| any miss, mean | 7,112 (2,019 to 8,424) | 832 (581 to 868) | 2,122 (1,806 to 3,305) | 1,444 (954 to 1,578) |
| all waits for 1,000 page accesses, ms | 9,259 (1,760 to 12,859) | 649 (451 to 711) | 1,909 (1,465 to 6,496) | 1,295 (802 to 1,430) |

#### Other rates

| | | 0.2.0 | today | bare TCP |
|---|---|--:|--:|--:|
| `third`: 4 + 12, encrypted, 167,000 reads/s | RAM hit, mean | 599 (552 to 621) | 521 (438 to 535) | 162 (159 to 180) |
| | p99 | 1,478 (1,428 to 1,692) | 1,244 (1,208 to 1,492) | 512 (512 to 521) |
| | misses that storage RAM answers | 67.6% | 67.6% | |
| | work for a read, on 12 + 4 cores | | 41 + 24 | 28 + 21 |
| `sixty --ram 13MiB`: 280,000 reads/s, **7% stolen** | RAM hit, mean | 1,175 (939 to 1,606) | 1,524 (1,470 to 1,842) | 757 (620 to 993) |
| | p50 | 153 (124 to 195) | 205 (188 to 234) | 52 (51 to 53) |
| | p99, ms | 13 (13 to 15) | 16 (15 to 18) | 12 (10 to 21) |
| | misses that storage RAM answers | 68.8% | 68.8% | |
| | work for a read, on 18 + 11 cores | | 47 + 35 | 23 + 21 |
| `flat-out --duration 2s`, **7% stolen** | thousands of reads/s | 455 (438 to 570) | 434 (430 to 445) | 589 (480 to 727) |
| | with 16 times as many in flight | 574 (554 to 618) | 492 (488 to 551) | |
| | misses that storage RAM answers, in each | 67.7%, 67.7% | 67.8%, 69.2% | |
| | work for a read, on 18 + 11 cores | | 41 + 27 | 23 + 18 |

Both the nodes' and the servers' profiles are flat, and two thirds of each is the kernel's. The journal has what was tried for
[a read](own-cost-of-a-read.md), [a message](cheaper-messages.md) and [a server](server-threads.md#what-lanes-gain), and what might come next.

### Read-ahead and compression

The peak's cluster with `--ram 26MiB`, and `bench --workload larkspur --access-rate 450k --seed 1 --duration 3s`, which is half the peak. The pages are
PostgreSQL 15's, given with `--pages`. Random blocks do not compress. **7% of the CPU time was stolen.**

| | random, `read_ahead = "off"` | random | payments | TPC-C |
|---|--:|--:|--:|--:|
| misses that wait for flash, % | 28.4 (27.2 to 28.5) | 21.6 (21.3 to 21.8) | 16.0 (15.5 to 16.1) | 18.6 (18.0 to 18.7) |
| flash reads for 1,000 accesses | 158 (150 to 158) | 158 (157 to 159) | 121 (119 to 122) | 140 (138 to 140) |
| blocks held, against plain RAM | 1.00 | 1.00 | 1.75 (1.74 to 1.78) | 1.35 (1.34 to 1.35) |
| a server's peak resident memory, MiB | 55.9 | 56.1 | 56.1 | 56.4 |
| all waits for 1,000 accesses, ms | 1,232 (155 to 1,325) | 1,265 (1,134 to 1,540) | 2,195 (1,780 to 2,355) | 1,732 (1,111 to 1,954) |
| RAM hit, mean | 1,382 (139 to 1,525) | 1,446 (1,315 to 1,772) | 2,434 (2,048 to 2,614) | 1,885 (1,277 to 2,132) |
| the servers' work for a read | 46 | 49 | 60 | 57 |

Fewer misses wait for flash, but the waits grew here, where they were for CPU. Every run with payment pages waited longer than any with
random blocks. On a smaller cluster with CPU to spare, [read-ahead](read-ahead.md) saved 14 to 15%. [Compression](compressed-ram.md) adds 4 to 11 µs
to a hit, so its goal of 3 is **missed**.

### A real disk

One virtual disk (ext4), which all servers share.

| | 0.2.0, disk | 0.2.0, tmpfs | today, disk | today, tmpfs |
|---|--:|--:|--:|--:|
| `disk-read --duration 1s`: mean | 314 (304 to 315) | 313 (313 to 314) | 345 (339 to 359) | 357 (341 to 359) |
| `disk-load --duration 2s`: each run's RAM-hit mean | 141, 89, 79 | 107, 105 | 401, 265, 129 | 348, 127 |
| the servers' cores in that | 6.9 | 3.0 | 13.8 | 10.6 |

`disk-load` has one node and three servers at 35,000 reads a second. It was stopped before its last two runs, and the rest differ too much to judge
its goal, of a mean within 20% of that on tmpfs. Today's code was the slower in each round.

### Losing a server under load

`kill` and `freeze` with `--ram 13MiB`, at the peak. The longest wait is the time until service resumed. The p99 is that of RAM hits on shards that
the lost server does not lead. All are **ms**.

| fault | | longest read | longest write | other shards' p99 |
|---|---|--:|--:|--:|
| none | today | 78 (24 to 86) | 78 (27 to 94) | 8.4 (1.9 to 15) |
| | 0.2.0 | 29 (24 to 62) | 29 (24 to 74) | 1.9 (1.9 to 3.8) |
| killed | today | 85 (71 to 86) | 84 (74 to 87) | 3.9 (3.4 to 7.6) |
| | 0.2.0 | 63 (16 to 76) | 62 (16 to 87) | 7.0 (1.4 to 8.2) |
| frozen | today | 820 (805 to 923) | 816 (810 to 966) | 18 (4.2 to 43) |
| | 0.2.0 | 804 (793 to 807) | 802 (788 to 803) | 2.2 (1.5 to 3.9) |

With 1% of all packets lost, a write's p99 was [9 to 11 ms](cheaper-messages.md#lost-packets) on a busy Zen 5, against 0.2.0's 184 to 192.

In 0.2.0, filling an empty disk did not move the p99 of 36 servers, and [raised that of nine](resync-under-load.md) 2.6 times.
With `--fence timed` in place of the default, 0.1.0 waited 1,208 ms after a kill and 1,264 after a freeze, at 350k.

#### Many failures

`onecopy chaos --kinds KIND --faults 100 --seed 1`, with 0.1.0, on the real disk of a **busy** 32-core Xeon (load near 70). The last two
add `--calm 100ms`, and hit the coordinators' leader at the same moment. Every check passed. Seconds, median and worst:

| kind | reads resume | writes resume |
|---|--:|--:|
| `kill` | 0.09, 0.13 | 0.12, 0.66 |
| `freeze` | 0.78, 0.82 | 0.82, 1.01 |
| `kill-with-leader` | 1.11, 1.24 | 1.14, 1.49 |
| `freeze-with-leader` | 1.09, 1.22 | 1.15, 1.53 |

Writers wait for the timed fence when a server fails within a lease of getting its mirror back.

#### No false failover

Ten minutes of `bench --workload larkspur --duration 10m`, flat out on 0.1.0, caused no failover, no error and no wrong answer.

| processes | machine | reads/s | writes/s | longest RAM hit or write, ms |
|---|---|--:|--:|--:|
| 12 + 36 | every core in use | 476k | 50k | 40 |
| 2 + 3 | a **busy** 32-core Xeon (load 48 to 74) | 109k | 15k | 30 at most |

## Other figures

These are of 0.2.0, unless they name another version.

### Encryption

```sh
cargo run --release -p onecopy-compare --example encryption -- target/release/onecopy
```

Traffic on loopback is not encrypted by default, so this sets `encryption` to `never` and `always` in turn.

| clear, then encrypted | a **busy** Xeon with AVX-512 | the EPYC, which has none |
|---|--:|--:|
| one hit with a shipped eviction, p50 | 15.4, 18.7 | 27.5, 34.8 |
| batched hits a second for a server core | 210k, 148k | 153k, 82k |

So it adds 21% and 27% to a hit, and the goal of 15% is **missed** on loopback. On another EPYC host a hit went from 23 to 45.
Most of the cost is the cipher's, so its share falls as the round trip grows.

### Beside memcached and Valkey

```sh
cargo run --release -p onecopy-compare   # 10 minutes; needs memcached and valkey-server on the PATH
```

This is 0.2.0, whose servers had one thread. Commit a2ec272c has every run and three plots, in `docs/performance`. The
peers are memcached 1.6.18 (`get`) and Valkey 9.1 (`GETDEL`), each with one serving thread, and onecopy has two servers.
All get the same 512 MiB of 8 KiB blocks in random order. The bare echo sends one buffer over and over.

One hit at a time takes 24 at p50 and 50 at p99, and memcached 102 and 173. That meets the goal of half of memcached's
wait, with or without an eviction for each hit. Much of that is bought with CPU: onecopy's servers poll on two cores,
and memcached sleeps and uses 0.4. "Polled" gives the peer a client that polls, as onecopy's does, and against that
onecopy takes about two thirds of the time.

Here 12 callers send each server 16 requests at once. onecopy does 205,000 hits for each core. That is 1.3 times Valkey's,
half of the echo's, and fewer than memcached's. The goals of 2 times and 85% are **missed**. "Evicting" adds a shipped
eviction to each hit, and "larkspur" has writes, recalls and reads of tmpfs too.

### Wait against load

0.2.0's Larkspur cluster at `--rate` 100k to 500k, 700k and 1000k, for 3 s each, beside an echo with the same 12 x 36
connections and no evictions, writes or flash. Past saturation the throughput holds and the waits grow with the length of
the run. At 1000k the servers answered 719k reads a second (663 to 747), so the goal of a million is **missed**.

### One block that all nodes read

`--workload hot-block --duration 3s` on the Larkspur cluster with `--ram 13MiB`, in turn with `larkspur` at the same rate. The
block stays in storage RAM. Servers and nodes use 18 to 20 + 12 cores.

| p50 / p99 | at `--rate 100k` | at 300k |
|---|--:|--:|
| the hot block | 41 (39 to 51) / 243 (211 to 395) | 193 (131 to 213) / 823 (621 to 1,359) |
| other RAM hits | 51 (50 to 56) / 222 (203 to 334) | 62 (61 to 63) / 488 (404 to 525) |
| RAM hits under `larkspur` | 52 (50 to 53) / 231 (203 to 254) | 72 (69 to 75) / 512 (473 to 756) |

The other blocks' median p99 does not rise. At 300k the hot block's own goal, the wait of any RAM hit, is **missed**. One copy
means one server thread.

### The replacement policy

Reads of flash, as a share of inclusive LRU's, from `onecopy plan --trace FILE --skip 20%` with `--ram 23%` (Larkspur's
ratios) and with `--cache 12.8% --ram 12.8%`. These are counts, and do not depend on the machine.

| trace | DEMOTE | onecopy | Belady's bound |
|---|--:|--:|--:|
| OLTP, from Megiddo and Modha's ARC paper | 0.97, 0.85 | 0.91, 0.81 | 0.66, 0.58 |
| P6, from the same, collected by Hsu, Smith and Young | 0.87, 0.28 | 0.77, 0.25 | 0.44, 0.14 |
| ORM-busy, from headissue GmbH and Jens Wilke (CC BY 4.0) | 0.91, 0.65 | 0.69, 0.51 | 0.43, 0.30 |
| geometric mean | 0.92, 0.54 | 0.79, 0.47 | 0.50, 0.29 |

The goals are 0.75, which is **missed**, and 0.50. [Planning](../docs/planning.md) says where the policy loses to DEMOTE.

### A mirrored write on the real disk

```sh
cargo run --release -p onecopy-compare --example mirrored_write -- DIR target/release/onecopy
```

The machine has one virtual disk (ext4), which both servers must share. Ranges are over three runs.

| | p50 | p99 | servers' cores |
|---|--:|--:|--:|
| a bare 8 KiB overwrite and `fdatasync` | 123 to 136 | | |
| two of those at once | 183 to 193 | | |
| a mirrored write, one at a time | 255 to 275 | 399 to 426 | 3.8 |

With 256 at a time there are 32,000 a second, on 2.7 cores. The goals are 1.5 times a bare write and two round trips, which is
about 230, and 50,000 a second. Both are **missed**, as the two servers' flushes wait for each other. On a busy host a write took 348 to 457, and there were 20,000 to 23,000 a second.
With the disk to one server and the other on tmpfs, 0.1.0 made 51,000 to 56,000 a second.

#### The witness

The other figures for writes are from before every write had a [witness](../docs/guarantees.md#the-coordinators-majority), and before its commit was sealed first. These show what the two cost at first.
A write takes about half as long now: see `one-write` among the [goals](../docs/performance.md#goals).
The table has the median and range of three runs of release builds, in turn, on `onecopy up --threads 2 --ram 64MiB`, with every process on one disk of an otherwise idle machine. The writes are
`onecopy bench --trace` on 16,384 random blocks. The failover is the time that 32 `onecopy write` commands take, started just after a server's `SIGKILL`.

| | 317d1f6 | 2e4bcad |
|---|--:|--:|
| one write at a time, p50 of 5,000 | 389 (379 to 474) | 1,946 (1,869 to 2,061) |
| the same with one of three servers down | 327 (303 to 363) | 1,793 (1,704 to 1,992) |
| writes a second, 4 nodes at depth 64 | 35,200 (32,300 to 40,400) | 23,800 (23,400 to 23,900) |
| a failover, ms | 537 (500 to 543) | 550 (530 to 577) |

#### The coordinators' lease

Each server asks each coordinator for its [lease](../docs/protocol.md#leases) ten times a second. These are the ranges of three runs of a debug build, on six cores of a busy machine.

| | each coordinator's CPU | method |
|---|--:|---|
| 36 idle servers | 7.3 to 8.9% of a core | `onecopy up --servers 36 --threads 2`, and `schedstat` over 8 s |

With the notes of 36 servers at 50,000 writes a second, each takes 0.45 of a core, and a write waits 1.2 ms for its witness at the median. That is one run on tmpfs, on four such cores:

```sh
SERVERS=36 THREADS=2 WRITES=50000 cargo test --workspace --test coordinators writes_of_many -- --ignored --nocapture
```

#### Keeping writes from landing late

A write that meets no rival takes no more round trips for [that promise](../docs/guarantees.md#late-writes), and neither does one that follows a
read of its block. One that follows another node's write unseen takes one. After 0.2.0 and before lanes, with two servers on tmpfs, on a busy 32-core EPYC:

| | without the rules | with them |
|---|--:|--:|
| one node's writes, µs each | 51 | 48 |
| two nodes write one block in turn, µs each | 80 | 89 |
| four nodes write one block flat out, writes a second | 34,000 | 28,000 |

`challenges` in `status --json` counts the writes that took the round trip.

### One server at full size

```sh
sudo mount -t tmpfs -o size=0 none DIR
cargo run --release -p onecopy-compare --example full_size -- target/release/onecopy DIR 48GiB 200
```

Two servers, with 8 lanes and 256 shards, each store 200 million blocks, which stand for 1.6 TB. One has 48 GiB of RAM, and four nodes cache 5.3 GiB.
The index and the journal are real, and on tmpfs. **The blocks are zeros in the holes of a sparse file,** so no device is read. It needs about 110 GB of memory.
It ran once on a 32-core EPYC, and was stopped before its restarts and its crash, which are **not measured** at this size.

| | takes | longest pause, ms |
|---|--:|--:|
| starting both servers, one after the other | 95 s | |
| rereading all blocks | 65 s | 7.6 |
| filling RAM | 31 s | **24.9** |
| idle | | 3.9 |
| an audit of 7 million copies and both disks | 113 s | 7.0 |
| all nodes leave | 2.8 s | 4.2 |
| another volume is deleted | | 1.8 |
| 50,000 scattered writes | 0.8 s | 3.1 |

A RAM hit anywhere in the 48 GiB has a p50 of 33 µs and a p99 of 171. The server grew by 5.2 GB beyond `ram`. The table below and [its lanes' allowance](../docs/load.md#memory) give 5.5.

#### Bookkeeping

| | measured | for 192 GB of RAM over 1.7 TB |
|---|--:|--:|
| RAM's slots, index and history, and the nodes' grants | 1.02% of RAM | 2.0 GB |
| the store's index, after 0.2.0 | 22.1 bytes a stored block, at 60 million | 4.6 GB |
| together | | 6.6 GB, or 3.4% |

The goal of 2% is **missed** at that size. It holds while a server stores under 3.6 times its RAM. A [flash cache](../docs/tiers.md) adds its own list.

### A small cluster, through each interface

`up --servers 3 --ram 256MiB --flash-latency 250us`, which is ready in 0.1 s.

`bench --workload NAME --size 1GiB --warmup 2s --duration 2s` has 2 nodes in a closed loop, and keeps 3 + 2 cores busy.

| workload | reads/s | writes/s | RAM hit, p50 / p99 | flash, p50 / p99 | write, p50 / p99 |
|---|--:|--:|--:|--:|--:|
| `larkspur` | 120k | 15k | 96 / 334 | 374 / 673 | 262 / 720 |
| `write-heavy` | 68k | 42k | 99 / 381 | 394 / 767 | 319 / 841 |
| `scan` | 97k | | | 314 / 410 | |

#### The library

`cargo run --release -p onecopy-client --example waits -- CLUSTER.toml hits`, and then `misses`.

In f5014469 a blocking miss takes 27 µs on a Zen 3, from Rust or from C. The rest is of 0.2.0, before [lanes](node-lanes.md#what-it-came-to) made many threads faster.

A hit in the node's own pool takes 54 to 70 ns of a thread's time, with 1, 2, 4 or 8 threads, and whether or not they share blocks.
Below, each miss is a RAM hit that ships an eviction. By default callers do their own I/O, and `Driver::Background` leaves it to a thread.

| calls | p50 / p99 | reads/s | the node's CPU for each | with `Background` | reads/s | CPU |
|---|--:|--:|--:|--:|--:|--:|
| blocking | 36 / 104 | 25k | 41 | 42 / 120 | 22k | 92 |
| async | 37 / 110 | 24k | 41 | 79 / 186 | 11k | 104 |
| blocking, from 4 threads | 99 / 180 | 39k | 103 | 92 / 172 | 42k | 119 |
| blocking, from 16 threads | 249 / 620 | 61k | 255 | 208 / 449 | 73k | 231 |
| a queue of 32 | 207 / 363 | 127k | 7.9 | 280 / 560 | 75k | 27 |

#### NBD

fio's `nbd` engine for 1 s on 512 MiB in storage RAM, with `--cache 64MiB` and three servers of four lanes. qemu-nbd keeps one copy, and syncs each write.
These are requests a second, in one run of f5014469 on a Zen 3.

| request | depth | on tmpfs | qemu-nbd | on one disk | qemu-nbd |
|---|--:|--:|--:|--:|--:|
| read, 1 MiB | 8 | 1,548 | 1,540 | 990 | 859 |
| random read, 8 KiB | 16 | 52,200 | 31,900 | 41,500 | 15,300 |
| write, 1 MiB | 4 | 807 | 962 | 316 | 801 |
| random write, 8 KiB | 1 | 3,670 | 6,530 | 946 | 3,510 |
| | 16 | 22,600 | 20,700 | 6,320 | 23,100 |

#### Commands

With process start and handshakes, `read` and `status` take 9 to 13 ms, and `where` and `audit` 14 to 19 ms.
