# CI: fewer idle cores

**Problem.** `.ci/run` had grown to 23 minutes on 32 cores. [One run](ci-in-one-run.md) counts cores, and tests that mostly wait held most of them.

**What the tests need.** Each sample ran on four cores of a busy machine, several tests at a time.

| sample | count | mean time | cores used | cores held |
|---|--:|--:|--:|--:|
| Scripts on `disks`, `ops` and `storerig`, three at a time | 43 | 17 s | 0.57 | 3 |
| Scripts of NBD and SQLite, four at a time | 37 | 11 s | 0.37 | 3 |
| Scripts of PostgreSQL, three at a time, beside a compiler | 25 | 45 s | 0.50 | 3 |
| The staged tests of `tests/chaos`, six at a time | 31 | 15 s | 0.46 | 2 |
| `promises_hold_*`, one at a time | 8 | 49 to 339 s | 2.6 to 3.5 | 4 |

With some 230 scripts, they held about half of the run's core-seconds, and used a sixth of that. Every script of a fixed bug held in these samples, but one that lacked its page of the manual there.

**Done.** The gains are estimates from these samples, in seconds of the run. None was timed by itself.

| change | gain |
|---|--:|
| Scripts that time nothing shared cores, for an expected 250 s. In a full run four of PostgreSQL's then ran out of time, so **this was undone**. That run took 24 minutes, so the goal of 16 is missed. | 0 |
| Tests that share cores get a second pass. Three to every two cores was expected to gain 100 s. But in a run at seven to four, beside other work, one script's reads failed 3 s after a server's start, and it held in four runs alone. So it is one to a core. | 0 |
| The simulator and the other tests that only compute run beside both passes, under `SCHED_IDLE`. So do the examples in the documentation. | 80 |
| So do Clippy, cargo-deny and the store's model checker, which no test waits for. | 25 |
| A script in both lists of bugs ran all its cases twice. | 25 |
| The staged tests that only wait for conditions share cores. | 10 |
| No line tables, which nothing in CI reads. PostgreSQL, its stock build and Patroni are made side by side. | 15 |
| `init`'s number of shards makes drains longer. | −25 |

Under 16 cores nothing overlaps, but for the linters with the builds. There a few busy tests would starve the rest, and a test under `SCHED_IDLE` could wait until it counted as hung.

| option | why it lost |
|---|---|
| The scripts on tmpfs | Not tried. Syncs that take no time would change what they test. |
| One pass, with weights in thirds of a core | Not tried. It saves the wait between the passes. But the first tests to share would be pinned to the one or two cores that are free as they start. |
| Merging the eight `cli_*` binaries | Not tried. At about 10 s of CPU each, it would gain 2 s. |
| One build for the tests and PostgreSQL's extension | Not tried. The extension is built as users do it, without the features that tests turn on. |
