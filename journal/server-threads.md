# The process around a server's lanes

The rules of a lane are in [server-lanes.md](server-lanes.md). This is about the threads: who accepts, who answers tools, and what
happens when one thread stops.

## A front thread, or jobs for lane 0

| option | for | against |
|---|---|---|
| lane 0 also accepts, and serves tools | one lane stays one thread | handshakes of 0.1 ms delay its hits; if it hangs, nobody can dial the other lanes or ask why |
| a port for each lane | no hand-over | the cluster file, the map and firewalls all assume one address |
| `SO_REUSEPORT` | the same | the kernel picks the lane before the hello names it |
| **a front that sleeps** | all lanes are alike, and the watcher is none of the watched | a hop for each map update and each query |

Under load the front is 0.04% of the process's profile. A connection moves with its cipher state after its hello.

Nobody waits for another thread. Letters go through bounded queues, a report is swapped in without a lock, and the pool of RAM
is only ever tried. A hung lane gets no letters, and its map updates are merged, which they allow. We first meant the front
to wait for the lanes' answers to a query, as that is far less code. But it would then stand still just when a lane hangs and
partners dial again. So a tool's link is deferred, and its next query waits in the socket.

Our first plan for a hung lane was a silent server. That is wrong when its siblings serve on: `status` would call their shards
unavailable. Now the front fills in that lane's last figures, without its shards, and tools treat those as they treat a silent server's.

## What the tests found

- 3,900 unfinished frames grew the server by 196 to 295 MiB after the split, against 170 to 175 before. We blamed the second
  malloc arena, but with one it was still 197. Doubled buffers that were shrunk later left holes. A buffer that never outgrows its frame gave 154 to 165.
- With a copy log for each lane, a check passed though one lane's file had been deleted. Each file now names how many there are.
- The hello of a server that should not dial could change the table that a lane had for it.
- Tests switch guards off for one thread, and counted one thread's allocations. The first failed once lanes had threads of their
  own. The second would have passed without counting anything.

## The default

A lane for each core does not pay. Each lane polls, so 16 lanes and 4 nodes on 12 busy cores did 194,000 reads a second,
where 8 lanes did 429,000. Hence the share of the cores, and half of them on loopback. Five to seven lanes leave the busiest with two of
eight shards, as four do, so they are skipped. At first the limit on open files capped the cores and not the lanes, and so halved the
default. Only the CPU column of a measurement showed it.

## What lanes gain

`onecopy-compare goal one-server` and `two-servers` at 46ba68e, on 32 quiet Zen 3 cores. Medians and ranges of three runs of 2 s.

| | thousands of reads/s | server cores | server µs/read | |
|---|--:|--:|--:|---|
| one server, 8 lanes | 620 (562 to 664) | 7.9 | 12.3 | 94% of evictions shipped |
| one lane | 121 (109 to 126) | 1.0 | 8.3 | 75% shipped |
| memcached, 8 threads | 327 (294 to 352) | 6.8 | | its 24 callers' cores were full |
| 2 servers and 12 nodes, 8 lanes each by default | 728 (652 to 737) | 16.0 | 21.3 | 69.5% hits |
| the same, 0.2.0 | 172 (138 to 187) | 2.0 | | 67.4% hits |

So two servers do 4.2 times as much, and one does 1.9 times memcached. A million hits is missed, and so is 70% of eight single lanes, at 64%.
On a busy Zen 5, three lanes did 496,000 and one 215,000.

A profile of four lanes shows no shared lock of ours. The kernel has 58%, of which sending is 29 and receiving 17, and `memmove` 17%.
The checksum and the three look-ups take 2.5% each. Sending straight from RAM [gains nothing](ram-hits.md). Why a hit costs more in
eight lanes than in one is not settled. The 32 cores may be hyperthreads, which only the run with eight lanes fills. And in a closed
loop the queue gathers at the busiest lane, so the others batch less.

With one lane the front cost nothing that we could see: 186 and 222 thousand reads a second, against 194 and 211 just before the split. But 0.2.0
did 262 to 282 in those runs, on the busy Zen 5.

A lane that was stopped for 4 s at 100,000 reads a second delayed no call by more than 0.9 s, with no error and no wrong answer.

## How long a lane polls

With eight lanes in each of two servers, a lone caller's hit took 93 µs at p50 on a Zen 3, where 0.2.0 took 33. Nobody had timed that with the default threads.
Each lane got a sixteenth of the requests, so the gap outlasted its 500 µs of polling, and it slept. A lane now polls for `poll` times the number of lanes.
Three runs in turn on a busy Zen 5, development builds:

| | p50, µs | p99 | servers' cores |
|---|--:|--:|--:|
| 500 µs (855f6a6) | 55 to 69 | 168 to 199 | 5.9 to 6.8 |
| **times the lanes** (0e5e782) | 29 to 30 | 79 to 81 | 16 |

The wait is the product's number, so we pay the cores. Letting one lane serve all shards while the load is light would save both, and is not built.
