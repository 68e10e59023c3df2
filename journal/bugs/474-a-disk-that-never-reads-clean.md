# 474: a disk that never reads clean

**Shown by** a file system that flipped a bit in some reads, under an early form of the fix of [128](128-damage-behind-a-pass.md). At one read in 50, `ok-to-stop` refused the partner for all of 40 s and 170 passes.
At one in two, 5 of 5 drains of the partner failed. Draining the bad server worked, and no answer was wrong.

**Cause.** That fix repeats a pass until it meets no wrong bytes. Reads that are wrong by chance look like rot that goes on.

**Tried.** Repeating only once ended the wait, and left rot during that repeat unnoticed, which lost blocks in 3 of 3 runs. Counting callers' reads meanwhile did not help a disk that had handed its shards over.
The fix of 128 is kept, as lost blocks are worse. Reading each wrong block again before its repair could tell the two apart, and was not built.

**Test.** `a_disk_on_which_every_pass_meets_wrong_bytes_is_not_read_for_ever` is an expected failure. It uses fresh rot, as the simulator has no reads that are wrong by chance.
So it shows only the endless passes, and a right fix would not make it pass.

Found by: a separate check of the fix of 128.

Closed since: [a damaged disk stays suspect](128-suspect-disks.md).
