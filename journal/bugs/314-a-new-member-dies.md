# A change of coordinators stopped while a new member was dead

A new set started as after a stop of the whole cluster, which needs every member, since any of them may have voted and forgotten it.

The entry that ends a set now names the run that each member's process will have in the next. Such a process has forgotten nothing, so a majority of them start without the rest.
Each first checks that its peers have found it at its address, and have seen no other process of the set. Otherwise one that was frozen and replaced would vote.

Tests: `a_new_set_starts_though_a_member_dies_as_it_is_handed_the_map` and `a_founder_that_was_replaced_before_it_woke_does_not_vote`.

Trusting any process that had voted in the old set lost: it may have recovered there from old disks, after an earlier one voted in the new.

Cost: the entry `HandOver` and the request `RunIn`. If one member restarts in that moment and another dies, the set still waits for all, as in [410](410-two-of-three-coordinators.md).

Found by: reading the code.
