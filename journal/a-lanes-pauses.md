# A lane's pauses: the tick, the census and tools

**Problem.** With cores to spare, a hit's median is a quarter above bare TCP's, and its p99 nearly twice. A trace of 57,000 hits at a twelfth gave the tick 15% of the slowest 1%, and up to 29% on a busy host.
One tick took 60 µs at the median and 339 at p99. Most of that was the census, which lists 512 slots a tick for [warming](warming.md), and at full size never rests.

At a quarter of the peak, 83% of the slowest 1% was lanes that stood still together, in two series with a period of 1.02 s. `up`'s dealer and `bench`'s meter each called `status` once a second, with a handshake for every process.
Real monitoring does that too. An audit was worse: it dialled every server five times for each slice, and a lane took the checksums of 128 cold blocks in one go.

## The roofline

A p99 moves once pauses cover a hundredth of the time. The census alone covered about that. An audit keeps a lane busy for as long as it lasts, so no pause of its may be much longer than a hit's own work, which is 5 to 10 µs.

## Trials

These were switches in one build on a Xeon, taking turns in slices of 100 ms. Figures are a hit's p99 in µs.

| trial | without | with |
|---|--:|--:|
| the census in steps of 8 slots | 109 | 100 |
| the same, when it never rests | 133 | 98 |
| at a quarter of the peak, `up` paused, in alternate runs | 621, 715, 730, 801, 938 | 382, 460, 485, 499 |

## Options

| option | verdict |
|---|---|
| A deadline for each step of the census | It would wake an idle lane a thousand times a second. |
| Steps as a chore, like compression | A lane that is never idle would never tick. |
| One step in each round | A bulk load has rounds of milliseconds, so a tick would take longer than its period. |
| **Steps for 4 µs, or for a quarter of the time that they have waited** | Chosen. It needs no notion of overload: long rounds or a busy core give long shares. |
| Part the rules' own tick too | Not built. Its verdicts rest on one reading of the clock and of the process's stalls, and a pause between two parts would pass for a partner's silence. Without the census its profile is flat. |
| Pages of 4 rows on the wire | 32 times the round trips. |
| **Pages as before, made of slices of 4 rows** | Chosen. Blocks may move between slices, which [an audit](audit.md) already allows for between pages. Nodes do the same, and let go of their lock in between. |
| The dealer asks nobody, and reads `/proc` | A lane that polls always looks busy there. |
| **Tools keep their connections** | Chosen, for `top`, audits, the dealer and the meter. Each use checks the server's credential again, so a revoked one is not believed. The dealer and the meter no longer ask the coordinators. |

While reads come, a lane rests for 30 µs after each share. An audit reads every block in RAM, and would otherwise push the tables of a hit out of the core's cache. We did not time the rest by itself.

## Measured

`quick` builds on 32 cores of a Zen 3, three runs each in turn, as the median and range. `goal watched --sync-latency 500us --ram 1GiB` ran quiet on 14 cores, and watched on the other 18 at the same time.
At that size the census never rests. Times are µs.

| | before | after | bare |
|---|--:|--:|--:|
| quiet: a hit's p50 | 54 (54 to 59) | 55 (48 to 57) | 36 (35 to 39) |
| **its p99** | 196 (179 to 225) | 179 (154 to 179) | 98 (84 to 111) |
| watched: p50 | 65 (57 to 74) | 51 (47 to 55) | |
| **its p99** | 319 (292 to 446) | 164 (154 to 171) | |
| an audit there, s | 1.7 (1.6 to 2.0) | 3.0 (3.0 to 3.1) | |
| `peak --ram 26MiB`: a hit's p50 | 365 (334 to 481) | 355 (288 to 572) | 72 (60 to 73) |
| its p99 | 3,353 (3,226 to 4,211) | 2,906 (1,749 to 5,468) | 367 (310 to 411) |
| CPU for a read | 69.7 (68.6 to 72.2) | 69.2 (67.6 to 72.4) | 38.8 (36.3 to 39.2) |

The quiet rows are the gain of the tick and the census alone, which is at the edge of the noise. The watched rows add the slices and the kept connections, which were not timed apart.
Tools now cost a hit nothing that shows. The price is an audit that takes nearly twice as long under load.

The peak shows no gain that we can claim, as its nodes' cores are full. Whatever the dealer and the meter give there **comes from the rig, and helps no real cluster.** 0.5.0's `up` and `bench` still dial each second.

## What is left

The quiet p99 is 1.8 times the bare one, against a goal of 1.3. The median is already 1.5 times, and both tails are about three medians. So it is no longer pauses, but [the plain path](a-lanes-cpu.md) and the queue at the node's one thread.
`status` by itself still shakes hands with each server's first thread, and `top` with the coordinators. Neither runs on a lane, but either may take a lane's core where none is spare.

## An independent test

Under writes, an audit stayed clean while a server froze for 2 s, twice. So did ten audits between the faults of a round of the promise check.
Reading showed no way for a kept connection to pass one query's answer for another's, as those tools only ask in turn, and hang up after an error.
