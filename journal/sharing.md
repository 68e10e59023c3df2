# A block that another node holds

There is one cached copy, so a second reader must get it from somewhere. Five answers are in the code, behind `sharing`
in the cluster file. **Chosen:** `adaptive`. A holder that uses the block lends it, and a block that several nodes
compete for goes to storage RAM.

`larkspur --access-rate 400k --seed 1 --duration 2s` on 12 + 36 processes with `--ram 13MiB` and flash at 250 µs, on a
quiet 32-core EPYC. Shares are of all reads. The wait is for 1,000 page accesses.

| `sharing` | own cache | storage RAM | another node | flash | recalls/s | mean miss, µs | wait, ms |
|---|--:|--:|--:|--:|--:|--:|--:|
| `adaptive` | 39% | 41% | 3% | 17% | 11,100 | 226 | **158** |
| `ram` | 5% | 79% | 0% | 16% | 1,700 | **203** | 205 |
| `move` | 39% | 20% | 22% | 19% | 79,600 | 306 | 214 |
| `flash` | 40% | 18% | 0% | 42% | 1,700 | 329 | 215 |
| `borrow` | 40% | 18% | 22% | 19% | 82,800 | 327 | 228 |

These are single runs. Repeats of `adaptive` in the same hour gave 143 to 158 ms, so its lead is real, and the order of
the other four is not.

- `ram` has the best mean wait for a miss, and a worse total. One foreign read is enough to take a node's own hot row
  out of its cache for good, so it makes half as many misses again. A mean alone would have chosen it.
- `move` and `borrow` pay four messages for each read of the shared index, where storage RAM takes two.
- `flash` is as good as those although flash is slow, as it disturbs no holder.

## Flash is read even when a holder is asked

That keeps a frozen holder from delaying a read. Holding the flash read back until the holder is late looked like a
saving. But under `adaptive` only one miss in 23 asks a holder, and all reads of tmpfs together are 2.2% of the servers'
time, so it was not built.

## One block that everybody reads

`hot-block` puts it in storage RAM, where it stays. Its one server is then the limit. At `--rate 100k` it is as quick as
any RAM hit. At 300k it took 460 / 2,071 µs (p50 / p99), while other RAM hits took 89 / 1,068, against 104 / 1,295 under
`larkspur`. A node had one request for a block in flight, and a loan answers only those who asked before it left, so
later callers waited for up to two round trips to a busy server.

| design | |
|---|---|
| Several loans in flight | One round trip, but 8 KiB more for each caller, from a server that is already full. Not built. |
| "Unchanged", for bytes that a caller still holds | Bytes that can answer a later read are a cached copy, so this breaks P4. |
| The mirror relays the block | It spreads the load and adds a hop, so it cannot be as quick as a RAM hit. Not built. |
| **A check** | A caller who asks behind a loan sends a request for the version alone, and shares the loan if that matches. |

The bytes that a check confirms reach only callers who were waiting when they came, so they are in transit and no
copy. It takes one round trip, and a few bytes in place of a second loan (`rules/protocol/src/node/checks.rs`).

`hot-block --size 512MiB` with 8 nodes, and 16 servers pinned two to a core, on a Xeon. Commits c0938df and eab41a0 took
turns. Each cell has the p50 of three runs, in µs:

| `--rate` | hot block, before | with checks | other RAM hits, with checks |
|---|--:|--:|--:|
| 250k | 28, 28, 37 | 24, 25, 24 | 23, 23, 23 |
| 330k | 43, 42, 59 | 31, 32, 38 | 25, 25, 28 |

Under `larkspur` at 330k, where some checks are wasted on blocks that come with a grant, RAM hits took 50 to 52
against 53 to 60.

With 14 servers left to the kernel on 8 cores, the results are mixed. At 350k checks gave 59, 152 and 57 against 141, 248
and 190. At 270k they gave 27 to 97 against 25 to 68, in five runs, and were the worse in four. We put that spread down
to how many servers share the hot one's core, but did not show it.

Checks shorten the wait, and do not raise what one server can answer. They cost it a message for each caller, up to 8 for
a loan, where a long round trip used to merge those into one. That was not measured on separate machines.

On 12 + 36 with 32 EPYC cores, checks were [switched on and off within a run](node-cpu.md#changing-one-thing-while-it-runs).
Without them the mean miss was 10% longer at the Larkspur peak, 4% at 350k, and 28% and 9% under `hot-block` at 300k and 450k.

## Fine points in 0.4.0

The manual gives the outline, and leaves these to the code.

- A block belongs in a node while that node makes most of its reads. The primary compares the holder's hits with other nodes' reads. When the others win, the block moves to the one other reader, or stays in storage RAM and is lent from there until one node's reads lead all the rest by six.
