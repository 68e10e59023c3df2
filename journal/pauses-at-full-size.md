# Pauses at full size

**Problem.** One server with 48 GiB and 200 million blocks had paused for 25 ms while RAM filled, and its restarts were never timed. The goal is 10 ms.
A lane touches about 100 MB of cached memory in that time, and far less of new memory, so nothing in one round may grow with RAM.

**Method.** A trial build had a thread that signalled any lane 6 ms into a round. The handler took a backtrace, which was logged if the round passed 9 ms.
The [whole run](../docs/background.md#one-server-at-full-size) logged 25 such rounds, with three causes. Other trials ran on the machine's other cores.

| where | longest, ms | cause | change |
|---|--:|---|---|
| a dial, just after the start | 48 | It was in `socket()`. The likely cause is the kernel's table of open files, whose doubling waits for every core. | 65a7ebef grows the table at the start. |
| coming to lead | 38 | Each shard copied the list of what RAM had held. | 862e9e01 shares its chunks. |
| the census of RAM, while warming | 24 | The same copy. | The same. |

**These changes were not timed at full size.**

A rehearsal with 256 MiB had shown a fourth, of 13 ms: in a hand-over, each shard went through 32,768 slots at each tick. d8625742 walks RAM once for all of them.
The full run had that change, and no round of a stop reached 9 ms.

**A wrong guess.** The 25 ms was put down to the table of slots, which doubles as a lane's RAM grows. But filling paused for 9.9 ms this time, and no lane's round reached 9. So its cause is unknown, and may have been the host.

## Commands and the number of shards

A shrink took three round trips and a commit for each shard in turn. 62ff045e sends 128 shards' queries before it reads an answer, and discards their blocks together.
A thread and a connection for each shard lost on paper: a server has places for only 64 listers, and databases link this code.

| seconds; 3 servers, 128 MiB, one run each of a debug build on a busy host | 256 shards | 2,048 |
|---|--:|--:|
| shrink, of which 1.25 wait for leases: before, after | 1.82, 1.39 | 3.31, 1.85 |
| export: before, after | 0.53, 0.25 | 2.45, 1.00 |
| forming | 0.85 | 1.60 |
| `status`, `volume delete` | 0.02 | 0.04 |
| `audit` | 0.15 | 0.77 |
| a restart | 0.39 | 0.75 |
| `drain` | 1.22 | 4.52 |

The rest cost under 2 ms a shard, and were left.

## Calls that time out

`status` stayed healthy while overload failed calls, since they wait and fail in their nodes. A node now counts them and tells their server with its next renewal (776c6843).
Inferring it from `calls-queue` lost: that begins at 2 s, whatever the timeout is. Calls that were allowed under 50 ms do not count, or one hasty caller would keep the cluster degraded.
