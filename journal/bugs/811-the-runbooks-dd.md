# 811: the runbook's `dd` line wrote another block's bytes

**Found by** an independent review of 0.4.0, case loss/runbook_writes_another_block.py.

**Cause.** The line cut a block out of a raw image, and exports had become backups with records between the blocks. It exited 0.

**Fix.** The line imports the backup, which checks it, and copies the block from that volume. Saying "raw image" above the old line, as 3899fcad did, left the trap.

**Cost.** The time and space of an import.

**Test.** `the_runbooks_line_puts_a_block_back_from_a_backup` runs the line from the manual's text. The manual's other recipes are not all run that way yet.
