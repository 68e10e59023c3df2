# 4381: a drain freed its copy though a holder that had been out had read nothing

**Found by** an independent review of the fix of [4300](4300-a-drain-freed-its-copies-when-a-holder-was-out.md). That fix did not cause it.

**How it showed.** A server was drained, and the new holder's disk spoiled a block that it had just got. That holder was stopped during the check, and was back 12 s later. The drained server freed the shard 20 ms after that, and `drain --wait` succeeded. When the other holder died, the block was lost.

**Cause.** A pass that the primary had run alone, wholly or in part, counted as the check of both holders. The fix of 4300 only delayed the release until a mirror was there.

**Fix.** The primary remembers whether one full pass has covered its mirror since that last joined. While it has a mirror and that is not so, it runs such a pass and reports nothing. A batch during which the mirror seemed unwell is read again, as the mirror may not have been asked.
`drain --wait` counts this pass as progress. It would else have given up after 30 s on a large shard.

**Not chosen:** to withhold `Checked` while alone. The shard would count as moving for as long as its mirror is out. Nor can the map's `is_checked` say who has read, without a new format.

**Test.** `a_holder_that_missed_the_check_reads_the_shard_before_a_drain_frees_it`, in the simulator, fails in each of its three forms without the guard `ReturnedMirrorReadsFirst`. The script is loss/drain_frees_its_copy_though_a_restarted_holder_read_nothing.py.
A first form of the test froze the holder, which then sometimes had the block mended even without the guard. It is now cut off. No test shows the longer patience of `drain --wait`.

**Cost.** While a shard has former holders, it is read once more after each return of its mirror and each change of its primary. A primary of 0.6.0 still releases as before.
