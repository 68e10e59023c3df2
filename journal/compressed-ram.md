# Compressed storage RAM

## The problem

Once a hit is cheap, flash makes most of the wait for a miss, and the policy has little left to give. Database pages shrink, so the same
RAM can hold more of them. But a hit costs a server only 3 to 5 µs, less than compressing a page does, and `bench`'s random blocks must pay nothing.

All figures are from a busy Zen 5 host, on PostgreSQL 15 pages of payment rows and of TPC-C.

## The codec

20,000 pages drawn from each image. "In classes" is the ratio after rounding to the size classes below.

| codec | payments: raw, in classes | µs to compress, to expand | TPC-C: raw, in classes | µs |
|---|---|---|---|---|
| **`lz4_flex`** | 1.91, 1.87 | 10.8, 3.8 | 1.44, 1.38 | 10.8, 2.8 |
| zstd -5 | 1.88, 1.84 | 14.1, 4.9 | 1.44, 1.37 | 15.1, 5.0 |
| zstd -1 | 2.19, 2.15 | 19.3, 5.5 | 1.57, 1.53 | 21.0, 5.4 |
| zstd 1 | 2.36, 2.30 | 28.2, 9.0 | 1.92, 1.88 | 31.7, 11.1 |

zstd 1 would hold a quarter to a third more. But expanding alone is three times the 3 µs that a hit may lose, and a step of 30 µs would
delay the hit behind it by as much as a hit takes. It was timed alone, and never built into the server.

## The allocator

The plan was chains of 256-byte pieces, which never need moving. They were dropped before they were built, for two needs that the study of
ratios had not had: a plain block must stay contiguous, and a lane must give whole stretches of RAM to another. Both want whole frames back,
and pieces that are freed at random free none. So chains would have needed compaction after all, and a list and an owner for each piece.

Size classes, 128 bytes apart, are dense by construction: the last block of a class fills each hole. That copies one compressed block for each
that leaves. A class wastes at most one frame. The smallest is 2 KiB, which alone bounds the directory at four slots a frame. The price is that a
newcomer may displace several blocks before some class gives up a frame: two on average, and about a hundred at the very worst.

Slots, which the index, the policy and the sweep number, are now apart from frames. Their number follows how many blocks fit, so the
policy's clock and its LRU shadow scale with no change to it. With nothing compressed there is a slot for each frame, and one-lane
simulator seeds run as they did. The history stays at six records a frame. A larger one was not tried, nor ranking by worth for each byte.

## When

A lane compresses one block at a time inside its wait, after it has yielded and found its sockets empty. If the yield let another thread
work, the step comes out of a thirty-second of the time.

Compression starts when RAM is nearly full, and then works off the whole queue. Stopping at a reserve of free frames looks thriftier, but a
burst larger than the reserve evicts, and the pause after it wins back only the reserve.

Compressing on arrival was two lines in `insert`, which took up to two blocks off the same queue. The worst case for both is `ram-hits` with
190 MiB of payment pages, one node and two one-lane servers, as every hit expands a block and every eviction needs one compressed. Each figure is one run of 1 to 1.5 s.

| | mean hit at depth 1, µs | reads a second at depth 64 | of those, hits |
|---|---|---|---|
| before, with 256 MiB of RAM | 18.1, 18.7, 30.5, 17.5 | 244k, 245k, 128k, 248k | 100% |
| **later**, with 128 MiB | 23.8, 29.6, 28.8, 29.0 | 183k, 183k, 177k, 86k | 68 to 71% |
| on arrival, with 128 MiB | 31.3, 39.0 | 75k, 61k | 100% |

On arrival keeps the ratio flat out, and gives up more than half the rate for it. Later lets the ratio fall to 1 instead. Its misses here went to tmpfs.

## What it came to

`larkspur` on four servers holds 1.80 times the payment pages and 1.35 times TPC-C's. At 100,000 accesses a second, the share of misses that
hit RAM rose from 39% to 51% with payments. Flat out it made 352k accesses a second against 332k, at a ratio of 1.2 to 1.6. With random blocks,
`ram-hits` made 186k and 203k reads a second against 193k and 216k, which this host cannot tell apart.

**The price of a hit is over its goal of 3 µs**: 5 to 11 µs in the worst case above, and 4 µs in one run of `larkspur`, whose median fell by as much. Expanding and
checking take 3 to 4. The rest is probably the wait for a step that is under way, as one takes as long as the gap between two requests; it was not profiled. `lz4_flex` cannot pause
within a block. Halves of a block would halve that wait and lose some ratio, and have not been tried.

## Wrong guesses

- That random pages are best told apart in spare time. Cold, the samples are eight cache misses; on arrival the bytes are in the cache. And a
  block that never joins the queue costs its hit nothing.
- That a sixth column fits in `top`. At 80 columns it cut off the servers' state, which a test of the screen caught.

## Its costs in 0.4.0

Once its RAM or the volume's limit is nearly used up, a server compresses such a volume's blocks with lz4, oldest first. The newest
twentieth stays plain, as do blocks that are lent often. Disks and the wire carry plain blocks.

A block takes about 10 µs to compress, which a lane does only while nothing waits for
it, and 3 to 4 µs to expand. A hit that arrives meanwhile waits for it, so hits can take 5 to 10 µs longer. On a core that other threads keep busy, compressing gets a thirty-second of the time. So a server that runs
flat out stores plain blocks, and catches up later. An expanded block is checked against its writer's checksum. If that fails, it is read
from flash, and counted in `damaged_in_ram`.
