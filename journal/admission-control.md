# Admission control

## The problem

Queues were bounded by count: 1,024 writes on each link, and 512 for each shard, with `Busy` past that. With 48 nodes 4,096 deep, the rate fell to 46%,
and each block was sent five times. A quiet volume's p99 rose 15 to 35 times beside a bulk load. And a long queue looked like a sick disk.

The roofline is the rate of shallow queues, with 16 KiB sent for each write.

## The design (e137e67e)

A lane gives credit to each flow, and keeps no queue. [The manual](../docs/load.md) has the rules. The lane counts what is open at each tick, so a RAM hit pays one store of a time,
and no request or reply grew. A node's tick no longer walks its waiters: at 4,096 deep the nodes used 4.5 cores, against 7.9.

| option | why it lost |
|---|---|
| A fair queue of writes in the server | It holds the bytes, and settles, challenges and a block's line would all have to look into it. Not built. |
| Credit in each reply, or a token for each write | Calm traffic pays for the first. The second ends batching, and a frozen node keeps its tokens. Not built. |
| The server also bounds each node's link | It cannot see a queue in the network, and would hear of one through that queue. So the node keeps a window. |
| At least one write for each flow | 250 nodes on 8 lanes would queue seconds at a slow disk. So flows can take turns. |
| The first wait seen counts as the unloaded one | Four lanes took each other's queues for it, and queued 1.3 s. |
| Never draining | With slow syncs the unloaded wait was never learned, and deep queues ended fewer writes than shallow ones: 357 against 484. |
| A window that grows by the age of its line | 625 writes still timed out in the test of [449](bugs/449-a-deep-queue-times-out.md). By the line's length, 180 did. |

## Wrong guesses

- **449 was not only unfairness.** A busy link with no frames never renewed, so its window never moved. It now renews while calls wait, and none times out.
- **Not every open write is load.** Those for a frozen mirror used up their flows' credit, and stopped the lane's other shards. A slow witness passed for a queue, and a lane
  fell to one write at a time. Both now get credit besides, and a write is timed only until its disks have it.
- **A lane that had not met the quiet volume** kept a long queue at the shared disk. Lanes now tell each other.
- **The last writes of a draining queue** have few beside them and long waits. Only one that began after the queue had gone counts as unloaded.

## Results

A quiet 32-core EPYC, tmpfs, three servers, with other loads on its other cores. The old code ran once, and the new three times. Writes were still timed to their commit, with a factor of 3.

| | before | after |
|---|--:|--:|
| 48 nodes 4,096 deep, random blocks: writes/s | 10,800 | 61,100 to 64,000 |
| a server's growth then, with two lanes | 198 MiB | 86 to 91 |
| in order, beside a quiet volume: 64 deep | 117,800 | 59,200 to 61,100 |
| the same, 4,096 deep | 54,200 | 57,000 to 60,200 |
| the quiet volume's p99 of writes then | 1,376 ms | 16 to 19 |
| a twelfth of Larkspur: all CPU for a read, three runs each | 183 to 191 µs | 187 to 191 |
| its mean miss | 115 to 133 µs | 130 to 133 |

**A quiet neighbour halves a bulk load's rate.** The factor on the unloaded wait sets that trade. Each server has one core here, and the quiet volume makes 10,000 calls a second.

| factor | p99 of reads, times its calm value | of writes | bulk writes/s | p99 of reads beside a deep scan |
|---|--:|--:|--:|--:|
| no credit | 15 to 30 | 14 to 39 | 43,000 to 57,000 | 6 to 22 |
| 3 | 6 to 8 | 4 to 5 | 27,000 to 30,000 | 10 to 11 |
| 2 | 3.4 to 5 | 2.5 to 3 | 14,000 to 17,000 | 9 to 10 |
| 1.4, whose calm p99 was half as long again | 2 to 2.3 | 1.1 to 1.7 | 17,000 to 20,000 | 2.9 to 3.5 |

Under 3 the bulk load gets less than its equal share, so 3 stayed. It is 4 now that the witness is left out, which gave 8 and 3.4 times at 34,000 a second, in one run on a busy host.

## A neighbour's comfort costs no call

48 nodes queued 4,096 writes each for a cluster on one core. Alone they ended 12,000 a second, and none failed. Beside a quiet volume they were held to 7,000, and 45,000 timed out.
So the short queue is given up once calls have waited for 10 s, or the lines would take 20 s at the present rate. The first rule alone came 10 s late, and the second alone would settle too near the timeout.
Light links' turns end then too, as they took another 30% of that rate. The quiet volume keeps its equal share, but its writes then wait about 230 ms, and not 35.

## Left open

- Credit shortens only the disk's queue. [Light links go first](bugs/721-light-links-first.md) at the processor. A deep stream of RAM hits is not rationed at all. [Neighbours](neighbours.md) has what came later.
- With a factor of 1.4 the scan ran no slower, so credit hardly holds a scan whose waits are the processor's.
- A queue that is longer than the timeout still fails calls.

## When a timeout makes the cluster degraded

A server cannot see that a caller has given up, so under overload `status` said healthy while calls failed. Nodes now tell it how many calls have timed out.

At first every call counted that was allowed over 50 ms. Then one caller with a timeout of 100 ms kept a sound cluster degraded, and `status --wait` failed in a rolling restart.
Two fault rigs met that. Their tests were right, so the limit became 500 ms, at which the health model calls a link late. Counting only calls of 5 s would have hidden a database whose calls all fail after 2 s.
