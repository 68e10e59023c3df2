# A mirrored write on a real disk

A write took 260 to 300 µs with both servers on one disk, where a bare write and `fdatasync` took 80 to 130. Figures are from
8 otherwise idle EPYC cores. Builds on the other cores shared the disk (ext4 on virtio, one queue, no FUA), so variants took turns.

    cargo run --release -p onecopy-compare --example mirrored_write -- DIR target/release/onecopy

## What the disk charges

A C program, medians of 300 commits, or of 60 large ones, in µs. "Two" is two threads that start together, each on its own file.

| a commit | alone | two |
|---|--:|--:|
| `pwrite` of 8 KiB, `fdatasync` | 133 | 189 |
| the same with `RWF_DSYNC` | 131 | 188 |
| 16 KiB in one piece, as if the head lay beside the block | 135 | 195 |
| AIO of a block and a head, asleep, then `fdatasync` (the store as it was) | 139 | 204 |
| the same with a head of 4 KiB | 138 | 202 |
| a block and a head, polling for the writes | 114 | 179 |
| a block and a head, each with `RWF_DSYNC`, polling | 148 | 171 |
| 128 scattered blocks | 1,259 | 2,376 |
| 128 blocks in 8 runs | 591 | 1,055 |

We had blamed the head. It costs 6 µs, so the format stays. The cost was sleep: the writer thread slept for its job, for
the writes and for the flush, at about 25 µs each.

## Waiting

One write at a time, p50 in µs, four runs each:

| the writer polls for | runs | servers' cores |
|---|--:|--:|
| nothing | 237, 255, 258, 277 | 2.4 |
| its next job | 217, 222, 244, 253 | 2.7 |
| and the writes | 203, 221, 222, 259 | 3.3 |
| **and the flush, sent by AIO too** | 185, 189, 234, 246 | 3.8 |

Nine more runs of the last, at a quieter moment, gave 170 to 225. It polls for the cluster's `poll`, by the loops' own rules, so it
yields and rests. That is a second core for a server while it writes. Later series, with more traffic on the disk, gave 217 to 253.

On cores crowded with builds (load over 100 on 16) a lone write took 279 and 332, against 477 and 714 before, but the rate fell from 22,000 to 18,000.
Sleeping through full batches of 64 requests, and polling for the rest, was no cure: 23,000 and 27,000 against 28,000 and 32,000.

Submitting from the server's thread would need no second core. But `io_submit` took 6 to 18 µs, with RAM hits behind it, and it
can block. io_uring was not built, for the reasons in [the store's journal](block-store.md): the polled waits leave it nothing to save.

A trace of the system calls shows what is left of about 210 µs:

| | µs |
|---|--:|
| from the primary's `recv` until both writers have submitted; the mirror's copy goes first | 30 |
| both servers' writes, at the disk together | 55 |
| the first flush | 46 |
| the second flush, which one disk does after the first | 55 |
| the mirror's answer, the reply, and the node's next request | 25 |

The goal is 1.5 bare writes and two round trips. With a bare write at 130 that is 230, and met. At 84 it is 160, and missed, by
less than the second flush.

## The rate

With 256 in flight the disk saw 86,000 requests a second, of 1.02 blocks each. fio gets 97,000 to 104,000 scattered writes from it with no
flush at all. So on one disk 50,000 mirrored writes need fewer requests, and random overwrites free slots that are scattered.

| | thousands of writes a second |
|---|--:|
| before | 35 to 41 |
| **polling, 64 requests at a time** | 44, 45, 44 |
| 128 at a time | 45, 45, 42 |
| 320 at a time | 45, 44, 41 |
| an eighth of the slots kept free, taken in a circle | 51, 51, 50 |
| a quarter kept free | 54, 54, 52 |

Free slots left to ripen do become neighbours, and that meets the goal (commit "Try leaving an eighth of the slots free, so that writes merge").
But it buys a seventh more writes with a seventh more flash, at every size, and only where requests are the limit and two servers
share them. We left it out. A log with a cleaner was weighed on paper again: on a disk that is three quarters full it moves more than it saves.

## A write's CPU time at the peak

`perf record` of nine servers under `larkspur` on tmpfs, in µs for both servers together: the `pwrite`s of blocks and heads 9, staging 4,
closing groups and sweeping 1.5. Each commit is two `pwrite`s and an `fdatasync`. A write's four messages cost more than all that, at about 9 for a `send` alone.

None of them can ride on a later one. A caller waits for each, the committed position already rides on the next write, and two partners exchange
about 170 writes a second each way. A mirror that answered the node directly would still have to tell the primary, before that lets anyone read the block.
Sparing one copy, one checksum and the zeroing of a buffer might save 3 µs, which is half a percent of the machine, and less than we can measure. Nothing was changed.

## NBD

Against nbdkit's memory plugin: 70,000 writes of 8 KiB a second to 94,000 at depth 16, 83,000 to 93,000 at depth 64, and 851 of 1 MiB to 2,959.
In the last the connection's thread and all three servers are three quarters busy. The thread's profile is flat, and all its own copies together are a fifth
of it. A block is checksummed, sent twice and stored twice, where nbdkit copies it once. Nothing was changed.
