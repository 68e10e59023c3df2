# A node's side of a miss

**Problem.** With cores to spare, a hit takes longer than its two messages do. At the peak a node has 24 µs for a read, and on a Zen 3 it needs 27.
The two want opposite things: the first more packets, the second fewer. So the node goes by what it already measures, the time of its RAM hits.

| RAM hits | an eviction | an unconditional write | commit |
|---|---|---|---|
| take under 100 µs | leaves alone, while a caller only waits | leaves at once | bf9a489e |
| queue for over 100 µs | rides with a request | rides with a read, if reads are frequent | 100083c6 |

At any load, a caller who waits for a miss evicts meanwhile, so that the answer finds a free frame.

## The roofline

A read needs about 10 µs for its cipher, checksums, copies and system calls, on both sides together. Bare TCP takes 33 to 43, of which the node has 15 to 19.
On a Zen 5 a cold block is copied in 1.0 µs, and a warm one in 0.2. So a node that keeps TCP can save 8 µs at most, and half of that is the load generator's.

## What each switch gave

The switches took turns within one run, on 32 cores of a Zen 3 with thin LTO. They are in commit f8d7bb9c, and `trial/steps` there has the commands.
Each column is one run, and cells are a RAM hit's median in µs. The host took a little time from the crowded runs, whose means and p99s
differed by a third and more between like turns. Medians are good to about 5% there, and to 2% in the first two columns. These servers did not yet let reads go first.

| switch | one caller | a twelfth | a third | 12 + 36 at 250k | at 400k | at 500k | |
|---|--:|--:|--:|--:|--:|--:|---|
| none | 31.1 | 71.0 | 366 | 190 | 438 | 1,201 | |
| evict while waiting | 29.8 | 70.0 | 363 | 188 | 408 | | **kept** |
| send evictions when idle | 28.8 | 62.9 | | | | | |
| both, always | | 64.8 | 385 | 185 | 456 | | loses when crowded |
| both, but send only while hits are quick | 28.7 | 65.2 | 376 | 175 | 432 | | **kept** |
| writes wait up to 2 ms | | | 348 | 171 | 408 | 1,061 | **kept**, as below |
| up to 5 ms | | | | | | 980 | |
| writes 2 ms, and reads 100 µs | | | | 295 | 522 | 1,203 | |
| and reads 300 µs | | | | | | 1,294 | |
| writes ride, and reads wait a quarter of the queueing | | | | 211 | 513 | 1,282 | |
| half of it | | | | 337 | 672 | 1,432 | |
| writes 2 ms, and no version checks | | | | | | 1,151 | |
| writes 2 ms, and no eviction is shipped | | | | | | 949 | a sixth fewer reads on two servers flat out |
| writes 2 ms, and no other epoll set watches the node's | | | | 171 | 401 | 1,093 | nothing more |
| the kept pair, and one inbox for all of a thread's lanes | 30.9 | 64.5 | | | | | nothing more |
| the kept pair, and fewer yields, or no rests | | 65.5, 65.2 | | | | | nothing more |

In the twelfth the kept pair took the hit's mean from 83.7 to 78.9, and the mean miss from 141.5 to 136.4. **The p99 stayed,** at 244 and 247.

Through the library, one run each on that host, as misses a second and p50 / p99:

| | before | evicting while waiting |
|---|---|---|
| an engine, one thread | 30k, 31 / 80 | 35k, 26 / 66 |
| 4 blocking threads | 81k, 45 / 113 | 88k, 41 / 104 |
| 16 blocking threads | 219k, 65 / 174 | 218k, 66 / 169 |
| a queue of 32 | 80k, 264 / 396 | 92k, 218 / 372 |

## What they cost

- **An eviction that leaves alone** is one more send and one more receive. With an eviction for each hit, a node's sends for a hit went from 1.0 to 1.9, and
  all packets from 3.3 to 4.7. In the twelfth the servers' work for a read rose from 59 to 61 µs, and the nodes' from about 36 to 40. That time was polled away before.
- **Evicting early** leaves one frame free if the answer is a loan. A cache of under 256 frames does not do it. A test holds the misses within 1%.
- **A write that rides** took 4% longer at 500k, 9% at 400k, and 25% at 250k, with the fixed 2 ms. So the rule that was kept waits only if a read is due within a
  quarter of a write's time, four reads are in flight, and hits queue. At the peak that comes to 3.4 ms at most. A write that follows a batch of reads does not wait.
  **The rule itself ran only on four busy cores,** with full servers, where writes took 8% longer and hits gained nothing that showed. Its gain is inferred from the fixed waits.
  The simulator's random runs are too light to set it off, and it does not call the idle step, which only evicts and sends sooner.

## Wrong guesses

- **That holding reads would pay at the peak.** It saves CPU, but a full node already batches: it makes 0.66 sends for a read there. Every hold that we tried lengthened the median.
- **That evictions made the twelfth's tail.** They make its median. Requests are themselves made 62 to 68 µs late at p99, and we did not find where the rest lies.
- **That a cold copy could be hurried.** Prefetching both halves at once took 950 ns for 981, and streaming stores 513 for 467.
  A copy by AVX2 in place of `memcpy` (461a2e54) showed nothing on a busy Zen 5. It was meant for the Zen 3, and was not run there.

## The profile

The peak on that Zen 3 with no switch on, at 410,000 reads a second. Shares of all samples:

| | node, 29 µs a read | servers, 52 µs |
|---|--:|--:|
| `send` | 35.5% | 28.9% |
| `recv` | 12.3 | 9.6 |
| epoll and yields | 3.1 | 6.4 |
| *of those, the receiver's half of TCP* | *18.8* | *15.3* |
| *and the kernel's copies* | *8.1* | *7.5 at most* |
| our copies | 9.3 | 6.1 |
| checksums | 1.3 | 1.0 |
| rules, policy and pool | 9.5 | 13.1 |
| runtime, links and encoding | 8.3 | 6.3 |
| the store, with its system calls | | 15.8 |
| the load generator, with its checks and histograms | 13.9 | |
| sends, receives and packets for a read | 0.66, 0.47, 0.79 | 0.67, 0.49, 0.82 |

## Is it TCP that stands in the way?

**Of the peak, yes. Of 1.25 times bare TCP's CPU, no.** Sockets take half of a node and over two fifths of a server, 36 µs of 81, even with nearly two messages in a send.
At the one message a send that a short wait needs, they would take more. No part of ours is over a tenth of a node, so nothing short of a cheaper message
holds 500,000 reads a second at 100 µs on this host.

But the other 45 µs are ours and the load generator's, and bare TCP has next to none of them. Datagrams without acknowledgements have saved 10 to 13%, about 9 µs.
That would be near what a Zen 3 lacks to carry the rate, and far from either goal. So they are worth a trial for the wait, after the store's and the rules' 15 µs in the servers.
[That trial](datagrams.md) lost.

Not tried: AWS-LC has no AES-GCM for VAES without AVX-512, so a Zen 3 seals with the older instructions. On a Zen 5 the cipher is 1 µs of a node's hit and eviction.

## Fine points

A caller who waits for a miss evicts meanwhile, so a full cache may have one frame free. At a2ec272c, that caller also sent the evicted block while RAM hits took under 100 µs, so that no request waited behind it.
Otherwise an eviction waited for a request to share a packet with: up to 6 ms, or 0.5 s in a busy node of a large cluster. While hits queued, an unconditional write waited too, for 4 ms at most.

## What bounds two servers flat out

Their lead over 0.3.0 was 18% at 0a347079, and 7% on another host later. **We found no regression.** In turn on one Zen 3, with thin LTO and 2% of the CPU withheld:

| | thousands of reads a second | nodes' work for each | servers' |
|---|---|---|---|
| ddc490c6, guided | 563, 498, 530 | 21.1, 23.6, 22.2 | 26.3, 29.5, 28.0 |
| 0a347079 | 511, 568, 565 | 22.8, 20.9, 21.1 | 28.8, 26.6, 26.7 |
| 0.3.0 | 391, 527, 453 | 25.9, 22.0, 24.0 | 35.3, 29.2, 32.7 |

The ranges overlap, so a loss of 6% is not ruled out, and the guided build's gain does not show. We had taken the nodes for the bound. **That was wrong:** both sides are full. Single runs of ddc490c6:

| | thousands of reads a second | nodes' work | servers' |
|---|--:|--:|--:|
| 12 nodes, 128 requests in flight at each, 16 lanes | 545 | 21.8 | 27.2 |
| 15 nodes | 570 | 24.6 | 27.0 |
| 64, 512 and 2,048 in flight | 498, 584, 565 | 23.4, 23.1, 25.9 | 29.1, 25.4, 26.6 |
| 8 lanes | 384 | 22.4 | 20.6 |

Deeper queues save the node nothing, and a lane's read is a quarter cheaper when fewer cores work. So we infer that the cost is now in bytes, which pass between cores that share caches and memory, and not in calls.
A node makes 0.47 sends and 0.48 receives for a read. On a Zen 5, where it needs 14 µs, its samples were:

| `send` | `recv` | other kernel | load generator | our copies | checksums | clock | rules, pool and policy | runtime, links and encoding |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 31% | 12 | 6 | 16 | 7 | 2 | 3 | 10 | 11 |

No function of the product's has over 2%, but for the copy and the clock. So we changed nothing. Twice the rate would leave both sides 24 µs together, where bare TCP at the peak takes 38.
The next thing to try is a transport that moves a block without the kernel's two copies.
