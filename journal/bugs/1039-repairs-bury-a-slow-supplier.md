# 1039: repairs bury a slow disk that supplies them

**Found by** the simulator's seed 10000000415, in a search for seeds like those of 897.

**Shown by** a failing disk beside one that read 33 blocks a second. In 7 s it asked 1,060 times for 94 blocks. The sound disk was 23 s behind, and the cluster was not healthy within 30 s.

**Cause.** A search asks again after a second with no answer, and the supplier made a new read for each request. So the slower it was, the more it was given, ahead of callers' reads.

**Fix.** A request for a block that is already being read for that server starts no other read.

**Test.** `repairs_that_are_asked_for_again_do_not_bury_a_slow_supplier`, in which a read takes over 5 s without the fix. The seed passes. It was not staged on real processes.

**Cost.** Each request looks through the lane's open reads.

**Left.** A search gives up after three rounds and the next begins, so with thousands of damaged blocks a supplier of a few dozen reads a second can still fall behind.
