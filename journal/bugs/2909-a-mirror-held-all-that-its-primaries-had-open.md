# 2909: a mirror whose disk stalled held all that its primaries had open

**Found by** an independent test of 0.6.0.

**How it showed.** A server of one lane mirrored for 28 lanes of others. Its syncs stalled for 2 s, and it peaked at 104 MiB of 84.

**Cause.** Each primary's lane has a limit on open blocks. A mirror's lane had none on their sum.

**Fix.** It keeps at most 1,536 blocks that its disk has yet to store. It passes over the rest, and asks for them again once it has room, as it already did when its disk's reserve ran out. A shard that has nothing under way always gets a place, so none starves.
Newcomers are not refused. Their primaries limit how far they trail, and cannot send a committed write again.

**Not chosen:** to stop reading the partners' sockets. The heartbeats are on them too, so any stall of 750 ms would have become a failover.

**Test.** `a_mirror_whose_disk_stalls_takes_no_more_blocks_from_many_lanes_than_from_two`, in the simulator, fails without the guard `MirrorsShareOneLimit`. limits/a_slow_mirror_passes_the_bound_on_memory.py measures the process.

**Cost.** Past the limit, blocks cross the link more than once, and wait for the mirror's next tick. The script peaked at 68 MiB. On that crowded host the old build passed too, with 73, so only the simulator shows the difference for certain.
