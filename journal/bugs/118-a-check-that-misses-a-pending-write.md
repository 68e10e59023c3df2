# A former holder freed the last good copy of a write that had yet to commit

**Shown by** seed 2000002844. A write reached a newcomer and waited for the block's holder. The primary's copy rotted, its mirror's disk was lost, and the move was called off.
The holders' pass found no damage, so the newcomer freed its copy.

**Cause.** The pass reads each block's committed version, which was still the one before.

**Fix.** After a change to the entry, a pass waits until the writes from before it have committed.

**Test.** `nor_is_such_a_copy_freed_while_its_write_has_yet_to_commit`.

**Cost.** The end of a move waits for those writes, which is a lease at most unless they wait for their witness.

Found by: a search of the simulator's seeds.
