# Checking histories: Porcupine, a few versions at a time

## The problem

The chaos load aims dozens of callers at a few blocks, and during a failover all their operations overlap for a
second or more. A linearizability search is exponential in that overlap. A checker that times out says nothing,
and it would do so exactly at the faults.

## Options

1. **Each block's whole history to Porcupine.** The usual way.
2. **A checker of our own.** Every answer names a version, so the order of writes is known and a linear pass would
   do. But then the judge would rest on the same reasoning as the system that it judges.
3. **Porcupine on pieces.** Of the reads of one version only two matter: the first to return and the last to be
   called. Three versions make a piece, and one stand-in write carries the constraint of all earlier pieces.

One block, 10,000 operations, one stale read near the end; one run each on a busy machine. The histories come from
`legal_history` in `rigs/check/src/linearizable/tests.rs`, and `uncut` there is option 1.

| operations overlapping | whole history | pieces |
|--:|--:|--:|
| 4 | 170 ms | 3 ms |
| 12 | no answer in 8 s | 5 ms |
| 50 | no answer in 8 s | 6 ms |
| 200 | no answer in 8 s | 7 ms |

## Choice

Option 3. The cutting is our own code and could hide a violation, so option 1 stays as its oracle: a test gives both
5,000 small random histories, and they must agree on each. The cost is that `porcupine-rs` 0.3 lists a benchmark
library as an ordinary dependency, which lengthens a clean build.

## Across hosts

Operations are widened to the outer bounds of their host's clock, and copy spans narrowed to the inner ones. So a
reported violation is certain, and what is lost is an overlap shorter than about a round trip. A clock belongs to a
directory of records, and measurements win over the kernel's boot id, which machines cloned from one running image
may share.

## A check that histories cannot make

While a primary is cut off, its node's callers soon all wait for storage, and none tries the stale frame that the test
is about. The history is then linearizable even if the lease is broken. So copy spans are also held against
acknowledged writes ("no old copy"), and each node has a thread that only looks in its own cache.
