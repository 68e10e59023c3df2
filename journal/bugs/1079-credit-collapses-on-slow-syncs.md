# 1079: credit fell to two once a write took over a second

**Found by** a test of slow disks on real processes.

**Shown by** syncs of 600 ms on every server, and 100 writers with a timeout of 15 s. In 25 s, 113 of 193 writes failed. Release 0.3.0 failed none of 1,172.

**Cause.** Credit follows the wait that it brings about, and aimed at 1.25 s at most. One write alone took longer, so credit was cut for ever.

**Fix.** That limit is at least twice the wait of a lone request. A drain of the queue lasts no longer than before: when it grew with the limit, a write took 5.1 s.
In two runs, none of over 1,100 writes failed, and the longest took 2.9 and 3.9 s.

**Test.** `credit_is_not_cut_for_a_wait_that_one_write_alone_would_have` fails without the fix.

**Cost.** On such a disk, a quiet volume's write may wait twice its own time behind a bulk load.

**Left.** When all disks turn that slow at once, credit must first fall for the lane to see that the wait is no queue, and then grow again. In those first 20 s, writes took up to 12.7 s, and in one run 6 failed.
