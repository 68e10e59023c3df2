# The simulator, and what it found

## Choices

**Our own event loop, not turmoil.** The server and the node are synchronous machines, so a heap of
events and three small traits are all that they need. A seed costs about 8 ms of one core for 12
simulated seconds, which is what makes failures of one in 100,000 reachable.

**Versions as the claimed order, not a search.** Every answer carries a version. The history check
takes that as the claimed linearization and tests it against the bytes and real time, as each call
ends. So a failure stops at the step that caused it, and needs no search. `onecopy chaos` runs an
independent linearizability checker on real histories.

**Copies from events, in true time.** Scanning every frame after every step would dominate the cost.
Two copies can begin to overlap only at an install or a revived lease, so the ledger checks those. A
scan after 2% of steps shows that the events tell the truth.

**Each seed draws its own mix of faults, and aims them.** A storm has about 40% of the kinds, and three
faults in four wait for a proposal, a map change or a resync's write. We did not measure this against
uniform faults. The 3,000 quick seeds and the scenarios ran 97% of the lines in `protocol/src/server`
and `node`. Reading the other 3% showed that no bytes were ever damaged in transit, and adding that
fault found bug 7.

**Guards by search where search is quick.** Of 24 guards tried on up to 1,500 seeds, 20 were missed
by seed 70. `FastFenceHearsAll` (6 seeds), `HandOverEndsSessions` (7) and `FurthestDiskLeads` (7) were
missed rarely, and `ServesOnlyRoster` never, so those have scenarios. That last figure is a warning: an
order that needs a new node, a one-way cut and a takeover within one lease is beyond the random plans.

## Bugs

No seed has shown a lost write, a second copy or a stale read of a volume that exists.

| | how it showed | cause | fix |
|---|---|---|---|
| 1 | About 2% of seeds, such as 51 and 932: calls failed for one server's fault. | A server that could send but not receive suspected its partner and won the map. The partner still heard it, so never competed, and idle nodes gave no evidence either way. | A server in doubt probes its nodes, and defers if none answers. Heartbeats say `misses_you`, and a partner that hears neither us nor a node has failed. Nodes dial one unused server each tick, so that there is someone to ask. |
| 2 | 15 of 20,000 seeds after that fix, such as 6051. | The healthy server had lost power earlier. Idle nodes still held dead connections to it, so it was the one that heard nobody. | A node tests its connection to a server that joins an in-sync set. |
| 3 | Seeds 1032382 and 1186821: a second server left the map, with no fault. | A node complained of a server, got through, and went quiet. Its complaint lived for 1 s but it counted as heard for 600 ms, so for a moment "most nodes" could not reach the server. | Complaints live for 500 ms. |
| 4 | Seed 13808: a read returned old bytes. | A resync skips deleted volumes. The newcomer had not heard of the deletion, took over, and served the volume to a node that had not heard either. | `SyncEnd` carries the volumes. |
| 5 | Seed 1099054: a node cached zeros for a written block. | A slow read began before the first write. The volume was deleted and purged, so version zero looked current again. | Version zero of a deleted volume is never current. |
| 6 | A scenario: `status` said "catching up" while the primary was dead. | The duty ignored the partner. | It says "waiting". |
| 7 | Many seeds, such as 10549, once bits were changed in transit. | A newcomer stored a resync copy that failed its checksum and joined the in-sync set. The block then had one good copy, and nobody knew. | The newcomer refuses it, and the resync starts again. |
| 8 | Not by the simulator, but on separate machines at 100 Mbit/s: a returning server threw out healthy primaries. | All its partners resynced it at once, 32 copies a shard, and heartbeats queued behind them. The model had limited each connection, not the host, so it could not show this. | Copies back off while heartbeats take over 25 ms. A server that misses several partners defers. The model's connections share a queue. |
| 9 | Seed 5001771, with lanes: calls failed for one server's fault. | As in 1. A deaf server has about 50 ms between ceasing to hear its nodes and giving its partner up, and another lane's report was later than that. | A report says when its nodes cease to count. |

Wrong guesses on the way:

- For bug 1, probing alone left most of those seeds failing. The deaf server did wait its extra 500 ms, but its partner had
  no reason to move first.
- For bug 8, we first compared a heartbeat's round trip with the link's best, as LEDBAT does. In the
  scenario (16 shards into 2 MB/s) the slowest write fell from 1.91 s only to 750 ms. A fixed 25 ms gave
  416 ms, with less code. The likely reason is that a link which comes up already congested never learns
  its best. Partners more than 25 ms apart now resync at two copies a round trip for each shard.
- We expected to reproduce bug 8's false failover, and did not. The model shows the long queue only. With
  real processes and one of six servers capped on loopback, nobody was thrown out before or after the fix.
  One noisy run of each: at 100 Mbit/s the cap dropped 699 packets before and none after, and the return
  took 5.5 s against 6.2 s. At 30 Mbit/s it took 22 s against 30 s. The fix still needs a run on separate
  machines.

## Checks that were wrong

- **An old copy under the fast fence.** A deposed primary keeps its lease while the new one commits, so
  its RAM grows old, and the ledger objected. That is safe only if no node takes its answers. The ledger
  now excuses it only while every node that the server has sent blocks to refuses that term.
- **Durability of a shard whose last disk was set back.** The fault itself breaks it. Until an operator
  accepts the loss, only the callers' history is checked there. At first that excused shards whose disk
  had lost nothing too, for the rest of the run. Now the disk must lack a version that a caller has seen,
  and a run that ends with such a shard fails.
- **A damaged block in a resync** is stored damaged on purpose. That is allowed only for the very
  version that a fault damaged. Excusing the whole block hid its later versions from three checks.
- **Two waits.** A partner hears of freed space with the next heartbeat (seed 1288), so the final audit
  starts 500 ms after the repairs. A node rightly answers from its cache until its lease ends (seed 5903),
  so the operator accepts a loss no sooner than one lease after it.
- **A write that the mirror is still syncing** is no last copy (seed 4000004195). The primary's copy went bad, and a
  newcomer whose move was called off freed its own. No caller had seen the write, and the mirror had its bytes.

## Results

`cargo run -p onecopy-sim search 250000`, at ba90f80: all pass, in 4 min 11 s on 11 cores of a shared machine.

| simulated time | steps | calls | faults | map changes | longest wait for one failure |
|--:|--:|--:|--:|--:|--:|
| 3,089,464 s (35.8 days) | 1.82 billion | 147 million | 3.09 million | 2.74 million | 4.20 s |

`cargo run -p onecopy-sim scale`: 250 nodes with 256 frames and 400 calls a second each, 750 servers, 6,000
shards. It passes, in 3 minutes and 3.7 GB. No call waited for over 0.77 s.

| phase | seconds | messages a second from a node | from a server | calls to the coordinators | updates from them |
|---|--:|--:|--:|--:|--:|
| forming | 0.2 | 3,622 | 856 | 7,937 | 6,911,937 |
| nodes connecting | 5.0 | 2,203 | 1,166 | 6,737 | 6,737 |
| under load | 5.0 | 694 | 388 | 964 | 964 |
| a server killed | 3.0 | 561 | 340 | 125 | 8,117 |
| its return | 0.9 | 551 | 351 | 44 | 24,044 |
| a server frozen | 3.0 | 507 | 338 | 871 | 8,871 |
| idle | 2.0 | 84 | 174 | 1 | 1 |

What grows with the cluster:

- **Map updates go to every process.** The model sends each change alone, so forming costs changes times
  processes. One failure costs 8,000 updates.
- **Floors.** Each shard reported on its own timer, which would be 1,200 calls a second. A server's shards
  now share their periods, and the run shows 193.
- **Every node knows every server:** 187,500 connections. A node with a full-size cache holds frames
  from all 750, so it would send about 1,500 renewals a second, against 84 here (worked out, not run).
- **Scans on the server's one thread,** which the simulator does not time: all of RAM for each shard
  given up, and all of a shard's grants for each session that ends.

## What remains

- A server with a single partner, which hears the coordinators and nothing else, can win the map while no node
  runs. Nothing then tells it from one whose partner is mute. Its shards wait until it hears again, and lose nothing.
  With several partners this was reproduced and closed: a server that hears none of them and no node proposes nothing.
- The seeds never shrink a volume, and never start a process on an outdated map.

## Fine points in 0.4.0

The manual gives the outline, and leaves these to the code.

- In seeds from 6,000,000,000 on, the failure detectors lie, alone or in a storm. A verdict only permits a proposal, so a wrong one may cost time and never a right answer. Each lane leaves 2 to 100% of its verdicts to chance: whether a partner has failed, is live or has stayed away, and whether its own disk hangs or is slow. As many of the leader's verdicts are falsified on their way. So two healthy partners may throw each other out, or wait for a dead one. Service must return when the lies end. A release build has no code for this.
- A message that waits to share a packet waits 3 ms at most here, and up to 0.5 s in a real node.
