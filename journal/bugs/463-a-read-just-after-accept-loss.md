# 463: a read failed just after `accept-loss`

**How it showed.** `a_survivor_with_an_old_disk_refuses_until_the_loss_is_accepted` failed once in about 80 runs. The command had exited 0, and three of six reads still ended with "missing acknowledged writes". No answer was wrong.

**Cause.** That run left no trace, and the simulator shows two ways. The node had the new map, and the server did not yet. Or the heir had yet to link to the partner that it must merge from, and called itself behind for that.

**Fix.** A server that is behind turns a request of a later term away, so the node tries again. An heir refuses calls for want of a partner only after 3.25 s. `status` is as it was.

**Tests.** `a_read_waits_for_an_heir_that_has_yet_to_hear_of_the_accepted_loss` and `a_read_waits_for_an_heir_that_has_yet_to_reach_its_partner` failed before.

**Cost.** In those two states a call waits, where it failed at once.

Found by: a run of the tests.
