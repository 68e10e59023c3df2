# 1002: as an outage ended, a plain open ousted a running engine

**Found by** a test of [920](920-a-restart-ousts-an-engine.md)'s fix, tests/cases/untrue/outage_lets_a_second_gateway_in.py.

**How it showed.** In 5 of 10 outages of all servers, a second gateway got in, and the first one's writes failed.

**Cause.** A server counted the holder's silence though it had heard nobody at all. The holder also gives up a silent connection, so it seemed to have hung up.

**Fix.** When all of a lane's nodes have been silent for a lease, the next word begins the same 3 s as a start does. In those it takes no holder for gone that has not dialled since.
A lasting silence counts as one outage, or a caller with little patience would never get an answer about a frozen holder.

Going by the partners' heartbeats would miss a cut between the servers and all the nodes. That was not built.

**Tests.** The case, and `an_engine_is_taken_for_gone_only_once_the_servers_have_been_in_reach_for_a_while`.

**Cost.** If a cluster's only node freezes or loses its host, the next open waits 3 s from its first word, even with `TakeOver`. A process that dies hangs up, and costs nothing. Each message costs a server one more comparison, which was not measured.

**Left.** A holder that is cut off for 3 s while other nodes are heard is taken for gone, as the manual says.
