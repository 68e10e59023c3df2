# 1671: a large cluster's spaced reports missed a server whose links keep stalling

**Found by** a test of [the spacing](../machines-of-0.6.0.md#the-first-set), which the simulator had never run. It now does, and a scenario can space reports as if there were more servers.

**How it showed.** These are the milliseconds until a server is out, in twelve seeds.

| fault | not spaced | as for 200 servers | as for 750 |
|---|---|---|---|
| a freeze | 304 to 396 | 329 to 426 | 538 to 633 |
| the same, after a pause | 737 to 767 | 718 to 769 | 737 to 887 |
| distance | 700 to 909 | 702 to 925 | 740 to 945 |
| large packets are dropped | 972 to 1,121 | 972 to 1,120 | 1,040 to 1,246 |
| partners are cut apart | 1,418 to 1,520 | 1,409 to 1,527 | 1,434 to 1,679 |
| a slow disk | 2,446 to 2,586 | the same | the same |
| links stall for 300 ms of every 400, for 8 s | 720 to 815 | 753 to 1,567 | 1,371 to 5,552, and **never in six** |
| **the same, now** | 720 to 815 | 712 to 1,517 | 718 to 1,521 |

**Cause.** A link counts as delayed only while answers come. Reports at even gaps could fall into the stalls time after time, and only a new lag or failure left at once.

**Fix.** So does a new delay. Sending every report of a delay was hardly quicker, at 718 to 1,521 ms with a median of 0.8 s for 1.1, and would let a lossy network fill the leader's link.

**Test.** `a_server_whose_connections_keep_stalling_is_out_though_its_cluster_spaces_reports` fails without it.

**On real processes,** a trial build from before the fix spaced four servers' reports as if there were 750, on crowded cores. No call failed. The fix itself ran only in the simulator.

| the longest call, s | a freeze | distance | a third of the packets lost, three runs |
|---|--:|--:|---|
| not spaced | 0.42 | 0.45 | 1.05, 1.17, 1.31 |
| spaced | 0.74 | 1.07 | 1.82, 1.47, 1.85 |

So the spacing costs 0.3 to 0.7 s. The longer wait before a large cluster's server moves the lead was only read.
