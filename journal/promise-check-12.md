# The promise check for 0.6.0

**No wrong answer, second copy or lost write in 8,336,249 calls,** 39 rounds and 186 episodes. Eight rounds failed: seven on time, and one by a mistake in a new episode.

| debug build | rounds | calls |
|---|--:|--:|
| 5d5f58e0 | 1 | 214,966 |
| 5dbe8c0b | 31 | 6,132,155 |
| 9897aa61, with the library of 5dbe8c0b | 1 | 183,729 |
| 8c85ff25, with the same library | 6 | 1,805,399 |

So only the last seven rounds had the rewritten witness and the fix of 127, and none had a later fix. The check must be repeated on the release.

It had three cores, on a host whose load average was 80 to 970. For most of the time two rounds ran at once, though one alone takes two cores. The cores were idle for 0 to 12% of a round.
Most rounds drew only from the episodes that touch this release's changes.

## New promises

| | the manual's promise | episode | verdict |
|---|---|---|---|
| G11 | A write with no mirror is not lost to a disk that spoils it | `lone_disk_spoils` | held: 2,694 spoiled writes, 7 episodes |
| G12 | Nor is one that is under way when the partner fails | `partner_fails_beside_a_spoiling_disk` | held: 641 spoiled writes, 7 episodes |
| G13 | A lost block stays lost, in a salvaged copy too | `lost_block` | held: 9 reads, 3 copies |
| G14 | What a restore replaces can be put back | the same | held: 3 times |
| G15 | An accepted loss costs only the writes that no other disk has, and those stay away | `accepted_loss` | held: 4,192 blocks given up, 8 episodes |
| V17 | After a cold start a missing disk's shards wait, and then go on within 5 s | `cold_start_short_of_a_disk` | 1,321 calls waited, as they must, in 8 episodes. One wait failed, as below |
| V18 | Full links to the coordinators cost only time | `narrow_coordinators` | held: 9 episodes. Waits and elections are not judged |

As a control, 0.5.0 (5f34b55b) played `lone_disk_spoils` once. Reads failed as corrupt, and a block stayed lost.

**New promises with no episode:** a discard of a lost block, undecided blocks after a merge, outdated NBD clients, the bound on memory, the end of a dead resting connection, and all that concerns upgrades, SQLite and PostgreSQL.

## The earlier promises

| | verdict |
|---|---|
| P1 Saved | held: 1,070,424 acknowledged writes, and 32 sweeps after a kill of everything |
| P3 Fresh | held: 5,846,931 answers |
| P4 One copy | held: 2,147,261 spans with one holder, and 212 audits |
| V2, calls wait without a majority | held: 34,320 calls, 10 episodes |
| V10 and V12, one coordinator holds nothing up | held: 23 episodes. The longest read took 0.3 s, and the longest write just under 0.5 s |
| S9, pairs set back | held: 6 episodes |
| P2, P5, P6, F1, F2, F4, S1 to S8, S10, S11, R1 to R7, C3, L1 to L4, O1 to O4, U1 to U4, D1 to D4, V1, V3, V5, V6, V8, V9, V11, V13 to V15, G1, G2, M1 to M4, M6, M9, B2, E1 to E6 | held. V1, V3, V6, V9, V13, V14, F4, G1, M1 and M3 rest on one episode each |
| V4, the cluster settles | **broken in seven rounds**, as below |
| F3, V7, M10 | not exercised |

The longest waits were 5.4 s in that cold start, just under 5 s beside a slow server, 3.7 s in `missed_writes`, 3.2 s with no fault at all, and 3.0 s in a cut and beside a failing disk. 22 kinds of episode were never played.

## The rounds that failed

| seeds | what showed | cause |
|---|---|---|
| 1201014, 1201018, 1202003, 1202004, 1202014 | Not settled 60 s after a disk became suspect | Its shards were still moving away. The logs show moves to the end, down to one in several seconds. All five had `scrub_period = 3s`, whose scrub takes turns with moves, and shared their cores with another round. In 1202004 the host's disk stalled too. |
| 1204002 | An import of 2.7 GB, nearly all holes, took over 100 s | Five other clusters were on the same cores for just that time. Writes went on, at 80 a second, and nothing failed over. With the cores to itself the same seed's import took 26 s. |
| 1202000 | A server exited | The new episode made short writes. Those are errors, at which a server rightly stops. It now only loses and flips. |
| 1201011 | A wait of 5.4 s from the start of `declare-lost` | The command took 3.8 s, and calls went on 1.4 s after it. The manual gives it 4 s in which to hear from the server, so the new episode now counts from its end. |

**The slow moves are not new.** With nearly all of the cores to itself, 1201014 settled in 43 s. 0.5.0's build has no injected faults, so it played `damage` with that seed's settings, beside 9897aa61 on the same cores.
In successive tens of seconds 0.5.0 moved 62, 163, 101, 84, 74 and 55 shards, and this release 45, 189, 95, 92, 70 and 56. They took 62 and 60 s to repair. The pacer's code differed only in names.
Why the rate falls as the moves go on was not traced.

The new episodes of spoiled writes now clear the disk once it is mended, as an operator would, which spares them those moves unless the server is just starting. That and the two changes in the table were made after a failure, and have had no independent review.
No older episode's limit, load or seed was changed.
