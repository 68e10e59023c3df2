# The Larkspur workload

## The problem

Larkspur is specified by what storage sees: about 10 reads to 5 evictions to 1 write, with a shared index
that makes at most two fifths of the reads and scans that make a tenth. A generator controls only what
happens *before* the database caches. What gets through depends on the volume's size and on our own
policies, which will change. So the load must hit the mix today, and must not be able to follow us.

## A fixed stream, not a feedback loop

A generator could watch its misses and steer towards 10:5:1. Then a better cache would be answered with
a harder load and a worse one with an easier load, and no two commits could be compared. We did not build
that. The stream is a function of the seed and the sizes, and `the_reference_load_is_frozen` pins it.

Its one fitted number is `UNCACHED_WEIGHT`. Under Zipf 0.99, a cache of 2.56% hits more as the data
grows, so fixed weights would give another mix at every size. The number of row reads is therefore scaled by
an estimate of their miss ratio. The first guess was 4.6. An untimed model (12 CLOCK caches and a
directory) gave 10 : 5.42 : 0.97 with it at 8 GiB, and 10 : 5.27 : 1.00 with 4.9. The running cluster then
confirmed 4.9.

`bench --workload larkspur --seed 1`, default caches, flash at 250 µs:

| data | nodes + servers | evictions, for 10 reads | writes | index | scans | reads that hit locally |
|---|---|--:|--:|--:|--:|--:|
| 8 GiB | 12 + 36 | 4.94 | 0.97 | 35.9% | 9.7% | 39% |
| 4 GiB | 12 + 36 | 4.92 | 0.98 | 36.3% | 9.7% | 37% |
| 130 MiB | 12 + 6 | 5.07 | 1.00 | 36.9% | 10.0% | 22% |
| 130 MiB | 4 + 6 | 5.00 | 1.00 | 37.0% | 9.9% | 28% |
| 130 MiB | 2 + 6 | 6.45 | 1.24 | 20.7% | 12.1% | 44% |
| 130 MiB | 1 + 6 | 8.37 | 1.64 | 0.6% | 16.3% | 60% |

One node shares nothing, so nearly every read evicts. We left that alone: forcing 10:5 there would take
invented traffic. `write-heavy` gives 10 : 4.97 : 4.87 on 12 + 36.

The model was wrong in one way. It expected about 38% of storage reads to find their block in another
node's cache. Under 5% do, because the servers keep contested blocks in RAM.

## Is it fair?

Three choices make it harder than it had to be.

- One row read in 20 goes to another node's rows *with the same skew*. So other nodes want a node's hottest
  rows, and a policy that gives them up pays for it. Uniform foreign reads would almost never collide.
- The index is written, so its copies are recalled or dropped.
- Hot pages are scattered, so they share no stripe and no batch.

It tells policies apart, and only a bad one moves the mix far (12 + 3, 261 MiB, `--rate 10k`):

| `sharing` | evictions | writes | local | storage RAM | peer | flash |
|---|--:|--:|--:|--:|--:|--:|
| adaptive | 5.05 | 0.98 | 25.9% | 50.9% | 2.0% | 21.2% |
| move | 5.33 | 0.99 | 27.0% | 25.7% | 25.3% | 22.0% |
| borrow | 5.56 | 1.00 | 27.6% | 26.2% | 23.6% | 22.6% |
| flash | 5.56 | 1.00 | 27.5% | 26.3% | 0% | 46.2% |
| ram | 3.08 | 0.75 | 3.9% | 74.3% | 0.5% | 21.4% |

What flatters us, and should be said beside any figure:

- About half of the RAM hits are index reads. They miss the database caches only because a block may have one
  copy; a database with ordinary caches would hit them locally. `ram` above has the best share of RAM hits
  and the fewest local hits. So compare the wait for 1,000 accesses, never the share or the mean alone.
- A real B-tree reads several index pages for each row. The limit of two fifths allows about one for every
  three or four rows.
- Accesses are independent and the hot set never moves, which suits policies that count frequency. A new
  policy needs the traces too.

## Offering a rate of storage reads

`--rate` is in storage reads, but a node makes accesses. Converting with a hit ratio from the warm-up would be
off whenever the caches are still filling. Instead each Poisson arrival runs accesses until one leaves the
node. Asked for 60,000 a second, 36 servers counted 59,930. Far behind schedule they count fewer, as reads of one block share
a request.

For replays, the first version gave each node an equal part of the rate. But the trace's order ties the nodes
together, so each waited for whichever had drawn the longest gaps: a mean wait of 42 ms at 5,000 reads a second.
The nodes of a replay now share one schedule, and the median access is made 1.4 µs after it is due.

## Keeping the generator out of the waits

All timings here come from a 32-core machine with a load average of 30 to 60 from other work. Each variant
was a change of one line in `node/driver.rs`, run alternately with the other.

A draw costs 90 ns. Stamping a block costs 0.1 to 1.1 µs and checking one 0.2 to 1.0 µs, by how cold it is.
In a profile of a saturated node (115,000 storage reads a second, to 6 servers), drawing, checking and timing
were about 22% of its CPU, and the kernel half.

| choice | variant | result |
|---|---|---|
| when to check a read (1 node, 42,000/s; median lateness in three runs) | at once | 3.7, 5.2, 10.3 µs |
| | **when idle** | 2.7, 2.7, 3.1 µs |
| waiting for an arrival (1 node, 2,000/s; the same) | sleep until it is due | 29, 28, 28 µs |
| | **poll for the last 150 µs** | 4.0, 17.9, 3.2 µs |
| accesses between sends (2 + 36, 83,000/s a node; median lateness in two runs of 2 s) | 64 | 492, 596 ms |
| | 256 | 126, 180 ms |
| | **1,024** | 29, 287 ms |

Checking at once mattered less than we had guessed, about 1 µs on a quiet core. Sleeping mattered more: it adds a
whole RAM hit to every wait. The limit of 64 was a mistake. Over 36 servers it left every request a system call to
itself, so a node stopped at about 43,000 reads a second however far behind it was. The limit applies only to
accesses that are already due, so raising it costs nothing at lower rates.

Not shown: 12 nodes holding 500,000 reads a second. On the busy machine, all 48 processes together got about 18
cores and reached 362,000 at `--depth 128`, for 23 µs of node CPU and 27 µs of server CPU a read.

## What the check missed at first

The ledger holds each block's newest version and write. An older write that was applied again came back
under a *higher* version, and looked like a write still on its way. Each node now also publishes its oldest
unacknowledged write, and anything before that must already be in the ledger.

The library reports a read that queued behind another read of its block as a local hit. That gave local hits
a p99 of 104 µs. Such a read now counts for the tier that it waited for.

## Fine points in 0.4.0

The manual gives the outline, and leaves these to the code.

- Only the blocks that a trace touches are filled, and the default `--cache` is a share of those. Each node number gets a process. With a smaller `--nodes`, they take turns over the processes in ascending order. A node makes its accesses in order, and waits for a block that it already has in flight. It is never more than `--depth` (at most 64) times `--nodes` lines ahead of the slowest node. A rate is shared: each arrival goes to a node that is free to take its next line. The default depth is one for every 64 blocks of cache, from 1 to 16. With one node and `--depth 1`, the hits in its own cache repeat.
- Joined nodes share no table of versions. Each has its own, and the run passes every acknowledged write on to all of them. So a read is held to the node's own reads and writes at once, and to another node's write from about 0.3 s after it was acknowledged. A shorter staleness between hosts goes unseen: `chaos record` checks that, to about one round trip. Passing writes on costs the listening host about 19 bytes for each write and node.
