# 603: tests excused too much

**How it showed.** A test of an orderly stop tried again until one needed no failover. The simulator's plans left out faults that made calls wait, and a storm excused every `Corrupt` once anything was damaged.

**Done.** A stop may end as a failover only if the host stalled. A storm excuses `Corrupt` only for a block that a fault has touched.

**Left.** The plan of single faults has no crawling disk and no link of 200 KB/s. With both, 5 of the first 6,000 seeds had a call wait 5 to 6 s. It still keeps the leader up beside a stalled disk or dropped packets. That is a fault of the tests, so it has no row in the README.

Found by: the review of 317d1f6.
