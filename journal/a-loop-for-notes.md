# A loop for notes

## The problem

The [leaderless witness](leaderless-witness.md) took Raft off a write's path, but not its cost. At the peak, coordinators and link threads still took 7.1 µs for each read,
a write's p50 was 14 ms, and 414,000 reads a second were served. A note cost each coordinator 55 to 116 µs. It went from a link's `select!` to the writer's thread and back,
every flush woke Raft's thread, and each answer crossed a link's thread in the server.

## The roofline

A note is six small messages and three flushes. Taking 8 µs for a message and its wake-up over loopback, and 2 for a flush on tmpfs, that is 54 µs in all, and 10 at each coordinator.
With a note for each of 50,000 writes, it is 2.7 cores, or 5.4 µs for each read. So only fewer notes get far under the old figure, which had itself come from a saturated coordinator.
A million writes a second need 10 cores at each coordinator with a note each, and 3 with a note every 2.5 ms from each of 750 servers.

## The design

- Notes that writes wait for have a connection of their own. A coordinator's lane reads all that has come, flushes on its own thread, and answers each server in one send.
- The server's lane that sends a note reads the answer. The socket moves to the poller of the last lane to send, so a stopped lane holds up no other.
- Leases stay on the map's link, wait for no disk, and wake no lane.
- A flush is a direct write, a sync and one `statx`. It had checked every file of the directory, under a lock that a snapshot holds through its syncs. A snapshot is now also encoded under a shared lock.

| option | verdict |
|---|---|
| One connection, with the flush on its thread | Not built. Leases and failovers would stand still with a slow disk. |
| A connection for each lane | Not built. Nothing would gather, and 750 servers of 16 lanes exceed a coordinator's places. |
| One lane reads all answers | Not built. It is a hop for the others, and stops them when it stops. |
| Only the quickest majority gets a busy server's notes | Built in e5547032, and taken out in 70224499. See below. |
| Rounds of up to 2 ms while many servers write | Built in 96bfa7d8, and cut to 0.5 ms in 70224499. See below. |

## Measured

`onecopy-compare goal peak` on 32 idle cores, as medians and ranges of three runs in turn. The variants always ran in this order, so a drift within a round would favour the later ones.

| | k reads/s | mean miss, µs | write p50, ms | coordinators and link threads, µs a read |
|---|--:|--:|--:|--:|
| before | 414 | 1,912 (1,880 to 2,197) | 14.2 | 7.1 |
| the loop, the quickest majority, and rounds of up to 0.5 ms | 451 | 1,745 (1,593 to 1,750) | 5.5 | 3.0 |
| that with rounds not paced | 452 | 1,706 (1,644 to 1,858) | 5.4 | 3.8 |
| **that with notes to all** | 456 | 1,397 (1,396 to 1,529) | 4.9 | 3.0 |
| that with rounds of 2 ms, and notes held for 3 | 449 | 1,182 (1,117 to 1,206) | 6.2 | 2.0 |

**Asking only a majority was a wrong guess.** It should have saved a third of the messages, and saved nothing here. Why the waits were worse with it was not found.
It also makes a write wait for the slower of two given disks, which the simulator's `a_function_that_panics_holds_up_nobody` noticed.

**Long rounds win only where cores are short.** With 36 generated servers and 50,000 writes a second on tmpfs, rounds of 2 ms took 0.21 of a core at each coordinator, and a write waited 3.0 ms at the median.
Rounds of 0.5 ms, with notes to all, took 0.45 and 1.2 ms. A real cluster has those cores to spare, so rounds stay short, and a lane holds its own notes while its core is shared.

The rest are single runs of debug builds, on four cores of a busy machine.

| | before | after |
|---|--:|--:|
| one note to a majority's answer, on tmpfs, µs | 263 | 120 |
| bytes on all disks for a lone write, over its size. The stores are 10 of that | 34 | 11.7 |
| of 64 writes at once under slow syncs, those that end after one sync | mostly 1 | 62 |
| an idle coordinator of two servers, % of a core. 0.3.0 takes 1.1 | 1.6 | 1.6 |

The second row is the direct write's alone, and the third that of a wait for a sixteenth of a slow flush before each round.

| goal | figure |
|---|---|
| 750 servers, a million writes a second | Carried on 3.0 cores at each coordinator, with a median of 81 to 100 ms and a p99 of 151 to 182, in three runs on the 32 cores. |
| no call over 250 ms while one coordinator is killed, frozen or slow | 47, 58 and 112 ms, by `goal coordinator --rate 10000` on the busy machine |
| a change of the set holds calls for 2 s at most | 0.36 s at most, in 20 changes from three to five and straight back, under updates of one block. Nothing here was aimed at it, and the earlier 2.4 s was not reproduced. |
| a write's p50 within twice 317d1f6's | **Missed** while a pair still waited for the seal: 2.3 to 3.0 ms against 0.8 to 1.0, in three runs on a busy disk. |

The million was measured with the quickest majority, and with notes held for 1 ms. Each thread of the generator then had to send for 50 servers every millisecond, which by the roofline it cannot.
So those waits are probably its own backlog. Notes are now held for 5 ms, and **the present code has not been measured at that size.**

## Left

- That measurement, and the time for which a snapshot of 6,000 shards holds notes.
- Syncs of 700 ms at all coordinators, with their leader and a server lost together, give a failover of 5.2 s. At 450 ms it takes 3.7. Under steady writes and syncs of 1.6 s it took 6.4 s, against 8.3 before. Beside a link of 800 ms it took 10 s, against 12.
  Each is an election and several commits or flushes in a row, so the manual now says once what the coordinators need.
- The simulator runs the gathering of notes, but not a coordinator's rounds or the second connection. No test silences that connection alone.
