# 4420: one pause of a server made every waiting NBD trim look at each block

**Found by** a test of [4020](4020-nbd-long-trims-hold-their-connection.md)'s fix, which caused it. It was never released.

**How it showed.** With 256 trims of 1 GiB in flight, a server paused for 0.5 s. No trim ended in the next 20 s. Before that fix, all ended in 1.5 s.

**Cause.** When one listing got no answer, the connection gave up all that waited behind it, to spare each the same 300 ms. But a look at each block costs far more.

**Fix.** Each request asks in its turn.

**Tests.** `a_connection_asks_one_question_at_a_time_and_waits_for_none`, and connectors/nbd_one_pause_slows_every_waiting_trim.py.
