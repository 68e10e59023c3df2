# A witness for a lone primary's writes

The first option below has since [replaced this](bugs/103-a-witness-for-every-commit.md), for pairs too.

## The problem

A primary with no mirror reported its position to the coordinators every 100 ms, after acknowledging. If its disk lost
less than that, and the nodes that had written were gone, it led on with old blocks. It was documented as an escape.
A test that copies the directory between two writes and puts it back hits it three times out of three.

## Options

| | a degraded write waits for | |
|---|---|---|
| the floor, before each commit | a Raft commit, with its syncs | each partner of a dead server sends a stream of proposals, just when failovers need the leader. A lost domain of a large cluster makes that hundreds of streams |
| tell a witness while the disk syncs | nothing | an ordinary crash then looks like a disk that was set back, and the shard refuses for no reason |
| a durable record on a third server | its sync | a second kind of stored state, for a case of three faults |
| **a partner's memory, else the floor** | one round trip, on a link that exists | a cluster of two servers pays the Raft commit |

The first three were not built. The first is what a cluster of two servers gets, and it makes a lone write eight times as slow
([figures](cost-of-safety.md)). With a third server the difference is within the noise.

## What it took

- The witness needs no way to the coordinators. It repeats its last answer on each new link, and a restarted primary
  waits out a lease before it answers anything, so the reminder comes first. It counts like a node that has seen the version.
- Only a position that *every* disk taking the writes holds may be told. With the primary's own disk alone, a newcomer that
  became the mirror a moment later could be behind the floor, and never be allowed to take over.
- A witness that is slow must not slow writes. After one tick the primary asks everyone, and next time it asks whoever answered first.
- The reminder first went out ahead of the link's first heartbeat. A test of the link caught that.
