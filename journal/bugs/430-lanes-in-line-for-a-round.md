# Lanes that waited for a round passed for a hung disk

**Shown by** 1,024 calls in flight on servers with eight lanes and a slow disk behind flash. Shards had one copy 92% of the time.

**Cause.** With flash over its limit, a lane acknowledged records only at the end of its own round. The lanes run their rounds one at a time, so one could
go for seconds without progress, which is how a hung disk is told.

**Fix.** What a round frees is dealt to all the lanes in line. Each of them also looks at the disk every 100 ms, and acknowledges one record if it has ended a commit or a read. Reads do not count while a commit is
at the device, so a disk whose writes hang is still noticed.

**What failed.** The looks alone ended the false hangs, but writes still waited for seconds, so the disks counted as crawling.

**Tests.** `a_round_lets_the_writes_of_every_waiting_lane_through` and `writes_go_on_slowly_while_a_round_waits_for_a_disk_that_is_at_work`.

**Tried against it.** The case had no false hang, with one lane or eight, on a busy machine.

**A second cause.** One of three later runs had no false hang, but 82 changes of members. Callers' calls pile up at whichever server is a little slower, so its writes wait for room
on flash while its partners are prompt. That wait counted as the disk's lag. It no longer does while the disk tier gets through its reads, as in [431](431-queues-are-not-lag.md).
With 1,536 calls in flight the case had 16 changes of members before, with one lane and with eight, and none after, in one run each. The longest call took 3.9 s.
`writes_that_queue_for_room_on_flash_are_lag_only_if_the_disk_does_little` shows it.

**Cost.** Flash can go over its limit by ten more blocks a second for each waiting lane.

Found by: the review of 317d1f6.
