# Lanes in a server's rules

## The problem

A server was one thread, so two servers topped out at 190,000 to 370,000 reads a second whatever their cores. Tuning had
given a tenth. The rules lean on one ordered stream for each pair of processes: a recall follows its grant, a copy
follows the write before it, and a lease follows the roster that it covers. More threads had to keep all of that.

## What a lane is

| option | for | against |
|---|---|---|
| One machine under a lock, with threads for sockets and ciphers | no rule changes | every request crosses threads twice, and the machine stays the limit |
| Lanes for the data, and one heartbeat for each pair of processes | the fewest messages | see below |
| **A whole `Server` for each lane, with its own links** | each shard keeps one stream, so no proof changes | more heartbeats and renewals |
| A link for each shard | no table to learn | 16 links where two one-lane servers have one |

Only the third was built. The others were turned down by reading.

**Why not one heartbeat for each pair of processes.** A heartbeat is not only a sign of life:

- It carries the entry that later messages rest on, and `Yielded` must come after the last write. On another connection it can overtake
  them, so each would need a position to wait for.
- A lease is the mirror's promise not to take over, and only the lane that has the shard can give it or act on it. A shared
  heartbeat would gather from all lanes and scatter to all, ten times a second for each partner.
- It would go on while a lane hangs. The process would need a watchdog that speaks for that lane, and the watchdog's
  word would be a new ground for a lease.

A lane's own heartbeat stops when the lane does, and the old rules do the rest. In the simulator a write to a paused lane
waits no longer than one to a frozen server, give or take a heartbeat.

## What it costs

`onecopy-sim scale --nodes 12 --servers S --lanes L`, idle. The nodes still hold frames, so their renewals and the answers are counted.

| servers | lanes | a server's links with partners | messages a second from a server | from a node |
|--:|--:|--:|--:|--:|
| 2 | 1 | 1 | 43 | 4 |
| 2 | 2 | 2 | 88 | 8 |
| 2 | 4 | 4 | 181 | 17 |
| 2 | 8 | 8 | 365 | 35 |
| 12 | 1 | 8 | 181 | 28 |
| 12 | 8 | 8 | 265 | 100 |
| 36 | 1 | 8 | 173 | 80 |
| 36 | 2 | 8 | 183 | 97 |
| 36 | 4 | 8 | 194 | 104 |
| 36 | 8 | 8 | 203 | 115 |
| 36 | 16 | 16 | 284 | 119 |

A link costs about 19 messages a second each way. We expected links to grow with the square of the lanes, and they do not
grow at all in a large cluster. A server has 16 shards, so 16 links at most. And shards are dealt in the order of their partners, so the
two that a pair of servers lead for each other share a link. Renewals do grow: a node with a full cache renews with every lane that leads.
Floors are reported by each lane, which made 295 calls to the coordinators in 5 s under load against 52, at 36 servers with 8 lanes.

## Which lane has a shard

| option | why not |
|---|---|
| In the map | Clusters from 0.2.0 have none, and changing the threads would need the coordinators |
| By the shard's number | The busiest lane leads 2.0 to 2.5 times its share, at 8 lanes and 4 to 36 servers |
| Dealt as shards arrive | The table changes under its readers: lanes share it, and replies must redirect |
| **Dealt at the start, and by number for any shard that comes later** | |

The chosen table is immutable and total. Every thread has a copy, and a leftover or a former holder's blocks have a lane without anyone
deciding. The price is that a server which joins empty has the uneven second row until its next start.

The first plan sent the table with the welcome. But a caller's first dial goes to lane 0, and if that hung, a new node could reach no other lane.
So a hello carries a digest of the table that the caller assumes, and the accepting thread corrects it. That is one more handshake at
first contact with a server that has several lanes, and none with one lane or after a restart with the same table.

## What a lane cannot see alone

With 8 lanes and 8 partners, a lane has one partner. Going through the rules with that in mind found these. Each has a guard, and a scenario that breaks without it.

| rule | what went wrong with lanes that know nothing of each other |
|--:|---|
| 14 | "Misses several partners" is never true of such a lane, so a deaf server won shards |
| 18 | A lone primary's only partner is the dead one, so it had no witness but the coordinators |
| 18 | After a restart with other lanes, the reminder came to a lane that did not have the shard, and an old disk led |
| 20 | A lane with no work stayed on a hung disk, and began its own 2.5 s at its first write: over 5 s in all |
| 30 | A copy of a server took the link of one lane that hung, and became a mirror beside the original |
| 51 | Failed reads that were spread over the lanes started no rereading, and a lane that had finished cleared the note for all |

Reports are state, not events: the newest replaces the last, nobody is woken, and one that is 250 ms old is ignored. So a hung lane needs no queue, and its
last words cannot keep the others deaf or hung. A lane reports only what it sees itself, or two would keep each other's verdict alive.
Only witnesses need messages, since a commit waits for them.

Two things stay with the lane on purpose. A hung lane takes no other out of service, as they may hold last copies, and each shard that is dropped costs a resync.
And a lane drops a deleted volume's blocks only from its own shards. Otherwise one that had yet to hear of the deletion would answer with zeros.

## In the simulator

Every seed draws 1 to 4 lanes for each run of each server, from dice of its own, so `--one-lane` still gives the run that the seed had before.
Two seeds failed, and neither for a rule of the lanes:

- 2156: a repair kept the bytes that it replaced, and the check counted them as a last copy. Repairs now free them at once.
- 2000002416: the model showed a clock's jump to a paused lane only when that woke, and the ledger took its RAM for readable meanwhile.
  A lane checks the clock before each event, so no read could have seen it. The model now shows it at once, as it does to a process.

## Lanes in 0.4.0

While the load is light, one thread runs up to 16 lanes and the others rest. A lane takes its own thread back as soon as its requests wait over 2 µs
on average for the other lanes. So one caller keeps one core of a server busy.

Reads go first. While they fill a lane's core, each step of a write waits for a free moment, or 2 ms at most, and such steps are done in batches.
If another busy thread shares that core, the coordinators hear of the writes only every 5 ms. A lane that serves no reads delays nothing.

Without `threads`, a server runs 1, 2, 3, 4 or 8 lanes, which are the numbers that spread its 8 partners' shards evenly. It takes the most that these allow:

| limit | |
|---|---|
| its share of the cores | The cores that its affinity and CPU quota allow, divided by the file's servers with the same host. On a loopback address half are left to the database nodes. |
| 256 lanes in the cluster | Every node has a connection and a lease with every lane. So 36 servers get 4 each at most, and over 128 servers one. |
| 4 MiB of `ram`, and 1,024 open files, for each lane | A server with several `threads` does not start if its open files leave a lane room for under 32 nodes. With one it starts, and logs how many fit. |

So `up` on 32 cores gives 2 servers 8 lanes each, 3 servers 4, and 36 servers one. Lanes past the eighth only mirror until a partner fails.
Set `threads` if a server shares its host with a database, or with servers under other names.

`ram` is the whole server's. It moves between the lanes by the shards that they lead, and a full lane borrows what another leaves vacant.

## Fine points in 0.4.0

The manual gives the outline, and leaves these to the code.

- Rule 62: A server's **table** gives every shard a lane, and is fixed for the incarnation. The shards that it should lead when it starts are dealt round, and so are the others that it stores. One that arrives later goes by its number, which is less even until the next start. A hello names a lane and the table that the caller goes by. If that is not the server's, the process answers with its own, and the caller replaces all its links with that server. A lane has one link with each lane of a partner that has one of its shards.

| Rule | From the reports |
|--:|---|
| 11 | The first lane that runs asks the coordinators for the lease of every lane's shards. |
| 14, 20 | A server hears as many nodes as the lane that hears most, until the last of those has been silent for 600 ms. All lanes probe their nodes when one has a dispute |
| 20 | A disk that hangs or is slow for one lane does so for all. Any lane's commits are progress for all |
| 16 | The lanes that are copying share the pace of a resync equally |
| 17 | A hand-back waits until every lane of the mirror has caught up |
| 27 | A server says that it has returned only while all its lanes run |
| 30 | It has been dialled if any lane has |
| 50 | Each lane counts its own failed reads, and tries its blocks while another's fail |
