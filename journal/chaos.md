# Chaos: how to make faults that prove something

## How long a fault lasts

A fixed time is either slow or lenient: 6 s makes 100 kills take a quarter of an hour, and anything under 5 s lets the
undoing of a fault pass for a failover. So the runner asks each node, which answers once it has read and written every
shard, and only then undoes the fault. A kill then takes about 3 s with its healing.

The first version undid it at that very moment. The timeline showed that the cluster had run degraded for only some
50 ms, so resync had next to nothing to do. A fault now lasts `--calm` longer.

## What "resumed" means

The longest wait of any caller was the obvious measure, and it misleads twice. A node has one request in flight for a
block, so a read of a hot block waits for its node's write, and reads would seem as slow to resume as writes. And
closed-loop callers that are stuck on a read start their write late, so its wait is too short. Each node therefore has
two probes that walk the shards, and the reading one uses blocks that nobody writes. The longest wait is still reported,
and held to the same limit.

## Partitions through proxies

Packet filters need root. A proxy for each pair of processes does not, and holding bytes until the cut heals gives late
messages for free. It has two differences from a real network. A dial to a dead process succeeds and then ends, so runs
without cuts use no proxies. And a one-way cut leaves the other direction working for good, where real TCP would stall
once its acknowledgements stop.

That second difference found a bug in the first run of all kinds. Under `cut-inbound` a server heard nobody, suspected
all its partners, and won the swap to carry on alone, since they still heard its heartbeats. It never learned that it had
won, and 8 shards were down until the run gave up after 45 s. A proposal now leaves only once the coordinators' leader
has been heard since it was made, at the cost of one round trip. Writes resume in 2.1 to 3.3 s.

## Can it fail?

A build with one guard switched off, 3 servers, seed 1, a few seconds each. The cells count violations.

| guard off | faults | linearizable | no old copy | one copy | audits |
|---|---|--:|--:|--:|--:|
| `BreakBeforeMake` | none | 35 | 367 | 151 | 1 |
| `RecallHidesFrame` | none | 108 | 106 | 219 | 1 |
| `NoticeNamesGrant` | 1 kill | 6 | 8 | 51 | 1 |
| `NodeLeaseExpires` | 2 `cut-node` | 2 | 114 | 401 | 0 |
| `PrimaryNeedsLease` | 3 `cut-with-node` | 2 | 103 | 455 | 0 |
| `Fence` | 3 `cut-with-node` | 2 | 49 | 317 | 0 |
| `RetryAppliesOnce` | 4 kills and freezes | 1 | 0 | 0 | 0 |

All seven were caught. For the leases, the copy logs found a hundred times what the history did, and audits nothing.

## The fast fence

With `--set fence=fast` (and `population=reload`, seed 6, one fault of each kind), writes resumed 0.8 s after a freeze
instead of 1.3 s, and 0.1 to 1.2 s after a kill. Histories were linearizable and no copies overlapped.
But "no old copy" failed 262 times, each for a slot in a server's RAM, and those that we read were a deposed primary's,
with its lease still running. No node would take an answer from it, so by design it is no cached copy, but the logs
cannot show that. The check stays as strict as it was. To pass it, nodes must log when they begin to refuse a term.

## Mistakes in the checker

- Zeros at the end of a record were stripped as the debris of a power cut, and with them any last entry that ended in a
  zero byte. It showed as a fault that was missing from the timeline. Each entry now ends with a seal.
- A full disk excused every error, so failing reads would have passed. It now excuses only writes.
- A fault's excuse lasted 5 s past its end, which covered the next fault too. It now ends when the next begins.

## The probe that made failovers look slow

With syncs of up to 60 ms and stalls of 1.5 s, one failover was reported as 5.72 s, though no call had waited over 3.88 s. Adding a
server, which stops nothing, was reported as 2.3 s. Each node's write probe visited the 24 shards in turn, so the figure had up to 24
commits in it. Now each shard has a probe, up to 32, at the same total rate. On that disk, writes resumed 0.8 to 1.8 s after reads
before, and 0.05 to 0.1 s after.

A wrong guess on the way: with the data on tmpfs, the stalls made partners drop each other every 7 s. There a lane syncs on its own
thread, as memory never stalls, so the injected stall froze the whole server. Slow syncs must be injected on a real file system.

## Fine points in 0.4.0

The manual gives the outline, and leaves these to the code.

- A run with `stay-away` sets `remirror_after` to 8 s, and one with `rot` or a damage kind sets `scrub_period` to 3 s.
- A damage kind changes bytes in one server's file four times: a tenth of its blocks, one copy of a head, and one copy of a page of the journal. It needs no debug build. The other disks stay whole, so every block keeps a good copy. Such a run also fills a second volume that the load leaves alone, where no write can hide a loss or stand in for a repair.
- Reads have resumed when every shard has answered a read sent after the fault, and no such read still waits; likewise writes, which each node tries on up to 32 shards at once. A read that may be queued behind its own node's write counts only under `longest wait`, which also covers the healing after the fault. `--json` gives the same report.
- For "no old copy", a deposed primary's RAM stops being readable when the last node has logged that it refuses that term, or has died. A node that lost power died where its log ends. For "one copy" it counts until its lease ends.
