# A copy of a server led beside its cut-off pair

**Shown by** pausing a mirror, and cutting the pair and a node from the coordinators just as the primary's proposal to go on alone committed.
A copy of the primary then led outside the cut, and the node inside read 30 of 30 old blocks.

**Cause.** The map had one member, so its copy waited only for the coordinators' lease. The original never heard of the commit, and kept its mirror's.

**Fix.** A server whose proposal to part may have left neither takes nor gives a lease, until the entry has a new revision. Once its partner is well again, it
withdraws the proposal: that only raises the revision. The partner passes that on, in case only it reaches the coordinators.

**What failed.** The first withdrawal proposed the same members again. Real coordinators refuse that from a mirror, and the simulator has no such check.
A server that was leaving could not withdraw, so a pair that lost both its directories during a hand-over stopped for good. `two_partners_that_both_lose_their_files_are_replaced_in_turn`
showed it in 2 of 16 runs, and `a_pair_reads_on_though_both_lose_their_files_during_a_hand_over` always does.
In over 200 more runs of stops, pauses and deleted directories no read was wrong. In 11 of them `status` [did not say which server was safe to restart](176-which-partner-to-restart.md).

**Not taken.** A restarted server could wait for its partner unless its disk knew that it was alone. A crash during a failover would then need an operator.

**Test.** `a_pair_answers_nothing_while_a_copy_of_one_of_them_may_lead_alone`, with either server left.

**Cost.** Such a pair's reads now wait with its writes until the coordinators are back. That was far too wide at first: see [419](419-a-leader-with-no-majority.md).

Found by: a separate check of the core.
