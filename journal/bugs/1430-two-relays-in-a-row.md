# 1430: a cut node whose relay fails waited over 5 s

**Found by** seed 9000004537 with unbatched lanes, once [the window of notes](../notes-in-flight.md) had moved its timing. The same seed had a wait of 5.24 s after 0.4.0, which was not traced.

**Shown by** a read of 5.18 s, where the plan allows 5. No answer was wrong.

**Cause.** The node had three lanes, and the server a silent connection of each. A hello is held until the node has owned to it on one of those, or all are closed.
The server called the roll on one at a time, and gave each 500 ms. That happened twice, as the first relay lost its power a millisecond after the node got through.
So any cut cost a node half a second for each of its lanes that use one lane of a server.

**Fix.** When a roll call is overdue, the server calls the node's other connections too. Each is still closed only after 500 ms without an answer, and a lease without a word.
Calling them all at once lost on reading: every hello of a sound node would cost a message for each of its lanes.

| a simulated node of 8 lanes is cut from a server of one | its write waits |
|---|--:|
| before | 4.9 s |
| after, in 8 timings | 2.0 s |

**Tests.** `a_node_of_many_lanes_gets_through_a_relay_nearly_as_soon_as_any_other`, and the seed in all its forms.
