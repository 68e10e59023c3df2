# 128: damage behind a pass was not looked for

**Shown by** seed 98000025 of [the fifth check](../promise-check-5.md). It spoiled 568 slots of a disk that had begun to read all its blocks 0.7 s earlier. That pass ended, and `status` showed no damage.
The other disk was then erased, and one block could not be read until it was discarded. No answer was wrong.

**Cause.** Eight failed reads start a pass, but those that came during one were forgotten at its end. What rotted behind the pass waited for a caller or the scrub.

**Fix.** A pass that meets wrong bytes is repeated, until one meets none. `so_is_one_that_rots_again_while_it_is_being_read` fails without that.

**What failed.** Each of these has a test that fails with it.

| first form | what it broke | test |
|---|---|---|
| Read errors counted too. | A disk that fails 30% of its reads never rested, and `drain --wait` beside it failed in 3 of 6 runs. | `a_disk_whose_reads_fail_now_and_then_is_not_read_for_ever` |
| A pass was repeated only once. | A second check let the disk rot during that repeat, and lost over 300 blocks in 3 of 3 runs. | `so_is_one_that_rots_again_during_the_repeat` |
| It took eight failures, summed over the lanes. | A separate check got a yes from `ok-to-stop` in the 25 ms between two passes, and lost 18 to 29 blocks. | `a_disk_does_not_count_as_sound_between_a_pass_and_its_repeat` |

With the fix as it is, the separate checks' scripts left no block rotten in 3 of 3 runs with rot during the repeat.

**Cost.** A disk on which a pass finds rot is read at least twice before it counts as sound, and one whose reads are wrong by chance [may never](474-a-disk-that-never-reads-clean.md). `a_restart_does_not_end_the_search` counted one pass.
It now allows the repeat, and still none after a restart. The separate check found it as strict for its purpose.

## Left open

Bad sectors that appear behind a pass are still not looked for. The partner repairs a block at its first failure, so nothing tells lasting damage from a read that fails by chance.
`so_is_one_that_gets_more_bad_sectors_while_it_is_being_read` is an expected failure.

Found by: the check of the promises under load.

Closed since: [a damaged disk stays suspect](128-suspect-disks.md).
