# 128: damage behind a pass is not looked for

**Shown by** seed 98000025 of [the fifth check](promise-check-5.md). It spoiled 568 slots of a disk that had begun to read all its blocks 0.7 s earlier. That pass ended, and `status` showed no damage.
The other disk was then erased, and one block could not be read until it was discarded. No answer was wrong.

**Cause**, from the logs and the code. Eight failed reads start a pass, but those that come during one are forgotten at its end. What rots behind the pass waits for a caller or the scrub.

**Tried.** Counting from a pass's beginning starts another. The simulator's tests pass with that, and the new one holds unless the rot comes in the last moments of the pass.
It was left out, as no time remained to search seeds or check real processes with it. It would read every damaged disk twice, and might never let a disk rest whose reads fail now and then.

**Test.** `so_is_one_that_rots_again_while_it_is_being_read` is an expected failure.

Found by: the check of the promises under load.
