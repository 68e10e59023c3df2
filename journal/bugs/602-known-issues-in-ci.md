# 602: open bugs in CI, and faults that it never ran

**Expected failures.** Each open bug has a row in the README and a test in `tests/cases/open.txt`. Where a deterministic test can show it,
that is marked `should_panic`, so its fix cannot pass unnoticed. The others are scripts on real processes, which depend on timing. Their runner reports
one that passes or breaks, and fails only if the README and the list disagree, so that chance cannot block CI.

**How it showed.** CI ran none of the eight lane faults, nor the second kind of damaged disk.

**Done.** CI runs seven lane faults and both kinds of damaged disk. The eighth is a case of 425.

**Left.** It runs one seed of `tests/promises`, `PROMISES_BUSY` only in that case, and no power cut of real processes. That is a fault of the tests, so it has no row in the README.

## Slow calls on a starved host

`tests/promises` failed twice on slow calls beside other load, with no wrong answer. In the logs of one such run, two clusters began to change primaries within 50 ms of each other.
They shared only the host and the test's process, which relays their connections. One of them had no fault and no drain under way. In the other, servers took up to 5 s to link.

To repeat it, the load of one test ran on three cores with no fault. For 25 s it was given a low priority beside six busy loops. A trial build could keep the nodes from complaining.

| nice | nodes complain | a lane's mean wait for a core | hand-overs | longest call |
|---|---|---|---|---|
| 15 | yes | not measured, 47 ms | 0, 2 | 10.8, 8.9 s |
| 18 | yes | not measured, 109, 67 ms | 14, 11, 7 | 22.6, 20.3, 11.4 s |
| 18 | no | 135, 95, 90 ms | 2, 0, 0 | 25.3, 19.3, 17.9 s |

Each lane ran for about 0.1 s or less in 23 s, and waited for a core for 21 to 22 s. In the first run calls took 10.8 s with no complaint and no change of primary.
So the host makes the calls slow. The hand-overs follow from it, as lanes do leave nodes unanswered for over a second, and calls are no quicker without them.
In all eight runs no call took a second once the loops had been gone for a few seconds. Neither the system nor the test was changed.

Found by: the review of 317d1f6.
