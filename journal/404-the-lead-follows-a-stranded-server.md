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

## Tests

The `stranded` tests in `tests/promises`, with real processes.

## Cost

The messages `Stranded` and `PassLead` are new. Servers that are each cut from another coordinator can pull the lead to and fro, once a second at most.
The lead may also move once as a cut heals.

## Left open

A node that is cut from the leader alone does not hear of a new primary until the old one answers it. With syncs of over 500 ms the lead stays where it is.
