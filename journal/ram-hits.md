# What a RAM hit costs its server

A batched hit took 3.7 µs of a server's core, against 1.3 for the bare echo. The profile put a third of that in one copy,
from storage RAM to the link's buffer, and a sixth in cache misses in the tables. We guessed that the copy was the thing
to remove. It was the misses.

Figures are from a Xeon whose other cores were busy. Both servers shared one core, and the callers had three, with the
loads of `onecopy-compare --tests batched`. Like runs differ by 15%, so small changes were judged by `perf`: the
**ratio** is the server's whole time over its time in the kernel, which these changes leave alone.

| thousands of reads a second for each core | 0.1.0 | now | ratio, 0.1.0 | now |
|---|--:|--:|--:|--:|
| hits | 253 to 276 | 297 to 331 | 2.36 to 2.39 | 1.97 to 2.14 |
| with an eviction for each | 108 to 202 | 159 to 195 | 2.09 to 2.14 | 1.91 to 2.15 |
| `larkspur`, with writes | 95 to 124 | 112 to 124 | | |
| Valkey, `GETDEL` | | 159 to 192 | | |
| memcached | | 193 to 253 | | |
| the echo | | 751 to 836 | | |
| the echo with `--cold-mib 512` | | 474 to 476 | | |

"Now" includes other changes of the same days. It is 1.7 times Valkey and 1.3 times memcached. The goals of twice Valkey
and 85% of the echo are missed. No cache can meet the second here: the echo itself falls to 60% once its bytes come
from memory and not from one warm buffer.

## Sending straight from RAM gains nothing

A throwaway C server sent 16 blocks at a time from random places in 512 MiB. Nanoseconds a block, in three runs:

| | in batches | one at a time |
|---|--:|--:|
| one warm buffer | 1,301 to 1,312 | 4,390 to 4,422 |
| copy, then `write` | 2,091 to 2,125 | 5,502 to 5,569 |
| `writev` from where they lie | 1,966 to 2,394 | 5,318 to 5,500 |
| the same, having prefetched every line | 2,080 to 2,214 | 5,390 to 5,593 |
| `vmsplice` and `splice` | 2,385 to 2,395 | 4,693 to 4,736 |

The cost is fetching 8 KiB from DRAM, and whoever touches the bytes first pays it. A trial in the server agreed: our copy
was 26.8% of the profile and the kernel's 8.6%, and with `sendmsg` from RAM the kernel's alone was 34.8%. That trial
did not keep slots until the send, so it was unsound, and it is not in the history.

`splice` saves a seventh when requests come singly, but on loopback it only leaves the fetch to the receiver. And a slot
could not be reused until the node had read it, which no acknowledgement tells.

## Overlapping the misses

The server now looks over all that a node has sent before it handles any, and prefetches in three passes: buckets and
history, slots, and the start of the bytes (`rules/server/src/lookahead.rs`).

| attempt | ratio, hits | with evictions |
|---|--:|--:|
| 0.1.0 | 2.39 | 2.09 |
| plain loads in place of prefetches, which need no `unsafe` (commit c0938df) | 2.23 | 2.08 |
| the same, with huge pages for the heap | | 2.17 |
| **prefetches, and a new table of grants** | 1.97 to 2.14 | 1.91 to 2.15 |
| the same table with no look ahead | 2.18 to 2.27 | 2.16 to 2.34 |
| copying with vector instructions in place of `rep movsb` | 2.16 | 2.24 to 2.31 |

The grants were in 512 hash maps for each shard, so that none was slow to grow. A look-up missed the cache three times, and
a library's map does not tell where an insert will land, so that miss could not be hidden. They are now in slots behind
the same index as RAM, which grows one bucket at a time. A new grant takes the slot that the last eviction freed. That also
took bookkeeping from 1.07% to 0.99% of RAM, by the `full_size` example at 2 GiB.

## What is left

Half of a batched hit is the kernel, 28% is the copy, and 22% is all our other code. This kernel zeroes each socket
buffer before it fills it, which alone is 14%.

At the Larkspur peak a request comes alone, and the profile is flat. With 18 servers on 9 cores at 330,000 reads a
second, copying is 3.9% of their time, checksums 1.0%, the store's index 2.0%, and the look ahead with the tables that
it serves 2.3%. We showed no gain there, and left alone the clock reads and the copy from flash, which are each too
small to measure.
