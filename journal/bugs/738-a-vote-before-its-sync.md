# 738: a vote was reported as saved before its sync

**The problem,** found by reading. openraft requires `save_vote` to return only once the vote is durable. A candidate's own vote returned at once, so that it could ask the others
during its sync. No failure was ever traced to that, since the candidate waited before it led, and recovery trusts no disk. But that rested on how openraft uses the promise.

**What lost.** Waiting puts two syncs in series. [409](409-slow-syncs-delay-a-failover.md) measured that: up to 31 s for an election on slow disks, as others stand meanwhile.

**Fix** (2eb5c374). A stored vote also stands for a campaign in the next term: a start takes its vote to be past all of that term. So the campaign's vote is durable before it is cast.
A second campaign first waits for the sync of the one before, and any other vote waits for its own.

**What failed.** The first version made up a vote for the highest id among the voters. If that coordinator was leading, it then heard of a later vote for itself that it had never cast, and an assertion in openraft stopped it.
Five simulated tests and `three_coordinators_keep_one_history` failed. The vote now names an id that nobody has.

**Test.** `a_start_knows_of_every_vote_that_was_reported_as_saved`, on a disk that never answers.

**Cost.** A start of all the coordinators skips a term.
