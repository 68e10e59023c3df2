# A handle belongs to one history

## The problem

A volume keeps its id when a rollback, a promotion or an accepted loss sets its blocks back. Its users went on from what they had cached.
ext4 lost every file that it synced afterwards (3004, 3501), SQLite dropped a commit or emptied the wrong table (2602, 3401, 3502), and a held write landed among the old blocks (2313).

## The design

**A rollback.** The map already counts rollbacks. A handle remembers the count at its opening, and three checks end it:

1. A hit compares its block with the size that the handle watches, as before. That size becomes 0, so a hit costs nothing more.
2. An operation carries the count into its lane, which compares it once. When a node hears of another count, it fails what it has of that volume before it sends anything.
3. A primary turns away a request whose node has not heard, and sends it the list.

**A loss.** A node with `ends_at_loss` closes as it takes in the shard's new entry. It cannot reach that shard without the entry, as requests name a term. SQLite and the gateway set it.

**A gateway's clients** outlive it, so its note has the volume's id, its count and the digest of losses. A shared gateway now keeps a note too.

**Older libraries** cannot be told. A rollback is refused while the coordinators see one connected. One that is cut off from them all is not seen, so [primaries refuse it](bugs/4082-a-rollback-overlooked-an-older-library.md) afterwards. A dead host stays listed, so [the operator can vouch for it](bugs/4083-a-dead-host-barred-rollbacks.md).

## Options that lost

None was built or timed. Each lost on a reading of the code.

| option | why it lost |
|---|---|
| Store the revision at which a rollback began in the map | Files hold that type, so it needed a new stored format. The revision at which a lane first sees the count is never earlier, and serves as well. |
| Compare the count at every send | One more check on each retry, in several places. Failing the waiters when the news comes is the same, in one place. |
| Have each connector reset its caches | SQLite and a kernel have no such call. |
| End every handle at a loss | A loss touches all volumes, and programs whose blocks stand alone rightly go on in released versions. |
| Have the connectors poll `has_heard_of_loss` | A write that waited through the outage would land before they looked. |
| A new status for C | It was written first. One of the project's own scripts indexed a table by the status, and crashed. `SUPERSEDED` already tells a program to use nothing that it has read. |
| After a loss, start the next gateway and turn only the noted clients away | A second run of `nbd-client` passes for a new process over the same kernel's caches. |
| Find shared gateways by their labels in `status` | A database's credential may not ask for that. They send `Attend` instead, as a node that looks at a volume does. |

## Costs

A program that kept a handle through a rollback must open it again. Each operation that misses the cache carries 24 more bytes and makes one look-up in its lane, and one at its primary. Hits and evictions are unchanged. Nothing was measured.
