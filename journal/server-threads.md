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

