# 4358: each drill slowed the next failover

**Found by** an independent test. It has the cause and the fix of [4350](4350-a-passed-timeline-cut-a-recovery-short.md), whose entry has the tests and the cost.
