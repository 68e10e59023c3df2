# A server was cut from the leading coordinator alone

## How it showed

Its shards did not fail over while that lasted. Once [every commit needed a witness](103-a-witness-for-every-commit.md), a lone primary
also took no write, and a pair went on unwitnessed, though two of three coordinators were in reach.

## Cause

Proposals go only to the leader.

## Fix

A server whose proposals have waited 750 ms for the leader's voice asks a follower to lead, and then the next. It asks at once if it has no link to a leader.
The leader passes the lead on if it has had it for a second, and the follower stores a new entry within 500 ms.

Followers could have forwarded the proposals. But only the leader tells a server from a clone of its memory, and it does that by their connections.

A node that was cut from the leader alone heard of no new primary until the old one answered it. It already tells a silent server's partners, and those now answer with the
entries of the shards that they lead. That is trusted as a `NotPrimary` is, and a node that may only read gets it too.

## Tests

The `stranded` tests in `tests/promises`, with real processes, and the simulator's `a_node_that_is_cut_from_the_coordinators_hears_of_a_takeover_from_the_new_primary`.
With real processes such a node's longest call took 1.3 s.

## Cost

The messages `Stranded`, `PassLead` and `Entries` are new. Servers that are each cut from another coordinator can pull the lead to and fro, once a second at most.
The lead may also move once as a cut heals.

## Left open

With syncs of over 500 ms the lead stays where it is.

Found by: the review of 317d1f6.
