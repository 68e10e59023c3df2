# 128: damage behind a pass was not looked for

**Shown by** seed 98000025 of [the fifth check](promise-check-5.md). It spoiled 568 slots of a disk that had begun to read all its blocks 0.7 s earlier. That pass ended, and `status` showed no damage.
The other disk was then erased, and one block could not be read until it was discarded. No answer was wrong.

**Cause.** Eight failed reads start a pass, but those that came during one were forgotten at its end. What rotted behind the pass waited for a caller or the scrub.

**Fix.** Reads that give wrong bytes during a pass count towards the next. `so_is_one_that_rots_again_while_it_is_being_read` fails without that.

**What failed.** At first read errors counted too. A disk that fails 30% of its reads then never rested and always owed some block, and `drain --wait` beside it failed in 3 of 6 runs on real processes.
With only wrong bytes it passed 16 of 16, as before. `a_disk_whose_reads_fail_now_and_then_is_not_read_for_ever` guards that.

**Cost.** A rotten disk is read at least twice, so it takes twice as long to count as sound. `a_restart_does_not_end_the_search` counted one pass. It now allows that second one, and still none after a restart.

## Left open

Bad sectors that appear behind a pass are still not looked for. The partner repairs a block at its first error, so nothing tells a bad sector from an error that passes.
`so_is_one_that_gets_more_bad_sectors_while_it_is_being_read` is an expected failure.

Found by: the check of the promises under load.
