# Making one message cheaper

At the peak two thirds of the CPU is the kernel's. We expected to gain from fewer copies and fewer system calls, and gained almost nothing
there. What paid was moving the acknowledgements.

## Method

As [before](node-cpu.md), every process set switches from the clock, now in slices of 34 ms. Each logged its time in turns that did work, and
nodes their mean RAM hit, with each wait capped at 400 µs. A fit gives each switch's effect, and a switch that did nothing showed the noise.
The code is in commit 334d13d: set `ONECOPY_TRIAL` to a mask of the switches, and `ONECOPY_TRIAL_DIR` to a directory for the logs.

Cells are changes in percent, one figure a run. "Sealed" is encrypted at an MTU of 1,500, and "clear" is plain loopback.

**4 nodes and 12 servers on 12 busy Zen 5 cores**, at 120k to 170k reads a second. Work is good to 0.4 points, and waits to about 3.

| switch | | node's work | servers' work | wait | |
|---|---|--:|--:|--:|---|
| Edge-triggered readiness | clear | -1.3, -1.4 | 0, +0.2 | -3 | **kept** |
| | sealed | -0.8, -1.4 | 0, -0.5 | -3 | |
| A node acknowledges on arrival | sealed | -11.4 | +8.6 | -7 | **kept** |
| | clear | -1.5 | +0.9 | +1 | |
| A server does | sealed | +5.3 | -5.4 | 0 | |
| Short timers turned off | clear, sealed | +0.1, -0.2 | +0.3, -0.7 | | they cost nothing |
| A reply is sent from its RAM slot, by `sendmsg` | clear | 0, -0.1 | +1.7, +1.4 | +1 | |
| A block is sealed from where it lies, in its own record | sealed | +1.6 | +2.0 | | |
| A round's sends go through io_uring | clear, sealed | +0.4 to +0.8 | +0.8 to +1.2 | +4 | |
| A server peeks, answers, and only then reads, so that the answer is the acknowledgement | clear, sealed | +0.5 to +0.8 | -0.3 to +0.3 | -1 | |
| A server yields before it looks again | clear, sealed | 0 | -0.4, -0.6 | +3, +1 | |
| *As a bound:* two more epoll sets watch a node's, which has two | clear, sealed | +0.2 | +0.7, +0.9 | +2 | |
| *As a bound:* each received frame is copied once more | clear, sealed | 0, +0.5 | -0.2, +0.6 | | |

**32 quiet Zen 3 cores**, three runs. Nodes were full, so their work says little. Waits are good to 2 points.

| switch | 12 + 36, clear, 430k/s: wait | servers' work | 4 + 12, sealed, 167k/s: wait | servers' work |
|---|--:|--:|--:|--:|
| A node acknowledges on arrival | | | -31, -23, -26 | +8, +7, +8 |
| A server does | | | +10, +9, +15 | -6, -5, -7 |
| Edge-triggered readiness | -5, -1, +1 | 0 | -2, +1, -3 | 0 |
| Short timers turned off | +1, -2, 0 | 0 | -2, 0, +1 | 0 |
| No copy on the way out | +3, +1, -3 | +1 | +3, -3, +4 | +1 |
| One more copy on the way in | +27, +21, +22 | +3 | | |

## Acknowledgements

At an MTU of 1,500 every block is acknowledged, and no option delays that. But the kernel chooses between two moments. If the window that it
would offer has not shrunk, it acknowledges on arrival. Otherwise it does so inside `recv`, before the caller has its block. With the default buffer any
unread block shrinks the window, and that was 8% of a node's core.

So a node's socket gets a buffer of twice its window. On loopback this only moves the work to the server's `send`, which is still a gain where
nodes are full and servers are not. With a network card it should move to the interrupt's core, which we could not measure.

- `SO_RCVBUF` alone does not do it, as the window grows to fill any buffer.
- `TCP_WINDOW_CLAMP` set once was gone from two sockets of three. So busy links set it again four times a second.
- Our first trial clamped the window below what had been offered, and got the opposite: +7% at the node.

On plain loopback 16% of segments are still bare acknowledgements.

## Copies

A block's first touch is a miss in the cache, whoever makes it. The second copy is of warm bytes, and on Zen 5 it does not show. Sparing it
costs a second record or a vectored send, and both cost more than they save. So replies are still copied, and a RAM slot is free at once.

**Open:** the last row above. That copy's target lay 4 bytes before its source within their pages, and Zen 3's `memcpy` is known to be
[slow at some small distances](node-cpu.md#wrong-guesses). The real copy into a frame is at about 45 to 70 bytes. If that is slow too, moving the inbox by half a page would
cure it. Reading straight into frames was not built.

## io_uring

Most rounds send on one link, so there is little to batch. Standing receives deliver their work to the thread that asked, and a node's sockets
pass between its callers' threads, so only servers could use them. We tried that where it has the most to gain: in the bare pattern, with every other
server on a ring (`onecopy-compare bare --ring`, in that commit). In six runs those servers did 0.94 to 1.06 times the work of their neighbours, and with no ring at all 0.84 to 1.10 times.

## Lost packets

With 1% lost, 3 nodes and 4 servers, on the busy Zen 5. `TCP_RTO_MIN_US` and `TCP_DELACK_MAX_US` are at 5 ms. Neither build had a failover.

| ms, range of three runs | 0.2.0 | now |
|---|--:|--:|
| write, p99 | 184 to 192 | 9.4 to 11.2 |
| RAM hit, p99 | 159 to 178 | 3.8 to 4.9 |

## What is left

On the Zen 3, at commit b0291ff, as the range of three runs. Times are µs.

| | 0.2.0 | b0291ff | bare TCP |
|---|--:|--:|--:|
| the peak: RAM hit, mean | 558 to 1,099 | 654 to 777 | 116 to 261 |
| work for a read, node + servers | | 24 to 25 + 35 to 37 | 18 to 19 + 21 to 22 |
| a third, sealed: RAM hit, mean | 304 to 495 | 267 to 336 | 111 to 149 |
| p99 | 1,190 to 1,883 | 1,159 to 1,398 | 480 to 676 |
| work for a read | | 23 + 41 to 42 | 19 to 20 + 24 to 27 |

A read takes about 3.1 segments with data, against the bare pattern's 2.4, and the bare servers read no flash and commit nothing.
