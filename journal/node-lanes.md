# Lanes in a node

## The problem

A client was one machine under one lock. Sixteen queues did 0.44 of what one did, and 64 blocking threads took 22 cores for 107,000 reads a
second, as all of them polled. But each node of the peak has one busy thread, and must not pay for a cure.

Figures marked "slow" are from 32 quiet cores of a Zen 3, with two servers of 8 lanes on tmpfs, by the `waits` example.

## Which shards a lane has

| option | for | against |
|---|---|---|
| One machine, with the system calls outside its lock | no rule changes | every miss still meets every other, twice |
| Shards dealt round by number | simple | each lane dials every server: 16 times the connections, and a batch falls into 16 packets |
| A lane for each connection, and shards follow their primary | always the fewest connections | a failover would move waiting calls and frames between locks |
| **The shards that some server lanes should lead, fixed at the start** | no more connections while shards are at home | more after a failover or a move |

Only the last was built. A node then has no more lanes than the servers have together, which loses little: one lane of a node keeps up with about one
of a server. A small cluster's servers are asked for their lanes at `connect`, by a hello that none admits.

The plan was to put a node's shares in the hello, the roster and the fence. None needs them. Only one lane ever speaks of a shard, so its word is the
node's, and the roster of 1,000 nodes does not grow. A hello only has to name its lane, so that it ends no other's sessions.

**What that missed.** An existing test dialled in a node's name with the highest dial number, which now meant another lane, and was let in. That was a real
hole. A lane dials its mirror only after a failover, so a copy of the node could get there first, and tell the new primary that the node had moved
on. Hence the roll call for a sibling's dial. A second test failed once under load, and by reading the cause was that a node's own hello counted as a rival of its
writes. It no longer does.

## One cache

Fixed parts would not hold any N blocks, and one policy under a lock would have every miss meet every other, and evict in another lane. So each lane has
its own index and its part of both queues, and a lane that wants another's victim overdraws and leaves the eviction to that lane.

Hits in 400,000 reads of a Zipf-like load, in 16 lanes, where one lane has the 1,000 hottest blocks:

| frames | one pool | equal age of each lane's oldest frame | **the policy's own search, passed between lanes** | evictions passed on |
|--:|--:|--:|--:|--:|
| 256 | 186,715 | 138,797 | 185,707 | 27,102 |
| 1,024 | 231,765 | 189,214 | 231,101 | 12,821 |
| 8,192 | 294,064 | 293,365 | 293,661 | 1,240 |

Equal ages were the first guess. They turn the policy into plain CLOCK: a lane that only misses cycles quickly, looks young, and strips the hot lane. Less
slack made it worse. The choice of queue has to go by the whole cache's probation, and ages may be compared only within a queue.

All lanes take buffers from one arena. With one each, the memory of frames that had moved to another lane would have stayed resident.

## Who drives a lane

Both were built. A thread for each lane is in commit 613d73e, as `Driver::Threads`. Slow host, one run each:

| load | callers drive | a thread for each lane |
|---|---|---|
| one blocking caller | 30 µs at the median, on 1 core | 87 µs, on 5.3 |
| 4 blocking | 68k/s on 4.0 | 81k on 11.9 |
| 64 blocking | 191k on 11.9 | 193k on 11.9 |
| one queue of 32 | 141k on 1.0 | 430k on 9.6 |
| 16 queues | 643k on 16.1 | 625k on 24.1 |
| 16 async | 176k on 16.0 | 122k on 10.2 |

Threads win only where one queue may have ten cores. So callers drive.

All lanes' sockets are in one epoll set. A set for each would cost a lone caller a second system call for every reply. The thread that finds sockets ready
offers their lanes to the other waiters, and serves those that nobody takes.

**A crowd sleeps.** Once more wait than half the cores, a caller takes one turn and parks, and one polls. With none, two or four polling, 64 threads took 61 to 63 µs a
miss all the same. On a busy Zen 5, 44% of their profile was the kernel's waking and switching back in, and no function of ours had 2%. That is the price of one
sleep for each miss in a virtual machine. Parking sooner cost 16 threads much: 91k/s against 159k.

An engine's eviction used to wait for its lane, and 64 threads took 105 µs a miss. It now leaves a copy if the lane is taken, and they take 59 to 65.

## What it came to

Slow host, the range of three runs, beside the same build with `lanes = 1`:

| load | by default | one lane |
|---|---|---|
| one queue of 32 | 66k to 97k/s | 91k to 111k |
| 16 queues | 641k to 657k/s, on 16 cores | 93k to 102k, on 7 |
| 64 blocking threads | 198k to 245k/s, at 53 to 60 µs of CPU | 39k to 48k, at 52 to 61 |
| one blocking caller, median | 67 to 68 µs | 63 to 67 |
| the same over 36 servers, median and p99 | 78 to 91, and 186 to 232 | 68 to 77, and 176 to 191 |
| a hit in the pool | 57 to 72 ns | |

On a busy Zen 5 with 12 cores and two one-lane servers, before and after lanes, three runs each, with data of 8 times the cache:

| load | before | after |
|---|---|---|
| NBD, random reads at depth 16, one connection | 83k to 99k/s | 72k to 88k |
| four connections | 94k to 102k | 210k to 270k |
| SQLite, look-ups from one thread | 44k to 60k/s | 47k to 66k |
| four threads | 72k to 82k | 126k to 139k |

Three aims were missed.

- **One busy thread does pay.** It has no more connections, but is up to a quarter slower in 16 lanes than in one. An earlier run on that host showed no loss with
  two servers, and a tenth with 36. The cause was not found. The guess is cold memory, as each lane has its own buffers for receiving and sending, so the next
  thing to try is one set for each thread.
- **40 µs of CPU for a blocking miss** is met only on the Zen 5, and barely: 34 to 42 while busy. With no crowd rule, so that all 64 poll, the slow host took the
  same 56 to 61 µs and did 350k to 381k/s, on 21 cores in place of 13. The rule stayed, as it leaves those cores to the database. It may be set too low.
- **A p99 of 100 µs over 36 idle servers.** It is about 200 with one lane too, while the servers take 4.8 cores together. So it probably lies in waking a server. Nothing was tried there.

## Checks

The simulator runs 1 to 4 lanes in each node, with shares that ignore the servers' lanes, since safety must not rest on them. Shuttle explores the
hand-over of jobs, the passing of the sockets, the earliest deadline, the room, pins, leases and free lists. It takes every access as sequentially
consistent, so it says nothing of weaker orderings. Miri needs a nightly compiler, which was not at hand, so the pool's tests were run under Valgrind.

Neither would have found the one race that real processes did. The handles saw a resize before the block's lane, whose request then carried an
old revision of the volumes, and a server that was behind refused it. A lane now catches up before it takes a call in.
