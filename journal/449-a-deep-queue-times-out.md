# Some writes of a deep queue time out

**Shown by** three equal disks of 600 operations a second, with 8,192 writes in flight and no fault. The median write took 4 s, but 149 and 422 reached the timeout of 30 s in two runs.
With 4,096 in flight none failed, and the longest took 29 s. It is older than the fix for [442](442-a-queue-of-writes.md).

**Cause.** Not traced. Some writes wait far longer than others.

**Not fixed.** No fix was tried. `failover/deep_queue_of_writes.py` in the known issues is expected to fail. In one run of it 311 writes failed, and the median took 6.5 s.

Found by: a tester of the fix.
