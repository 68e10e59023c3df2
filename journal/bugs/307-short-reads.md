# A short read counted as damage

**Shown by** reads on ext4 with `data=journal`, which gave over 23,000 false errors.

**Cause.** That file system reads through the page cache, and with `RWF_NOWAIT` gives only the part that is there.

**Fix.** A short read is made again by one of the store's threads, which may wait. Only that read can find damage.

**Test.** `a_read_that_is_short_or_finds_no_room_is_left_to_one_that_may_wait`.

**Tried against it.** Both cases hold, with no false error.

**Cost.** A block past the end of a file that was cut short is read twice.

Found by: the review of 317d1f6.
