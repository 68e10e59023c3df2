# 1005: a change of coordinators beside a cut link

**Found by** the test of the operator's tools at 3899fcad, case failover/coordinators_change_beside_a_cut.py.

**How it showed.** Writes waited 4.1 s in 4 of 4 runs, where 2 s are promised. The command said "no majority" though the change had taken effect, as it also did when a coordinator was killed.

**Cause.** In each round of its recovery, a member of the new set waited 2 s for one that it could not reach, though a majority of founders had answered. And the leader confirms a change only once all vote.

**Fix.** Once a majority has answered, a founder waits 200 ms for the rest, or as long as it has recovered, and then judges or asks again.
A first try cut a round short only if that majority vouched for it. The case held, but the simulation failed on 58 seeds of 60, as a first answer often comes too early to vouch.
A command that gets no confirmation asks which set is at work. If that is the new one, it finishes, and warns that not all of it votes.

**Tests.** That case, and `a_new_set_does_not_wait_for_a_link_that_is_cut`.

**Cost:** none known.
