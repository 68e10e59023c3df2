# An attached engine has a lease of its own

## The problem

A pool's frames are clean, so when a session ends they can all be hidden. PostgreSQL's buffers are dirty
and pinned, and cannot. Such an engine must go on trusting them while a shard has no primary at all. That
is right only if nobody else can write, and it must stop being trusted before anybody can.

## What keeps the buffers trusted

| Option | A server fails | Why not |
|---|---|---|
| The sessions' leases, as for a pool | every buffer of its shards is unusable until reclaimed | The engine cannot hide a pinned buffer, and would need a check for each. |
| A lease from the coordinators | nothing | The engine would stop with the coordinators, which a healthy cluster does not. |
| A lease from the primary of block 0 | the whole engine stops if it is that one | Every shard must still refuse the old engine's writes, so it saves no message. |
| A lease from any primary | nothing | Chosen. A new attachment must hear from every shard, and wait one lease. |

These were compared by reasoning. Only the last was built.

The wait is unconditional. Servers could track the leases that they gave, and let a first attachment
start at once, but a hand-over gives up a primary's lease early and would have to carry them along. The
cost is the start of an engine: 1.39 to 1.42 s in three runs.

The lease is a whole 1.25 s from the answer, not nested as a session's is. Nesting keeps the fence
short, and no failover waits for this lease.

## Three things that a generation in the map does not give

**A mirror may not have heard of it.** It can learn that it leads from its partner or from the answer to
its own proposal, and then serve anyone. Attaching now stamps every shard's entry, so a later promotion
carries the revision that the new primary must know. An earlier promotion is in the map that the engine
reads after it was named, so that primary is the one asked. Trusting the coordinators' stream to be in
order would have needed no field, but nothing else in the protocol assumes that.

**The volume can become free again.** The first draft refused "any node but the holder". An engine
that was frozen while its successor attached and detached would then wake as an ordinary node, and write
its old dirty pages. This was found by rereading, before any test ran. Requests now carry the generation,
which must equal the volume's. For the same reason `volume detach` is no plain edit of the map: it
attaches, starts, and then detaches.

**One copy.** The engine keeps a block even without a grant, and the directory then shows nothing. So
nothing may fill RAM behind its back: no reload from flash, no warm list at a hand-back, and no loan
while the old primary's RAM is still leased. The price is an empty RAM after a hand-back, and that its
misses get nothing from the fast fence. Registering loans as hidden frames was the other way. It leaves
two copies until the reclaim, and needs more code.

## What the simulator found

The first 65,000 seeds with engines broke one copy 6 times. The one traced went so: a write had reached
the mirror, the primary froze, the fast fence passed, and the retry was answered from its receipt, which
is looked up before any refusal. The engine kept the block while the old primary's RAM was still leased
with the version before. "Wait" now comes before the receipts, and all six pass. Then 200,000 seeds passed
(54 million calls, 4.1 million faults), and 20,000 more in which shards also move.

With each guard off, of 2,000 seeds:

| Guard | Seeds that fail |
|---|--:|
| `AttachedRefusesOthers` | 916 |
| `AttachmentClearsShards` | 106 |
| `AttachmentWaitsALease` | 44 |
| `AttachedNeverBorrows` | 8 |
| `AttachmentLeaseExpires` | 4 |
| `PrimaryKnowsAttachments` | 2 |
| `AttachedNeverReloaded` | 2 |
| `RenewerIsLeased` | 0 |

So random runs say little of the last five, and all but the first have a scripted scenario.

## One machine for both modes

The engine mode is the pool's node and driver over other `Frames`: a register that holds no bytes. A
grant is an index into it with a serial number, so checking one takes no lock, and a late notice never
leaves the process. A recall is answered at once by voiding the grant, and the callback only informs. Had
the answer waited for the callback, a slow engine would stall other nodes' writes, and the engine must
check a lease at each use anyway.

Through the C interface, on one busy machine (load average 50 on 32 cores), with `onecopy up` and 50,000
reads of 128 blocks that were each evicted at once; three runs:

| | Engine | Pool |
|---|--:|--:|
| RAM hit, median | 14.5 to 16.4 µs | 15.1 to 16.0 µs |
| RAM hit, 99th percentile | 45 to 62 µs | 45 to 54 µs |
| `holds`, `lease` | 31 ns, 25 to 29 ns | |

## Fine points

An attached volume's RAM is filled only by the engine's evictions, so one that is shed is lost. A restarted shard is warmed once the engine holds a block of it.
With shared access, other nodes cannot borrow from an engine's buffers, and read those blocks from flash. No grant's name recurs within 2⁵⁸ grants.
