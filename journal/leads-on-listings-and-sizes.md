# Four leads on listings, sizes, deletions and surveys

They came from a reading of [the first fixes after 0.4.0](first-fixes-after-0.4.0.md#leads-from-reading).

**`stored` lacks the `is_writing` guard of `past_end`.** It needs none. A primary publishes a write to its index only as that commits, so a listing shows what reads give.
`past_end` has the guard because it must also rule out what is yet to commit. I first added one, and took it out when `a_block_is_listed_as_stored_until_its_discard_commits` passed without it.

**`Nodes::last_resize` was only in memory.** True. A server that had started since a shrink did not tell a node that was cut from the coordinators, which then answered a read past the end.
A lane now takes the volumes that it starts with for resized. That costs one list to each node that knows an earlier one. The test is `so_it_does_if_the_servers_have_started_since_the_shrink`.

**`await_deletion` may miss a node that only a deposed primary knows.** False, by reading. It skips its wait only if every primary's duty is `Serving`, and that takes `may_cache`, so the old term's leases have run out.
The fast fence is not enough for it.

**`left_out` may not survive a second survey.** False. The start stores it as an entry, and a survey only opens the store and closes it.
`a_commit_that_is_left_out_shows_how_far_it_reached_until_the_shard_moves` opened it three times with no close, and now closes it too.
