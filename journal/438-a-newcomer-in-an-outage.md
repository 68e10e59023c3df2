# A move's newcomer stops a sound pair in an outage (open)

**Shown by** killing the coordinators while a new server was being filled, and stopping that server after its copies had ended.
43 of 64 reads and as many writes failed until the coordinators returned. No answer was wrong.

**Cause.** Once its copy is whole, the primary proposes the newcomer, and needs its lease and its disk until the entry has a new revision. That holds even if the proposal never left.

**Not tried.** The link could hold every change of members back until the leader is confirmed, and record which have left, as it does for [419](419-a-leader-with-no-majority.md).
The primary could then drop a failed newcomer whose proposal never left. A mistake there would put a server in sync that lacks writes.

**Test.** `a_pair_writes_on_when_its_newcomer_dies_in_an_outage_of_the_coordinators` is expected to fail.

Found by: a tester of the core.
