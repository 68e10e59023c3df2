# Who does a node's I/O

## The problem

Waking an idle core takes about 25 µs, which is more than a whole RAM hit. With an I/O thread, a miss
crosses threads twice. But a node cannot leave all I/O to its callers either: it must answer recalls
and renew leases while the application computes or sleeps.

## Options

Both are in the code, behind `Options::driver`, over one engine under one lock.

- **Background.** Callers submit, and one thread sends and receives.
- **Caller** (the default). A caller that waits takes the engine's turns itself. It polls for a
  bounded time. Then, if it is the only one waiting, it sleeps on the sockets; otherwise it parks.

`cargo run --release -p onecopy-client --example waits -- DIR/cluster.toml misses`, against
`up --servers 2 --ram 128MiB` on tmpfs. Every read is a RAM hit and ships an eviction. The machine, a
32-core Xeon VM, had a load of 50 to 85 throughout, so these are noisy: each cell is the median of
three runs, and the spread of p50 is beside it. Times are µs, and CPU is the node's, for one read.

| calls | driver | poll | p50 (spread) | p99 | reads/s | CPU |
|---|---|--:|--:|--:|--:|--:|
| blocking | caller | 50 | 17 (15-18) | 79 | 43,800 | 16 |
| blocking | background | 50 | 20 (19-26) | 136 | 32,100 | 39 |
| blocking | caller | 0 | 42 (20-47) | 144 | 19,900 | 23 |
| blocking | background | 0 | 26 (25-130) | 138 | 23,700 | 25 |
| 4 threads | caller | 50 | 59 (59-70) | 248 | 51,300 | 58 |
| 4 threads | background | 50 | 52 (46-88) | 300 | 39,100 | 67 |
| queue of 32 | caller | 50 | 210 (132-233) | 578 | 123,500 | 5.1 |
| queue of 32 | background | 50 | 241 (221-256) | 546 | 113,000 | 7.8 |

With polling, the caller's own I/O was faster for one blocking thread in every run, at under half
the CPU, since one thread polls instead of two. Without polling the runs disagree. The likely reason
is that a full machine has no idle core to wake, which makes a hop cheap; that was not checked.

## Keeping the background thread out of the way

If the background thread always listens, each reply wakes it, and it races the caller for the lock.
With that one line changed, blocking reads took 23 µs (23-26) and 27 µs of CPU, against 17 and 16.

So the sockets' epoll set is nested in the background thread's, and a caller switches that entry off
while it waits: two `epoll_ctl` calls for a blocking miss. The moment that it leaves, recalls wake the
background thread again. A block lent by an idle node arrives in 54 µs (42-56), and that node uses
0.14% of a core while nobody asks.

A queue's owner is back within microseconds, so it keeps the sockets between calls. The background
thread looks in every millisecond while the node is in use, and takes them if the owner stayed away.

## What went wrong on the way

- **Futures first left all I/O to the background thread**, as they must not block. They took 24, 61
  and 70 µs in the runs where blocking calls took 15, 18 and 17. Now a future takes one turn and asks
  to be run again, until the polling time is up. In three later runs it took 14, 17 and 13 µs, and
  blocking calls 14.
- **A caller woken by the sockets only tried the lock.** If the holder had been preempted, it went
  back to sleep on sockets that were still ready, and so spun without yielding. Four threads without
  polling had a p99 of 5 to 6 ms. Waiting for the lock made that 0.5 ms.
- **The map was trusted for a volume's size.** A write straight after a resize failed as out of range
  in five of six runs of the tests, when node and server had both yet to hear. Such an operation is
  now held until the coordinators have been asked.

## Many threads

Four blocking threads got little more than one did, as each sent its own request under the engine's lock.
[Later](node-cpu.md#many-threads) they came to share their sends.
