# A node's writes kept passing its update

**Shown by** the eighth promise check: an update of the hottest block took 4.7 s, and ten later writes of the same node ended first.

**Cause.** A node's calls for a block take effect in order. A caller who has lost a conditional write reads again, so its read is behind every write that waits.
So a turn for losers must let the node's writes through. An update behind the losers then waited for all those writes, and again after each further batch of losers.

**Measured** in the simulator. Five nodes are 60 ms from the primary, there and back. Each has an updater, two loops of `read` and `write_if`, and a caller who queues a script again and again, for 20 s.
Each cell has an update's longest wait, and how often the loops won, in one run.

| script | before | a plain write never passes an update | it passes once (cf9c20d8) |
|---|--:|--:|--:|
| one write | 2.8 s, 0 | 0.9 s, 0 | 2.4 s, 0 |
| ten writes | 1.5 s, 90 | 0.9 s, 0 | 1.3 s, 90 |
| ten reads and writes | 1.7 s, 78 | 0.9 s, 0 | 1.5 s, 76 |
| five each of scan, discard, `write_if` and write | 7.5 s, 0 | 1.1 s, 0 | 2.7 s, 0 |
| five settles and writes | 9.2 s, 2 | 2.0 s, 0 | 5.4 s, 1 |
| 500 writes, which alone take 4.7 s | 6.0 s, 4 | 5.2 s, 0 | 6.0 s, 1 |

**Chosen.** An update waits through one turn for losers. If a plain write is then behind it, the losers are told at once, and the update goes next.
The strict rule has the shortest waits, but under it no loop ever won, and the manual promises that none starves.
It is this one with `was_passed` always true, and a batch of losers ending at the write.

**Not tried.** Strict order for every call would cost a trip through the primary's line for each change between an update and a write.

**Left.** The last two scripts still pass 5 s. And in two of the mixes the loops never win, as before: a loop cannot, while its own node keeps writing between its read and its write.
