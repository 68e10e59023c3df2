# Faults on separate machines

On one machine a kill keeps unsynced writes, all clocks agree, and no link or disk is narrow. These runs remove those
comforts. They followed only `docs/operations.md` and `docs/chaos.md`. No run lost a write, gave a stale read, held a
second copy or gave a caller an error. Two broke the 5 s limit, both through something slow rather than dead. Both causes are fixed,
and [0.1.0](#the-last-run-of-010) and [0.2.0](#020) passed.

## Set-up

Thirteen virtual machines, about 2 ms of round trip apart: 6 servers (2 cores, `--ram 16MiB`), 3 coordinators (1 core),
3 database nodes (4 cores), and an observer that served the reference clock and ran `tests/promises`. Their traffic ran
through tunnels on their own cores, so the rates say little about onecopy. Each run had a new 256 MiB volume.

A power cut killed a machine's processes without closing their connections, and dropped its unsynced cached writes. It
kept direct writes and tore no block. Since servers use direct I/O, this tests the coordinators' syncs and every
recovery path, but **not a server's `fdatasync`**. That rests on the store's own power tests.

## Runs

| run | commit | fence | each node's load | operations | copies | `chaos check` |
|---|---|---|---|--:|--:|---|
| A | 38cf62d | timed | 8 callers, at most 4,000/s | 7,039,563 | 5,209,051 | passed |
| B | 44b4eb3, before its rebase | timed | 64 callers, no limit | 9,389,505 | 7,092,240 | P6 broken: narrow network |
| C | 1f0dbfe | timed | 16 callers, no limit | 6,695,631 | 5,479,448 | P6 broken: crawling disk |
| D, as B | b8a6d21 | fast | 64 callers, no limit | 10,644,969 | 7,073,136 | passed |

In B the servers' machines were 96% busy, at about 27,000 storage reads and 8,000 writes a second. Every run ended with a
clean audit. `tests/promises` ran beside B, C and D and found nothing wrong in 2.8 million calls. It had ended before the
network was narrowed, and in C it judged only values and copies.

Seconds until service resumed, the worst where there were several:

| run | fault | reads | writes |
|---|---|--:|--:|
| A | power cut of one server, 5 in turn | 0.76 | 1.26 |
| A, C | power cut of all 12 machines, 3 times, from the restart | 2.29 | 2.37 |
| A | a server cut off: alone, with a node, with a coordinator, from servers | 0.78 | 1.37 |
| A | a server cut off from the nodes | 1.02 | 2.18 |
| A | a server that cannot send; one that cannot hear | 0.77; 1.03 | 1.24; 1.85 |
| A | 8 wall clocks set an hour ahead or a day behind, then back | 0.08 | 0.06 |
| A | a freeze while those clocks were wrong | 0.77 | 1.32 |
| B; D | a primary frozen for 60 s | 0.78; 0.77 | 1.29; 0.81 |
| B; D | a primary cut off for 60 s | 0.79; 0.74 | 1.25; 0.79 |
| B; D | every server capped at 100 Mbit/s, longest wait | | 0.56; 0.55 |
| B; D | an empty disk refilled under that cap, longest wait | | **5.05**; 0.74 |
| C | one disk capped at 10 operations a second | 0.05 | **8.92** |
| C | a server's machine destroyed and replaced | 0.64 | 1.34 |
| C | the coordinators' leader destroyed and replaced | 0.04 | 0.12 |
| C | a server cut off with the coordinators' leader | 1.11 | 1.22 |

## What was found

**A resync choked its receiver, which then threw out healthy servers.** Five partners refilled one server through a
100 Mbit/s link. Once its first shards were in sync, it took six of them from two healthy primaries, whose heartbeats
were evidently queued behind the other shards' bytes. One write waited 5.05 s. The cap alone had thrown nobody out. After
e75047f, which slows a resync while heartbeats queue, run D repeated the same faults: no false failover, and a refill in
21 s instead of 16. `chaos check` reported only the wait; the false failovers showed in `status` and the logs.

**A crawling disk was not taken for a hung one.** At 10 operations a second it stayed in service for 9 s, while
writes to its shards waited. Its server then reported a hung disk twice more within 9 s. The limit of 2.5 s counted
the time without any progress, not the age of a write. It is fixed: in the last run the same cap cost a wait of 2.61 s.

**On one machine: a lone survivor set back by under a second served old data** and called itself healthy. Since 7982993 the
same steps end in a refusal. `docs/guarantees.md` states the window that remains.

## The last run of 0.1.0

Commit 5d333aa ran on the same set-up for 7 minutes, with encrypted traffic and 16 callers a node with no limit. The
servers' machines were over 90% busy when sampled. One node's machine lost a quarter of its time to its host, and did half
the work of the others. `chaos check` passed on 5,617,692 operations and 4,569,321 copies, from all 16 server processes.
No caller got an error, and both audits were clean. Each fault of a server cost exactly its 16 shards' failovers, so none
was false.

| fault | reads | writes |
|---|--:|--:|
| power cut of one server; of one with a coordinator, the worse | 0.66 | 0.77 |
| a server cut off, alone or with a node, the worse | 0.84 | 1.33 |
| 8 wall clocks set an hour ahead or a day behind, then back | 0.06 | 0.15 |
| a server killed, and restarted with its clock a day before its certificate was made | 0.06 | 0.12 |
| a primary frozen for 60 s | 0.77 | 0.86 |
| one disk capped at 10 operations a second | 0.06 | 2.61 |
| a server's machine destroyed and replaced | 0.65 | 0.71 |
| power cut of all 12 machines, from the restart | 2.88 | 3.07 |
| a coordinator moved by `add-coordinator --replaces` | 0.05 | 0.13 |

The power cut with a coordinator came after that move, so the newcomer was needed for the majority, and both victims
restarted from the old cluster file. `tests/promises` ran beside all up to the replaced machine, with nothing excused:
1,206,004 calls, no failure, and a longest wait of 2.61 s. It made another 175,283 through the power cut of all, with no
failure.

On one machine, `PROMISES_ROUNDS=3` passed on the same commit, at the first try:

| test | calls | faults | resumed, median | worst | failed calls |
|---|--:|--:|--:|--:|---|
| faults | 10,857,567 | 66 | 0.86 | 1.60 | 12, all excused |
| upkeep | 1,406,247 | 15 | 0.22 | 1.43 | none |

**Following the manual as an operator found one silent loss, just before.** With every coordinator started on an empty
directory, servers refused to serve the new map but obeyed its deletions. A trial volume took the id of a real one, and
deleting it erased that. A server now refuses to start on such a map, which `coordinators_that_lost_the_map_erase_nothing`
checks. `docs/guarantees.md` states the case that remains.

## 0.2.0

Commit e45a1b8 ran on three such clusters side by side, three times each, with 3 cores for a node's machine. Traffic was
encrypted, and each node had 16 or 64 callers with no limit, which kept the busiest servers' machines at 100%. The 63 faults
included every kind above except the restart with a wrong clock.

| check | examined | found |
|---|--:|---|
| `chaos check` | 33,389,630 operations, 26,672,842 copies | a fault in the checker itself, below; 36 errors, all excused on a node that was hit |
| `tests/promises` | 11,992,261 calls, half of them on one block; 1,375 audits | nothing, and no failed call |
| `bench`, as a flood beside them | 7,817,978 accesses | no wrong answer or error |

| fault | reads | writes |
|---|--:|--:|
| power cut of one server: alone, silent, three times in 10 s, with the coordinators' leader | 0.81 | 0.91 |
| power cut of all 12 machines, twice, from the restart | 3.25 | 3.37 |
| a server cut off in 7 ways, two of them one-way | 1.02 | 1.25 |
| a primary frozen for 60 s; cut off for 60 s; the same with a node | 0.80; 0.76; 0.69 | 0.85; 0.79; 1.40 |
| a node frozen, cut off or without power, for the other nodes | 0.11 | 1.27 |
| all coordinators frozen, or without power | 0.07 | 0.17 |
| 8 wall clocks set an hour ahead or a day behind, then back; a freeze meanwhile | 0.07; 0.80 | 0.24; 0.86 |
| one disk at 10 operations a second; at 1 MiB/s; all at 300 operations | 0.06; 0.05; 0.09 | 2.64; 1.28; 0.57 |
| a freeze or power cut with round trips of 40 or 100 ms | 1.06 | 1.57 |
| 2% of packets lost, with a power cut; 5% lost | 0.65; 1.47 | 0.90; 1.63 |
| all servers at 100 Mbit/s, with an empty disk refilled or a freeze in a flood | 0.79 | 1.07 |
| a server's machine destroyed and replaced; the coordinators' leader's | 0.69; 0.11 | 0.74; 0.13 |
| all servers, then all coordinators, restarted in turn by SIGTERM | 0.07 | 0.15 |
| a server added, one drained, a coordinator moved; a power cut during the drain | 0.09; 0.73 | 0.22; 1.08 |
| one server loses 20% of what it sends | 2.89 | 3.51 |
| one server at 20 Mbit/s; at 5; at 1 | 0.48; 1.58; 1.95 | 1.28; **4.93**; **4.67** |

**One server on a very bad link comes close to the limit.** At 5 Mbit/s it was dropped, caught up, took its shards back
and choked again, about every 6 s for the whole minute. Three times in 75 s it dropped a healthy partner instead. Losing 20% of its
packets made it come and go too. Nothing makes a server wait longer after each such return, so a longer run may well pass 5 s.
That is not fixed. At 20 Mbit/s nobody was dropped.

**Other false failovers needed 5% of all packets lost:** 2 shards in 20 s, and 4 in a trial of 8d5d37e, each healed in about a second.
There were none at 2%, on long round trips, under a flood, or with all links or all disks slow.

**The checker took a dead node for one that still listened.** It reported 37 old copies in a cut-off server's RAM, though no read
was stale. A node had lost power 76 s before, so it never logged that it refused that server's term, and only local runs record
their kills. A run of just those two faults gave 54 more. Since 3c8077b such a node counts until its log ends, and both records pass.

**A flood waits behind itself.** With 4,096 requests in flight at each of three nodes, `bench` waited up to 4.5 s with no
fault, and 5.2 s with a freeze and a power cut. With 1,024 on the narrow network and a freeze, it waited 7.6 s. The recorded nodes
beside it never waited over 1.07 s, so the failover was prompt, but the 5 s limit does not cover an overloaded node's own queue.

## Not shown

Each fault ran once or a few times. The load was closed-loop, and no server shed a population for overload, even in the floods. Clock
rates were not skewed, only wall clocks.
