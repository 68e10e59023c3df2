# 926: an attached volume stays cold

**Found by** the test of engines: case load/uncached_reads_end_warming_for_good.py.

**Shown by** an engine that read 5,000 of its own buffers with `read_uncached` and took them again. After a rolling restart, none of its blocks returned to storage RAM.

**Cause.** A node must not have a block warmed that its engine may hold without a grant. It listed 4,096 of those at most, and past that it refused every offer for the rest of its life.

**Fix.** The list is a sparse bitmap with no limit but the volume's size, so the node never loses count.

**Test.** `a_volume_is_warmed_however_many_buffers_have_lost_their_grants` fails without the fix. In the case, 3,192 of 3,192 blocks return.

**What lost,** on paper. A limit by the engine's buffers does not hold, as the node never hears that a buffer with no grant was evicted.

**Cost.** Up to about 40 bytes for each run of 64 blocks in which one lost its grant and was not taken again.
