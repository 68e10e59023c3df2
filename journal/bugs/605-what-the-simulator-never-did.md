# 605: the simulator never restored, shrank or started on an outdated map

**How it showed.** By reading its plans. The coordinators' runs were also too short for a snapshot.

**Done.** Seeds from 5,000,000,000 on shrink a volume and start servers on outdated maps. The first 20,000 passed. With a primary that lists blocks before it has heard of the shrink, 31 of 1,000 failed.

**Left.** Restores are checked only on real processes. That is a fault of the tests, so it has no row in the README.

Found by: the review of 317d1f6.
