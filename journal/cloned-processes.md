# Two processes in one name

## The problem

A server is known by its id and its credential, and both are files. Copy them, start the copy, and two processes
are server 0. Each new process looked like a restart to the partners and to the map, so each took the shards from the other.

I ran it on 0.2.0, with the partner down and the data on tmpfs. Each of the 16 shards went through 1,920 terms a second,
and reached term 1,048,575 in about ten minutes. `tests/identity` has the directories that this left.

A machine that is cloned with its memory is worse: both processes have the same incarnation, and nothing that either says
tells them apart. A database node has the same trouble with its id.

## What tells two processes from one that restarted

Only this: the earlier one answers a question that was asked after the later one appeared. A process closes a connection
before it dials again, so an answer on the old connection proves that there are two. That holds for a memory clone too,
and it can never accuse a process that merely redials. A dead process's connection is reset, or stays silent.

| Option | Why not |
|---|---|
| The newest process wins, by a number in the map | A copy then always evicts a healthy original. Each start would also send the list of servers to every watcher |
| The server's address is its identity | A copy may have the same file. A server may be given a new address |
| Only the partners judge | A server that is alone has none, and a copy with the highest id is never dialled |
| A lease on the name, which a restart waits out | Every quick restart would wait |
| Each hello echoes the last thing heard, and a stale echo is a copy | An idle original and its copy echo the same, and whichever dials first wins |
| **The leading coordinator challenges the holder** | Chosen. A server needs the coordinators to start anyway, and nothing new is stored |

The leader lets one connection for each server watch the map and propose. A quick restart finds that connection closed,
and waits for nothing. After a power cut the challenge draws a reset from the restarted host. Only a frozen or vanished holder costs 750 ms.

I measured this in network namespaces on one machine, with two servers and the data on tmpfs. The clone had the same
cluster file and the same IP address, and only the original could be reached there.

| | 0.2.0 | now |
|---|--:|--:|
| a killed server listens again after | 29 to 80 ms | 26 to 37 ms |
| the same after its host vanished with no reset | 30 to 32 ms | 37 to 41 ms |
| entries that the partner saw change in 5 s beside the clone | 44,312 | 0 |

Two more checks cover an original that the coordinators cannot hear. A starting server dials its own address and the map's,
and exits if it finds itself. And a partner keeps a link that speaks. A partner's refusal is never fatal: with two judges,
each could dismiss a different process.

## Which one stays

My first rule was that the holder stays. Then a copy starts while the original is frozen, the original wakes and is
dismissed, and what is left listens where no node dials. "The later one stays" fails the same way. So `Run::displaces` goes by evidence:

1. A process that is alone on a shard stays. It has the only current disk.
2. A later one that a node has reached stays. The server has moved.
3. A later one at the map's address stays if no node has reached the earlier, and that is elsewhere or was never dialled.
4. Otherwise the earlier stays.

That was still wrong for a frozen original with no partner and no writes. The copy's disk was as good, so it opened a
term, the floor rose past the original's disk, and the choice was between a process that nobody could reach and one that was behind.
Now a restarted lone member leads only once somebody has dialled it or its partner is linked. Until then it has nobody to serve.

A copy of the lowest id dials its partners, is brought in sync, and was then handed shards that no node could use. The nodes
complained, the partner took them back, and handed them over again. Now a primary that hears nodes hands nothing back to a partner that has none.

## Nodes

A server holds a hello in the name of a connected node, and calls the roll on the old connection. If that stays silent
it waits a lease, since a hello ends the node's sessions and the original may only be cut off. My first version then let any hello in, and
the test of late dials failed: an old dial had closed the connection of a node that was only paused. Such a dial now ends nothing.

The copy is refused, and does not take a fresh id. A fresh id would be right for the cache, but the program above it has
identities too, such as SQLite's lock holder or an engine's attachment, and only an error stops it from using them twice.

If a snapshot is resumed twice at once, each copy may get to different servers first, and both would be refused. So a
refusal is final only for a node that has no connection to a server with a lower id.

## A snapshot that outlives its original

Nobody answers then, so the copy is let in.

- A lone primary would go on in its old term, and give out its versions again. It now stops when a node, a partner or the
  floor shows a write of that term which it never ordered. With a mirror, it was deposed long before.
- A node would use its write numbers again. A first attempt is therefore never looked up in the receipts.

## What is left

- A copy of a node answers from its frames until its lease ends or its wall clock jumps, which is one lease at most. No other process can tell it anything sooner.
- A copy that starts while the original is down is an old disk, and is treated as one.

## In the simulator

The state machines cannot be cloned: they own an arena and a pool. But a run is a function of its seed. So the plan runs
the same seed twice, and moves a server from the second run onto a spare machine in the first.

## Fine points in 0.4.0

The manual gives the outline, and leaves these to the code.

- Rule 52: The leading coordinator lets one process of each server watch the map and propose. When another asks, the holder has 750 ms to answer, and if it does, one of the two exits. One that is alone on a shard stays. Otherwise the earlier stays, unless nodes have reached the later, or only the later may be at the map's address. No follower passes a proposal on, so a server that cannot hear the leader has the lead moved. A server keeps a partner's link while that speaks. A restarted lone member leads only once it has been dialled or its partner is linked, and a primary hands nothing back to a partner that none of its nodes has reached. A primary stops serving if its term is known to have reached a write that it never ordered.
- Rule 53: A hello in the name of a connected node waits for a roll call on that connection. An answer makes the dialler a copy, which closes unless it is connected to a server with a lower id. Silence for a lease lets it in.
