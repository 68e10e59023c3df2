# Late writes

## The problem

A write that a dead node left in a socket could land after its successor's. With 0.2.0 we froze both servers, had a
gateway send 96 writes, killed and reaped it, and wrote the same blocks through another. In five rounds, 256 of the 480
acknowledged writes were overwritten. An NBD client that sent 32 MiB and hung up undid its successor's write 6 times of 6.
Both counts are now 0.

No check had seen it, because it is linearizable: a write without an answer may take effect at any time. It still corrupts
a file system or a restarted database. And the message of "outcome unknown" told the caller to read the block, which
proved nothing on any other node.

## The options

Only the last was built.

| way | why not |
|---|---|
| The successor has the old node barred, as Ceph does | It must know whom to bar, and remember to. It does nothing for a write that a live node gave up. |
| A deadline in each write | The successor would have to wait it out, and it needs clocks that agree. |
| Ask the sender about every write | A round trip for each. |
| Make every write conditional on a version | A read before each blind write, and a hot row starves the slow. |
| **Ask only if a rival has arrived since the sender last heard from the server** | |

The argument is short. The logical time in a write was heard before its node died. A rival that began after the death arrives
after that time. If the write arrives first, it keeps its place. If it arrives second, it is challenged, and the answer would
have to be sent after the death.

## What changed from the plan

**A connection is the join.** The plan had a new node join each shard, and wait for the shard's earlier writes. We went
through three forms of that on paper. A request of its own costs the first read of each shard a round trip. A message sent ahead
hides `NotPrimary` and `DiskBehind` from a reader that waits for it. A flag on the read makes it wait for writes of other blocks,
which may be stuck behind a frozen holder for a lease. But every connection of a restarted program is younger than the death. So the hello
is the rival, and a read waits only for a write of its own block that is older than its connection. The node keeps no state for it.

That also made a node's own reads final after "outcome unknown". Either the write is still in flight on the same connection, and
the read queues behind it, or the connection or the term is new.

**One clock for a server, not for a shard.** Any reply then refreshes all the shards that the server leads. Rivals are named
by connection and not by node, so a node with several endpoints, or with pipelined writes, needs no new rule.

**Versions would not do as the time.** They are free, since every read carries one. But a held write, a settle and a discard
of an unwritten block have none, and an index that forgets discarded blocks would have to keep theirs. So a primary remembers
the last writes of 4,096 to 8,192 blocks, and takes all older ones as rivals of every block. It leaves out the sender's own there too,
or a deep queue from one node would challenge itself.

**Quiet nodes are told the time.** A node with nothing cached renews nothing, so its first write after any change would have been
challenged. That message must not count as an answer: a node whose packets no longer reach the server would never dial again.

**A conflict is no rival.** It changes nothing. Counting it would have had the losers of a `write_if` race challenge the winner.

**A settle is an ordinary request on one block of each shard.** It inherits retries, deadlines, rights and every refusal.

**Trim had a hole of its own.** The gateway skips blocks that read as zeros, so nothing reached the server that a dead client's
write could have met. Each trim now settles its shards before it looks.

## Wrong guesses

- A settle answered with its block's version even if the volume was deleted while it waited, and so showed a written block as
  unwritten. The simulator found that in its first 1,000 seeds with moves.
- One or two of the gateway tests failed in most parallel runs, with the gateway vouching for a client that had closed its socket.
  It had not: another test was between `fork` and `exec`, and held it open. With `shutdown` in place of `close`, 12 runs of 12 passed.
- Two guard tests passed with their guards off. In one the overtaking write was itself challenged, and in the other the
  late write was overwritten before anyone read it.

## What it costs

The commit before against the commit with it, in the optimised dev profile: two servers on tmpfs, 25 alternating runs on a
32-core machine with a load of 20 to 30. Medians, with the quartiles.

| | before | after | round trips added |
|---|--:|--:|--:|
| a write with no rival, µs | 51 (47 to 59) | 48 (45 to 53) | 0 |
| 4,096 of them at once, thousands a second | 87 (79 to 96) | 86 (80 to 93) | 0 |
| two nodes write one block in turn without reading it, µs | 80 (78 to 87) | 89 (82 to 95) | 1, beside the recall |
| four nodes write one block flat out, thousands a second | 34 (31 to 40) | 28 (23 to 31) | 1 at most |
| the same, the slowest node's writes over the fastest's | 0.98 | 0.94 | |
| four nodes read it and `write_if`, thousands that win a second | 9.9 (8.6 to 10.9) | 9.7 (7.9 to 10.8) | 0 |
| connect, open a volume and read a block, ms | 5.3 (5.0 to 7.8) | 5.6 (5.2 to 7.4) | 0 |

A start also costs each other node a challenge for the writes that it sends to a server before it next hears from it.

## Receipts

A restored node uses its write numbers again, and a server took such a write for a retry. A first attempt is now never looked up,
and a receipt holds a 64-bit fingerprint of the block, the bytes and the condition. Checking a receipt against the block instead
would have needed no new field, but says nothing once the block has been written again. Receipts must fit one frame, so a shard keeps 24,576 where it kept 32,768.

That left a restored node that repeats the very same write, and loses its first attempt: the retry found the old receipt, and was
acknowledged without being applied. Counting only receipts past the version that the node had seen does not help, as it sends the first
attempt on its old connection, with what it knew at the snapshot. A random number for each write would cost a system call. The
fingerprint now includes 32 bits of the node's clock in nanoseconds, which it has already read, for 5 more bytes on the wire.

## A hang-up that was none

`tests/promises` once read zeros in two blocks that it had rewritten after hanging up in the middle of trims. The test only closed
its socket, and a child that another thread had just forked still held it. A loop of 128 trims, a hang-up and a rewrite settled this.
An epoll entry lasts as long as the socket does, so it showed each time whether a child held it.

| how the client ends | hang-ups | held by a child | with a late trim |
|---|---|---|---|
| `close`, while other threads fork | 6,214 | 2,381 | 169, all of them held |
| `close`, with no forks | 6,720 | 0 | 0 |
| `shutdown`, while other threads fork | 6,270 | 2,300 | 0 |

So the gateway was right, and the test now shuts its socket down.

## A guard that the plans seldom missed

The plans needed `ChallengeAfterSettle` about once in 3,000 seeds, as almost any other event has a held write challenged too. One storm in ten now ends with that race
on a quiet cluster, after all that it did before. Of the first 400 seeds, 22 find it.

## A condition that two requests share

A given-up write asks with the condition `UNKNOWN`, and `recover` writes with the complement of a lost version. For version zero those are the same number, so the question could land
on a block that is lost at version zero. By reading, there is none. Only a place with bytes, or a hole, takes a flaw. An undo to zero stores an unwritten block, a merge takes only higher versions,
and a resync's read of an unwritten block cannot fail. A salvage and a migration keep the version of a block that had bytes. Nothing was changed.

## Left as it is

- A frozen node is not dead. If it wakes before its write's timeout, its caller still waits, and the write may land on a later one.
  Only an attachment shuts out a node that lives.
- A dropped future's write runs to its end, as programs rely on.
- A node whose answers take over a lease can starve on a hot row. It cannot hold a lease either.

## Fine points in 0.4.0

The manual gives the outline, and leaves these to the code.

- Rule 28: The primary challenges a write if a **rival** has arrived since that time: a hello, another connection's settle of the shard or write of the block, or the opening of the term. A write is a rival from its arrival, even one that is held or a discard that changes nothing. A conditional write that fails at once is neither rival nor challenged. The primary remembers the last writes of at least 4,096 blocks, and older ones are rivals of every block.
- Rule 31: A new primary lends nothing behind its fence if the old one stays as its mirror and has had a lease since it yielded, as that one may be ahead.
