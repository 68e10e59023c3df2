# A review of hot-block lending and resting links

Both skip checks that the primary's lane makes on every request. So the review listed those checks, and each place that ends a connection or holds back a write.

| found | why it matters | change |
|---|---|---|
| A connection that missed a roll call was closed by a shortcut, which left the hot block shown. | Its node can leave the roster with a valid ticket, and the fast fence waits only for the roster. | It ends as every other connection does. That also drops its turns and held writes, and wakes the shards. |
| A write on a resting link waited for the renewal if its block had a frame. | It lost a round trip, and hits could pass it meanwhile. | Only a reader waits. |

The simulator showed a lane taking the old ticket. Three scripts failed to turn that into an old answer. The likely cause: a node forgets a ticket after 2 s and a roll call
takes 1.25 s, which leaves little time for a failover. No rule should rest on that margin.

These found nothing:

- 699 simulated runs of six callers on one block, each with eight faults: paused and muted lanes, clock jumps, cuts, hand-overs, crashes and stalled disks. Links rested in about half.
- 4 million reads of one block on real processes, each checked against the last acknowledged write and the last read, through 18 pauses, stops and kills.
  Before the first fault, half of the reads went to other lanes than the block's own.

Links rest only above 256 lanes, and that was not tried on real processes.
