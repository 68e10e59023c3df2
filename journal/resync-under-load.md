# A resync under load

The p99 of RAM hits rose to 2.5 to 4 times the calm one when a server came back with an empty disk.

## Measuring it

That figure included the returning server's own shards, and the copying was one second of five. `bench --apart-from` now leaves those shards
out, and the example times the copying alone, which is stricter:

    cargo run --release -p onecopy-compare --example failover -- target/release/onecopy --faults none,resync --duration 1s

The server's own shards made no difference. A log of each slow hit showed that they came while blocks were copied, and from a few servers at
a time. Each of eight partners spent a tick's budget, 205 blocks, at once. The newcomer took 65,000 blocks a second at 8 µs each, in long
rounds, and servers that shared its core waited for them. About a third of its time was `fallocate`, 2 MiB at once, which on tmpfs runs on the server's thread.

## What was built

- The budget accrues evenly, and any event spends it once it comes to four blocks. That needs no measure of load and no timer. A busy
  server has events all the time, and an idle one has only its tick, and bursts as before.
- The newcomer commits and yields its core after every four copies. With nobody waiting, the yield returns at once.
- A file on tmpfs grows by 128 KiB.

The rate is the same, so a busy cluster's resync cannot starve. An idle one of 430 MiB took 1.69 to 1.71 s before and 1.68 to 1.71 after, on tmpfs and on the disk.

The other shards' p99 in µs, as median and range, with old and new code taking turns. Other cores of the machine were busy.

| | calm | copying, before | copying, now |
|---|--:|--:|--:|
| `--servers 9 --rate 100k` on 8 cores, 20 resyncs each | 128 (87 to 318) | 576 (153 to 2,017) | 327 (138 to 646) |
| `--servers 18 --rate 220k` on 16 cores, 6 each | 273 (194 to 525) | 453 (258 to 521) | 376 (276 to 970) |

So the smaller cluster still misses twice the calm p99, at 2.6 times. The larger is within it, but its gain is within the noise.

Runs differ a great deal, likely by which servers the kernel puts on the newcomer's core. A resync's work does not shrink with the cluster, so it is a
larger share of these than of 36 servers.

## Tried and left out

Two to five runs each, so only that they were no cure counts.

| | p99 |
|---|--:|
| 18 servers: slices alone | 209 to 562, against 432 to 503 |
| slices and short growth | 499 to 526 |
| and a window of 4 copies for a shard | 415 to 735, at a noisy moment |
| 9 servers: a newcomer that yields only after 100 µs | 345 to 1,709 |
| one that yields after each copy | 383 to 752 |
| all three changes, and half the rate | 258 to 938 |

Halving the rate of a busy cluster would also double the time that its data has one copy, and would gain nothing where the newcomer has a core to itself.
