# How an evicted block reaches storage RAM

The server has every evicted block on flash, so the node need not send the bytes. Sending them costs network, and
reloading them costs flash. All three answers are in the code, behind `population` in the cluster file.

**Chosen:** `by-load`, which ships until a queue stands on the way to the server. It is the only one that is never
far from the best.

Each cell is the mean wait for a miss under `larkspur` at one `--access-rate` and `--seed`.

| | `ship` | `reload` | `by-load`, at first | `by-load`, now |
|---|--:|--:|--:|--:|
| nothing is short | 205 µs | 223 µs, 1% dropped | 215 µs | |
| a narrow network | 34 to 38 ms | 0.16 to 0.31 ms | 35 to 37 ms | 0.39 to 1.2 ms |
| a busy flash | 16 to 17 ms | 37 to 38 ms, 98% dropped | 16 ms | 16 ms |

- **Nothing is short:** one run each on a quiet 32-core EPYC, 12 + 36 processes, `--ram 13MiB`, 400,000 accesses a
  second. The differences are within its noise, but for the drops.
- **A narrow network:** three runs each on a busy machine, 2 + 3 processes, `--ram 16MiB`, 20,000 accesses a second, in
  a network namespace with `tc qdisc add dev lo root tbf rate 1100mbit burst 256k latency 100ms`. That is room for
  reads and writes, and not for evictions too.
- **A busy flash:** the same without the limit, and `--flash-latency 50ms`, so that a server can read 2,560 blocks a
  second. Readers go first, so reloads starve, RAM stays empty, and that makes more readers.

## The default did not work

`by-load` first shed bytes only when the socket refused them. That passed in the simulator, whose connections say when
they are backed up. On a real narrow link it never happened: the kernel grows a send buffer to megabytes, and every
read waited behind those. It did no better than `ship`.

So a node now looks at what it cares about. A RAM hit is answered at once, and its round trip is the network's. When 32
in a row, over 50 ms, take 2 ms more than twice the quickest ever, a queue is standing, and the node sends no bytes to
that server for 2 s (`rules/protocol/src/node/congestion.rs`). One quick hit ends a row, so bursts do not count.

What is left of the gap to `reload` is probably the price of trying again every 2 s, which shows as a p99 of 6 to 8 ms. A
server that is short of CPU looks the same as a narrow network, and gets reloads too.

## Evictions ride on reads

An eviction waits for a request to the same server, and leaves in its send. The wait was a fixed 2 ms at first, and now
[follows the load](packets.md). RAM hits, p50 / p99 in µs, single runs on the quiet machine:

| delay | at the peak | at half of it |
|---|--:|--:|
| none | 1,007 / 7,131 | 89 / 1,239 |
| 2 ms | 455 / 6,115 | 78 / 1,168 |
| 10 ms | 497 / 5,935 | |

At the peak a connection carries a read every 0.9 ms, so 2 ms catches nine in ten. A longer delay gains nothing, and
leaves the block longer where no other node can read it.
