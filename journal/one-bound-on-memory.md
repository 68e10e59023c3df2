# One bound on a server's memory

**Problem.** The manual allowed 64 MiB for each lane, and [300 nodes took 96](bugs/1203-a-crowd-passes-the-bound-on-memory.md). A cgroup also counts the sockets' buffers, of which the manual said nothing.

## Where it went

`heaptrack` followed one server through that load, and `ss` read the kernel's counts. The heap's peak was 55 MB, and the process had grown by far more.

| what | at the peak | what could make it grow |
|---|--:|---|
| holes in the heap | about 40 MiB, by difference | each aligned buffer that is freed |
| outboxes to partners | 7.5 MiB | a round's writes left in one send, and a round grows with the crowd |
| buffers of blocks | 6 MiB | one write for each flow and shard passed any credit, and each shard could hold 512 more |
| the index | 5.6 MiB | blocks |
| outboxes to nodes | 3.3 MiB | 128 MiB for each credential, and there may be any number of those |
| receipts | 3 MiB | writers times shards |
| the last arrivals of writes | 1.3 MiB | 650 KiB for each shard, which is 55 MiB for a lane that leads 85 |
| the kernel | 3 MiB | 320 KiB unsent for each connection, and a receive buffer that grows to 6 MiB or more |

**The wrong guess** was the connections' buffers and TLS. An idle link held no buffer already, and nodes that keep up leave little in one.

## Each step

The highest peak of three servers under the case's load. Each row adds to those above it. One run each, in a debug build on a crowded host.

| change | MiB, of 196 |
|---|--:|
| none | 226 |
| A lane's callers share 4 MiB before they are slowed, and its sockets 8 MiB. A node that is behind gets `Busy` for a read that ends | 209 |
| A lane's limits on open and held writes and on arrivals. The store keeps 2,048 spare buffers, not 256 | 211 |
| Aligned buffers come from a pool, and the store keeps 256 again. Waiting bytes get a buffer of their own size. A server sends at 480 KiB | 185, and 197 on busier cores |
| Writes that wait for no disk count towards the 1,024, and get credit for 512. Spare outboxes come to 2 MiB, not 4 | **185** |

The third row gained nothing here, as this load does not reach those limits. A crowd that answers no challenge does.

glibc 2.36 wants 16 KiB free for an aligned buffer of 12, so it cannot use the place of one that was freed. Receipts and other small, lasting things settle in the gaps, and keep them from joining.
Keeping more spares did not end that. Each commit also takes new buffers for the journal's pages.

Worse crowds, of connections that only send, at a lane with 16 MiB of `ram` and 16 shards. The figures are the process's peak and the sockets' highest sample, in MiB.

| they | 320 in the clear, of 80 allowed | 1,000 encrypted, of 208 |
|---|--:|--:|
| write 32 blocks each at once | 43 + 11 | 75 + 32 |
| do so and answer no challenge | 45 + 4 | 84 + 36 |
| ask for 1,024 blocks each, read none, and go on to write | 54 + 22 | 95 + 52 |

Those are from before the last step. In five runs after it, the last row came to 53 to 54 + 21 to 22, and 81 to 118 + 48 to 53.
An idle encrypted node costs 9 KiB, of which 5 are an estimate for its socket.

## Hits

One node reads blocks from RAM and evicts them, 64 at a time. The two builds ran in turn, as debug builds on a host so busy that this shows only that nothing large has changed.

| | reads a second | µs of the servers' CPU for each |
|---|--:|--:|
| before | 27,500, 31,000, 34,700 | 26.7, 26.1, 24.2 |
| after | 27,600, 34,800, 30,200 | 26.4, 24.6, 27.0 |

One at a time, the rates were 2,100 to 4,500 before and 2,000 to 4,400 after. A busy connection now costs four calls a second that hold its window.

## What lost

| option | why |
|---|---|
| One figure for any number of nodes | A connection needs about three blocks in the kernel, and as many in the process. For 4,096 that is 750 MiB a lane, which every small server would have to have. |
| jemalloc or mimalloc | Their size classes would end the holes too. But they would change what every allocation costs, for the sake of one size. Not tried. |
| A fixed `SO_SNDBUF` | It also caps what is on its way. The low-water mark bounds only what waits, and `MSG_EOR` keeps later sends from filling its last packet up to 64 KiB. |
| A fixed `SO_RCVBUF` for every node | A usual host allows 416 KiB, which would slow a few nodes on a long way. Up to 16 connections are held by their window instead. |
| Stop reading a node while its reads wait for flash | Its renewals would wait behind them. |
| A lock that a host's starting servers take in turn | Containers share no file, and a frozen server would keep the others from starting. Each looks at `MemAvailable` again for every 16 MiB that it takes. Two that start together may both refuse. |

The budget is a loop's own now, so the counters that lanes shared are gone, with the limit on long frames and the calls of `malloc_trim`.

## Costs

- Beside 128 others, a node sent only about two blocks in a round trip to each lane, until lanes [lent room by need](bugs/1271-idle-nodes-narrow-a-far-writers-window.md).
- A lane of many shards forgets writes sooner, so a node that has not heard from it for some ten thousand writes is challenged.
- A server under a limit that covers only its first nodes refuses further ones.

## Left

- Bytes that a cut network has not acknowledged are bounded only by TCP's own window.
- A mirror holds what its primaries have open. That is bounded for each of them, and not for all together.
- An administrator's tools may have 32 MiB of answers waiting each.
