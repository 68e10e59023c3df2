# No pair serves on its own word

## The problem

A pair used to outlive the coordinators, and two losses came from that alone.

- [101](bugs/101-lone-primary-lease.md): a pair is cut off with a node, and is started again elsewhere on replicas of its disks. Both sides serve, and 8 of 8 writes were lost.
- [103](bugs/103-a-witness-for-every-commit.md): a pair writes with no witness, and both hosts go back.

Both entries prove that no rule closes them while pairs serve without the coordinators. The attempts had built barriers, a note on each host, and confirmed
and withdrawn proposals. Those brought 414, 419 and 467. So bd13b7b9 withdraws the promise.

## The rules

1. Every primary needs a lease from a majority of the coordinators, besides its mirror's.
2. Every write waits for its witness.
3. A server drops no partner that has not answered it in the coordinators' epoch ([166](bugs/166-a-woken-server-under-restored-coordinators.md)).

| option | verdict |
|---|---|
| A third storage server as each shard's witness | Pairs would outlive the coordinators, but 101 stays open. In a model it served old blocks in cases that are refused today. |
| A witness that answers from memory | The same. |
| A limit on a pair's life, which `declare-lost` waits out | 101 needs no command, so every new primary would have to wait it out. |
| **The lease that a lone primary had** | Chosen. It takes no leader and no disk. |

## The way through the partner

The plan was that a primary with no answer for 200 ms sends its request through its partner. That was not built. It needs a request in another server's name,
two more messages and a timer. And when the coordinators are merely slow, every link between partners adds requests, just as they can least take them.

Instead each server asks for all the shards that it has, in its own name. A promise says only that a term stands, so it does not matter who asked. The partner's answer to each heartbeat carries
what is left of its lease, as a primary's answer to a node does. So that path is always in use, and a cut opens no gap. It costs a request with twice the entries.
The partner passes nothing on across epochs, as it may be hearing a copy of the cluster.

A log that does not end a term ends no later one. So a mirror's promise holds for the term that it wins, and a failover needs no further round trip.

## One request for a process

The lanes' reports already go round at each tick. They now carry the terms, and the first lane that runs asks for all. Gathering in the link to the coordinators would have needed
shared state that the simulator cannot see. A promise wakes no lane, as each looks at its letters within a tick.

Ranges of three alternating runs of debug builds, on six cores of a machine with a load of 60:

| % of a core, 36 idle servers of two lanes | before | after |
|---|--:|--:|
| each coordinator | 1.3 to 1.9 | 7.3 to 8.9 |
| a server, mean | 3.6 to 3.9 | 4.0 to 4.4 |

The guess had been 20 µs for a request, and this is 180. In a profile half is the kernel, the rest is flat, and `promise` itself is 0.7%. Each request wakes an idle thread.
By proportion 750 servers would need over a core, but they took 39 to 43%, with a median answer in 0.13 ms. One thread does that, so it is the next limit.

## Epochs

A heartbeat names its sender's epoch, and every proposal is bound to the epoch in which it was judged. That replaces the detection of pauses.
A trial went by the time of the partner's last answer, but a partner of the old epoch is heard for 3 s more.

The rule also covers a follower that was proposed and is not known to be in the map, since that may have committed and led. At first a server excused one that the map called lost.
But `declare-lost` refused a newcomer with no shard yet, and left an absent server's standing as it was. It now raises the revision of each shard that the server was joining.

**Left open.** The backup shows a server alone, and it has heard of no later change. For example, it was cut off just as it proposed its partner, and has restarted since.
It serves old blocks. Its disk and the coordinators' are then the same as after a power cut with the partner dead all along, where P2 says that it must serve.
[A note on its disk](bugs/166-a-disk-names-its-nominees.md) before each such proposal has since closed that.

## What went, and what had to stay

Barriers, the note of unwitnessed writes and its thread, the pair's 2 s, `Fate`, `Confirm`, `Withdrawn`, the role `Parting` and the mirror's rests went.

- Proposals still wait for the leader's voice. That keeps a deaf server from winning.
- A restarted pair still raises the floor to what both disks hold. That gives 0.3.0's unwitnessed writes their witness. Its barriers and notes are still read.
- Without `Fate`, a newcomer that filled up after it was proposed became the mirror, and writes failed as `DiskFull`. Any follower that is full and not yet in sync now counts as failed.

The simulator had modelled an election as an outage, which now ends leases too, so it got `LoseLeader`. Two tests of who wins after an election had needed their guards only by the phase of
two timers, and now run through all four quarters of it.

## Cost

Without a majority every call waits, so [410](bugs/410-two-of-three-coordinators.md) stops everything. A server that fails just as all the coordinators restart or change is waited for.

The longest waits in one run of `tests/history/leases.rs`, on that busy machine, with three coordinators and with five:

| fault | reads | writes |
|---|--:|--:|
| the leader killed or frozen | 31 ms | about 1 s |
| the leader restarted in good order | 28 ms | 34 ms |
| a follower killed, frozen or restarted | 26 ms | 51 ms |
| coordinators added, drained or replaced, in a second run | 16 ms | 236 ms |

No lease lapsed when one failed. After an outage, every shard had written 253 ms after the missing coordinator's start.

## The main job

`onecopy-compare goal peak` on 32 cores of a Zen 3, with thin LTO on both sides: medians and ranges of four runs in turn. It covers every change since 0.3.0, and shows none beyond the noise.

| | 7c9d4db | 53013cbb |
|---|--:|--:|
| thousands of reads a second | 407 (404 to 420) | 409 (402 to 411) |
| a miss's mean, µs | 1,679 (1,385 to 1,929) | 1,716 (1,502 to 2,068) |
| a RAM hit's p99, µs | 8,538 (7,393 to 11,919) | 8,815 (8,315 to 9,904) |

## Fine points in 0.4.0

The manual gives the outline, and leaves these to the code.

- Rule 14: A mirror acknowledges and gives leases until it learns that it has won. A proposal leaves only once the coordinators have been heard since it was made. A server drops no partner that has not answered it in the present epoch, as the coordinators may be a backup that has forgotten that partner's takeover. That includes a **nominee**: one that it proposed as the mirror in an earlier epoch, in the shard's present membership. Its disk names each nominee before the proposal leaves. A primary that awaits a nominee says so, and its mirror does not take over. Only `declare-lost` of that nominee, in this epoch, ends the wait otherwise.
