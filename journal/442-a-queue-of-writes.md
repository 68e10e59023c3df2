# A queue of writes passes for a slow disk

**Shown by** three equal disks of 600 operations a second, with 512 reads in flight to one server and 1,024 writes to one of its pairs. In 20 s there were 32 to 35 changes of members, with no fault.
It is older than the fix for [428](428-a-slow-disk-beside-idle-partners.md). No call failed.

**Cause.** The reads are not needed: 2,048 writes beside a single read made 24 changes, and the longest write took 13.6 s. The logs show the third server, which had no writes, dropping first one of the pair and then the other.
The age of the oldest write that is not durable is lag, however quickly the disk gets through its queue. Only a wait for room on flash is [excused](430-lanes-in-line-for-a-round.md). A server with no work is always prompt, so it judges.

**Not fixed.** `a_queue_of_writes_does_not_have_a_disk_dropped_by_an_idle_equal` is expected to fail. These options lost, on paper.

| option | why it lost |
|---|---|
| Excuse writes while the disk ends enough of them | A disk that has slowed would keep its shards, as happened with reads in [431](431-queues-are-not-lag.md). |
| Only a partner with the same writes judges | The slow disk would keep every shard that is only read. And one of the pair is still dropped if it alone has reads too. |

What is left is to compare the disks' time for a write, as is done for reads. That needs a measure in the store and in heartbeats, and trial writes by an idle partner.

Found by: a tester of the fix.
