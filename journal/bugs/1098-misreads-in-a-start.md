# 1098: wrong bytes in a start erased the store

**Found by** a test of the store at 77e02035. 0.4.0 has it too.

**How it showed.** A disk with the only current copies flipped a bit of each read, for half a second of a start. Nothing on it was spoiled, and 8,166 of 8,192 acknowledged writes were gone.

**Cause.** [802's fix](802-read-errors-in-a-start.md) doubted only errors. A start still took wrong bytes for damage, salvaged the store, and overwrote the heads that named the intact journal.
By the same mistake it dropped a commit whose seal it had misread, and a migration moved a misread block.

**Fix.** No read can tell a misread from rot, but a write can, and a head or a page has a copy to spare. Before a start gives one up, it writes a pattern over the first copy.
That must read back 16 times before the second copy is read again, and 16 times after. Otherwise, or if a copy turns out good, the start fails. The second copy is whole for the next.
A block has no spare copy, so [a migration refuses](#the-blocks-in-the-heads-way).

| option | why it lost, on paper |
|---|---|
| Read again after a pause | A longer fault beats it. |
| Refuse when more is wrong than rot explains | A rescue by `dd` leaves any amount of damage, and a short fault beats it. |
| Try a pattern past the end of the file | A fault that keeps to a part of the disk beats it. |
| Keep the old head and all its slots until every shard is complete | It can double the file, and the two journals would have to be merged once any shard has gone on. |

**What failed.** At first there was one pattern. A test of the fix had a bit stuck at the value that it has there, and 3,864 of 8,192 writes were lost. Its complement now follows, which `nor_does_a_bit_that_is_stuck_at_either_value` checks.

**Tests.** loss/misreads_in_a_start_erase_the_store.py. `no_burst_of_wrong_bytes_costs_a_sealed_commit_though_it_keeps_to_some_slots` and the test after it have bursts of six lengths from every read of a start.

**Cost.** Two syncs and 128 reads for each head or page that a start gives up. A disk that does not give the pattern back no longer salvages itself, and must be copied.
If one copy is misread and the other truly spoiled, the pattern may take the good one, as the salvage would have.

## The blocks in the heads' way

**Found by** the same test, with a migration that misreads only the eight slots that the heads' second copies take, always alike. That lost their eight blocks.
A pattern written over the first of them saved seven, and cost that one.

**Cause.** Until a slot is overwritten, a steady misread cannot be told from rot, and the format fixes the heads' places.

**Fix.** A migration reads those blocks before it writes anything, and moves the very bytes that it checked. If one fails its CRC, it refuses, with neither tier changed.
An operator who has checked the disk makes the file `blocks.accept-damage`, which the message names, and the blocks move as damaged ones. The pattern is gone from the migration.

| option | why it lost |
|---|---|
| Refuse, and have the block rewritten under 0.2.0 (a trial of +13 -9 lines) | It refused after the old head had been copied, and needed the old release. A test with rotten blocks had not ended after 75 s. |
| Save the wrong reading and go on | The right bytes are on the disk alone, so a saved reading does not have them. |
| Move the slots without reading them | Only some file systems can clone or shift extents. |
| Leave the slot to the block, and that head with one copy | A new format, and a special case in every commit. |
| A flag of `onecopy server` | It would need an edit of the service's unit, and could stay there. The file is used up. |

**Tests.** `a_migration_overwrites_no_block_that_is_always_misread`, `rot_in_the_way_of_either_tiers_heads_changes_neither_until_the_operator_accepts_it`, and on real servers
`rot_where_the_heads_go_stops_the_start_until_it_is_accepted_and_then_costs_no_block`, in which `recover` then releases all 400 blocks from the other disk.

**Cost.** True rot in those 14 blocks stops a start until the operator acts. The disk tier's old journal is read twice.
