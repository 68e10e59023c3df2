# A queue of writes passes for a slow disk

**Shown by** three equal disks of 600 operations a second, with 2,048 writes in flight to one pair. In 20 s there were 24 changes of members, with no fault: the third server dropped first one of the pair and then the other.
It is older than the fix for [428](428-a-slow-disk-beside-idle-partners.md). No call failed.

**Cause.** The age of the oldest write that is not durable was lag, however quickly the disk got through its queue. Only a wait for room on flash was [excused](430-lanes-in-line-for-a-round.md). A server with no work is always prompt, so it judges.

**Fix.** A write goes to two disks, so an idle server need not measure its own. The store times its commits, and heartbeats carry the time per block and per commit over the last 2.25 s.
While some partner's commits take at least a third as long, and none is over three times as quick per block or per read, only the wait since the last progress is lag. Without that evidence the whole wait counts, as before.
The case then made no change of members, and nor did 4,096 writes spread over all pairs. A disk of 200 operations a second beside quick ones was still dropped under 2,048 writes, and the longest call took 4.7 s. Each is one run on a busy machine.
The cases of 424 and 430 held. That of 431 held on all cores. On three cores that other work shared, it failed both with and without the fix, and each burst that failed had a `node-cut-off` warning.

**Tests.** `a_queue_of_writes_does_not_have_a_disk_dropped_by_an_idle_equal`, `a_disk_that_writes_far_slower_than_its_partners_crawls_as_soon_as_a_write_has_waited`,
`a_disk_that_kept_pace_with_its_partner_crawls_once_its_commits_stop` and `commits_count_their_blocks_and_their_time`.

**Cost.** Heartbeats have one more field. Each lane takes the store's lock once more in a tick, and each commit reads the clock twice, which was not timed.
A disk that is under three times slower than a partner with as deep a queue now stays, and calls wait for it.

**Left open.** A disk with far more work than each of its partners has no such evidence. With 512 reads in flight to one server and 1,024 writes to one of its pairs, there were still 32 and 39 changes of members, against 34 before.
Its reads made its time per block grow from 0.9 to 3 ms. `a_disk_with_far_more_writes_than_each_of_its_equals_is_not_dropped` is expected to fail. These options lost, on paper.

| option | why it lost |
|---|---|
| Excuse writes while the disk ends enough of them | A disk that has slowed would keep its shards, as happened with reads in [431](431-queues-are-not-lag.md). |
| Only a partner with the same writes judges | The slow disk would keep every shard that is only read. |
| Compare only the time per block | A quick disk with few blocks in each commit seems slow, which is 428 again. |
| Count a disk's reads as blocks | One with quick reads and slow syncs would stay. |

Trial writes by a partner with little work were not tried.

Found by: a separate check of the fix.
