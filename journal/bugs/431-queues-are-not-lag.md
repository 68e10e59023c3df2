# A burst of reads passed for a slow disk

**Shown by** three nodes that each submit 16,000 reads to three equal servers. Each of five bursts made 60 changes of members.

**Cause.** A disk's lag was the age of its oldest work, which a deep queue makes as large as it likes. The server that finished its share first was prompt again at once, and dropped the others.

**Fix.** The store says until when its device kept up: the end of the 256th last read of all lanes, or the start of the oldest read that the device still has. Only the wait since then is lag.
So a disk crawls if it holds one read for 2.25 s, or finishes under 114 a second. A server whose own disk crawled in the last 5 s drops nobody. Reading ahead still goes by the whole wait.

**Options that lost**, on paper. Comparing the partners' reads per second fails because a closed loop throttles the healthy one to the slow one's pace, and its earlier peak may have come from an empty flash cache.
Pushing reads back to the nodes would hide a disk that does crawl.

**Tests.** `reads_that_queue_for_a_disk_are_its_lag_only_if_it_does_few`, `time_in_the_servers_own_queues_is_no_lag_but_ends_reading_ahead` and `the_first_of_two_slow_disks_to_finish_judges_nobody`.
The case then made no change of members in five bursts.

**What that broke.** One disk that slowed to between 130 and 300 reads a second stayed in service, and calls waited 8 to 27 s. And after two disks had stalled, the one that recovered could drop the other only 5 s later.

**Second fix.** The store also counts for how long each device has had reads. That time per read does not grow when a closed loop throttles a healthy disk, and heartbeats carry it for each tier.
A queue is excused only while no partner reads over three times as quickly as the device that it waits for. The 5 s in which a server drops nobody follow only a queue that crawled, and do not shield a disk that is far slower.
In four settings of the slow disk, the longest call then took 2.4 to 2.7 s. The cases of 424, 430 and this one still held, in one run each.

**Its tests.** `a_disk_that_reads_far_slower_than_its_partners_is_dropped_once_its_queue_is_long`, `a_queue_is_lag_only_beside_a_partner_that_reads_far_quicker`,
and the two that begin `a_disk_that_has_recovered_from`.

**Cost.** Heartbeats have one more field. Each read from a device adds to three counters that the lanes share, which was not timed. A partner that has ended under 32 reads since its start gives no measure.
A disk whose rate is capped seems quicker than it is while it stays under the cap, so its equal may be dropped if that one alone has a long queue.

Found by: the review of 317d1f6, and the slow disk by a fault test of the fix.
