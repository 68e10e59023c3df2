# Merging two damaged disks

Both mirrors lost both copies of different journal pages. Each store salvaged the rest, and the runbook let one lead. Its resync then
made the other equal, which cost 165 blocks that the other had. The [store's journal](store-format-2.md) had left this open because a merge cannot show that it saved
everything. That is a reason to ask an operator, and none to throw good blocks away.

| option | why not |
|---|---|
| Let the resync take the partner's newer blocks as it meets them | The heir has served the older ones by then, so a block would go back and then forth. |
| Copy the bytes before leading | Needs its own window, retries, checks for room and answer to a read that fails once. Repair has all of those. |
| Merge whenever a partner is there | Writes that `--accept-data-loss` gave up would return if their disk did, and a partner that restarted just then would be overwritten. |
| **List the partner, and make a hole at each newer version** | Chosen. A read of a hole waits for its repair, and a resync skips equal versions. |

The order says whether to merge, so the map remembers it, and the heir waits for a partner that dies halfway. Repeating
`accept-loss --force` ends that wait. The price of holes is that the partner is still needed for a while after the shard serves.

A second loss must not bring back what a first gave up. The first idea was to take nothing older than the last accepted loss, but
that drops every good old block of a partner that has not been in sync since. So the entry keeps the range from the heir's position to
its term's start, until the two are in sync again.

A partner's torn write used to hide its whole block from the heir. The partner now [keeps the version before](damage.md#undoing-the-only-readable-version), and lists that.

Left open:

- A partner that was out of sync may hold a write that was never acknowledged. Nothing tells it from one that the heir lost, so it is taken.
- A newcomer's or a former holder's newer blocks are not merged.

## A store with no heads

Zeroing the first 3 MiB takes all 16 heads. Putting the second copies 16 MiB in would make every store that large from its first
commit, and the migration would need those slots in small files on full disks. It would only move the limit, too. So the
heads stayed, and the message now gives the steps that lose nothing.

## Fine points in 0.4.0

The manual gives the outline, and leaves these to the code.

- Rule 50: With no whole disk the loss is accepted, and the floor is cleared. The heir undoes its torn writes, and **merges** before it leads: each block that its partner, a newcomer or a former holder has at a later version becomes missing at that version, and is repaired. A source offers no version whose bytes never landed on it. A merge waits for every holder that was not given up too, and one that is left takes the place of a partner that was. No move begins before the heir leads. A holder that a merge goes without is absent until it returns. No entry records what an earlier loss went without, so a later merge takes such a version like any other.

## Two salvaged disks

A test left blocks lost after an accepted loss, with journal pages spoiled on both disks. To see whether a merge passes over a copy, 16 runs zeroed a quarter of the heads and pages of each of two servers, half of them with tiers.
Each then looked for the acknowledged bytes of every block that did not read right, and for their checksum in the pages that a head still led to, away from the pages' edges.

The bytes were still in a file, but no such page of that file named them. A block does not carry its address, so nothing can claim it. Such a block is old or zeros, or it is lost if the slot of its older version has been reused.
The one exception was 10 blocks of one run, which a page of flash named. Flash had likely dropped them since, which was not traced.

In two more runs, a whole disk was declared lost, and returned only after the loss was forced. It is not merged, as the manual says. `recover` offered the acknowledged bytes of all 231 lost blocks from it.
