# 473: a starved lane loses its lead

**Shown by** the burst of reads of case 431, beside 12 busy loops on three cores. The lead of healthy shards moved in 2 of 5 bursts, and in 0 of 20 without the loops.
In the run whose logs were kept, both copies stayed, no call failed, and the lead returned after 5 s.

**Cause**, from the code. A node complains after 1 s of silence from a lane, and the lead follows the complaint.

**Since then** relays have replaced the complaints, and the same load moved no shard in 5 bursts.

**What is left** is a limit of the design. A lane that gets no processor for 750 ms sends exactly what a hung one does, and a hung one must fail over by then. Its server could read the thread's state from the kernel and vouch for it,
but its calls would wait just as long as for a hung one, while its mirror could serve them.

**Test.** `a_lane_that_is_starved_for_over_a_second_keeps_its_shards` is an expected failure. It stops the lane outright, as the simulator has no shortage of processors.

Found by: a separate check of the core.

## A host that withholds its time

[On separate machines](../machines-of-0.6.0.md#the-first-set), servers that lost 30% to 70% of their time were put out again and again. We staged that with pauses of random length, for 40 s. Cells are changes of a shard's members.

| pauses: mean, and longest | time withheld | simulator: 3 servers, 3 shards, three seeds | real: 4 servers, 320 shards, one run |
|---|---|---|---|
| 30, 140 ms | a third, from all | 0, 0, 0 | 0 |
| 100, 400 ms | a third, from all | 0, 0, 0 | 0 |
| the same | two thirds, from one | 5, 0, 0 | 0 |
| the same | two thirds, from all | 12, 0, 0 | not run |
| 200, 600 ms | a third, from all | 0, 2, 3 | not run |
| the same | half, from all | not run | 300 |
| the same | two thirds, from one | 13, 12, 13 | not run |

So the share alone puts nobody out. It takes pauses that add up to about 750 ms, with too little between them for an answer, or of both ends in turn. The real verdicts were for silence. No real call failed or was wrong, and the longest took 3.0 s.
The simulator holds a woken process's packets for up to 200 ms more, so it overstates this.

Nothing was changed. Such a server is as good as frozen for its callers. Giving one that has often been late more than 750 ms would slow every real failover on those hosts, and was not built.
`servers_whose_hosts_withhold_half_of_their_time_keep_their_shards` is expected to fail.

## A lane that is starved itself waits longer: tried, and left out

A lane that had stalled twice in 10 s gave a silent partner 2 s by the clock, in place of 750 ms of its own running. A sound lane judged as before.
Longer patience in its own running time is no option: a server that runs for a quarter of the time would then hold calls for over 5 s beside a frozen partner.

In the simulator, three servers each paused for half of 50 s. The map changed this often, for six seeds:

| | changes | the longest call |
|---|---|--:|
| as it is | 8, 2, 4, 5, 3, 3 | 2.2 s |
| with that rule | 2, 2, 3, 5, 0, 0 | 2.2 s |

The rest came in the first two seconds, before any lane had stalled twice, or from links that were by then too late for a lease. To excuse those too would keep a link that is really that late.
So the rule halves the changes, ends neither test's failure, and adds a time constant that slows real failovers on a noisy host.
