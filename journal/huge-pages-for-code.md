# Huge pages for the program's code

**Problem.** At the peak over 40% of a lane's work was outside the kernel, in a profile so flat that only `memmove` and the clock had 1%. That suggested the cost of fetching code.
The program has 17 MB of it, and in a virtual machine a miss in the TLB walks two page tables. [Earlier trials](own-cost-of-a-read.md#the-compiler) of huge pages were of the heap alone, and judged by waits.

**Method.** Eight servers shared four busy Zen 5 cores under `larkspur`, two of them in each mode, and the modes rotated over four runs. A preloaded library remapped the memory.
The figure is a lane's samples outside the kernel over those inside, without polling, so the host's noise cancels.

| on huge pages | four runs | mean |
|---|---|--:|
| nothing | 0.77, 0.80, 0.69, 0.82 | 0.77 |
| **the code** | 0.75, 0.55, 0.62, 0.60 | 0.63 |
| the heap | 0.75, 0.70, 0.70, 0.73 | 0.72 |
| both | 0.56, 0.52, 0.57, 0.62 | 0.57 |

So the code's pages take 19% off our own time, and 8% off a lane's work. That was a build without LTO.

**Chosen** (e5431225). The linker aligns the code to 2 MiB, and servers, coordinators, the NBD gateway and `bench`'s nodes ask for it with `MADV_COLLAPSE`.
The pages stay the file's, so processes share them. The trial's anonymous copy would work on more kernels, but it takes 16 MB in each process, hides symbols from `perf`, and
is refused under the units' `MemoryDenyWriteExecute`. A kernel without huge pages for files ignores the request. The file grows by up to 4 MiB of zeros, and its address has 9 fewer random bits.

**A database that links the library gets none of this,** so `bench`'s nodes are flattered by as much.

**Not built:** the heap. glibc grows a thread's arena in steps that are too small for huge pages, so it would take another allocator, and the bounds on memory would need measuring again.

All of this was on Linux 7.3. Whether the 6.18 of the [final figures](../docs/performance.md#goals) granted the pages was not checked.
