# 473: a starved lane loses its lead

**Shown by** the burst of reads of case 431, beside 12 busy loops on three cores. The lead of healthy shards moved in 2 of 5 bursts, and in 0 of 20 without the loops.
In the run whose logs were kept, both copies stayed, no call failed, and the lead returned after 5 s.

**Cause**, from the code. A node complains after 1 s of silence from a lane, and the lead follows the complaint.

**Not fixed.** The lane could ignore a node whose requests it still receives. But that is also how a link looks that drops only answers, where the lead must move. No fix was built.

**Test.** `a_lane_that_is_starved_for_over_a_second_keeps_its_shards` is an expected failure. It stops the lane outright, as the simulator has no shortage of processors.

Found by: a tester of the core.
