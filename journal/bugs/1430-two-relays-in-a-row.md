# 1430: a cut node whose relay fails can wait over 5 s

**Found by** seed 9000004537 with unbatched lanes, once [the window of notes](../notes-in-flight.md) had moved its timing. The same seed had a wait of 5.24 s after 0.4.0, which was not traced.

**Shown by** a read of 5.18 s, where the plan allows 5. No answer was wrong.

**Cause,** as far as the trace shows. From 7.44 s on, a server resets whatever a node sends, while its own words still arrive.
A probe through a relay is back at 8.06 s. The server then calls the roll of the node's other lanes on their old connections, and the first lane is let in at 10.40 s.
That relay loses its power a millisecond later. A probe through the next is back at 10.74 s, and the lane is let in at 12.69 s. Each change of way is within the limit, and the two add up.

**Why each takes so long.** The server holds a hello until the node has owned to it on one of its old connections, or all those are closed. It calls the roll on one at a time, and gives each 500 ms.
So a cut costs half a second for each of the node's lanes that use one lane of the server. A simulated node of 8 lanes waits 4.9 s with no second fault.

3163ba20 calls the others as soon as the first is overdue. That node then waits 2.0 s, and the seed passes in all its forms, as do the regression seeds and 631 of the simulator's 700 tests.
The rest, which include the random runs, had not ended, so it is reverted until they have.

**Open.** Its test is `a_node_whose_relay_fails_as_it_gets_through_is_served_in_time`. The seed's other two forms still have to pass.
