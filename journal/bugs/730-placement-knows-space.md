# 730, 731: placement knows space

## The problem

Placement counted shards and nothing else. With three disks 70% full, mirroring a dead server's shards again filled the other two, and 3,871 of 4,000 overwrites failed.
With disks of 200, 600, 600 and 600 MiB, writes failed at 40% of all space, and `status` had been healthy until then.

The roofline is plain. Unlike disks can all reach 100% if no domain is larger than the rest together. N like domains can make up for one while they are under (N − 1) / N of the ceiling.

## Where the reports live

The design is 63f4303e. The others were judged on paper.

| option | verdict |
|---|---|
| In the map's list of servers | Each change sends the whole list to 1,000 watchers, rewrites every `map.known`, and makes an operator's order stale. |
| A standing, `Crowded`, as suspect disks had | It says nothing of what is on its way, so 80 moves that start at once all pass. It is deleted. |
| In the log, but told to nobody | A new leader would know everything. But other programs' files would write to the log, and the format would grow. |
| **In the leader's memory** | Logs hold results, so only the leader plans. A report costs no entry. A server sends one when something has changed by 1 part in 256, once a second at most. |

The price is a new leader that knows nothing. So a server that has shards and has not reported takes none and gives none. One without shards counts as the median disk, which keeps
`add-server --replaces` exact before the newcomer runs. `restore` plans without reports, and the first ones call off what does not fit.

A report lists the blocks of each shard. With only a total, a half-made copy counts twice, once as used and once as on its way.

## What "full" means

A file system's own percentage would stop all healing on a laptop that is 95% full with 50 GB free. So a store's capacity is its file plus the free space.
Shares cannot go by that figure, since on a shared file system it differs from one report to the next. They go by the file system's size, and a second kind of move takes shards off any disk over 80%.
Moves of the first kind stop at 75%, so the two cannot undo each other. A test of 200 random histories checks that the moves end.

## Measured

Real processes, each disk a tmpfs, one run each. "Full" is the file system's figure, which includes the store's reserve. There were 200 overwrites a second.

| a server dies | fullest disk afterwards | failed writes | all mirrored again | foretold by `no-spare-room` |
|---|--:|--:|---|---|
| 3 disks, 70% full | 91% | 0 | no | yes |
| 3 disks, 85% | 91% | 0 | no | yes |
| 6 disks, 70% | 83% | 0 | yes | rightly silent |
| 6 disks, 85% | 91% | 0 | no | yes |
| 3 servers on one file system, 94% full, mostly of other files | 96% | 0 | yes | rightly silent |
| the same, 74% full of their own blocks | 97% | 0 | yes | silent |

The last row shows a limit: servers that share a file system each count all its free space.

The four unlike disks took writes until 97% of all space was used, after three warnings.

From 3 servers to 48 and back to 6, with 256 shards, 2 GiB and 30,000 calls a second, on 32 idle cores. Three runs, with no failed call or wrong answer. Spreads are against the mean.

| | took | data | leads | reads | longest call |
|---|---|---|---|---|---|
| to 48 | 5.9 to 6.1 s | 0.87 to 1.24 | 0.94 to 1.12 | 0.81 to 1.42 | 52, 68, 87 ms |
| to 6 | 3.4 to 4.0 s | 0.98 to 1.03 | 0.98 to 1.01 | 0.96 to 1.05 | 59, 74, 81 ms |

On three crowded cores, with 3 GiB, the longest calls on the way to 48 were 0.55, 1.3 and 1.6 s.

The reads at 48 miss the goal of 1.2. The three busiest were always the first three servers, and the next was at 1.2. The likely cause is that the largest shards finish their first move last,
and so are the ones that stay. With 2 GiB a shard has 64 stripes, and shards differ by 12%; that falls with the root of the data. Two runs that were to confirm it with more stripes did not finish on the crowded cores.

Leaders used to be evened out by turning single shards round, which left 5 to 7 at a mean of 6. They now pass along chains, and differ by one.

## The planner's cost

`cargo test --profile quick -p onecopy-map-rules --test moves timings -- --ignored --nocapture`, one run on a busy machine, at 750 servers and 6,000 shards:

| | moves | ms |
|---|--:|--:|
| nothing to do | 0 | 6.5 |
| a new server | 15 | 17 |
| half the disks are twice as large | 22 | 17 |
| a twentieth of the servers is lost | 608 | 23 |
| the same, with no room | 0 | 12 |

Each move for balance looks at every shard, so the third row would take over a second if it ran to its end. A run is bounded instead, and the next follows in half a second.
The forecast for `status` takes 7 to 15 ms. A new partner costs heartbeats, so up to 4% of imbalance is accepted to avoid one: after a lost domain, servers have 7.6 to 8.8 on average.

## Mistakes

- Shares first went by the file system's whole size. A disk of 52 MiB was then given shards for the 20 MiB that it keeps free (6edcc37c).
- The planner at first also ran on a cluster of like disks as it formed, and handed shards over in one with lopsided domains. The first placement now stands until there is a reason.
- `volume list` first took two looks 250 ms apart. Servers now keep the last second's counts, so it takes one.
- A new leader first announced its reign and then forgot the reports, while other threads took in the answers. A server reports only news, so one whose answer came in between stayed unknown: it took no shard, and its own got no mirror.
  With the leader and one of five servers killed together on crowded cores, 61 shards kept one copy for all of 45 s, beside a disk that was 36% full. The leader now forgets first.
  The race is rare: a short form of that run stuck in 1 of 30 tries before, and in none of 30 after.

## Left open

- Only the lowest tier is planned for. A flash cache's file system must simply be large enough.
- A quota does not show in the free space. Such a disk takes no shard once it is full, and nothing warns before.
- A server that returns with a smaller, empty disk is resynced until that is 99% full, unless other disks have room for its shards.
- A move that is called off keeps what it had copied until its shard has two copies again.

## Evenness, with more data

With the 2 GiB spread over sixteen times as many stripes, one run from 3 servers to 48 gave data 0.92 to 1.06 of the mean, and reads 0.89 to 1.17. Back at 6, both were within 2%.
No call failed, and the longest took 164 ms. So the earlier miss came from shards with few stripes. The run's time ended before its closing read of every block.
