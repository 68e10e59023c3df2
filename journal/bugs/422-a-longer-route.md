# A longer round trip shut a node's window for good

**How it showed.** After a server's packets were delayed by 200 ms, 342 of a node's 2,048 reads failed. A node that connected later had no trouble.

**Cause.** The window takes all above the quickest round trip for queueing, and never forgot that one.

**Fix.** If round trips stay long for 2 s with the least window, their quickest becomes the new base. That happens only once while requests keep waiting
for room. Otherwise nodes that share a narrow link would take each other's queues for the route, step by step.

**Tests.** `the_window_opens_again_after_the_route_has_grown` and `nodes_that_share_a_narrow_link_do_not_take_its_queue_for_the_route`, in the node's `window`.
With real processes no read failed, and the 2,048 took 5.5 s, against 3.0 s on a new node.

**Cost.** A full narrow link may queue for one such step longer. A route that grows twice under one unbroken backlog is followed only once that has drained.

Found by: a script that delayed a server's packets.
