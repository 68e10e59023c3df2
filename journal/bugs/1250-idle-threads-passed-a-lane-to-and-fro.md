# 1250: idle threads passed a lane to and fro

**Found by** making `an_idle_server_with_a_node_connected_does_not_poll` strict again. 3899fcad had let it pass on any one quiet second, in the belief that a server was still busy with its start.

**How it showed.** In 3 of 20 runs on a busy machine, an idle server took 108 to 178 ms of the second that was measured, where 100 are allowed. Under `perf record -g` it failed 12 of 14 runs.
Two lanes' threads ran at about 70% of a core together, for up to 500 ms, mostly in waking each other.

**Wrong guesses.** The scrub's reads, and the large probes between partners. Both do start a short span of polling, but a profile of the bursts showed neither.

**Cause.** A thread that has polled in vain offers its lane to [a sibling that still polls](../lanes-share-a-thread.md), once after each piece of work. But it kept that fact in a local variable, and forgot it when the lane came home.
The carrier found nothing to do, and sent the lane home at once. It had then just polled in vain, so it was offered the lane again. Only a wake-up that took over 100 µs ended this.

**Fix.** The thread remembers its last offer for as long as it lives.

**Test.** `a_lane_that_has_come_home_is_offered_again_only_after_more_work`. The strict test then passed 40 of 40 runs, and 6 of 6 under `perf`.
