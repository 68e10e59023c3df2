# Two tools said "all is well" of what they had not seen

**`audit`** said `clean` after asking 2 of 4 servers. Without coordinators it knew only the servers of an older cluster file. Now the tools ask the servers
for the address of any that a shard's entry names and the file lacks, which is a new question on the wire. One that is still not found is `unreachable`, and so are the unknown servers of a shard that nobody has reported.
Test: `an_audit_with_an_older_file_and_no_coordinator_misses_no_server`.

**`lost-blocks`** dropped a lost block once its primary died, and the alert resolved. Each search decided anew, and a holder that had just fallen silent might still
answer. Now only its bytes take a block off the list. A block that was not yet known to be lost is in the same doubt, so the command fails while
there is one that no in-sync server in reach can read.
Test: `a_block_that_no_server_in_reach_can_read_is_never_passed_over`.

Cost: `lost-blocks` can fail for the moment in which a search is under way.

Tried against it: the first case was run again on real processes, and held. Reading the fix showed no way round it.

Found by: the review of 317d1f6.
