# 1115: the manual understated how long a node can delay a write

**Found by** a test of limited credentials. 0.4.0 has it too.

**How it showed.** A node that renewed its lease and answered no recall held ten writes up for 1.65 to 1.75 s. The manual said 1.25 s.

**Cause.** Renewals go on for 500 ms after a recall, so that a slow node keeps its cache. The figure left that out.

**Fix.** Only the manual changed, so there is no test. A node that is dead or frozen still costs 1.25 s.
Ending each renewed lease 1.25 s after the oldest open recall would keep the old figure. It was not built, as it would cut every lease of a distant node that shares busy blocks.
