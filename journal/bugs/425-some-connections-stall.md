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

## Second fix: a stall towards a node that goes on speaking

Such a node answers no probe, but its renewals passed for answers, so the sick server could still win. A node now sends `Unanswered` with a renewal if the one before has had no answer,
and that counts as a stalled connection for 500 ms. `of_two_partners_that_lose_each_other_the_one_that_a_speaking_node_does_not_hear_leaves` failed in its third timing before.

## Left open

One run had calls of up to 6.1 s. It was not traced, but the simulator shows a way to that. If only the link between the partners has stalled, the two look alike, and one must go on alone.
A node whose connections to the winner then stall can only wait, as the other server lacks the writes since, and cannot get them over the stalled link.
Dialling more often would make that rarer, and never rule it out.

`a_node_is_served_when_its_connections_stall_after_those_between_the_partners` shows it every time, and is expected to fail. It replaces `promises_hold_while_some_links_stall`
among the known issues, since that one draws its stalls at random and mostly passes. CI has run it again since 3d818217.

Found by: the review of 317d1f6.

**Since then,** [the relay](../relay.md) has replaced all moves for a node's sake.

**With two servers,** no rule among them and the node can help. The winner has acknowledged writes that the other lacks, and neither the node nor the other server reaches it.
So any answer from the other could be old, and `so_it_is_with_no_third_server` stays an expected failure. Only a further path would do, such as blocks relayed by the coordinators. That was not built.
