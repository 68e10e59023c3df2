# Gatherers

## The problem

Every server's notes crossed every coordinator's link: 41 packets a second for each idle server, and 3.2 to 4.5 for each write. At 750 servers that is 30,000 a second before any write.
[Pacing](bugs/1204-late-notes-multiplied.md) made a full link slow instead of fatal, but 150 servers on 2,400 packets a second still had calls of 19 s and three new leaders.

A cost that is wholly flat cannot be had. If the coordinators alone are to expose two old disks, they must hear something of every commit. So their bytes still grow, and only their packets need not.

## Options

| option | verdict |
|---|---|
| Witnesses dealt over the servers | Flat, but servers that are set back together would be served, where today they are refused |
| More groups of coordinators | Recovery, epochs and restores multiply. Separate clusters give the same with no code |
| Batching at a fixed rate | At 3.3 writes a second a server has nothing to batch |
| Gossip | In the model, a lease without positions serves old blocks |
| **Bundles, by groups cut from the sorted list** | Chosen. A domain may have one server or 500, so a group is no domain |

A trial with fixed gatherers, plain TCP and no fallback came first. These are its single runs, with 48 servers, 480 reads a second, and a limit on each coordinator's packets.

| packets/s | writes/s | 0.5.0: a write's median | paced | and gathered |
|--:|--:|---|---|---|
| no limit | 158 | 0.8 ms | 0.8 ms | 1.0 ms |
| 2,160 | 158 | 904 ms | 110 ms | 1.1 ms |
| 2,160 | 960 | 3.8 s | 1.4 s | 1.9 ms |
| 1,200 | 158 | 20 s | 2.4 s | 1.3 ms |

With five gatherers, its leader had 2,157, 2,142 and 2,080 packets a second for 12, 48 and 150 servers at 3,000 writes a second. But a fixed gap of 5 ms between bundles added 4 ms to each write.

A model of the witness held with a gatherer that only carries. It broke when one answered for the coordinators, kept an answer for later, or put its own time on a note.

## How a gatherer is kept from forging

| option | verdict |
|---|---|
| Trust it, as a partner was | One stolen key would speak for 32 servers' shards |
| Sign each note and answer | Tens of microseconds each, for three answers to every note |
| A MAC, with a key from the server's own link | A server that is cut off gets no key from a coordinator that restarts. Replays and revocations would need code of their own |
| **TLS from end to end, inside the bundles** | Chosen. Relays do the same, and identity, revocation, order and versions come with it. A note is sealed once for each coordinator, and a new way takes two more round trips |

So a gatherer cannot even read a note, and the rule that it never answers, keeps, dates or merges one needs no guard.

## Only as much as the coordinators need

The gap between a gatherer's bundles is the number of groups over 3,000 a second: 0.7 ms for two groups, and 8 ms for the 24 of 750 servers. A note that comes after the gap leaves at once.
So the packets for writes are the same in any cluster, and no second level of gatherers was built.

That made gathering cheap enough to begin above 40 servers, where the design had 48. Larkspur's 36 stay direct, and the 48 of 1204's script are gathered.

## The ways

In version 7 a partner is one more gatherer. That replaces two detours: the partner's own lease, passed on in its heartbeats, and its relay of notes. In the model the first served old blocks to a pair that was restored with its memory.
Their code stays until servers of version 6 need not be met. The price is that a cut primary's writes wait about 300 ms once, and that a partner can no longer bring back a lease which its primary has given up.

## Wrong guesses

- **That a server may keep every way that it has tried.** When the coordinators' links are full, no way works. Each server then sent its notes on all of them, and 150 servers failed 303 calls. Now it rests on its first way between rounds.
- **That the servers' own pace would suit bundles.** It learns of a queue from two late answers, and by then a gatherer had sent hundreds. In the simulator, calls took 2.2 s on links that carry the same load in time with two bundles under way.
- **That 250 ms of silence is always the way's fault.** Behind a queue a server asks less often, so the last round trip counts twice.
- **That heartbeats could stay as they were.** With 150 idle servers they were most of a coordinator's 1,420 packets a second. An answered note now stands for one.

## Measured

Single runs of `quick` builds, with 1204's script. The rows without gatherers are that bug's.

| servers | packets/s | without: longest call, new leaders | with |
|--:|--:|---|---|
| 48, on four busy cores | 1,200 | 3.6 s; one in 2 of 13 runs | 0.18 s; none |
| 150, on 32 cores | 2,400 | 19.2 s; 3 | 0.33 s; none |

A debug build of 150 servers fills four cores, and its calls failed there. So `flat` is not among the listed cases.
With 12 servers, the longest call took 0.73 s when a gatherer froze, 0.34 when it was killed, 0.01 when its second was, and 0.77 when both froze with their domain.

## An independent test

Debug builds of six servers in two groups ran under checked load, on five busy cores. The scripted faults had flushes of 2 ms, slow enough for several in flight, and nodes with 0.5.0's library.

| tried | seen |
|---|---|
| A rolling upgrade from 0.5.0, and a finalize | No error, and the longest call took 0.75 s. Notes began to be gathered with the finalize |
| Two coordinators frozen, and then killed | From 0.2 s after that, no write was acknowledged until they returned |
| Two frozen under reads alone | No read was answered a lease later |
| A gatherer frozen 14 times, for 0.1 to 0.6 s | No error; 0.6 s |
| It and all coordinators killed at once, twice | No error; 1.3 s |
| Its credential revoked while it runs | No error; 0.4 s. Neither it nor a revoked member kept a connection |
| `chaos` with gatherers: 12 cuts, stalls, old disks and restarts | Every check held |
| The first 16 faults of `chaos`'s 50 kinds | Every check held but recovery, which an interrupted run leaves unchecked |

No answer was wrong. Reading the code found [1451](bugs/1451-a-flush-outgrew-its-room.md). A primary that is cut from the coordinators alone, and power cuts, were not staged on real processes.

The scenarios that were parted by version are as strict as before. Two are weaker: `hands_back_late` now runs only in version 6, and one form of seed 9000004537 became the expected failure of [1430](bugs/1430-two-relays-in-a-row.md).

These are single runs of a `quick` build on 32 quiet cores, encrypted, on loopback and tmpfs. The packets are the busiest coordinator's, both ways.

| servers | gatherers | packets/s, idle | at 25,000 writes a second | one gatherer's whole process, % of a core |
|--:|--:|--:|--:|--:|
| 150 | none | 6,197 | 64,494 | |
| 150 | 5 | 992 | 6,353 | 59 |
| 144 | 24 | 3,167 | 8,370 | 19 |

The last row has the gatherers of 750 servers. The idle rows give each server 2.7 packets a second, and each gatherer 115. So 750 servers and 250 nodes should come to about 11,000, which was not run.

The same 41 servers then ran on both sides of the threshold, three times in turn, with flushes of 500 µs. Cells are a write's mean in µs.

| writes at once | direct | gathered |
|--:|---|---|
| 1 | 1,894, 1,976, 1,969 | 2,283, 2,331, 2,558 |
| 64 | 4,057, 3,446, 3,353 | 4,255, 4,303, 4,456 |

So gathering adds 0.4 ms to a lone write and 0.9 to a busy one, where the trial's added 4. With 24 groups the gap alone adds 4 ms on average.
On five cores that other programs had filled, one run of 24 groups did far worse than one with none: a third of the writes, and a call of 9.8 s against 1.9. The load there varied, and that was not traced.

Two rounds of the promise check, with groups of two, broke no promise. Four servers of 0.5.0 were upgraded under load, stayed direct, and gathered after `finalize`. No call took over 0.09 s in that step.

## Left

- A gatherer that is slow, but carries a lease in time, passes for a queue. Its group's writes are then slow, and it is kept.
- The simulator has no handshakes in its tunnels.
