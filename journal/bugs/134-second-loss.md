# 134: what a second accepted loss takes

## First rule: what a loss gave up stays lost

In the simulator, an heir went on alone from a disk that had lost part of its index. At a later loss it merged its partner's disk, and took a version of a block that had been read as zeros.
The review of 317d1f6 found that. The map kept a range of given-up versions, past the heir's position, which no merge would take. An incomplete disk lacks some below its position too,
so such an heir then gave up every earlier version. Holders that no range could cover were [banished](132-merging-every-holder.md) until they had freed their blocks.

## That erased acknowledged writes

Two real servers mirrored 2,048 blocks. Server 1 stopped, server 0 lost a page of its journal, and `accept-loss --force` went on without about 132 of them.
Server 0 then lost more, and a second loss was accepted with server 1 running. These are the blocks that read as zeros afterwards, from one run each. `status` was healthy every time.

| the second loss | with the range | without it |
|---|--:|--:|
| every other journal page, and server 1's disk untouched | 727 | 0 |
| the same, 4 s into server 1's resync | 999 | 29 |
| the whole disk, and server 1's untouched | 0 | not run |

A resync erases the blocks that the first loss went without, which would account for the 29. The last row was my first try at the bug, and showed that the rule never held: the partner becomes the heir there,
and the range filtered only a merge's sources. All 132 came back, in 0.3.0 too.

## Decision (5449922d)

The range and banishment are gone. Each block gets [its newest surviving version](127-a-merge-revives-dropped-writes.md), at every loss.

No rule can do both. Only the heir's disk knew which blocks it had gone on with. Take one history in which a block went in the first loss, and one in which it went in the second: the disks and the map are the same.

| option | why it lost |
|---|---|
| Apply the range to no half-filled disk | The first row has none. |
| Keep it for complete heirs, where it is exact | It would still not hold when the partner leads, two ranges still join over the good writes between them, and a block would read as zeros beside an acknowledged version. |
| Put the heir's list of blocks in the map | It is as large as the index. |

**Cost.** A write that one loss went without may return at the next, if its disk has not been made equal or emptied by then. The databases need a check after any loss. `map.log` keeps two zero bytes in each entry for the range.
Two guards, a field of the map, and the lanes' reports of what they have freed went with it.

## Tests, and what they showed

All of these fail with the range: `a_disk_that_went_on_alone_with_part_of_its_blocks_erases_none_of_its_partners_at_a_second_loss`, the four that begin `a_second_loss_`, and
`loss_upon_loss_keeps_all_that_any_running_disk_has`, which passed 1,500 timings. The simulator's checks now require a given-up write that survives, and let a refused write appear only at its first try's version.

- The two tests of the first rule on real processes had stopped merging: their partner missed no write, so it led as a whole disk. They now write while it is away.
- When `--force` gave up a newcomer, the planner chose the next. If that was down too, the merge waited for a server that had never had a block, until the command was repeated. No move now begins before the heir leads.
