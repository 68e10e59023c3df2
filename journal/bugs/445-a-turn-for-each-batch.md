# 445: each node's batch of writes took a whole turn

**Shown by** 64 nodes that each kept 64 writes and scans queued on one block, while another updated it. The update waited 7 s, writes waited 30 s, and up to 578 calls failed.
Before [427's fix](427-a-turn-for-each-write.md) the update took 0.6 s at most, and no call failed. No answer was wrong.

**Cause.** A batch kept its turn for 100 ms, even while its node waited for a commit and then for a read. So different nodes' writes no longer shared commits,
a round took 100 ms for each node, and the line never emptied.

**Fix.** The time that an update's turn took is divided among the writes in line, and a batch lasts only for its share. Turns expire at ticks, so a share under 25 ms
allows no batch, and the first write ends the turn. Batches thus add at most about twice the updates' time to a round, however many nodes write.

**Test.** `the_batches_of_many_nodes_do_not_each_take_a_whole_turn`. In four runs of the first case, at loads of 69 to 212, no call failed and the longest update took 0.3 s.
Three had 64 nodes, and their longest writes took 1.4, 1.8 and 6.3 s. The fourth had 24 nodes with 128 calls each.

**Cost.** 427 is back where many nodes queue writes. Eight nodes with 100 each, behind updates of 80 ms, took 1 s with whole turns and now take over 5 s.

Found by: a separate check of the fix.
