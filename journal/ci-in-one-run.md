# CI: compile first, then one run

**Problem.** `.ci/run` took 33 minutes on 32 cores, and had refused finished work by chance. Its 87 test binaries ran in turn, so each
cost the time of its longest test. Within a binary, 32 clusters started at once, each sized for 32 cores, and all synced to one disk.
Journals 602 and 607 trace most chance failures to a starved host or a stalled disk.

**What the tests need.** 771 of the 1,864 tests, drawn at random, ran on five busy cores with their files on tmpfs. Scaled up, the suite is about
5,300 s of CPU and 9,800 s of summed wall time. PostgreSQL adds 820 s of CPU, and the scripts 320. So the floor on 32 cores is about 200 s.

| tests | cores that one uses | the longest seen |
|---|---|---|
| Most clusters | 0.3 to 0.7 | 45 s |
| `promises_hold_*` | 2.0 to 2.5 | 177 s |
| `chaos` | 0.8 to 2.0 | 43 s |
| The known issues' scripts | 1.2 | 103 s |
| PostgreSQL's regression suite, sharing two cores | 1.1 | 271 s |

**Done** (60eb95f7, 42338dae). `cargo xtask test --full` builds and lints side by side, and then makes one run of cargo-nextest. The first phase
took 178 s and 81 core-minutes from a clean checkout on 32 idle cores, in one run. The tests' build ends last, at 170 s, and the cores are 85% busy.
It replaces a second build of the binary, for SQLite and the scripts, by `cargo check`. They now run the binary that the other tests run.

Nextest counts cores but pins nothing. So a runner gives a test its own cores, by a lock on a file for each, and pins the others to the rest.
Owners start first, so a core is never taken from under a running test. They are also the longest. On four cores of their own, `promises_hold_*` take
71 to 202 s and use 3.4 cores, and the regression suite takes 104 s.

| option | why it lost |
|---|---|
| Weights in quarters of a core, as most tests mostly wait | Built first. By the sums above a whole core each fits in the time, and the slack guards against chance. |
| One pinned core for every test | Not tried. Threads would never run at once, which weakens the tests of races. |
| Merging the small test binaries | Not tried. The slowest units are libraries: the coordinator (79 s, and 75 for its unit tests), the store and the simulator. A small binary took 5 s. |
| An order from the last run's times | A clean clone has none, and a stored list of names goes stale. |
| A scheduler of our own | It would spare installing nextest, but repeat its filters, timeouts and reports. |

**Cost.** A user without nextest builds it once. Tests on tmpfs see syncs that take no time, so those of the store, of damage, of tiers and of stored data stay on the disk.

## Two tests that failed by chance in the sample

`a_restore_fails_on_a_full_disk_tier_and_is_finished_once_that_has_room` never settled, as a server said that its disk was behind. The test ran the failing
restore on a copy of the disk tier, and threw the copy away. But an open store may move blocks down from flash, so the server was right. In 92 runs at a low priority,
the 79 that passed had changed at most 444 bytes of the copy, and the 13 that hung at least 9,234. The test now mounts the real file of blocks in the full
directory (3cc83dfe), and passed 60 of 60 such runs.

`nodes_that_share_a_credential_and_fall_behind_get_every_answer` met a failover, which its hand-made nodes cannot follow. The first guess was that those nodes cause it, by answering no probe.
That was wrong: with 12 s more of their silence it passes. It had shared five cores with other tests and a build, so its server was probably starved. On two cores of its own it takes 4 s.
The test is unchanged.

## Three more, in one full run

| test | cause | change |
|---|---|---|
| `a_restore_takes_the_blocks_that_only_a_third_holder_has` | It spoiled pages 3 and 5 of two journals, and timing decides which writes share a page. Its own check of that set-up failed, in 4 of 10 runs on crowded cores | It tries the early pages on copies, and spoils a pair that meets the same check. 20 of 20 runs passed |
| `a_change_reaches_only_those_interested_and_only_as_a_delta` | Two tests drew the same loopback address, of 65,000 | A test claims its address |
| `stopped_5f34b55b::reads_back_after_a_restore` | **Not known,** as its output was lost, and 198 more runs passed. One of its servers has a port in the ephemeral range, which any other test could take between the claim and the server's start | A claim keeps such a port bound. A full run now ends with each panic's message |

A wrong guess at the third: that `up` tells slow coordinators of changed ports too late. With coordinators that took 6 s to start, the cluster settled all the same, as the cluster file's addresses count.
