# What a node's core is spent on

After [the cores were divided](peak-load.md), a node at the Larkspur peak still had no idle time at all, and most of a
read's wait was spent queueing for it. What was left to gain came in pieces of a few percent, and like runs differed by
up to two times. So the first job was to be able to see 3%.

## Changing one thing while it runs

Each candidate went behind a switch that every process set from the clock: for each slice of 67 ms, a hash of the slice's
number chose which switches were on. A run of 20 s then tries 300 combinations on one cluster and one host, and a fit of
the slices' mean waits gives each switch's effect to about 2 points. The first 15 ms of a slice are left out.
The code of the switches and of the fit is gone.

The machine had 32 cores of an EPYC (Zen 3, Linux 6.18). Each cell is the change in the mean wait for a miss, in percent,
with one figure for each run.

| switch | at 500k reads/s | at 400k | |
|---|--:|--:|---|
| The background thread looks in every 8 ms, not every 1 | -8, -5 | -8 | **kept** |
| Reno in place of BBR | -8 | -3 | **kept**, on loopback |
| `bench` checks answers with AVX2 | -4, -2 | -2 | **kept** |
| Every eviction is reloaded from flash | -18, -7 | -1 | see below |
| An eviction is reloaded if the last hit took over 150 µs | -12, -11 | | see below |
| Writes wait up to 2 ms for a read to ride on | -12, -12 | -7 | Writes would pay for it. |
| Evictions wait 6 ms, not 2 | -1, -4, -1, -2 | -3 | |
| Servers pinned so that each core has the same load | +2 | | |
| Send to two servers, then receive | +6, +7 | | |
| Receive from three servers, then send | +1, 0 | | |
| One look at the sockets for each burst, not until none is ready | +4, +4 | +5 | |
| Check each answer at once | -1, +5 | +1 | |
| Let 512 checks wait for an idle moment, not 32 | +6, +2 | | |
| Prefetch `bench`'s table of versions | 0, +3 | 0 | |
| Coarser histograms | 0, -6 | +3 | |
| Yield after every round | +1, +2 | -3 | |
| `pause` between polls | +1, +5 | +2 | |
| *As a bound:* no checksum at the node | -7, -9 | -5 | |
| *As a bound:* no answer is checked | -20, -22 | -6 | |

Checking is 8.5% of a node's time and 21% of the wait, so a percent of CPU is worth about 2.5 of waiting.

Reno had been tried before, and dismissed, because single runs could not show it. Off loopback the congestion control stays
the operator's choice. A nap now grows with the time for which callers have kept the sockets, up to 10 ms. If they then stop
without warning, a recall may wait that long, once.

Reloading takes a cold read of 8 KiB and its copy off the node, and gives the server a read of flash. Here flash is tmpfs,
where that costs 2 µs. On a disk it costs two thread hops, so the gain would be the test's and not the user's. `by-load`
still waits for a standing queue.

Two things cannot be switched while running, and took turns in five runs of 4 s each. Neither stands clear of the noise, so
both are left out. The mean miss was 497 to 881 µs as it is, 439 to 640 with huge pages for the heap, and 384 to 678 with
fat LTO in one codegen unit, which takes three times as long to build.

## Wrong guesses

- **That a yield is unfair to the busier server.** Linux's scheduler gives two tasks equal time, so an idle server might
  spin through its half while its neighbour has a queue. It does not: beside a task that only yields, one that works for
  2, 20 or 100 µs gets its core back in 2 to 6 µs, on Linux 6.18 and 7.3.
- **That hot servers made the tail.** A server alone on its core and 37% busy answered in 261 µs on average, and those that
  filled 62% of a core in pairs took 200 to 250. The time was the node's.
- **That replies should go before requests**, as the shorter job. No order that we tried was better than the plain one.
- **That `memcpy` was slow.** On this processor it is 20 times slower if the target lies 17 bytes past the source within
  their pages, and not at 45. The profile shows no sign that our buffers meet that.

## Many threads

Sixteen blocking threads got fewer reads than four. Each took the engine's lock to submit, and again to send, so the engine
moved between cores several times for each read, and no system call was shared. Now a read goes on a list, and whoever has
the engine sends the list before unlocking.

`waits misses` on 12 Xeon cores with 4 servers, beside other work. Waits are µs, p50 / p99.

| | 4 threads | reads/s | 16 threads | reads/s |
|---|--:|--:|--:|--:|
| each takes the lock (one run, polling for 50 µs) | 43 / 116 | 85k | 274 / 575 | 60k |
| the same with an I/O thread | 37 / 118 | 97k | 256 / 399 | 61k |
| **a list** (two runs, polling for 500 µs) | 46 to 50 / 95 to 110 | 76k to 83k | 121 to 131 / 245 | 121k to 130k |
| a list, and only one waiting thread polls | 56 to 59 / 115 | 65k to 68k | 126 to 140 / 280 to 295 | 110k to 121k |

That looked like twice the rate, but the rows differ in their polling too. On the EPYC, with 500 µs for both and three runs
in turn, 16 threads went from 39k to 43k a second to 61k or 62k, and from 349 to 384 µs at p50 to 248 to 252. Four threads
gained nothing. An I/O thread does better still with 16, at 69k to 78k, and worse with one thread or a queue, so it stays an option.

A queue of 32 gets about 200k from one thread on the Xeon. More than that needs several engines, each with its share of the servers.
