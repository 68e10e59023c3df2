# A limited node can stop a restarted shard

Not fixed. This was found by reading, and `a_writers_claim_stops_no_volume_that_it_may_not_write` shows it, and is expected to fail.

A node that may write one volume can say that it has seen a later version than a restarted server's disk has. The shard then refuses every volume until `accept-loss`.

Now that [every commit has a witness](103-a-witness-for-every-commit.md), a node's word matters in one case only: a pair went on without the coordinators, and both its disks went back.
There it is all that stands between callers and old blocks, and a restarted server cannot tell that case from a lie. These were thought through, and none was built.

| option | why not |
|---|---|
| believe only a node that may write every volume | where credentials are limited, that case then serves old blocks, which is worse than a refusal |
| refuse only the node's own volumes | the map has no place for that, so it would end at the next hand-back or restart. The other volumes would serve old blocks |
| a secret that a primary shows once it goes on unwitnessed, with its hash as the incarnation | after one outage the nodes know it for the rest of the process's life |
| a signature on each unwitnessed version, which the node shows with its claim | this would be exact. It needs new messages, and servers that can check each other's old credentials |

Found by: the review of 317d1f6.
