# 815: `declare-lost` gave up a server that had woken

- **Found by** an independent review of 0.4.0, case loss/declare_lost_gives_up_a_server_that_has_woken.py.
- **How it showed.** All 512 writes since it woke were lost.
- **Cause.** Only the tool checked who heard the server, and its order could be on its way for seconds.
- **Fix.** Before an order that accepts a loss, the leader asks a majority about each server that it gives up. If one was heard lately, the tool must look again.
- **Test.** That case, and `nor_is_one_that_wakes_after_the_check_and_changes_no_shard`.
- **Cost.** Until version 6 is finalized, the leader goes by its own hearing alone, and puts up no fence.
- **A second reading** found three gaps. The leader went by 1.25 s where the manual says 4 s, and skipped the check if every heir's disk was whole. It now checks every `declare-lost`, by the tool's own 4 s.
  And `accept-loss --force` repeated its order with no clear refusal, if the coordinators heard a holder that the tool could not reach. The tool now asks who hears each server that it would give up, which takes 1 to 5 s for each.
  The tests are `the_leader_gives_up_no_server_that_it_has_heard_lately_though_nothing_is_at_risk` and `a_forced_loss_names_a_holder_that_runs_out_of_the_tools_reach`.

The first case later stopped testing its race, as followers' tunnels took the order round its cut. `tests/cases/run 815` cuts those too, and fails unless the order waited for the writes.
Release 0.4.0 loses all 512 in it.

## Between the check and the commit

A server that woke just then could still have a write witnessed, and be given up with it. The coordinators' simulation showed that.

Now the leader first commits a **fence**: the server joins the list of awaited ones, and no coordinator whose log has that takes its notes. The leader then asks again, of a majority that has applied the fence.
One of those has heard any write that was acknowledged, and no later one can be. A server that runs has its fence lifted, and an order whose fence is gone is refused, so the tool looks again.
A note that a partner passes on now counts as hearing its author too.

A promise in each coordinator's memory was not built. It would need a time limit, and a restart would forget it.

- **Test.** `no_server_is_given_up_with_a_new_write`, which fails without `LostServerIsMuted`.
- **Cost.** One more commit for each such order, and a new value in the log of version 6. Any awaited server gets its own first lease a commit later.
