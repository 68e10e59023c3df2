# Lanes that waited for a round passed for a hung disk

**Shown by** 1,024 calls in flight on servers with eight lanes and a slow disk behind flash. Shards had one copy 92% of the time.

**Cause.** With flash over its limit, a lane acknowledged records only at the end of its own round. The lanes run their rounds one at a time, so one could
go for seconds without progress, which is how a hung disk is told.

**Fix.** What a round frees is dealt to all the lanes in line. Each of them also looks at the disk every 100 ms, and acknowledges one record if it has ended a commit or a read. Reads do not count while a commit is
at the device, so a disk whose writes hang is still noticed.

**What failed.** The looks alone ended the false hangs, but writes still waited for seconds, so the disks counted as crawling.

**Tests.** `a_round_lets_the_writes_of_every_waiting_lane_through` and `writes_go_on_slowly_while_a_round_waits_for_a_disk_that_is_at_work`.

**Tried against it.** The case had no false hang, with one lane or eight, on a busy machine.

**Still open.** One of three later runs had no false hang, but 82 changes of members with eight lanes, on a busy machine. That was not traced. Time in the server's own queue
still counts as the disk's lag, which may be the cause. The case stays in `tests/known_issues`.

**Cost.** Flash can go over its limit by ten more blocks a second for each waiting lane.
