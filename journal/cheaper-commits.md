# Who submits a commit or a flash read

## The problem

The store's writer polled away a core for each server, and a lane that submits a read to a real disk holds up the RAM hits behind it.

All figures are from 32 idle cores of an AMD EPYC VM, with Linux 7.3 and one virtio disk (ext4, no journal). Variants ran in turn, three times.
Commit d6bfa68a has them and the small C program, and the next takes them out.

## The roofline

One request at a time from a polling thread, the "lane". Cells are the range of three medians, in µs. CPU is the mean for the process's other threads.

| a commit: a block, two heads and a flush | the lane is held | whole | other CPU |
|---|--:|--:|--:|
| *the limit: one `pwrite` and `fdatasync`* | | 160 to 205 | |
| **a thread that sleeps: AIO, then `fdatasync`** | 8 to 14 | 266 to 314 | 76 to 91 |
| that thread, polling for its writes | 7 to 10 | 246 to 285 | 146 to 172 |
| the lane, through io_uring | 51 to 64 | 246 to 327 | 73 to 99 |
| with `RWF_DSYNC` in place of the flush | 37 to 43 | 223 to 246 | 0 |
| with `IOSQE_ASYNC` | 33 to 40 | 250 to 276 | 78 to 95 |
| with a polling kernel thread | 0.4 to 5 | 155 to 171 | a core |
| on tmpfs: **the lane, with `pwrite`** | 5.1 to 5.4 | 5 | 0 |
| with heads of 4 KiB | 4.5 to 4.6 | 5 | 0 |
| through io_uring | 36 to 56 | 84 to 97 | 61 to 68 |

| a read | the lane is held | whole | other CPU |
|---|--:|--:|--:|
| **the lane, with AIO** | 14 to 15 | 41 to 58 | 0 |
| through io_uring | 22 to 24 | 59 to 78 | 0 |
| with `IOSQE_ASYNC` | 16 to 26 | 112 to 120 | 41 to 50 |
| a thread that sleeps | 7 to 9 | 112 to 126 | 49 to 57 |
| a thread that polls, ours or the kernel's | 0.1 to 0.3 | 49 to 64 | a core |
| on tmpfs: **`pread`** | 2.3, 3.4, 2.5 | | 0 |
| AIO | 2.9, 3.1, 3.1 | | 0 |
| io_uring | 8 to 9 | 30 to 45 | 22 to 31 |

We had guessed that io_uring would free the lane. It holds it longer than waking the writer does, and on tmpfs it hops threads.
Only a core that polls takes the work off the lane.

## In the server

`onecopy-compare goal twelfth`. "Other CPU" includes the coordinators, which then took about half of the first row's.

| | RAM hit, mean | p99 | write, p50 | other CPU for a read |
|---|--:|--:|--:|--:|
| the writer polls, as before | 74, 84, 82 | 210, 253, 227 | 3,183, 3,910, 3,645 | 103 to 104 |
| but sleeps in `fdatasync` | 64, 79, 86 | 181, 239, 253 | 2,951, 3,871, 4,215 | 68 to 76 |
| **it never polls** | 67, 76, 84 | 198, 227, 232 | 3,246, 3,580, 3,822 | 52 |
| it polls, and another thread polls to submit the reads | 73, 69, 98 | 209, 191, 602 | 3,009, 3,582, 4,456 | 170 to 178 |
| it polls, and reads update the access time | 73, 71, 86 | 205, 209, 242 | 3,439, 3,359, 3,791 | 104 to 105 |

No wait differs by more than the noise, so the cheapest won: three servers take 6.8 cores, where they took 8.9. One write at a time took 1,295 and 1,446 µs, against 1,299 and 1,298 with polling.
A core for the reads would spare each lane 15 µs in 500, which did not show. `O_NOATIME` gained nothing here either. It stays, as on a file system with a journal the update can make a lane wait.

AIO's own flush has a trap. A thread that polled for it without yielding waited 3.8 ms, most likely as the kernel's worker needs the same core.

## Against the goals

With [no wait for the seal](a-pair-does-not-wait-for-the-seal.md) and the witness's own loop. The host starved this build's first run of CPU for 39 s.

| | 317d1f6 | with these changes | goal |
|---|--:|--:|---|
| a twelfth: write p50, µs | 715, 884, 631 | 14,017, 2,556, 2,220 | twice: **missed** |
| with a server down | 542, 691, 610 | 16,294, 1,930, 2,018 | twice: **missed** |
| `read` and `write_if`, a second | 2,804, 2,233, 2,713 | 563, 1,088, 1,156 | 6,880: **missed** |
| bytes on all disks for a lone write, one run | 6.0 | 7.2 | 8: met |
| the servers' cores at a twelfth | 8.5 to 8.6 | 5.9 to 6.5 | |

6,880 a second leaves 145 µs for two flushes in a row, and this disk needs 160 for one. At a twelfth, six processes flush that one disk, and a write waits for a turn at it twice.
The bytes are for writes that follow each other within 10 ms. One that is alone for longer also pays for its seal and its release.

Left to try: a disk for each process, to see what is the design's; the writer on a polled io_uring, which reached the limit above, for a core and a second path; and heads of 4 KiB.
The injected delay's code is unchanged, and how late it ends was not measured again.
