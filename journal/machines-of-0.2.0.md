# 0.1.0 and 0.2.0 on separate machines

[How these figures came about](scale.md) is told apart. Those releases ran on 12 to 1,000 separate machines. No run had a wrong answer or a failed request, and every audit was clean.

| goal | measured | |
|---|---|---|
| 12 nodes and 36 servers serve 500,000 reads and 250,000 evictions a second through a lost server | 460,000 to 564,000, and 218,000 to 269,000 | met in one run of six |
| from 12 to 200 machines, throughput per node stays within 10% | within 1% | met |
| and p99 within 25% | +11% at the lighter load, +41% at the heavier | missed at the heavier |
| 1,000 machines form in under a minute | 20 s | met |
| there, reads and writes resume within 5 s of losing a server, or 5% of them | 0.92 s, 2.18 s | met |
| there, an idle node takes under 5% of a core | 4.8% | met |

## Method

The load is [`bench --workload larkspur --seed 1`](../docs/bench.md#several-hosts), open loop unless said, with one node on each
database machine. Security is the default, so all traffic is encrypted. Data is on each machine's disk, and
`flash_latency` is 2.5 ms, ten times Larkspur's, as the network is ten times slower. Three one-core coordinators and the
listening `bench` have machines of their own.

The machines are virtual, and their processors differ by up to a factor of two. A busy host can take over a third of a
machine's time, so one set of machines is not like the next. Their network is a tunnel that runs on their own cores. It takes
1 to 2 ms for a round trip, and is the largest cost of a read. These runs show growth and
failures; [Performance](../docs/performance.md) shows speed.

## Larkspur's shape

12 nodes of 8 cores, 36 servers of 4 cores with 52 MiB of RAM each, and 8 GiB of data.

In a run with a loss, a server is cut off for 60 of the 90 s, and loses power meanwhile. There were three sets of machines.

| set | run | reads/s | evictions/s | misses, p50 / p99 | longest wait |
|---|---|--:|--:|--:|--:|
| A | flat out, `--depth 2048` | 712,000 | 339,000 | 6.5 / 241 ms | 0.6 s |
| A | `--rate 700k` for 90 s | 575,000 | 272,000 | 4.5 / 19 ms | 0.9 s |
| A | the same with a loss | 564,000 | 269,000 | 4.6 / 148 ms | 6.0 s |
| A | again | 563,000 | 268,000 | 5.0 ms / 1.1 s | 2.3 s |
| B | flat out | 533,000 | 253,000 | 8.4 / 268 ms | 1.7 s |
| B | `--rate 700k` with a loss, three runs | 460,000 to 502,000 | 218,000 to 238,000 | 9 to 13 ms / 23 to 37 s | 27 to 51 s |
| C | flat out | 516,000 | 244,000 | 8.6 / 323 ms | 1.6 s |
| C | `--rate 700k` with a loss | 507,000 | 242,000 | 8.1 ms / 24 s | 29 s |
| C | `--rate 330k` with a loss | 289,000 | 138,000 | 5.3 / 40 ms | 1.3 s |

Reads are as the servers counted them. That is fewer than `--rate`, because misses of one block share a request. Up to a
tenth of them only check the version of a block that is already on its way.

A wait counts from when it was due. Sets B and C could not carry `--rate 700k`, and B fell behind with no loss too. Their long waits
are the backlog of the slowest nodes. So is A's 6.0 s, which built up in one node after the server had returned.

Two things limit the rate:

- **The database machines' network.** Bare TCP exchanges of the same sizes reached 534,000 a second on set B and 537,000 on
  C, and only 30,000 and 24,000 on their slowest machines, where the goal needs 42,000. A packet costs the tunnel about as
  much as a block, so a node lets requests wait up to 4 ms to share packets while a queue stands.
- **Writes to one block went one at a time** in the measured build, and now share commits. A node writes its hottest row about 80 times a second at the goal. If that row's
  server takes over 12 ms for a write, the row's queue grows until it holds up the whole node.

Measured on 0.1.0: one RAM hit at a time takes 1.65 ms at the median, with the evicted block that it sends. A bare TCP round
trip for 8 KiB between the same machines takes 1.52 ms (0.93 to 3.4, by pair). So a hit costs about **0.13 ms above the round
trip**. With a disk held to 10 operations a second for 20 s, at `--rate 100k` on 2 GiB, the longest wait was 2.67 s.

## Growth

One-core machines, three servers for each node, and 128 MiB of data for each node. Each run lasts 20 s.

![Reads per node stay flat from 12 to 200 machines, and p99 rises at the heavier load](scale.svg)

| machines | 12 | 48 | 200 |
|---|--:|--:|--:|
| **at 500 reads/s a node:** p99 of misses in each run, ms | 6.2, 6.2, 7.7 | 6.6, 7.6 | 7.3, 7.6 |
| median miss, ms | 2.3 | 2.3 | 1.7 |
| packets that a node sends each second | 760 | 1,050 | 1,450 |
| CPU of a database machine | 21% | 26% | 23% |
| CPU of the median server's machine, and of the busiest | 20%, 23% | 23%, 43% | 18%, 42% |
| **at 1,000 reads/s a node:** p99 of misses in each run, ms | 5.9, 6.3, 7.2 | 6.5, 7.5 | 9.0, 9.2 |
| median miss, ms | 2.0 | 2.1 | 1.8 |
| packets that a node sends each second | 1,430 | 1,770 | 2,390 |
| CPU of a database machine | 28% | 38% | 36% |
| CPU of the median server's machine, and of the busiest | 26%, 33% | 30%, 54% | 23%, 54% |
| **bare TCP, 1,000 exchanges/s a node:** p50 / p99, ms | 1.8 / 4.6 | 1.7 / 4.6 | 1.5 / 5.9 |

The 200 machines were one set, on which the last run of 12 was made too. The other runs were on a second set. The table
at the top compares the means of all runs. Within the first set alone, p99 moved by -3% and +26%. That of bare TCP rose by 30%.

Two costs grow. A connection that is seldom used needs a packet to acknowledge each answer. And the server of the hottest
index block answers every node.

## 1,000 machines

Measured once, on 0.1.0, which polled on one-core machines and sent more packets.

747 servers in 20 failure domains and 249 nodes, each on one core, with 5,976 shards and 16 GiB of data. Each node asked
for 250 reads a second, and together they made 62,000. A failed server was frozen, so nothing announced its failure.

| run | misses, p50 / p99 | longest wait | shards that went on alone |
|---|--:|--:|--:|
| no fault | 1.5 / 15 ms | 0.15 s | 0 |
| one server fails for 12 s | 1.6 / 17 ms | 0.92 s | 16, all its own |
| a domain of 38 servers fails for 20 s | 1.8 / 26 ms | 2.18 s | 608, all their own |

The domain's shards were in sync and handed back 2 s after its return. An audit of 547,000 copies took 4.7 s.

| process | connections | memory | CPU when idle | under load |
|---|--:|--:|--:|--:|
| node | 750 | 73 to 77 MiB | 4.8% | 25%, with `bench`'s polling |
| server | about 260 | 32 to 37 MiB | 2.4% | 11%; the busiest 32% |
| leading coordinator | about 1,000 | 44 MiB | 6% | 8%; 13% with a domain down |

Idle means one read a second, with about 2,200 blocks in each node's cache, so that it renews leases with nearly every
server. These are medians of the processes' own time. With the tunnel, an idle database machine was 32% busy.
About 35 MiB of a node's memory is its cache and `bench`'s table of versions, and up to 8 MiB of a server's is its cache.

The whole map is about 290 kB, and a change about 40 bytes for each shard and node, going by what the leader sent. The lost
domain cost it 6 MB. Its shards' changes took effect 0.6 to 2.1 s after the failure, and the single server's after 0.7 to
0.9 s, detection included. `volume create` took 0.1 to 0.3 s.
