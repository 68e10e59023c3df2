# 1670: sound servers were put out as a partition healed

**Found by** [a test of the early verdicts](../early-verdicts.md#an-independent-test), and older than those.

**How it showed.** One of four servers was cut off for 2.5 s with two of the three nodes. After that, up to all three others were `link-sick` for 5 s, and lost shards at their link's next lag. No answer was wrong.

**Causes.** The server that was away is back in sync within 0.3 s. Its nodes' connections with the others wait for their next retransmission, so for a second or two all evidence speaks for it.

1. Its reports from during the partition had queued on its connection with the leader, which took them for new. They told of failed links, and two nodes of three voted against each partner.
2. Its nodes' word that they find no way to a partner was still fresh, and so was the partner's count of one node. That is the rule for a server that nodes cannot reach.

**Fixes.**

1. The leader judges a dispute only once its lane has answered the judgement in which that was opened. No queued report can have.
2. Nodes' complaints count against a partner whose link works again only after 2.75 s, the time that nodes already get to find a returning server.

| tried | result |
|---|---|
| No verdict for a server that the leader's map no longer pairs with the accused | Our first guess, and wrong. On real processes sound servers were still out in 7 of 8 runs, as the old reports arrive after the resync. |
| The second fix for every link that is not 2.75 s old | A deaf server's link never is, so `neither_a_deaf_nor_a_mute_server_of_two_wins_while_no_node_runs` had a call of 12 s. A link that has failed now gives no time. |

The simulator showed only the second cause, in 2 of 120 lengths of the partition, as it loses a report that meets a cut. Real processes showed only the first. A scenario can now have reports wait.

**Tests.** `nodes_that_missed_sound_servers_during_a_partition_put_none_out_as_it_heals` and `nor_do_the_reports_that_it_held_up` each fail without their fix.
On real processes, `tests/cases/failover/partition_with_nodes_heals.py` with four partitions had sound servers out in 3 of 7 runs before, and in none of 8 after. It is not in CI. The cores were crowded. The longest call took 3.6 to 5.0 s before and 3.9 to 5.1 s after, so that did not improve, and was not traced.
A later set, whose longest calls took 3.2 to 3.8 s, showed it in only 1 of 14 runs before, and in none of 28 after. So the script seldom tells the builds apart, and the simulator's tests are the guard.

**Cost.** A verdict that could have followed a dispute's first report takes one more, which is a tick and a round trip. Those for a silence needed several anyway.

**Left.** A dispute that was open before the partition, as on a network that always queues, is not guarded against its old reports.

**An independent test** looked for a true fault that the fixes would hide. 1.5 s after such a partition had healed, a server was cut off from everyone, or from all nodes. It was a sound one or the one that had been away.
In eight such faults on real processes the longest call took 0.3 to 1.5 s. No call failed, and both histories were linearizable. 1671's fix was only read.
