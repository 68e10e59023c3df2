# 4120: reused slots make a sound disk suspect

**Found by** `mirrors_that_lost_different_pages_lose_no_block`, which failed once on a starved host. It is open, and no fix has been tried.

**How it shows.** Both copies of a page of the journal are lost. Its blocks go back to their earlier slots, which later writes may have taken. Those reads fail their checksums, which counts against the disk.
It turns suspect, and the cluster does not settle until `clear-suspect`. No read gave wrong bytes.

**Test.** `a_disk_whose_lost_page_leaves_blocks_in_reused_slots_is_not_suspect` stages the reuse, and is expected to fail.
The first test now clears server 0 only if that has failed a checksum. An independent reading had rejected a form that cleared both servers always, and asked for this staging. It did not see the result.
