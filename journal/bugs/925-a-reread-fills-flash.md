# Without `flash_cache`, a reread fills flash

Found by an independent review of 0.4.0, case operating/reread_fills_flash_without_a_limit.py.

**Shown by** writes that failed as `disk-full` after a kill.

**Cause.** No limit was taken for an endless one, and every read left a copy on flash.

**Fix.** Without a limit no read does. Nor do the scrub and a reread with one.

**Test.** `without_a_limit_no_read_leaves_a_copy_on_flash` and `a_read_that_only_checks_a_block_leaves_no_copy_on_flash`.

**Cost.** Without the setting, a block on the disk is read from there until it is written.
