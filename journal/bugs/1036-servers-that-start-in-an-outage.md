# 1036: servers that started before their network let a second engine in

**Found by** a check of the fixes of 920 and 1002, with `start_in_an_outage_lets_a_second_gateway_in.py`.

**How it showed.** The servers restarted while their ports dropped every packet. The network returned 5 s later, and a second `nbd --exclusive` ousted a gateway that had run all along.

**Cause.** A lane gives nodes 3 s to dial after its start, and counted those from its first tick. With no connection, it saw no outage either.

**Fix.** A lane starts as in an outage, so the 3 s begin with the first node that it hears.

**Tests.** `servers_that_start_before_their_network_give_a_running_engine_time_to_dial` in the simulator, and the script.

**Cost.** An engine that takes over from a dead one waits 3 s if it is the first node that some lane hears, however long ago that server started.

**A second fix.** The script still showed it in 2 of 16 outages on a busy host, against 5 of 7 before. That was not traced. By reading, a dial that the engine gave up just as it arrived counted as its death.
Since [1043](1043-resets-oust-an-engine.md), it counts as a word from it.
