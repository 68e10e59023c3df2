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
