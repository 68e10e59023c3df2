# Tokens for closed volumes

## The problem

Release 0.6.0 took a volume in two orders: a step that named the tool's node in the closure, and an ordinary attach. Each order was sent with a fresh basis, so that of a command which had been paused always looked current.
Between the two, another command could promote the volume and open it. The first then attached it as any engine might, and went on writing ([2401](bugs/2401-a-woken-round-overwrote-a-promoted-volume.md)). Five more bugs had the same cause.

A second mistake left volumes closed for good: finishing needed a growth or some room, which a closed volume could not get ([2402](bugs/2402-a-shrink-left-a-volume-closed.md), [2301](bugs/2301-a-full-disk-left-a-volume-closed.md)).

## The design

- One order closes and attaches. It names the attachment and the count of rollbacks that the command decided by. The count is needed as a whole rollback by another command leaves no attachment.
- That attachment is the token. Servers already refuse writes without it, and the map now refuses steps without it. Attaching and detaching a closed volume are refused to everyone.
- The order that opens also checks the goal, so no loss can fall between the check and the opening.
- A volume grows when it gets its goal, and shrinks only in the order that opens it or that ends a round.
- A rollback and a round first estimate the room that they need on each server, and are refused while that costs nothing.

## Options that lost

| option | why not |
|---|---|
| Attach only in place of the attachment that the step's answer showed | It mends 2401 alone. The steps would still pass for any node, and a writer's credential could still detach. |
| A field `has_begun` in the closure, and no `node` | Files hold that type. A closure that is no replica and has no snapshot says the same, and 0.6.0 never stored one. The node stays, as a restore replaces the attachment, and a service must still know its own replica. |
| Always discard every changed block before writing | It doubles the requests of every rollback. It also does harm in a salvage, where a block whose keep was lost is read from the volume. Discarding only after a refusal reaches the same states. |
| Admit a discard's keep from the disk's reserve | It changes the path of every write. The estimate refuses that rollback while the volume is open, and a later snapshot can be deleted even while it is closed. |
| Refuse the old orders before the finalize too | No release could then promote a replica during an upgrade. They stay in one file, which can go with version 7. |
| Keep each volume's last resize in the map, to tell one shrink from the next | It needs a new kind of edit in the log. The receipts show the same, and if they have expired, the sweep is only repeated. |
| Ask before a promotion whenever the last round was on time | That is so in every real disaster, where a script must not stall. It asks only while the replicating process is still heard. |

## Testing every step

`tests/snapshots/woken.rs` freezes the real command after each change that it makes to the map, runs a rival to its end, writes, and wakes the first. Until the waking, that is a kill too.
A trait between the commands and the world would have reached every call, and not only every order. It lost as the bugs lay in what the client library does between two calls, which a toy would not have had.
That test does not stop a command before its first order, nor lose an answer. `rules/map/tests/rewrites.rs` has the first, and the receipts' own tests the second.

## Costs

A rollback and a round that has anything to send ask every server for its status once more. Only on nearly full disks do they take more listings.
A promotion within 3 s of the replicating process's last sign of life waits those out. No read, write or eviction has changed.

Two live commands can still stop each other in turn. A rollback and a replica need a finalized upgrade, and a promotion does not ([4063](bugs/4063-no-round-between-versions-7-and-8.md)).
