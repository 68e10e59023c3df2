# A lone server acknowledged with no witness

## How it showed

A server's mirror was down, and the coordinators were stopped. It acknowledged 256 writes, and was started again on a copy of its disk from before them.
All 256 reads were stale, and `status` said `healthy`.

## Cause

A lone primary gave up on its witness after 500 ms. Also, a partner that had witnessed a write kept that only in memory.

## Fix

It waits for as long as it takes, and its only witness is [the floor](103-a-witness-for-every-commit.md), which a majority of the coordinators has synced.

## Tests

`a_lone_server_acknowledges_no_write_while_the_coordinators_are_away`, with real processes, and in the simulator
`a_lone_primary_acknowledges_nothing_while_no_witness_is_in_reach` and `a_lone_disk_is_exposed_though_everything_has_restarted`.
The tests that expected a lone primary to write with no coordinators now expect it to wait.

## Tried against it

It had made two new outages. A lone primary that was cut from the leader alone took no write, so [the lead now moves](404-the-lead-follows-a-stranded-server.md).
Nor did one whose write of `map.seen` hung, as floors waited behind that. An entry whose revision is already marked now goes straight to the lanes
(`a_lone_server_writes_on_while_it_cannot_record_the_map`).

## Cost

A shard with a mirror down takes no write while no majority of the coordinators is in reach, or they have no leader.

Found by: the review of 317d1f6.
