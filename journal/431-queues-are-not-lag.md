# A burst of reads passed for a slow disk

**Shown by** three nodes that each submit 16,000 reads to three equal servers. Each of five bursts made 60 changes of members.

**Cause.** A disk's lag was the age of its oldest work, which a deep queue makes as large as it likes. The server that finished its share first was prompt again at once, and dropped the others.

**Fix.** The store says until when its device kept up: the end of the 256th last read of all lanes, or the start of the oldest read that the device still has. Only the wait since then is lag.
So a disk crawls if it holds one read for 2.25 s, or finishes under 114 a second. A server whose own disk crawled in the last 5 s drops nobody. Reading ahead still goes by the whole wait.

**Options that lost**, on paper. Comparing the partners' rates fails because a closed loop throttles the healthy one to the slow one's pace, and its earlier peak may have come from an empty flash cache.
Pushing reads back to the nodes would hide a disk that does crawl.

**Tests.** `reads_that_queue_for_a_disk_are_its_lag_only_if_it_does_few`, `time_in_the_servers_own_queues_is_no_lag_but_ends_reading_ahead` and `the_first_of_two_slow_disks_to_finish_judges_nobody`.
The case then made no change of members in five bursts.

**Cost.** A disk that has slowed to just over 114 reads a second stays in service, and a queue of over 570 reads for it waits more than 5 s. If two disks crawl and one recovers, the other
is dropped 5 s later. Each read from a device adds to a counter that the lanes share, which was not timed.

Found by: the review of 317d1f6.
