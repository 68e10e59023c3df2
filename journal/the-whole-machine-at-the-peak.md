# The whole machine at the peak

**Problem.** The peak carries 476,000 of 500,000 reads a second, a hit takes nine times the bare messages' 68 µs, and a read takes 69 µs of CPU against their 38.
Earlier profiles covered [a node](the-nodes-profile-at-the-peak.md) or [a lane](a-lanes-cpu.md). We hoped that the whole machine would show packets, calls or wake-ups that the bare messages lack.
**It shows few, and the goals are still missed.**

## Method

`quick` builds ran on 32 cores of a Zen 3 with Linux 6.18, with `--ram 26MiB`. Each switch was drawn anew for each slice of 134 ms, and a robust fit to 58 to 185 slices gives its effect.
A hit's wait is the slice's geometric mean. Commit 8764ecd5 has the switches and the scripts, as a patch.

## The account

One run under `perf -a`. That overloaded it, so it batched more than usual. The figures in brackets are from a run without `perf`, with each switch on for half of the time.

| | share of all samples | for a read |
|---|--:|---|
| lanes | 57.9% | 0.81 (1.02) sends, of which 0.17 to partners, and 0.09 more for notes; 0.57 (0.86) receives; 0.63 (1.13) looks at epoll; 0.44 (0.84) yields; 0.011 (0.002) sleeps |
| nodes | 37.0 | 0.73 (0.93) sends; 0.56 (0.79) receives; 0.38 (1.17) looks at epoll; 0.08 recalls |
| the coordinators' threads for notes | 3.1 | 0.012 sleeps; 0.009 flushes |
| the nodes' background threads | 0.9 | |
| all other threads | 0.8 | |
| the kernel's counts | | 1.68 segments with data, 0.34 without; 0.21 context switches |

| of its own samples, % | a lane | a node |
|---|--:|--:|
| `send`, with the receiver's half of TCP | 33.4 | 35.0 |
| `recv` | 9.4 | 12.1 |
| epoll, yields and the rest of the kernel | 6.5 | 4.0 |
| tmpfs | 6.4 | |
| our copies and checksums | 6.3 | 8.9 |
| the load generator and its checks | | 12.6 |
| all our other code | 38 | 27 |

Timers, futexes and idle ticks are under half a percent. The bare messages make 1.1 sends at a node and 1.3 at the servers, so **we already send less than they do.** Beyond theirs we have only recalls and notes.

## The roofline

A node has 24 µs for a read. The bare messages take 17.2 of those, and the load generator 3.2. So with a library that cost nothing, a node would be 85% busy, where the bare one is 72%.
Ours needs 35 µs when it does not batch, as at half the rate. It fits only because a queue forms, in which requests come to share packets. The lanes are in the same state, with 53 µs for their 40.

These are medians over the slices of runs with switches, in µs.

| `--rate` | a hit | reads behind a write | a node's µs | lanes' µs | a node's sends |
|--:|--:|--:|--:|--:|--:|
| 250,000 | 124 | 0.5% | 35.5 | 52.8 | 1.28 |
| 400,000 | 309 | 2.0% | 28.3 | 43.9 | 0.97 |
| 440,000 | 381 | 2.5% | 27.3 | 43.1 | 1.03 |
| 500,000 | 565, 631 | 3.3%, 4.2% | 24.9 | 37.7, 40.4 | 0.78, 0.93 |

So the wait is the price of the batching, and by the last switch below it falls by about 4% for each 1% of work. It would not collapse at 64 µs, as we had thought: that needs the unbatched 88 µs to fit.

The goal of 495,000 allows 1% of the reads to wait behind a write. In a count on one node, 82% of those came between a [late recall](late-recall.md) and the write's answer. That window is one round trip, so it too follows the hit's wait.

## What was tried

Changes in percent, one figure a run. Those of hits and of all reads are good to 3 to 6 points, and those of writes to 1.

| switch | at | a hit | all reads | a write | also | verdict |
|---|--:|---|---|---|---|---|
| t: [a coordinator polls](a-coordinator-polls.md) | 500k, 500k, 400k, 250k | 0, 0, -5, -2 | -2, -5, -5, -1 | +3, -1, +1, +3 | lanes -2, 0, -3, -3 | **kept** |
| b: notes go to two coordinators of three | 500k three times, 440k | -1, -8, -2, -7 | 0, -7, -6, -4 | +2, +2, +2, +4 | coordinators -28 | see below |
| h: a node sends only when no answer waits, the fullest link first | 500k, 400k, 250k | -2, +15, +7 | +2, +8, +6 | -5, 0, 0 | sends -19, -11, -7 | loses |
| m: one kept frame without a hit ends late recall | 500k, 400k | 0, 0 | +5, 0 | +1, -2 | reads behind a write +22 | loses |
| a: notes 2.5 ms apart, not 5 | 500k | +10 | +2 | -6 | | a trade |
| p: notes not spaced | 440k | +20 | +12 | -16 | | a trade |
| q: coordinators gather nothing | 500k, 440k | +9, +6 | +5, +7 | -11, -13 | coordinators +42 | a trade |
| c: a write's steps wait 0.5 ms, not 2 | 500k, 440k | +9, +12 | +1, +3 | -12, -13 | | a trade |
| e: writes ride with no read | 500k, 440k | +9, -1 | +4, -5 | -10, -10 | | a trade |
| l: no late recall | 500k, 440k | -30, -25 | -7, +4 | -13, -14 | reads at the servers -7, -6 | |

The last row says **why a write at the peak went from 8.6 to 10.0 ms:** a third of the writes now wait for a recall, and the servers get 7% more reads. The five trades show that the holds are near the best for all reads.

**Notes to a majority** gained most, and at a twelfth took 3 to 6% off the lanes. We left it out. The third coordinator is what hides a slow disk or a pause of another, and what still knows the last writes if two are lost.

## Wrong guesses

- **That the wait belongs before the send.** A request that waits there may save four system calls, and an answer that waits saves one. So `h` moved the node's queue there, with no timer.
  It saved the sends, but a read waited as long for its turn as the others gained. On a host that withheld a tenth of the CPU it gave -17 at 500k and +17 at 400k, each give or take 10.
- **That a mirror's second report, renewals or credit cost packets.** A write makes 1.9 sends between partners, where the bare one makes 2.

## Not built

- **No recall for a write that keeps its frame.** It would close the window above, and save 4 messages for 100 reads each way. But every answer that shows a version would have to wait for the writer, and so would stop for a lease when that freezes.
- **Fewer bare acknowledgements.** By the samples inside `recv`, they are about 4% of a node and 3% of a lane. But TCP sends one for every second segment, and the bare messages pay that too.
- **io_uring,** which has [lost before](cheaper-messages.md#io_uring). Entering the kernel is 1% of the samples.

Neither [one lane's rate](a-lanes-cpu.md#the-fifth-that-was-lost) nor [the full twelfth's tail](a-lanes-pauses.md#what-is-left) was timed again. No change here touches a load without writes.
