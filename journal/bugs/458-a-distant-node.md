# A distant node cannot dial, and passes for one that is cut off

**Shown by** four servers, one near node, and one whose link was delayed while both ran. No answer was wrong.

| the far node's round trip | its calls | changes of primary | the near node's longest call |
|---|---|---|---|
| 400 ms | none failed | 0 in 15 s | 0.5 s |
| 600 ms | 19 failed | 41 in 17 s | 0.8 s |
| 800 ms | 15 failed | 41 in 17 s | 1.2 s |

Under such a node a drain still ended in 1.2 s.

**Cause.** A node gives a dial up after 2 s, and one takes about four round trips. At 400 ms its new connections lasted, and at 500 ms they ended just before 2 s, again and again.
It complains of each lane that it cannot dial over the connections that it still has, and [the lead follows](423-one-node-cut-from-a-server.md).

**Left open.** `a_distant_node_can_dial_again` is expected to fail. No fix was built, and these lost on paper.

| option | why it lost |
|---|---|
| Allow each dial more time than the last | A dial that began during a cut would hold calls up for longer after it, on any network. |
| Allow for the round trip that it has measured | A stalled server's late answers look the same. A node that starts has no measure, and at 800 ms it does not reach the coordinators either. |

Found by: a search for why shards changed primary on a [starved host](602-known-issues-in-ci.md#slow-calls-on-a-starved-host).
