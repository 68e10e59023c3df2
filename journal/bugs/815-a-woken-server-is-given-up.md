# 815: `declare-lost` gave up a server that had woken

- **Found by** an independent review of 0.4.0, case loss/declare_lost_gives_up_a_server_that_has_woken.py.
- **How it showed.** All 512 writes since it woke were lost.
- **Cause.** Only the tool checked who heard the server, and its order could be on its way for seconds.
- **Fix.** Before an order that accepts a loss, the leader asks a majority about each server that it gives up. If one was heard lately, the tool must look again.
- **Test.** That case, and `nor_is_one_that_wakes_after_the_check_and_changes_no_shard`.
- **Cost, and what is left.** Until version 6 is finalized, the leader goes by its own hearing alone. A server that wakes between this check and the commit is still given up.
- **A second reading** found three gaps. The leader went by 1.25 s where the manual says 4 s, and skipped the check if every heir's disk was whole. It now checks every `declare-lost`, by the tool's own 4 s.
  And `accept-loss --force` repeated its order with no clear refusal, if the coordinators heard a holder that the tool could not reach. The tool now asks who hears each server that it would give up, which takes 1 to 5 s for each.
  The tests are `the_leader_gives_up_no_server_that_it_has_heard_lately_though_nothing_is_at_risk` and `a_forced_loss_names_a_holder_that_runs_out_of_the_tools_reach`.
