# 891: `declare-lost` refused, and `accept-loss` aborted, for a drained server

**Found by** an independent review of 0.4.0, cases stuck/declare_lost_refuses_a_drained_keeper.py and stuck/accept_loss_aborts_for_a_drained_server.py.

**Cause.** Both took a server's state from `status`, which leaves drained servers out, though they may keep blocks.

**Fix.** Both use the cluster file with keepers, and ask that server itself. Nothing else was tried, and it costs nothing.

**Test.** `a_drain_waits_for_a_holder_whose_reads_fail_for_a_while`.
