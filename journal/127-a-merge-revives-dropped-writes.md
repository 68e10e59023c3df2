# 127: a merge brought back writes that a failover had dropped

**How it showed.** A primary died with 16 unanswered writes on its disk alone. After the failover, 8 of those blocks were read, and 8 were discarded. Later the power failed, and `restore` got all three true disks.
All 16 blocks then had the dropped bytes. With one bad sector in another, unacknowledged write, the plan named no risk. With no damage, a power cut during a copy was enough. `accept-loss` did the same.

**Cause.** A merge took any later version from any holder, and a deposed primary is one. A read leaves no version, and neither does a discard of an empty block.

**Fix.** The heir leaves a version out if two disks agree that it was dropped:

- The heir's disk is complete, and the version lies in a [gap](196-a-node-was-not-believed-late.md) of its history. The gap of an accepted loss does not count, since a merge fills it, and its width tells it from a failover's. Nor does one that begins before a known loss.
- The source does not know it to have committed. It then still keeps the version before, and lists that too. That version counts in its place.

| option | why it lost |
|---|---|
| a deposed disk is no source | it may have the only good copy of an older block |
| the entry's given-up range | it is one range, and two failovers have acknowledged writes between them |
| the gap alone | a disk that was set back unseen has acknowledged writes in its gap, and a dropped write would hide the version under it |

**Tests.** `a_restore_merges_no_write_that_a_failover_dropped` and `but_it_merges_one_that_its_disk_knows_to_have_committed` with real stores and processes, and `only_a_failovers_gap_with_no_known_loss_shows_a_write_as_dropped`.
In the simulator, `a_merge_brings_back_no_write_that_a_failover_dropped` fails without its guard.
The simulator used to excuse the loss of the version under a dropped write, and now requires it. Both first cases were run again, and all 16 blocks held.

**Cost.** A listing has a further row for each version that is kept under an uncommitted write. No encoding has changed, and the fix needs both servers on this build.
A disk notes commits up to 100 ms late. So if an heir went back unseen, as in [103](103-a-witness-for-every-commit.md), and a loss of its disk is accepted later, that merge no longer brings back the last of the writes that 103 lost.
Two testers lost 16 of 64 that way in five runs, and all 64 in one. The second also lost 24 of 24 acknowledged retries, in 4 of 4 runs, with a copy of the heir's disk from between the failover and those retries.
The earlier build kept both kinds. `an_heir_that_went_back_to_before_a_retry_takes_the_write_from_the_deposed_disk` is expected to fail. Holding the heir to the floor from before the loss could end that, and was not tried.
The fix is kept, as the old bug needed no old disk and named no risk. No test shows any more that the version under a dropped write is taken.

**Left.** The disk that leads must know of the failover. It does not if it is the deposed one, as when every later disk is incomplete, or if it was set back to before. An operator has then accepted a loss of that shard.
`a_deposed_primary_with_the_only_complete_disk_keeps_no_dropped_write` and `an_heir_whose_disk_is_from_before_a_failover_takes_no_write_that_it_dropped` are expected to fail.

Nor does any disk know if the cluster died before the heir's mark, which waits for the fence. The heir answers reads meanwhile. A restore then lets the deposed disk lead, as it is further, and names no risk.
A first form of the tests met that by chance. The heir's disk looks like one that was set back, so preferring it could cost acknowledged writes. `a_deposed_primary_does_not_lead_before_its_heir_has_marked_the_term` is expected to fail.

An heir with an incomplete disk takes dropped writes as before. `an_heir_that_has_lost_its_index_takes_no_write_that_it_dropped` is expected to fail.

**What failed.** At first an incomplete heir skipped them too. A tester showed that it may have lost a node's acknowledged retries of those very writes, and lost 24 of 24 that the deposed disk had. They are kept again.
A plan that let the later, incomplete disk lead passed the test of the deposed primary. But a leader keeps its own holes, where a source's are passed over, so a block that had been readable failed its reads. That was undone.
Surveys that carry the gaps would let the plan undo the deposed disk's writes, at the price of a new field in their format. That was not tried. In the second case no disk has the gap any more, and the writes look like acknowledged ones that the heir has lost.

Found by: a tester.
