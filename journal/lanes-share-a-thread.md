# One thread for several lanes

## The problem

One caller kept all 16 lanes of two servers polling, and its hit took 34 µs at the median, against 28.7 with `threads = 1` and 0.2.0's 23.5 (`goal one-hit`, a quiet Zen 3).
Each lane saw a request every 500 µs, so its core's caches were cold. [Sleeping](server-threads.md#how-long-a-lane-polls) doubles the median.
The limit is the server with one lane: a core each, and its wait.

## The design

A lane stays whole, with its own sockets and poller, under a lock that nobody else normally wants. A thread that has polled in vain for `poll` hands its lane to a sibling that still polls.
That **carrier** watches all its lanes' epoll sets with one `ppoll`. Nothing changes in the rules or on the wire.

| option | why not |
|---|---|
| Move shards or sockets to one lane | Each shard's one ordered stream would have to move too |
| An epoll set of epoll sets | Every sender would pay for the second wake-up, at any load |
| The lane's own thread sleeps on its sockets meanwhile | Every request would wake it |
| A carrier that also sleeps for all | A stopped thread would then matter to an idle server. Ours gives the lanes back first |

Only the chosen one was built.

## When to share

We first meant to go by utilization. But one caller keeps a carrier 30% busy and never waits, while two lanes at 20% each, in an open loop, must not share.
So each lane counts what its requests have waited for the other lanes, less 2 µs for each, and goes home at 300 µs.

| step | servers' cores under one caller | |
|---|--:|---|
| before | 16 | |
| a back-off of up to 512 ms (37c48eb8) | 5.0 to 5.2 | a quiet Zen 3 |
| a back-off of 32 chances to share (6c8bc9c6) | 3.5, 3.8 | this and the rest on 6 busy Zen 5 cores |
| ticks and heartbeats charge nothing (d9deb39d) | 2.7, 3.7 | |
| nor do evictions (ac622b12) | 2.1, 2.2 | |

We blamed the back-off, and then the ticks. It was mostly evictions: one follows each request by a few microseconds, to another lane, and nobody waits for it.

By itself, in slices of one run on the Zen 3, sharing took the median from 38.7, 39.4 and 35.7 µs to 34.2, 30.0 and 30.8. On a twelfth, where the lanes stay apart, it cost nothing: 69, 64 and 60 against 69, 64 and 57.

A later run had two bad p99s of three on a twelfth: 365, 176 and 268 µs, against 0.3.0's 173, 198 and 197. One suspect was that its lanes still tried to share now and then.
So a lane with over 64 rounds of work for each chance never tries. That change has not been timed on a quiet host, and the cause is not confirmed.

## A carrier that hangs

A hung lane must take no other with it, as those may hold last copies. So the carrier locks one lane at a time, and none while it polls. A resting thread takes its lane back after three missed ticks.
If the carrier is stuck in that very lane, the thread runs the carrier's lane instead. The other lanes lose 100 ms at most.
