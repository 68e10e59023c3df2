# A slow disk keeps its shards beside idle partners

**Shown by** three servers whose disks take 1 to 5 ms for a read, under a load that only reads. One disk slowed to between 150 and 700 operations a second.
No shard changed its members, calls waited 7 to 18 s, and `status` said healthy. No call failed, and no block was wrong.
The fixes for 430 and [431](431-queues-are-not-lag.md) brought it in: at 8f799b4, one of those settings failed over, and its longest call took 3.1 s.

**Cause.** A queue is excused unless a partner reads over three times as quickly, by the time for which its device is busy with each read. For a disk with few reads at a time, that is near its latency, however many it could do at once.
For the slow disk it is the inverse of its throughput. So 5 ms stands against 6.7 ms. The disk does fail over when the partners' reads overlap more, or with 2% writes.

**Options that lost**, on paper. Dropping a disk whenever its partner has no queue would bring 431 back for any burst that meets one server.
Heartbeats cannot tell an idle disk that could do 200 reads a second from one that could do 25,000. That would take a probe of the partner's disk at depth.

**Still open.** `slow_disk_beside_idle_partners.py` is expected to fail.

Found by: a tester of the fix.
