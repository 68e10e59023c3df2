# What is left of a node's time at the peak

**Problem.** At the peak a hit waits longest behind its node's one thread. The goals were 495,000 reads a second, a hit's median at twice the bare messages', and a read's CPU at 1.35 times theirs. **All three are missed.**

## The roofline

Twelve nodes have 24 µs each for one of 500,000 reads a second. On an AMD EPYC a `quick` build needs 24 to 25, so it is full, and every wait is a queue's. The bare messages take 13 to 17.
Shares of two nodes' samples at `--rate 500k`, with [late recall](late-recall.md), in three runs:

| | share | |
|---|--:|---|
| the kernel | 50 to 55% | Its two copies are 8 of those points. The bare messages cost little else |
| our copies | 8 to 10 | One into a page for each read, and one out of a cold page for each eviction and write |
| the load generator and its checks | 15 to 17 | No part of the product, and the bare messages have none |
| the node's rules | 6 to 8 | No function has over 2.2, and that one is mostly misses of the processor's cache |
| the library, links and encoding | 9 | |
| the pool and its policy | 3 to 4 | |
| checksums, and the clock | 2 to 3 | |

So the product's own code is under a third, or 7.5 µs. With none of it, a node would still be two thirds busy. We estimate that each read takes 60 KB through the processor's cache, so whatever was not touched in the last 20 reads is cold.

## What was tried

The switches are in e77fc27b. One node ran flat out on one core of a Xeon, beside other work, so we compared shares of `perf` with that of checking the answers, which no switch changes.

| switch | its part of the profile, over the checks' | verdict |
|---|---|---|
| a: fill the buffer that was freed last | copies and rules: 1.95 and 1.96 without, 1.65 to 1.86 with | **Kept** (155979c9), as about 2% of the node |
| b: a mailbox's ring starts over when it is empty | the library: 0.59 and 0.62 without, 0.56 to 0.70 with | Nothing |
| c: prefetch the next victim and both buckets, before the checksum | pool and policy: 0.54 and 0.55 without, 0.52 to 0.71 with | Nothing |

The allocator was meant to prefer warm buffers, but used up its older list first. One burst of writes or of pinned answers made that list long, and from then on every block went into cold memory.

## Wrong guesses

- **That many evictions are shipped in vain.** The servers declined 23 of 168,000.
- **That holders' loans lose to the hedged read of flash at the peak,** so that both are paid for. Of 23,000 recalls a second, 19,000 to 21,000 answered their reader.

## Not done

- **Cheaper checks in `bench`.** They are the largest part after the kernel. But each build runs its own `bench`, so the gain would be the yardstick's and no user's.
- **Sending an eviction from its page,** without the outbox. That saves one copy, 3% at most. But the page would stay pinned while the eviction waits for a request, and so the next block would get a cold buffer again.
- **Holding reads for company.** Every such hold has [lengthened the median](a-nodes-side-of-a-miss.md).
