# The primary is a log and a directory

**Problem.** `Primary` had 33 fields, and 28 files could change any of them. Late recall, a commit in two steps and snapshots were all due, and each would have edited
`commit.rs`, `ordering.rs` and `Pending`. The list of a block's uncommitted writes lay in the cache's table, and each entry of the log held a node's request, so no write could exist without a node.

## The parts

| part | knows | does not know |
|---|---|---|
| `Log` | the term, its lease, followers, resyncs, the witness, and uncommitted writes by version and by block | caches and callers |
| `Directory` | sessions, grants, recalls and loads. It is handed `&Log` | how a write becomes safe |
| `Writes` | held writes, turns, settles, and who waits for each version | either's fields |

`Primary` has seven fields. `commit.rs` joins the parts in one loop: while the log says that a block's first write is safe, and the directory that no node holds the block, commit it.
The hand-over and the check of a shard need both parts, so they stay beside them.

## Options

**Who calls whom.** A commit answers a writer, which may free a held write, which is then ordered. So the log was re-entered from within its own commit.

| option | verdict |
|---|---|
| The log calls back through a trait | No. The callback needs the log that calls it. |
| A flag that says a commit is due, looked at after each event | No. It would reorder commits and other messages, so the simulator could not have shown that nothing changed. |
| The directory keeps its own count of writes, and its own copy of the lease | No. That is two truths about one thing. |
| Each part returns whether a write may now commit, and the primary asks | Built. It costs a few lines for each of eleven events. |

**A write's owner.** A type parameter would have spread to every signature that names the log, and an enum would have had a variant that nothing makes.
So the log has no owners. `Writers` lists the nodes that wait, by version. A write that is not listed commits all the same, and nobody is answered. Nothing makes such a write yet, so that path has no test.

**Loads** carry their shard, so that a block can be stored in another than its address names. `Want` and `Supply` between servers still go by the address.

## Nothing changed

The simulator hashes the start and the time of every message. 600 seeds of all plans had the same hash, steps and paths before the split, after it, and after loads got their shard.
For that, both builds walked the table of transits in the order of addresses. It no longer has entries for writes, so its hash order differs, and with that the order of some refusals.
To keep the hashes, a notice is handled in two halves, with the commit between them. Two needless looks for a commit went: at the end of a relief, and a second one for a new entry.

A RAM hit makes as many look-ups as before, by reading the code. It was not timed. `ram_hits_and_evictions_allocate_nothing` passes.
An eviction makes two more, in a table that has only the blocks being written.

## What it cost

The folder grew from 5,006 lines to 5,509, where it was meant to shrink. Half of that is imports, blank lines and the modules' invariants.
The rest is the interfaces, and signatures that no longer fit a line. A search for public items that nothing uses found none.

## Names and duplicates

- The node's `races.rs` is `fairness.rs`. A server that is about to be given up is **muted**, and a fence is only what a new primary waits for.
- "Ticket" is only a hot block's, and the disk has `RecordId`. "Mark" is only a point in the map's history, and a shard has state records. What a node tells a new primary is a `Report`.
- `Receipts` still holds gaps and nominees. Any one name for all three reads wrongly where retries use it, so it wants a split.
- Seven doubling back-offs share `BackOff`. SQLite's lock keeps its own, as its crate would gain a dependency for one line. The judge's does not double by the same rule.
- `Pool` and `Register` only look alike: each forwards three methods of one trait to fields of its own. The two engine queues share two public signatures. A common layer would be longer than either, so they stay.
