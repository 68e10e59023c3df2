# PostgreSQL's agent: one ledger, several lanes

**Problem.** `pgbench -S` ran at 1.8, 1.4, 0.7 and 0.5 of the local disk with direct I/O, at 1, 8, 64 and 200 clients. One thread relayed every page, and at 200 clients
it waited for a core twice as long as it ran, behind backends that spun. The goal was 2 at each.

## The roofline

The same build through the operating system's cache pays one copy for a miss, and no switch of process. Nothing that asks another process can beat it.
Thousands of transactions a second, on a quiet virtual machine with 16 cores for PostgreSQL and pgbench, in single runs of 2 s:

| clients | 1 | 8 | 64 | 200 | 1,000 |
|---|--:|--:|--:|--:|--:|
| direct I/O | 4.3 | 19.2 | 46.1 | 58.8 | 17.2 |
| the system's cache | 7.6 | 53.7 | 124.1 | 116.1 | 63.1 |

So on that machine the goal lies at the roofline at 1 and 200 clients. Its disk answers in about 70 µs. A hit through the agent takes 40 to 67, and
moves 16 KiB through TCP where the disk moves 8 by DMA. Once backends outnumber cores, both pay one sleep and one wake-up for a page.

## The design

Lanes by shard were planned, each with a queue from the backends. But a backend does not know a page's shard, a buffer's eviction and its next read would
be in different queues, and a sync would have to pass them all. Deciding is cheap, though: under 3% of the agent's time. The rest is copies and system calls.

So there is still one queue, and one **ledger** that reads it under a lock (afd467e9). It keeps at most one request for a block at the volume, so lanes may carry its
tasks out in any order, and the old proof holds unchanged. A write's slot stays in the ledger until the write is durable, and a read of that page is answered from
it and inherits its grant. Every write asks for a grant for that reason.

Backends count themselves in shared memory every 17 ms. That count says whether anyone may spin, and how many lanes are on duty.

## What each change gains

On the same machine, again single runs, at 8, 64 and 200 clients:

| variant | thousands a second | the agent's µs a page | idle at 64 |
|---|---|---|--:|
| one lane, and everyone spins, as before | 21.8, 21.7, 20.8 | 29, 26, 28 | 19% |
| one lane, no spinning in a crowd | 22.9, 24.9, 31.0 | 28, 26, 24 | 65% |
| 2 lanes | 25.0, 34.4, 38.1 | 51, 34, 27 | 48% |
| 3 | 28.1, 42.8, 48.5 | 45, 37, 29 | 38% |
| 4 | 29.1, 48.6, 47.2 | 43, 42, 35 | 27% |
| 6 | 29.2, 54.6, 55.6 | 43, 44, 36 | 26% |
| 4, which spin for 100 µs even in a crowd | 30.9, 56.0, 52.3 | 41, 35, 32 | 31% |
| 4, as `SCHED_BATCH` | 25.2, 49.0, 49.0 | 50, 39, 34 | 31% |
| 4, woken by a backlog of 2 in place of 8 | 26.9, 49.7, 51.1 | 47, 39, 32 | 31% |
| 4, by one of 32 | 22.1, 49.0, 53.2 | 29, 40, 31 | 32% |

With 4 cores for PostgreSQL, one lane gave 19.2, 26.9 and 23.5, beside the disk's 20.7, 27.6 and 28.3. A second lane lost there (15.1, 23.2, 21.8), and so did a lane that spins
(20.0, 21.6, 19.6). So there is a lane for three cores, and none spins in a crowd.

A quarter of the agent's time then went into waking idle cores, and a sixth into copies. So a lane now wakes two backends of a batch, and each backend wakes
others when it wakes or is about to sleep (f53e9171). On three cores of a busy machine that took the agent from 17 to 23 µs a page to 15, at 64 and 200 clients,
and it was then 8% of PostgreSQL's host. With only one woken at first, 8 clients lost a tenth.
On 16 cores the final agent gave 28.8, 53.4 and 51.7 with five lanes, which is about what six gave before. That run and its control were disturbed, so no gain in speed is shown.

Two changes were not timed apart. The queue is a linked stack, since in the ring a backend that lost its core between two steps held up everyone's letters. And a backend keeps to its own
slots, since each new one cost it page faults, 1% of a profile.

## Extents and read-ahead

Each new extent used to wait for a write of the table, since a crash must leave no page in an extent that is listed as free. Now 32 are listed as garbage beforehand, a fork
takes one in memory, and the table follows at the next refill or checkpoint. An unlink does not wait either.

PostgreSQL leaves runs to the kernel's read-ahead. The library's detector saw all backends' reads mixed, and was off. Each backend now runs its own, and its hints
and `smgr_prefetch` stage blocks at their servers. Fetching them into the agent would also hide a hit's round trip, but another backend may have the page by then, which would be a second copy.

Milliseconds for the first 0.4.0 tree and for this one, three runs each in turn on four cores of a busy machine. Storage RAM held everything, so this shows no gain from read-ahead. The
second row also has the WAL on the volume.

| | `COPY` | first scan | index | scan | bitmap scan | `VACUUM` | 50 tables made and dropped |
|---|---|---|---|---|---|---|---|
| before | 1,156-1,311 | 503-786 | 551-632 | 126-156 | 177-213 | 2,318-2,701 | 2,736-3,082 |
| after | 681-769 | 779-967 | 512-582 | 133-164 | 188-204 | 2,400-2,727 | 740-1,016 |

The first scan got slower. It logs every page for its hint bits, and that WAL now goes to the volume too, which is the likely cause.

## Wrong guesses, and what is left

- We took spinning for most of the loss. Stopping it gave half as much again at 200 clients, and left two thirds of the cores idle at 64.
- Lanes share the library's connections and its one poller, so a page costs half as much again with six as with one. Lanes that own connections need a poller each in the library. That is the next step.
- Holding an eviction's letter until its read has left cannot help: the library holds notices for 6 ms anyway. The notice then travels ahead of the next request on its link, which a lone client pays for.
- Not built: reading straight into `shared_buffers`, which saves one copy of six and rules out [cancelling](postgresql-waits.md); and writing a dirty victim with `Placement::Evict`, which
  sends its bytes once, but makes a read of it wait for the write.

The goal is missed: 0.9, 1.5, 1.1, 0.8 and 2.0 of the disk's speed at 1, 8, 64, 200 and 1,000 clients, from afd467e9. The three rounds that were to time the final tree are void, as
the hypervisor withheld 250 core-seconds, as many as the run used. In a less disturbed run, 64 clients that scanned ranges read 129,000 pages a second.
[The record of 0.4.0](figures-of-0.4.0.md#postgresql) has the other set-ups.
