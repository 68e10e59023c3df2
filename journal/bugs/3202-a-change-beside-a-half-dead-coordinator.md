# 3202: A change of the coordinators beside a half-dead one stopped every call

- **Found by** a test of grey faults on 0.6.0.
- **How it showed.** A follower's link dropped large packets, and the operator replaced another. The change was made, and no call succeeded until the link was mended.
- **Cause.** That of [3201](3201-a-restart-beside-a-half-dead-coordinator.md). Founders started by themselves only if some member had failed to answer a small request. Otherwise they needed every member's positions.
- **Fix.** The search for a process's own sources, which a founder begins after 200 ms.
- **Tests.** `a_new_set_does_not_wait_for_a_member_whose_link_drops_large_packets`, and `change_of_coordinators_beside_a_sick_one_stops_all_calls.py`.
- **What failed.** At first that search waited until half of the voters had answered well. A newcomer that had yet to enter the set then cost it a silent member's 2 s, which `a_new_set_does_not_wait_for_a_link_that_is_cut` showed. Any answer counts now.
