# 4000: a server whose links are reset drops its sound partners, and takes their shards out of reach

**Found by** an independent test at the start of 0.7.0.

**Breaks** P6, V9, D4, H1 (the sick end is to be put out). One fault, on one host. No wrong answer.

**How it shows.** Four servers, two nodes. A firewall on server 3's host begins to reject port 7400 with TCP resets, both ways (an egress rule
alone does it too). The host still reaches the coordinators. Server 3 makes itself the only copy of 100 to 140 of the 320 shards: those it led, and those it
only *mirrored*. No node or relay can reach it, and the sound partners are now out of sync, so nothing can take over. `status` is `unavailable`
(`not-serving`, `server-down`, `server-waiting`), and calls fail at their timeout for as long as the rule stands: 219 and 324 of 2,400 calls, after 15 s.
With `drop` in place of `reject` the longest call is 0.7 s.

**How often.** 4 of 4 runs. Control: 0 of 1.

**Cause.** A prompt link that ended passed for the partner's death, which needs no verdict. But a reset proves nothing about which end is sick. Here the cut-off end gets it first, from its own kernel, and wins the compare-and-swap. Afterwards it is the last copy, so no verdict can undo that.

**Fix.** A reset counts only once another server or a node has answered something that the lane sent after it (`health/resets.rs`). The lane asks them at once. If none answers, the link waits for a verdict like any silent one.

**Not chosen:** to have the leader confirm that the partner has gone. That needs a new field in proposals or reports, so it could not work before the finalize, and it puts the leader's own links on the path of every failover.

**Test.** `a_server_behind_a_firewall_that_resets_its_links_drops_nobody`, in the simulator, fails without the guard `ResetNeedsAnswer`. The script is failover/a_server_whose_links_are_reset_takes_the_shards.py.

**Cost.** A killed server's failover takes one more round trip to a neighbour. If all of a lane's other partners and nodes end at the same moment, it takes a verdict, which is 3 s with no node.

**What is left.** A lane that had no node and no other partner has nobody to ask, and still trusts a reset. So it is in an idle cluster of two servers. A node behind the same firewall vouches for it too: see [4380](4380-a-node-on-the-cut-off-host-vouches-for-its-resets.md).

**Tests that changed.** The extra probes shift the simulator's dice. Two scenarios, run without their guards, then broke in another way first, and now accept that. The clone in `only_one_process_of_a_server_proposes` is now stopped by this guard too.
`a_disk_with_long_waits_and_room_to_spare_is_reread_and_copied_at_depth` held one random run to 5 s, which 2 seeds of 61 miss. It now takes six seeds: see [the verdicts](../tests-that-changed-for-0.7.0.md#the-simulators-tests-beside-4000-and-4300).
