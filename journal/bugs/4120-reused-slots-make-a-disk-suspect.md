# 4120: reused slots made a sound disk suspect

**Found by** `mirrors_that_lost_different_pages_lose_no_block`, which failed once on a starved host.

**How it showed.** Both copies of a page of the journal were lost. The disk turned suspect, and the cluster did not settle until `clear-suspect`. No read gave wrong bytes.

**Cause.** That page's blocks go back to their earlier slots, which later writes may have taken. Those reads fail their checksums, and each counted against the disk.

**Fix.** Until the disk has been read in full, each page that its start lost accounts for as many wrong blocks as a page can name. They are marked and repaired as before. Errors of the device all count, and so does any further wrong block.

Checking the slots in the salvage lost on paper. Nothing says which blocks the page named, and the new tenant's entry may be in that page too, so a start would read the whole disk.

**Cost.** Real rot of up to some 500 blocks for each lost page does not make the disk suspect during that pass. A restart in the middle of it forgets the allowance.

**Test.** `a_disk_whose_lost_pages_leave_blocks_in_reused_slots_is_not_suspect`. Its staging showed the bug in 47 runs of 50, as the mirror's blocks may come first. The test that met it is as strict again as it was, and clears no disk.
