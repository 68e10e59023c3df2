# A move's newcomer stopped a sound pair in an outage

**Shown by** killing the coordinators while a new server was being filled, and stopping that server after its copies had ended.
43 of 64 reads and as many writes failed until the coordinators returned. No answer was wrong.

**Cause.** Once its copy was whole, the primary proposed the newcomer, and needed its lease and its disk until the entry had a new revision. That held even if the proposal never left.

**Fix.** A proposal to put a newcomer in the mirror's place leaves only once a majority has confirmed the leader, as one to part does since [419](419-a-leader-with-no-majority.md).
The link records each mirror that a proposal has named, and at which revision. The primary drops a failed newcomer if no proposal of it has left, and none is still held.
The newcomer then has a complete disk that the map does not know of, just as if its last answer in the resync had been lost.

**Not taken.** Every change of members could wait for the majority, which would need no second way to propose. But that would lengthen each hand-over, while callers wait, and each start.

**Tests.** `a_pair_writes_on_when_its_newcomer_dies_in_an_outage_of_the_coordinators` failed before the fix, and now also stops and freezes the newcomer. The link has
`a_move_waits_for_a_confirmed_leader_and_once_it_has_left_no_later_proposal_hides_it`. In `the_old_mirrors_lease_is_not_enough_once_the_newcomer_may_have_its_place`, a proposal that has left is honoured.

**Cost.** A move takes one more round trip between the coordinators, and that server's floors wait with it. No format or message changes.

**What cannot be mended.** The majority may fail between its confirmation and the primary's hearing the outcome. The newcomer may then be the mirror, and take over behind a cut,
so the pair must wait for it. This is known issue 419, and `a_pair_writes_on_though_the_coordinators_fail_with_its_move_on_its_way` is expected to fail.

Found by: a separate check of the core.

## A newcomer that fills up

**Shown by** filling the newcomer's file system in the same outage, after its copies had ended. 7,534 of 12,288 new writes failed, though both mirrors had room.

**Cause.** The primary dropped a full newcomer only while it was being copied. Later it refused writes for it, and went on proposing it.

**Fix.** Unless a proposal of a full newcomer has left, the primary makes no more, and drops it once the held one has run out. Writes are told to try again for that half second: when they were refused, 314 still failed.

**Cost.** If a proposal has left, the newcomer may be the mirror (419). Writes then wait for the outcome, or time out, where they failed at once as the disk was full.

**Test.** `a_pair_writes_on_when_its_newcomer_fills_up_in_an_outage_of_the_coordinators`. The simulator holds no proposals, so only the real case showed that they run out.

Found by: a separate check of the fix.
