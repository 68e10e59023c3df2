# CI on a host that withholds half its CPU

**Problem.** A full run at 6e1f8c49 took 67 minutes, where 701cbfb8's had taken 31, and nine of its 3,453 tests failed. All nine had cores of their own.

| test | cause | change |
|---|---|---|
| Four of `chaos --mixed` | [Too little CPU](chaos-on-too-few-cores.md). All the mixed runs started at once, beside the simulator and the linters | Six cores, two runs at a time, and nothing heavy beside them |
| 2406 | The product: [a paused command blamed the coordinators](bugs/4150-a-paused-command-blamed-the-coordinators.md) | Fixed |
| 1271 | It compared two rates. The same build made 199 to 1,466 writes a second within a quarter of a minute | It counts the windows |
| 1003 | Its 5 s for a hang also covered 256 synced writes, and a sync took 5 to 60 ms | The limit starts after them |
| One of 1211 | It ran out of its 240 s on the disk, and takes 58 on tmpfs | tmpfs |
| 926 | Not reproduced. It makes 8,192 synced writes in a row, so probably the same | tmpfs |

**A wrong guess from [before](ci-with-fewer-idle-cores.md):** that work at idle priority is free. It is inside the machine. But with all 32 cores busy our host withheld 11 to 13 of them, and with about 20 busy mostly 1 to 7.
So the simulator, the linters and the open bugs' scripts now have a pass of their own, before any test that limits a wait. No crowd can fail them. That pass took 9 minutes.

| option | why it lost |
|---|---|
| Leave the open bugs' scripts out, as they cannot fail a run | Nobody would see one that had begun to pass. |
| All scripts on tmpfs | It would change what hundreds of them stage, with only two full runs to find out. |

The goal of 35 minutes is missed. Most of the time is the fixed bugs' scripts, which each hold three cores and use about one.

## Two full runs since

| commit | result |
|---|---|
| 5c4f7117 | 51 minutes. One test of 3,482 failed, as it expected a salvage's old words. |
| cdb3a124 | Stopped before its end. For a quarter of an hour the host withheld up to 18 cores while 4 were busy, and scripts took three to five times as long. Nine of PostgreSQL's failed then, five of them beside a hand run of four more. |

| of those nine | what failed | change |
|---|---|---|
| Two of 832 | Five rounds did not fit in a script's 240 s | Each round has a line in the list |
| 1035, 1109, 3002 | The first start, which copies the directory onto the volume, took over 60 s | The set-up waits 180 s for that start |
| 827, 868 | Patroni's first replica did not come in time, probably for the same reason | tmpfs |
| `pg_standby_from_a_crash_image…` | Three rounds did not fit | Each has a line |
| `pg_standby_shows_a_new_timelines…` | Its primary, which is on files, archived nothing. It was probably stopped before its archiver had started | The set-up waits for the history |

A second reader found the assertions of the first two rows as strict, and their limits on time **looser**. Nobody read the others. Other scripts may still run out of time on such a host.

## A third run, on another slow host

At 6594ada8 a run took 75 minutes, and three tests failed.

| test | cause | change |
|---|---|---|
| `one_stale_copy_is_found_among_a_thousand_processes` | One process plays 750 servers, beside 31 other tests, and five missed the audit's 3 s | Four cores of its own |
| `lost_hosts::nor_without_full_page_writes` | The takeover took 11.3 s of its 10. About 4.5 s are waits for leases. The redo took 5.1 s, where it takes 0.4 to 0.6 on a sound host. Meanwhile the test forked `psql` every 20 ms on the same three cores, and the busiest tests ran beside it | It polls the lock file, and starts after the scripts. The limit stays |
| 1109 | Its output was lost. By reading, it took a recovery of over 6 s for a failed start | It waits until the recovery has ended or the server has, and demands a log with no error |

The last is of a kind. Some 40 waits in PostgreSQL's scripts gave a state 5 to 20 s that no promise gives a time for, and that their bug prevents for good. They now give it a minute.

**The scripts now run on tmpfs,** but for those of load and limits. That had lost twice, as it might change what they stage. On a sound day, a synced write of 8 KiB took:

| on | median | p90 |
|---|--:|--:|
| the disk | 0.14 ms | 0.21 ms |
| ext4 on a loop device in RAM | 0.13 ms | 4 ms, as its kernel threads wait for busy cores |
| tmpfs | 0.001 ms | 0.002 ms |

So a sound disk adds about as much as one more hop, and a slow one 5 to 60 ms. The loop device lost by its tail.

All 397 of those lines then ran once, five to a set of three cores or at the lowest priority beside compilers. Four failed. Two were simply starved: 468, which limits a wait, and 1103, whose coordinators lost their majority.
Two had a race in their set-up, which is mended: 4024 missed the backend that it meant to stop, and 1202 deleted a file before the agent had read it.

## After those changes

| run | result |
|---|---|
| All of CI at aa1ab435, on a sound host, beside a search of seeds and loops of scripts | 32 minutes. One test of 3,548 failed: the fix of 2201 had outdated 815's set-up. |
| 154 of the tests with cores of their own, while real-time threads took 35% of each core in bursts of up to 120 ms | One failed, and showed [4443](bugs/4443-a-stalled-connection-holds-calls.md). The two that had failed on the slow host passed. |
| 40 new or changed lines of scripts, 20 times each, three to a set of three cores | 3 of 800 failed, all in scripts that then went to `slow.txt`. |
