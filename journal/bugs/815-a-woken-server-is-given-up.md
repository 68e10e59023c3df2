# 815: `declare-lost` gave up a server that had woken

- **Found by** an independent review of 0.4.0, case loss/declare_lost_gives_up_a_server_that_has_woken.py.
- **How it showed.** All 512 writes since it woke were lost.
- **Cause.** Only the tool checked who heard the server, and its order could be on its way for seconds.
- **Fix.** Before an order that accepts a loss, the leader asks a majority about each server that it gives up. If one was heard within a lease, the tool must look again.
- **Test.** That case, and `nor_is_one_that_wakes_after_the_check_and_changes_no_shard`.
- **Cost, and what is left.** Until version 6 is finalized, the leader goes by its own hearing alone. A server that wakes between this check and the commit is still given up.
- **Left, by a second reading.** It goes by 1.25 s where the manual says 4 s, and skips the check if every heir's disk is whole. `accept-loss --force` may retry for long with no clear refusal.
