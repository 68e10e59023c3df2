# A relay for a node that is cut from a server

## Problem

A node that could not reach a primary complained, and the lead moved to the mirror. Each patch of that left another case:
readers and crossed cuts ([423](bugs/423-one-node-cut-from-a-server.md)), a last copy ([425](bugs/425-some-connections-stall.md)), `ok-to-stop` ([439](bugs/439-a-partner-that-a-node-cannot-reach.md))
and drains ([443](bugs/443-a-cut-stalls-a-drain.md)). The trouble belongs to one path, and the remedy changed the map for everybody.

## Design (22028eaf)

The node connects through another server, which copies bytes. TLS runs from end to end, so sessions, recalls and fences rest on the node's own connection as before.
Shunning, the hand-over on a complaint and the move that a leaver made are deleted.

**Probe first.** Hanging up after 500 ms of silence would hide a node's frames whenever a server is slow. So the node opens a connection that carries 9 KiB each way and says no hello.
The server answers only if the lane has just run. The hello is then said on that very connection, since a network may stall some flows and not others.
Once a relay's probe is back, the direct way gets 250 ms more. Otherwise a server that has only just restarted would be reached through a relay now and then.

**What a relay can prove.** Nothing.

| it may | and then |
|---|---|
| hold bytes for any time | Leases count from the asking, and a write that has a rival is challenged. That needed no new rule, only a test with a frozen relay. |
| end the node's side | The node hides its frames, which is always safe. |
| refuse, or call the node a copy | A probe's failure is never reported to the node's rules. |
| end the server's side | Two rules took an end for the node's own. A clone's hello would end the sessions of an original that still reads, and a standby would find a living engine's volume vacant. |

So the server takes the end of a relayed connection for silence (`RelayedCloseIsSilence`). The simulator shows the stale read and the vacancy without that. A return to the direct way would then wait out a lease,
so the node says `Parting` first, and its writes wait under 250 ms.

**The floor** for a silent cut is one lease, 1.25 s: the server must not admit the new hello while the old connection's process may still read.

## Figures

In the simulator, with 8 timings each, the longest call took 0.77 to 0.80 s where the node's hang-up gets through, and up to 1.32 s where it does not. That covers silent, one-way, refused and large-packet cuts.

On real processes, 4 servers and 3 nodes in network namespaces shared three cores of a busy host, in a debug build. Each node kept 32 calls open, a tenth of them writes.

| fault | calls/s before | from 3 to 8 s after | longest call | errors | changes of the map |
|---|--:|--:|--:|--:|--:|
| the server is killed | 6,819; 6,635 | 7,752; 7,419 | 0.10 s | 0 | 16 |
| one node is cut from it | 5,699; 6,882 | 6,280; 5,640 | 1.35 s | 0 | 0 |
| the same, large packets only | 5,578 | 5,117 | 1.38 s | 0 | 0 |
| all nodes are cut from it | 5,639 | 5,204 | 1.37 s | 0 | 0 |

That is 81% and 76% of the rate with the server killed, and 67% and 69% in the last two rows, against a goal of 80%. The calm rates vary by a fifth, and on shared cores a killed server frees its CPU and half the mirroring.
It has not been measured with cores for each process. A calm cluster gains no thread and no message between nodes and servers. Each connection of a tool carries 18 KiB more.

## Wrong guesses

- **That no complaint was needed any more.** A deaf server with no node connected kept its shards for good: nobody could vote against it. So a node that finds no way for 1.5 s tells the partners,
  and the leader takes that as evidence against a primary. At first it counted against mirrors too, and threw out a good second copy.
- **That tools could try relays freely.** An audit of 750 servers on a loaded host missed two, probably because each slow dial started three more. Now a process has 48 at most.

## Options that lost, on paper

| option | why |
|---|---|
| The mirror passes calls on | Sessions, recalls and the fence would each need a new proof. |
| The tunnel shares the node's connection with the relay | It would go through a lane, and block that node's other calls behind it. |
| A close proves nothing on any connection | Every reset would cost a lease. |
| Coordinators relay | It would help a cluster of two whose partners are cut too, but puts a node's traffic on the witness's link. |

## Left

A node waits if no server that it reaches can reach the primary, unless most nodes share its trouble. A path that is slow or lossy, but never silent for 500 ms, is not left.

## What 100,000 seeds left

Four seeds of this plan fail at c82bc969, with no wrong answer. The causes are from their traces, and no fix has tested them.

- 9000001290, 9000003331 and 9000006883 end with copies in the directory that nobody holds. A resting node dies behind a socket that hears nothing, and the simulator has no keepalive to end its session.
- 9000004490 is not healthy within 30 s. A resync and then the drain of a suspect disk run at 100 blocks a second, and moves still commit at 27 s.

The simulator now has keepalives (e224ef2a), which ends the first kind. The last seed passes too, but only because its timings have moved.

In 9000001048 a call waited for 5.4 s. Every node reached a primary through its mirror, which froze. They found other relays for the lane that had calls, but their idle connections to another lane stayed stalled.
A node's lag was its worst at any lane, so the primary seemed to serve nobody, and had to wait 3 s for its verdict. The lane that asks now counts by itself too.
