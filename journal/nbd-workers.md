# Several threads for one NBD connection

**Problem.** Reads and writes of 1 MiB ran at 0.6 of Ceph's rate. One thread took each request from the socket to storage and back, and [it was full](nbd-long-runs.md).
For reads, about a third of its time went to the kernel's copy into the client's socket, and the zeroing of those pages. A fifth went to the two copies from the servers into the cache. The rest was flat.

| option | verdict |
|---|---|
| Splice the cache's pages into the socket | Not built. A page must not change until the client has read it, and a client that splices it on could see another block's bytes |
| Leave it to clients, which can open several connections | Most open one |
| One thread fetches, and the connection's own sends | 1.2 to 1.4 times the rate, below |
| **Up to four workers, each with a queue of its own** | Chosen. They run the same code as the connection's thread, and only requests of 128 KiB or more go to them |
| 1,024 blocks under way for one thread, not 256 | Writes went from 304 to 357 on a real disk, and from 483 to 606 with flushes of 500 µs. But small requests would wait behind them all. Workers give long requests that depth alone |

Figures are requests a second from fio's `nbd` engine, over 512 MiB in storage RAM, with `--cache 64MiB` and three servers of four lanes.
They are medians of three runs of `quick` builds in turn, on a quiet machine with 32 cores of an AMD EPYC.

| workers, for reads only | 0 | 1 | 2 | 4 |
|---|--:|--:|--:|--:|
| sequential, 1 MiB at depth 8 | 1,041 (930 to 1,412) | 1,461 (1,219 to 1,678) | 2,584 (2,250 to 3,223) | 3,390 (2,904 to 3,485) |
| random, the same | 673 (667 to 815) | 841 (739 to 920) | 1,352 (1,341 to 1,496) | 2,224 (1,875 to 2,306) |
| sequential, 128 KiB at depth 4 | 7,396 | 9,424 | 11,125 | 12,302 |

The next table has all changes up to 7dd9680c, so also the faster commits.

| | 6a869d82 | 7dd9680c |
|---|--:|--:|
| sequential reads, 1 MiB at depth 8 | 1,205 (1,156 to 1,234) | 3,744 (3,152 to 3,939) |
| random reads, the same | 741 (741 to 788) | 2,249 (2,121 to 2,308) |
| random reads, 8 KiB at depth 16 | 43,287 (43,013 to 47,509) | 46,427 (45,639 to 48,158) |
| writes, 1 MiB at depth 4, on one shared disk | 310 (306 to 319) | 353 (330 to 361) |
| the same with flushes of 500 µs | 481 (463 to 489) | 674 (669 to 727) |
| the same, with the gateway on one core and so no worker | | 635 (593 to 669) |

**Reads meet the goal of twice the rate, and writes miss it.** Workers give writes only about 6%, so the guess that the gateway bounded them was wrong.
That disk took 1,290 to 2,320 MiB a second from fio, or 645 to 1,160 requests with two copies. Where the servers lose the rest was not profiled.

**What it costs.** Up to four more cores while a client streams. A client with one request at a time starts no worker, and gains nothing.

**Why it is safe.** NBD gives requests in flight together no order. A worker's writes are tied to the same socket as the connection's, it settles each shard before its first read, and the connection joins its workers before it gives up its place.
The last three tests of `tests/nbd.rs` cover a failover, a `DISC` and a hang-up with long requests in flight.
