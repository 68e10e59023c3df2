# A deaf server won its shards

## How it showed

One of two servers got no packets from its partner or its nodes, and still reached the coordinators. If their leader failed just then, or no node ran,
it threw the healthy server out. All 64 writers failed.

## Cause

"One that hears nobody proposes nothing" needed several partners, and an election outlasts the 500 ms that a deaf server deferred.

## Fix

A server that hears no node, and no partner well, gives no silent partner up. Neither does one whose partner last said that it missed this server
and no other, since it may be mute. A partner that hangs up without that, as at a crash, has failed at once.

With one partner and no node, a deaf server and a mute partner look the same, so both wait for the first node. A server that misses several partners
says so in its heartbeats, and each of them then goes on without it.

That rule at first left a dead partner in the map too, while no node ran. `volume delete` then failed, and after a restart of the survivor so did every call.
Hearing the coordinators proves nothing, as the deaf server did. So their leader now tells each server which others have sent no heartbeat during its own last five,
and such a partner is given up. Counting them, with no clock, keeps a paused leader from calling everyone silent.

## Tests

`a_dead_server_of_two_leaves_the_map_while_no_node_runs` and, with real processes, `a_server_goes_on_without_its_silent_partner_while_no_node_runs` cover the dead partner.

`a_deaf_server_does_not_win_after_an_election` and `neither_a_deaf_nor_a_mute_server_of_two_wins_while_no_node_runs`. With real processes, six rounds
with an election and four with no node had no failed write, and none over 5 s.

## Cost

A server with one partner and no node leaves a frozen or unpowered partner in the map for up to 5 s. One that the coordinators still hear stays until a node arrives.
If either restarts meanwhile, the shard waits for both. The message `Silent` is new.

## The leader's word was not enough

With no node running, server 0 reached only the coordinators, and server 1 all but their leader. Server 0 took all 16 shards, and 64 of 64 writes of a node that then
started failed. The rule for a dead partner had reopened the case, as a server also works through the followers.

Now every coordinator that votes says whom it misses, and only a majority's word counts. A server that a majority misses gets no lease, so it could not have served alone.
`a_deaf_server_does_not_win_by_the_leaders_word_alone` shows it with real processes.

Found by: the review of 317d1f6, and the dead partner by a test of the first fix. The leader's word was found by a separate check of the fix.
