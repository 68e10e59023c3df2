# 473: a starved lane loses its lead

**Shown by** the burst of reads of case 431, beside 12 busy loops on three cores. The lead of healthy shards moved in 2 of 5 bursts, and in 0 of 20 without the loops.
In the run whose logs were kept, both copies stayed, no call failed, and the lead returned after 5 s.

**Cause**, from the code. A node complains after 1 s of silence from a lane, and the lead follows the complaint.

**Since then** relays have replaced the complaints, and the same load moved no shard in 5 bursts.

**What is left** is a limit of the design. A lane that gets no processor for 750 ms sends exactly what a hung one does, and a hung one must fail over by then. Its server could read the thread's state from the kernel and vouch for it,
but its calls would wait just as long as for a hung one, while its mirror could serve them.

**Test.** `a_lane_that_is_starved_for_over_a_second_keeps_its_shards` is an expected failure. It stops the lane outright, as the simulator has no shortage of processors.

Found by: a separate check of the core.
