# Some of a server's connections stalled

## How it showed

A third of one server's connections and dials stalled for 5.5 s, and calls took 5.1 and 5.6 s.

## Cause

A node could dial in vain three times, for 2 s each. [A complaint now moves the lead](423-one-node-cut-from-a-server.md), but that needs a mirror. When a link between
partners stalled too, the sick one won as often as not, and had none.

## Fix

A server waits 500 ms longer for a silent partner, and blames none for lateness, if a node's connection in any of its lanes has left a probe unanswered for 100 ms.
That counts for 2.5 s, as the node may be dead.

## Tests

`of_two_partners_that_lose_each_other_the_one_that_a_node_has_lost_too_leaves`. `promises_hold_while_some_links_stall` had a call of 5.2 s in one of two runs before
this rule. With it, 20 of 21 runs had none over 5 s.

Five of the first 15 reported a stale read. Two were traced, and in both the test was wrong: a node read a block after giving up its own write, and the judge took that as final for
another node's write too, which needs a `settle`. Such a read now binds every write that the reader's node has given up, and no other.

## Cost

A server that falls silent together with a node fails over 500 ms later. Writes to that node's blocks wait for its lease anyway.

## Left open

The other run had calls of up to 6.1 s, with over ten runnable threads for each core. It was not traced. A server whose stalled connections all belong to partners, or
stall only towards nodes that go on speaking, may still win. So the test stays among the known issues.

Found by: the review of 317d1f6.
