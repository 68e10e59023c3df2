# 1272: reads that joined another's load had no limit

**Found by** running the three tests of [the bound on memory](../one-bound-on-memory.md) at once, on three cores that had other work too.

**How it showed.** Where nodes ask for 1,024 blocks each and read no answer, the bound failed in both runs. The figures are the process's peak and its sockets', in MiB.

| nodes | allowed | before | after, in three runs |
|--:|--:|--:|--:|
| 320 | 80 | **57 + 23**, **63 + 24** | 54 + 22, 52 + 22, 53 + 22 |
| 1,000 | 208 | **162 + 55**, **157 + 53** | 114 + 42, 102 + 43, 94 + 51 |

The cores were less busy in the later runs, so these do not show the fix alone.

**Wrong guess.** Holes that the links' buffers leave in the heap. With a fixed threshold for `mmap` the peak was 102 MiB, against 114 beside it, and both runs passed.

**Cause.** A lane refused a read once it had 8,192 loads. But a read that finds its block being loaded adds no load, and those nodes ask for the same 4,096 blocks.
So the further the disk fell behind, the more reads waited, up to one for each node and block.

**Fix.** At most 8,192 reads wait behind another of their block, and further ones get `Busy`. A block's first read needs no such place, so a crowd that waits for a frozen holder keeps no other block from being read.

**Test.** `so_are_readers_that_wait_for_the_same_few_blocks`, in the simulator.
