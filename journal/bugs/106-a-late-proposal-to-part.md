# One old disk lost writes that a whole pair had acknowledged

**Shown by** pausing one server while the coordinators lost their majority. The pair then wrote with no witness, and the other server came back on a copy of its disk.
Once the coordinators returned, 152 of 152 reads were stale, and a resync overwrote the good copies.

**Cause.** The proposal to go on alone lay in the leader's log, and committed after the outage. That left one disk in sync, with the floor from before those writes.
A proposal that was made after such writes did the same, and so did a mirror's, and the one after both had restarted.

**Fix.** A server first has the floor cover what may have been acknowledged, and only then proposes to go on alone. While that proposal may yet commit, the pair
waits for its witness. A mirror says so in a heartbeat, ahead of its next acknowledgement. A proposal is over at the entry's next revision, or if it was
dropped before it could leave.

**What failed.** At first a later witnessed write ended a lost proposal, so on a shard with no writes it stopped the pair in the next outage. Now it is
[withdrawn](107-a-copy-beside-a-parting-pair.md): `a_lost_proposal_to_part_is_withdrawn_before_the_next_outage`. A primary that had just been handed the shard knew of no
unwitnessed write. It now reports those that it had as the mirror: `nor_does_a_primary_that_was_just_handed_the_shard`.

**Not taken.** Refusing to lead behind a partner that is out of sync helps only if that one is linked just then. Keeping the dropped member listed until
the survivor has reported would stop no write. But it needs a new state in the map, and a survivor that crashed just then would wait for a dead partner.

**Tests.** `a_pair_acknowledges_nothing_without_a_witness_while_a_proposal_to_part_may_commit` and `nor_does_one_of_them_go_on_alone_before_the_earlier_writes_have_one`,
each with either server left.

**Cost.** If the coordinators fail with such a proposal [on its way](419-a-leader-with-no-majority.md), that pair waits until the outage ends. A failover after
unwitnessed writes, and a start after both were killed under load, take one more round with the coordinators. The wire has a new role in heartbeats.

Found by: a separate check of the core.
