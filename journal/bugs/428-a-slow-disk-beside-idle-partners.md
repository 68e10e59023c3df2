# A slow disk keeps its shards beside idle partners

**Shown by** three servers whose disks take 1 to 5 ms for a read, under a load that only reads. One disk slowed to between 150 and 700 operations a second.
No shard changed its members, calls waited 7 to 18 s, and `status` said healthy. No call failed, and no block was wrong.
The fixes for 430 and [431](431-queues-are-not-lag.md) brought it in: at 8f799b4, one of those settings failed over, and its longest call took 3.1 s.

**Cause.** A queue is excused unless a partner reads over three times as quickly, by the time for which its device is busy with each read. For a disk with few reads at a time, that is near its latency, however many it could do at once.
For the slow disk it is the inverse of its throughput. So 5 ms stands against 6.7 ms. The disk does fail over when the partners' reads overlap more, or with 2% writes.

**Fix.** A heartbeat says when reads have queued for 560 ms. For as long as it does, the partner reads its own blocks in batches, [scattered](441-trial-reads-of-neighbours.md), and so shows what its disk can do.
A batch doubles up to 256 while it takes under 100 ms, and shrinks otherwise. The rule that compares the two is unchanged, so an equal disk still excuses the queue.

**Options that lost**, on paper. Dropping a disk whenever its partner has no queue, or handing its shards over then, would bring 431 back for any burst that meets one server.
Reading a few blocks over and over would measure the device's cache.

**Tests.** `a_slow_disk_loses_its_shards_to_an_idle_partner` runs real processes. `a_disk_that_is_four_times_slower_than_a_partner_with_few_reads_is_dropped_in_time` has the rates of the case on a clock of its own, and limits the wait.
`no_call_waits_over_5_s_for_a_slow_disk_beside_idle_partners` has the case's limit on three real servers. Its longest call took 2.4 s, and 14.3 s without the trial reads, in one run each.
It goes by the host's clock, so it runs only with `--ignored`.
In the case that showed the bug, the longest call took 3.1 s. The cases of 424, 430 and 431 still held, in one run each.

**Cost.** Heartbeats have one more field. While a partner has such a queue, each lane reads up to 10,000 blocks a second that nobody wants, and its callers' reads may wait about 200 ms longer.
A server with a disk behind flash does not do so, as those reads would fill its flash. The separate check found that such a disk failed over before, too.

Found by: a separate check of the fix.
