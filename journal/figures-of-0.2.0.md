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
