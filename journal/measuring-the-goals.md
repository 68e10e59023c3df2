# Measuring the speed goals

Hosts differ by a factor of 2.5 in CPU and of ten in waits, so a goal is a ratio to something timed in the same minute:
an older build, memcached, or the same messages over bare TCP. `onecopy-compare goal` runs them in turn. It drives a build only
through its command line and its JSON, since the launcher and the wire of one release cannot speak to another.

## CPU for each read

A loop that polls fills its core at any load, so CPU time says nothing of what a read costs.

| option | |
|---|---|
| CPU time, less the time spent polling | Not built. With 36 servers on 20 cores a yield's length is mostly another server's work, and the result is a small difference of large numbers. |
| The thread's CPU clock around each turn | Not built. It is a system call, twice for each hit. |
| **The wall time of turns that did work** | Chosen. The yield and the poller read the clock anyway, and the bare messages count the same way. |

The price is that a preempted turn counts in full, and waking a sleeper not at all. The figure also falls as load rises, because
more requests share a turn: on 12 busy Zen 5 cores it was 17.6 + 24.9 µs (nodes + servers) at the peak's rate, and 7.2 + 11.2 flat
out. So compare it only at one rate.

## The bare messages

It must not be a slower yardstick than the C prototypes that the goals were set from. Each cell has three runs of 1 s, taken in turn,
with 4 nodes and 12 servers on 12 busy Zen 5 cores. Times are µs.

| | C | Rust |
|---|---|---|
| clear, 167,000 reads/s: p50 | 23, 23, 25 | 24, 28, 26 |
| CPU for each read | 22.6, 23.4, 24.0 | 22.3, 24.5, 24.3 |
| sealed, MTU 1,500: p50 | 39, 47, 38 | 43, 45, 42 |
| CPU for each read | 30.9, 33.3, 31.5 | 32.8, 32.8, 32.0 |
| sealed, flat out: thousands of reads/s | 587, 590, 622 | 631, 675, 683 |

In the clear the C program has no closed loop. Overloaded, it answered 983,000 reads a second in one run, and the Rust one
845,000 and 953,000 with 128 in flight. A bare node makes 32 reads a turn, so a greater depth is never reached, and changes nothing.

Its nodes and servers are processes, not threads, which would share page tables and so switch more cheaply than servers can.

## What went wrong

- **The first one-server goal timed the wrong path.** With 64 requests in flight at each of 24 nodes, links backed up, and 73% of the
  evicted blocks were shed and reloaded from tmpfs. It passed for a regression until 0.2.0 did the same. With 16 for each server thread
  all are shipped: on 12 cores the rate rose from 108,000 a second to 248,000. The table now shows the share shipped.
- **Twice as many callers for memcached** gave it nothing: 207,000 and 258,000 with three threads, against 235,000 and 257,000.
- **Small clusters mislead.** With two nodes a quarter of misses go to the other node, and storage RAM answers 38% rather than 68%.
  With 12 servers, freezing one put the other shards' p99 at 312 ms, and with 36 at 2.6 ms. The likely cause is that a node's
  4,096 places for requests fill.
- **`netem` was not in the kernel**, so `nft` drops the packets. Sends are cut to the MTU first, or a whole block would count as one packet.

## Counting every process

Turns that did work left out the coordinators and the store's threads. On a twelfth those took 113 µs for each read in 0.3.0, beside 88 for nodes and lanes. They now count in full.

An old build cannot say when it measures, so `onecopy-compare` samples `/proc` ten times a second, and takes the last stretch of load that is as long as the measurement.
The bare pattern now drains its warm-up first. Its p99 at the peak had shown as 300 ms, and is 0.6 ms on a Zen 3.

A read that waits behind its own node's write is a class of its own. It still ends an arrival, so that old and new builds get the same accesses. So slow writes lower the rate that the servers see.
