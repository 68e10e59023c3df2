# 1079: credit fell to two once a write took over a second

**Found by** a test of slow disks on real processes.

**Shown by** syncs of 600 ms on every server, and 100 writers with a timeout of 15 s. In 25 s, 113 of 193 writes failed. Release 0.3.0 failed none of 1,172.

**Cause.** Credit follows the wait that it brings about, and aimed at 1.25 s at most. One write alone took longer, so credit was cut for ever.

**Fix.** That limit is at least twice the wait of a lone request. A drain of the queue lasts no longer than before: when it grew with the limit, a write took 5.1 s.
In two runs, none of over 1,100 writes failed, and the longest took 2.9 and 3.9 s.

**Test.** `credit_is_not_cut_for_a_wait_that_one_write_alone_would_have` fails without the fix.

**Cost.** On such a disk, a quiet volume's write may wait twice its own time behind a bulk load.

## Left

When all disks turn that slow at once, credit must first fall for the lane to see that the wait is no queue, and then grow again. In those first 20 s, writes took up to 12.7 s, and in one run 6 failed.

The simulator shows it too, and `many_writers_are_not_held_back_as_all_syncs_turn_slow` is expected to fail. 100 writers that hardly pause waited up to 19 s there. With 300, syncs of 100 ms were enough for 7 s.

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
