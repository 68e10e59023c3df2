# A pair stopped for a whole outage, after a pause or a node's cut

**Shown by** killing two coordinators and leaving their leader running. A server then paused for a second, or one of two nodes was cut from it for 4 s.
Long after that, the other node failed 133 of 256 reads and as many writes, until the coordinators returned.

**Cause.** Since [107](107-a-copy-beside-a-parting-pair.md), a pair has no lease while a proposal to part may commit. A proposal left for any leader that answered,
even one with no majority, and the withdrawal could not commit. It also counted as sent if a leader had been heard in the second before it was made.

**Fix.** A proposal to part leaves only once the leader has had a majority confirm it, with a fresh round of Raft's heartbeats. The link records which have left,
so the server no longer guesses that from times. One that is held or dropped costs the pair no lease.

**Not taken.** A leader could say that it has lost its majority, but it learns that only after a second, which is how long the pause takes.
A server could count the coordinators that answer it, but those may be cut from each other.

**Tests.** `a_pair_serves_on_after_a_pause_just_as_the_followers_die` and `a_pair_serves_on_after_one_nodes_cut_under_a_leader_with_no_majority` run real processes,
and both fail without the fix. The simulator has `a_pair_serves_on_after_a_pause_under_a_leader_with_no_majority`, and still runs 107's test.

**Cost.** A failover takes one more round trip between the coordinators, which waits for no disk. That server's floors wait with it. `Confirm` and `Confirmed` are new messages.

**What cannot be mended.** The majority may fail after it has confirmed the leader, and before the pair hears the outcome. That is the time of one commit.
The pair then sees exactly what it sees in 107, where the proposal has committed and a copy leads, so it must wait.
The partners cannot settle it between them, as the copy needs neither. Nor can a coordinator that lacks the entry: it may be the one of three that the commit did not need.
A proposal that expires would not help, as the pair cannot know that it did not commit in time. Only a wait before every lone primary's start for its former partner would, and a crash during a failover would then need an operator.
`a_pair_serves_on_though_the_coordinators_fail_with_its_proposal_to_part_on_its_way` is expected to fail.

Found by: a separate check of the core. The node's cut was found by a separate check of 107's fix.

**Ended** by bd13b7b9: [no pair serves on its own word](../no-pair-on-its-own.md).
