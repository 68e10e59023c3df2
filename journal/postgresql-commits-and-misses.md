# Where PostgreSQL's commits and misses spend their time

**Problem.** Read-write pgbench ran at 0.2 to 0.5 of the local disk's speed, as a commit waited 1.5 to 6 ms, and nobody knew for what. Read-only ran at 1 to 1.5, and the goal was 2.

All figures are transactions a second in runs of 2 s, on 32 virtual cores with one disk: 16 for two servers and three coordinators, and 16 for PostgreSQL and pgbench, at scale 20.
Runs of one variant differ by up to a third when they write, and by a tenth when they read. 9a4e5a36 has every variant behind a switch, and d1105976 takes the losers out.

## A commit

Taking one cause away at a time gave the commit's wait, in ms:

| clients | 1 | 8 | 64 |
|---|--:|--:|--:|
| as it is | 1.67 | 3.5 | 4.6 |
| no page is written, as `shared_buffers` holds all | disturbed | 2.2 | 2.8 |
| and no full pages in the WAL | | 2.0 | 2.7 |
| as it is, but with everything on tmpfs | 0.55 | 0.67 | 1.03 |

So all hops together, from the backend through the mirror and the witness and back, take 0.55 ms. The rest is turns at the disk, which five processes flush 3,000 to 5,500 times a second.
On tmpfs it ran at 1,013, 4,122, 8,837 and 7,266 with 1, 8, 64 and 200 clients, beside the local disk's 834, 4,267, 10,253 and 8,426.

**The roofline.** A commit needs two flushes in a row, the data's and the witness's, where the peer needs one. A lone write took 1.3 ms [on such a machine](a-pair-does-not-wait-for-the-seal.md), and the rest of a
transaction takes 0.5. That gives 555 a second, or 0.67. From 64 clients on, each commit holds one of 20 branches' rows while it waits: samples found 13 backends committing and 44 waiting for their rows.
So the speed is 13 over the wait, and matching the disk needs 1.3 ms under full load, while the one disk takes every byte twice.

| change, by itself | 1 | 8 | 64 | verdict |
|---|--:|--:|--:|---|
| before | 454 | 1,201 | 2,448 | |
| **no local flush** for a commit that waits for the volume, or for a page's write | 446 | 1,825 | 3,274 | kept (0fdf88cf) |
| and **one thread that sends**, 15 groups in flight, counted by the lanes | 457, 355 | 1,463, 1,076 | 2,813, 3,063 | kept: no faster, but the WAL's threads take 0.2 cores in place of up to 1.1 |
| the third, with 2 groups in flight | | 1,734 | 2,653 | lost |
| the third, with **a large group ending its last block** | 531 | 1,674 | 3,745 | kept |
| the third, with pages written in bursts of 256 | | 1,552, 2,062 | 2,272, 2,075 | lost: better at 8, worse at 64 |
| bursts of 1,024 | | 2,186 | 3,283 | not kept, as one run shows too little, and it takes half the slots |
| bursts of 256, and 1, 2 or 4 groups | | 1,637, 1,797, 1,981 | 1,433, 2,901, 3,286 | lost |

The second figures of the third row are from a run that the hypervisor disturbed.

A group wrote its full blocks to one shard and its partial block to a spare one, in another. Each server then got one write directly and the other from its partner, too late for the same flush: a lone commit
cost 7.4 flushes, and 4.1 without the spare. The trial ended every group's block, which would keep 8 KiB for a commit of 200 bytes. So only a group of half a block or more does, which at most doubles the log.
A smaller group mostly fits its block, and is one write anyway.

**Releasing rows before the volume answers** is the only way past 13 over the wait. It was not built. If every answer waited for the commits that it had seen, `UPDATE 1` would wait with the row locked, and the chain would be as long.
If it did not, a client could learn of a commit that is then lost with the host.

## WAL that nobody waits for

With `synchronous_commit = local` each commit still made a group, whose flushes held up the local one. Now WAL leaves when it is wanted: by a commit, a standby, a sync, 512 waiting pages or 512 KiB. Otherwise it leaves after the sender's nap.

| clients | 1 | 8 | 64 |
|---|--:|--:|--:|
| the local disk | 839 | 4,311 | 10,230 |
| sent at once | 593, 613 | 2,642, 2,978 | 6,309, 6,982 |
| after 50 ms or 64 pages | 820 | 3,520 | 6,998 |
| **after 100 ms or 512 pages** | 870 | 3,855 | 7,628 |

An [earlier try](postgresql-wal-on-the-volume.md#speed) gathered for 2 ms and gained nothing. That is about one write's time, so the servers never rested.
The cost is that a lost host takes up to 0.1 s more of such commits with it.

## A miss

The system's cache does 8,152, 52,427, 124,063 and 110,997 with 1, 8, 64 and 200 clients, which is 1.9, 2.4, 2.5 and 2.0 times direct I/O. So the goal of 2 lies at or past that roofline at both ends.
At 64 clients a transaction has 1.5 misses. It takes 90 µs of the host's CPU from that cache, 193 from the disk and 210 from the volume. Twice the disk's speed leaves under 20 µs a miss,
and the agent alone takes 35, over half of it in the kernel. In a profile, switching back to a woken backend was 8% of the host and its copies 3.6%. No function of the agent reached 1%.

Each lane had its own queue, so an answer woke every lane that slept, and the one that read it often had to wake its owner. A poller for each lane was the plan, but a backend's letter would then need a hand-off to the lane with its shard.
Instead all lanes share one queue, whichever reads an answer handles it, and only one sleeps on the sockets.

| clients | 8 | 64 | 200 |
|---|--:|--:|--:|
| a queue for each lane | 25,565 | 54,775 | 57,421 |
| **one queue** | 25,208 | 55,748 | 59,142 |
| twice the lanes on duty | 28,998 | 56,705 | 61,300 |
| one lane on duty until there is a backlog of 16 | 29,092 | 60,004 | |
| lanes spin for 100 µs in a crowd | 27,273 | 61,437 | 62,280 |
| reads are sent before notices are made | 29,552 | 65,453 | |
| a lane wakes 16 backends itself | 28,876 | 61,570 | |
| 8 lanes that spin | 23,073 | 62,926 | |
| most of these together, on another host | 25,925 | 53,161 | 54,373 |

Opposite changes gained alike, so that is drift, and none of the variants was kept. One queue stayed because it lets the lanes count the WAL's answers.

## Wrong guesses

- We took the hand-offs in the agent for a large part of both waits. Removing them changed neither.
- The local flush was thought to be in series with the volume's write. It ran beside it, so a lone client gained nothing. It cost others a turn at the disk, and `WALWriteLock`.
- Backends were thought to be held at the gate. `OnecopyWrite` was never among their five commonest waits.

The kept changes were timed together only on a busy machine, whose figures are in [the record of 0.4.0](figures-of-0.4.0.md#postgresql). Read-write gave 0.34, 0.38, 0.82 and 0.69 there, and `local` 1.01, 0.78, 0.92 and 0.72.

Left to try: a disk for each server, which the figures on tmpfs bound; and backends that own their connections, which saves a process switch for each miss, but makes each a node.

## A hundred lost hosts

An independent test ran `lost_hosts` at affab578, as four instances of 25 rounds each on a busy host. None lost an acknowledged commit.
A start took 2.2 s at the median and 2.7 s at most, besides redo and `rebuild`.
