# One pacer

## The problem

Five kinds of background work had five paces: 64 MiB/s for resyncs and checks, another 64 for rereading, 4 blocks a tick for the scrub, 512 for warming, and a window of copies for each shard.
None knew the disk. At 1.7 TB a crash meant seven hours of `degraded`, and a slow disk got more than it could do.

The roofline is the disk's idle rate. The goal was half of it, with callers' p99 within twice its calm value.

## The design (e4cd80e3)

A task says what it has left, and takes a step when it gets a turn. Turns are given at ticks and deadlines, so a request lost one check and gained none.

- **A window, not a rate.** Flash is busy all the time with one read open, and can do a hundred. So utilization does not show what is idle, and the wait does. The window grows until the wait has.
- **Each disk sets its own.** A newcomer sizes the window of copies, and tells each sender its share.
- **Lanes measure the calm wait together,** once a second by the clock. Otherwise each would take the others' load for calm.
- **`resync_rate` is only a limit now,** with no default.
- **A reread keeps its place.** What it has read counts only with the note of an orderly stop, since a crash [looks like a smeared copy](bugs/110-smeared-backup.md). After a crash it goes once round from that place.

| option | why it lost |
|---|---|
| A rate of (1 − utilization) × the meter's rate | On paper. It gives flash under any steady load nothing but the floor. |
| Each sender follows its copies' round trip | On paper. Senders share no clock, so they would raise each other's calm wait without end. |
| A floor in bytes a second | On paper. One that suits flash saturates a hard disk, which then looks sick. |
| Keep within 1.5 times the round's best mean wait (e4cd80e3, until 9dc6e640) | On a noisy disk one good moment held it at the floor for the round. A refill ran at 32 to 39 MB/s, under the old pace. A share of a *long* calm wait, a floor of 16 copies and shorter rounds gave 209. They were timed together, on a busy machine. |
| Halve it when any read has waited 50 ms (until e5123129) | With 2% of reads that slow, a simulated disk stayed near the floor. It now goes by the health model's meter of the queue. |
| One fading meter across changes of size (until e5123129) | It lagged, and overshot to twice the calm wait. |
| A floor of 2 copies a link (until e78cb224) | Drains were three times slower on a host that was short of CPU. The higher floor was not timed by itself. |

## Measured

[The manual](../docs/background.md#figures) has the table. Every run, as MB/s and the p99 of reads and of writes in µs:

| | 1 | 2 | 3 |
|---|---|---|---|
| disk, idle reads and writes | 585, 667 | 844, 901 | 740, 1,034 |
| calm | 410, 3,354 | 339, 2,685 | 392, 3,210 |
| rereading | 751: 613, 4,008 | 844: 437, 3,437 | 843: 660, 3,956 |
| refilling | 437: 1,003, 5,029 | 471: 2,372, 8,207 | 398: 985, 5,135 |
| tmpfs, calm | 404, 583 | 497, 804 | 973, 1,616 |
| rereading | 3,652: 789, 2,175 | 3,360: 1,122, 2,631 | 3,551: 784, 2,292 |
| refilling | 573: 652, 18,352 | 589: 682, 13,892 | 553: 676, 18,893 |

## Left

- **A refill misses the goal for p99.** On the disk, both servers shared one device, so the newcomer's writes slowed the sender's reads, which no window sees.
  On tmpfs the likely cause is copies that wait in the socket for the newcomer's core, ahead of the writes of shards that are already in sync. Only the link's limit of 25 ms bounds that queue.
- Warming and checks were not timed on an idle machine.

## A refill's p99, again

Two changes, in turn on one idle machine. Both servers share a disk, with 2 GiB.

| a link's queue is held to | copies may add, of a long calm wait | MB/s | reads' p99, times calm | writes' |
|---|--:|--:|--:|--:|
| 25 ms | 1.0 | 355, 467 | 2.2, 2.5 | 2.1, 2.3 |
| a quarter of a copy's round trip (74731611) | 1.0 | 340 | 2.3 | 1.7 |
| a tenth | 1.0 | 444 | 2.8 | 2.4 |
| **a quarter** | **0.4** | 318 | 1.6 | 1.4 |

So on a disk it is the device's queue that callers feel, and the link's rule does nothing there. That rule is for a newcomer whose core is the limit.
On tmpfs and a busy host, one run each, it took writes' p99 from 18 to 10 ms at the same 310 MB/s, which is still ten times the calm one.

There are so few runs because the benchmark hung on tmpfs, and used up the time: it waited to see a reread that had already ended (mended in bb5f006d).
