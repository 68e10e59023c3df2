# Terms, versions and other counters

## The problem

In 0.2.0 a version was 20 bits of term above 44 bits of sequence. At term 1,048,575 the map admitted no new primary, and
`accept-loss` raised the term past that without helping. A term with 2⁴⁴ writes would have carried into the next one's versions.

Versions must stay 64 bits, rise, and keep their stored values. A healthy shard must write for ever with no coordinator.
And a shard in the last term has only 2⁴⁴ versions left for all its future.

## Options

| Option | Why not |
|---|---|
| Another split of the bits | Stored versions have their values. Any fixed split bounds both terms and writes |
| The map deals out ranges of versions | A shard stops when its range ends and the coordinators are down |
| Number the versions afresh at the limit | Callers keep versions, and compare them |
| The map alone picks a term's start from the proposal | A mirror takes writes until it learns that it has won, so a late proposal's position is old |
| The primary alone picks it from its disk | A disk that was set back would give out versions again, and a resync compares only versions |
| **Both, and the later wins** | Chosen |

The term is now 64 bits, and no part of a version. The entry records where each term starts: a step past the last start,
the floor and the proposer's disk. The primary starts at least 1,024 past its own disk, since its predecessor had
at most 512 writes under way.

## The step

A fixed step is too small to cover a disk that was set back unseen, or too large for a shard with 2⁴⁴ left. So it is a
share of what is left: 2⁻²⁶ for a failover, and 2⁻¹⁰ after an accepted loss, where it must cover every write since the
last report of the floor.

| Shard | Failover | Accepted loss |
|---|--:|--:|
| new | 2³⁸ | 2⁵⁴ |
| left in the last term by 0.2.0 | 2¹⁸ | 2³⁴ |

The unit tests run a century of a failover a minute and a lost disk a year. A new shard at 10 million writes a second keeps
over a third of its versions. One from the last term lasts it at 3,000 writes a second. No design could give that shard more than 5,500.
At the end its writes fail with the cause, and 2³⁶ versions are kept back so that it still fails over and reads.

## What leaned on the term in a version

- A disk that is ahead of the map. The shard's mark now stores its term. I tried to infer it from the position, but a
  term may write any distance past its start while the coordinators are down.
- Which versions a witness counts for. That is now a range of versions: from the last accepted loss to the term's start.
- A node's wild claim could become the floor, which `accept-loss` used to clear. Now the next start is computed from the
  floor, so a claim counts only within one large step of what is known.

## Every other counter

| Counter | Width | What happens |
|---|--:|---|
| session id | was 32, now 64 | 250 nodes that each open 8 sessions a second with a server would wrap it in 25 days, and a node voids grants under the id of its last session |
| node's lease epoch | 32 | It now wraps on purpose, where a debug build panicked. A wrong answer needs a frame that stays hidden through 2³² sessions |
| term in the copy log | low 32 | Only the checkers read it |
| token | 64 | Starts anywhere and wraps, and is compared modulo 2⁶⁴ |
| revisions, generations, tickets, load tags, resync attempts, roster revision | 64 | Centuries at a billion a second |
| request, write and dial numbers; a server's logical time | 64 | The same |
| link id | 44 | 5,500 connections a second for a century, in one process |
| record nonce | 64 | The key changes long before |
| time | 64, in ns | 584 years of uptime |
| sums of waits in the metrics | 64, in ns | They wrap, which Prometheus takes as a reset |
| policy's steps and stamps | 10 to 32 | Ages are taken modulo the width, and no rule depends on them |
| failed hand-overs | 32 | One in 16 s at most |
| volume id | 24 | 16.7 million, or one every three minutes for a century. It is part of every stored address, so it stays. The next `volume create` is refused with the cause |
