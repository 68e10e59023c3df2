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
