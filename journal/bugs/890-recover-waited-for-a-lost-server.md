# 890: `recover` waited for a server that was declared lost

**Found by** an independent review of 0.4.0, case stuck/recover_refused_for_good_after_replacing_a_dead_server.py.

**How it showed.** After `declare-lost` and `add-server --replaces`, every `recover --restore-from` said that the dead server might have a better copy.

**Cause.** No former holder is released while blocks are lost, and the command waited for each. It never saw the servers' standings, as its map came from the cluster file and the servers.

**Fix.** It takes them from the coordinators, and does not wait for a silent server that `Servers::is_declared_lost`. One that runs is still asked.
One that is merely absent is still awaited, as a timer is no reason to write over what it may have. The error names `declare-lost`.

**What failed.** The first fix read the standings from that same map, and changed nothing. **Cost.** One more request.

**Test.** `recover_waits_for_a_drained_server_that_keeps_the_shard_until_it_is_declared_lost`.
