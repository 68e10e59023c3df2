# 1079: credit fell to two once a write took over a second

**Found by** a test of slow disks on real processes.

**Shown by** syncs of 600 ms on every server, and 100 writers with a timeout of 15 s. In 25 s, 113 of 193 writes failed. Release 0.3.0 failed none of 1,172.

**Cause.** Credit follows the wait that it brings about, and aimed at 1.25 s at most. One write alone took longer, so credit was cut for ever.

**Fix.** That limit is at least twice the wait of a lone request. A drain of the queue lasts no longer than before: when it grew with the limit, a write took 5.1 s.
In two runs, none of over 1,100 writes failed, and the longest took 2.9 and 3.9 s.

**Test.** `credit_is_not_cut_for_a_wait_that_one_write_alone_would_have` fails without the fix.

**Cost.** On such a disk, a quiet volume's write may wait twice its own time behind a bulk load.

## Credit fell before it could grow

When all disks turn that slow at once, credit must first fall for the lane to see that the wait is no queue, and then grow again. In those first 20 s, writes took up to 12.7 s, and in one run 6 failed.

The simulator shows it too, and `many_writers_are_not_held_back_as_all_syncs_turn_slow` was expected to fail. 100 writers that hardly pause waited up to 19 s there. With 300, syncs of 100 ms were enough for 7 s.

Three changes were built and undone. These are the longest waits of 100 writers who pause for 500 ms, as syncs come to take 600 ms, in eight timings or more:

| tried | one lane | one to four lanes |
|---|--:|--:|
| nothing | 13.3 to 15.7 s | 8.8 to 17.0 s |
| Once the unloaded wait is learnt, credit goes back to the rate of the best slow batch | 7.9 to 12.1 s | 3.1 to 12.7 s |
| that, and a drain as soon as the wait is twice its target | 5.1 to 6.1 s | 5.1 to 16.2 s |
| both, and a limit of three times the unloaded wait | 5.0 to 6.8 s | 5.1 to 16.2 s |

None keeps to 5 s. With several lanes, 300 writers and syncs of 300 ms, the second raised the worst wait from 10.7 to 23.6 s.
The likely cause is that a lane learns only while all lanes are nearly idle, and the first that has learnt fills the disk again. A drain of all lanes for one's sake was not built, as one slow mirror would then stop them all.

[1089's second fix](1089-credit-stayed-at-its-least.md#with-many-nodes) came after these figures, and has a drain like the second try's. It cut the test's longest wait from 13.3 to 9.1 s.

## A cut in place of a drain

A drain costs three waits: one to empty the queue, one for a lone write, and a caller's own. So no drain keeps to 5 s where a write takes 1.8.

**Fix.** A lane whose waits are far too long halves its credit, and compares. A queue's waits halve too. If they do not, it takes them for the unloaded wait and gives the credit back. That replaces the drain on doubt, and the borrowing of a sibling's unloaded wait.
Three smaller things belong to it:

- A lane begins to ration only once a request has ended during the shortage, unless over 512 are wanted: a crowd of 250 nodes sent 31,000 writes in vain meanwhile. While none ends it lets 128 in, as at its start.
- It makes no cut while its own disk has a queue and at least half of its best rate. That count takes in all lanes and the mirrors' writes.
- The meter is fed no more often than a lone request takes. It remembers 200 ms, so a batch of one write had made a disk seem fifty times slower.

These are the longest waits in the simulator, in seconds:

| writers, servers × lanes, syncs | before | now |
|---|--:|--:|
| 100, 2 × 1, 600 ms | 7.9 | 3.1, and 2.5 to 3.7 in twelve seeds |
| 100, 2 × 4, 600 ms | 7.2 | 2.5 |
| 300, 3 × 2, 300 ms | 4.3 | 2.2 |
| 320, 3 × 4, 600 ms | 7.2 | 4.2 |
| 300, 3 × 1, 600 ms | 12.7 | 3.7 |

| tried on the way | result |
|---|---|
| The cut alone | 3.2 to 5.6 s in those twelve seeds, as callers had been waiting since before the first slow write ended. |
| The cut without the disk's word | Twelve lanes on three disks took each other's queues for slowness, and a light volume's median write beside a flood went from 0.2 to 1.9 s. |
| Comparing rates and not waits | A lane's share of a disk varies too much. It was wrong both ways. |
| No cut unless over ten requests are open, and one for each spell | Up to 18.7 s. |
| No cut if the slow writes had come behind only a few | 3.8 to 5.5 s, and a flood's start passed for slowness. |

**Tests.** `many_writers_are_not_held_back_as_all_syncs_turn_slow` now passes, and `only_waits_that_do_not_follow_the_credit_show_a_slower_device` is new. It was not staged on real processes again.

## Left

With far more than 128 writers for a lane, the others wait until the cut has shown its result. `hundreds_of_writers_to_one_lane_are_not_held_back_as_all_syncs_turn_slow` is expected to fail.
A first cut can also pass for a queue, as fewer writes wait for the commit before their own. With 300 writers on three servers of two lanes and syncs of 600 ms, three of twelve runs took 5.5 to 6.2 s.

Two more changes were tried in that test's scenario, and left out. Cells are the longest wait in seconds, in one seed.

| writers | 100 | 300 | 500 | 1,000 |
|---|--:|--:|--:|--:|
| as it is | 2.5 | 5.1 | 5.6 | 6.4 |
| A lane lets 512 in while no write ends, and not 128 | 2.5 | 3.1 | 6.1 | 4.9 |
| A cut that shows a slower disk gives back eight times what was open, and not twice | 2.5 | 5.1 | 5.6 | 5.5 |
| both | 2.5 | 3.1 | 6.7 | 4.9 |

The first would make the expected failure pass, but 500 writers wait longer than before, so it only moves the worst case. It would also put 512 writes before a disk that is slow by its rate, which we did not run.
