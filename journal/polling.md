# How an event loop waits

A RAM hit is a few microseconds of work between two wake-ups, and waking an idle core costs about
25 µs. So a loop should poll. But 48 busy processes must share 32 cores, the demo must run on 2, a
database computes on the cores where its client waits, and an idle cluster must use almost no CPU.

**Chosen:** poll for 500 µs after real work and before a slow-tier deadline, yield between polls,
and rest from polling after yields that last over 1 ms. [Holding the peak](peak-load.md) came later: it made
rests rarer, and divides the cores of a crowded machine.

All figures are from one virtual machine (32 Xeon cores, Linux 7.3, 250 Hz), over loopback TCP, as
p50 / p99 in µs. Each is one run of 1 to 3 s, and other jobs often ran beside it, so trust large
differences only. "Echo" is `cargo run --release -p onecopy-net --example echo --` with the flags shown.

## How long to poll

| load | 0 | 50 µs | 200 µs | 1 ms |
|---|---|---|---|---|
| echo, one at a time | 63 / 95 | 9 / 16 | 9 / 15 | |
| echo `--rate 5000` | | 37 / 94 | | 11 / 43 |
| echo `--clients 4 --depth 16`, reads/s | 578k | 692k | | |
| echo `--servers 36 --clients 12 --rate 500000` | 106 / 330 | 44 to 50 / 210 to 266 | 25 to 28 / 111 to 127 | 22 to 28 / 92 to 569 |
| its cores | 18 | 25 | 30 | 32 |

A span only pays if it outlasts the usual gap between requests. The first default, 50 µs, came from
the one-at-a-time echo, and was too short for anything else. On a real cluster of two servers, with
`bench --nodes 1 --depth 1`, on a busy machine:

| workload | 50 µs | 500 µs |
|---|---|---|
| `ram-hits` | 21 to 29 / 112 to 141 | 14 / 30 |
| `scan`, with flash at 250 µs | 288 to 329 / 387 to 452 | 266 / 330 |

At 500 µs a node also polls through a whole flash read. The price is that a server with a few
thousand requests a second shows as one busy core, though it gives that core to whoever wants it.
Under a CPU quota polling spends the quota, so set `poll = "0s"` there. That case was not measured.

Heartbeats, renewals and tools' queries start no polling. 36 idle servers used 0.18 cores in all.

## What to do between polls

The first version always yielded. That is right among event loops, and looked right until a thread
that computes was put on each core: a yield hands it a whole time slice, whereas a wake-up preempts it.

| between polls | A: 2 cores, 5 loops | B: A, and a busy thread on each core | C: one at a time, cores as in B | the peak echo, 200 µs |
|---|---|---|---|---|
| never poll | 71 / 158 | 40 / 4,665 | 38 / 3,476 | 106 / 330 |
| spin | 175 / 1,753 | 367 / 5,947 | 62 / 3,013 | 1,904 / 15,163 |
| yield | 13 / 66 | 5,202 / 9,822 | 4,000 / 4,031 | 28 / 118 |
| yield, and rest after a long one | 14 / 1,809 (disturbed) | 37 / 3,973 | 39 / 3,478 | 25 to 28 / 111 to 127 |

A is `taskset` to two cores with `--servers 3 --clients 2 --rate 20000`, polling for 50 µs. In C,
yielding gave 251 reads/s and resting 10,294. Resting takes the better side in each column. It is in
`processes/os/src/spin.rs`; the commit before "Stop polling while a thread that computes shares the
core" has plain yielding, and plain spinning is that with the yield taken out.

## Tried and left out

| option | result on the peak echo | why not |
|---|---|---|
| pinning (`--pin`) | 20 / 82 at best; p99 of 0.5 ms to 157 ms in other runs | A pinned loop cannot leave a core that something else has taken. `taskset` does it for a machine that is set aside. |
| a 100 µs time slice, by `sched_setattr` | 24 to 30 / 114 to 130 | No gain there. C rose to 74,000 reads/s in one run while B stayed, so it may deserve another look. |

## The peak on a real cluster, at that time

`bench --workload larkspur` with 12 nodes, 36 servers and `--ram 13MiB`, on tmpfs, in the few runs that
had the machine to themselves:

| `--rate` | reads/s | RAM hit | sent late by | servers' cores | nodes' cores |
|---|---|---|---|---|---|
| 350k | 347k | 63 / 1,829 | 9 / 771 | 22.3 | 8.4 |
| 500k | 476k | 812 / 5,173 | 200 / 2,433 | 22.4 | 8.1 |
| 500k | 478k | 624 / 5,378 | 148 / 2,488 | 22.9 | 8.3 |

The goal is a p99 of 100 µs. A node needs about 20 µs of CPU for each read, so at 42,000 reads/s it
needs most of a core, and it gets two thirds of one. The likely cause is that the scheduler counts a
polling server as a full load, and so leaves nodes sharing cores with servers and with each other. A
server beside such a node then waits a time slice. The test for that is to give the nodes 12 cores and
the servers the other 20; every such run so far was spoilt by other jobs.

In a profile of the servers under `larkspur`, 61% of the time is in the kernel: `send` 24%, `epoll` 13%,
`recv` 9%, and tmpfs reads and writes 10%. Copying blocks takes 8%. No function of ours is over 3.2%, and
the largest are table look-ups. So the next gains are in scheduling and in fewer system calls.
