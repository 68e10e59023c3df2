# Good copies were let go on trust

Four gaps had been found by reading. A test now shows each.

| gap | fix | test |
|---|---|---|
| A block that came up from the disk left flash unread, though the disk's copy had rotted since. | Every block is read from the disk before it leaves flash, and copied again if that fails. | `a_block_that_came_up_leaves_flash_only_once_the_disk_gives_it_again` |
| After a salvage, flash dropped its copies of versions that the disk lists. | They stay, and leave in a round like any other. One whose slot was reused fails its checksum, and gives way to the disk's. | `a_salvaged_flash_keeps_its_copy_of_a_block_that_is_rotten_on_the_disk` |
| A compaction freed the old pages though the device had lost the new. | Pages are [read back](111-a-disk-tier-that-loses-writes.md), and the journal's start moves only once all are there. | `a_compaction_whose_pages_are_lost_keeps_the_old_ones_until_they_are_written_again` |
| The watch wrote its canary anew when a backup had replaced only half of it, or between its read and its write. | There are two canaries, and a look writes one. After finding half of one, it writes none for 10 s. | `a_backup_that_is_copied_slowly_over_a_busy_store_is_noticed`, `a_backup_that_lands_in_the_middle_of_a_look_is_noticed_by_the_next` |

A salvaged flash still drops a copy of format 1 that is unconfirmed. Its CRC could pass the slot's next tenant.
The disk tier lists the same version then, and the mirror has it too.

**Cost.** A block that is read from the disk tier is read once more when it leaves flash, so a load that always misses flash can double the disk's reads.

Found by: the review of 317d1f6.
