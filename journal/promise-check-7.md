# Promise check 7

A debug build of 9f29a910 was checked independently against 65 promises. **No record shows a wrong answer, a lost write or a second copy.**
64 promises held. M9 was flagged twice, each time for a call that met two changes of the coordinators' set in a row. That is not fixed.
The checker is now [in the project](../docs/promise-check.md) (7e17964b, c8f801c1).

## Runs

Three rounds ran at a time on six cores, which compilers shared. The host's load average was about 50 to 210.

| run | seeds | rounds | episodes | calls | flagged |
|---|---|--:|--:|--:|---|
| trials of the new episodes, 12 to 35 s | 200001 to 200007 | 7 | 48 | 900,599 | V10, by the rig's fault |
| 1,200 s | 201000 on | 44 | 365 | 11,858,887 | V10, by the judge's fault |
| 210 s, with the checker as committed | 202000 on | 9 | 82 | 2,031,757 | M9 |
| coordinators' faults, blackouts and damage in moves only, 55 s each | 203000 to 203003, 203010 to 203013, 203020 to 203023 | 12 | 115 | 2,521,179 | M9 |
| a control: outages on 0.3.0 (7c9d4db) | 200001 | 1 | 4 | 119,233 | V2 and V11, as it should be |

## What was flagged

**M9, seeds 202004 and 203003.** An update of the hottest block took 2.04 s, and another 2.36 s. Both succeeded. Each time the set went from three to five, and back 3 ms or 0.24 s later.
A change starts Raft anew on the new set, which then elects a leader, and writes stood still for 0.5 to 1 s in each of the four. An update that is still waiting for its turn after the first pause sits out the second too.
In 203003 its function ran twice, and it ended 0.8 s after most other writes had gone on. Why it took that much longer was not shown.
No call that met only one change was flagged, and `move_coordinator` took 1.4 s at most. The limit and the episodes stay as they are, so a further run can flag this again.
Either a change gets quicker, or the promise is read as 2 s for each change that a call meets, and the judge counts them.

**V10, seed 200002.** Cached blocks stopped being hits. The new reader had drawn a cache of 3 blocks for its 64. It now always has room.

**V10, seed 201002.** A read took 0.78 s. It began under a millisecond before the next episode froze a server, and ended with that failover. The judge now counts only the wait inside the coordinator's episode, which
lasts 2 s longer so that nothing can hide at its end. A control covers both sides of that edge, and the kept record passes when judged again.

## What changed in the checker

- **V2** was service without coordinators. Now all of them, or a bare majority, are killed, frozen or cut off for 1 to 10 s. No write that began then may be acknowledged, and nothing that began a lease later may be answered.
  No patient call may fail, and each ends within 5 s of the return. The longest took 2.9 s. In the last two runs, which measured it, the last answer came 1.0 s into an outage.
- **V11** applies the same rule to a pair that is cut off, with one node or with all of them on its side. Calls went on within 2.8 s.
- **V10.** A limit on waits alone would miss a lease that lapses for a few milliseconds, and the busy blocks' reads may rightly wait behind a write during an election. So one node asks for blocks of its own with no time to wait,
  which fails at any lapse, and only reads of unwritten blocks are timed. The longest of the last two runs took 0.22 s.
- **M9** lowers the limit in a change of the set from 5 s to 2 s. Rounds now also grow to five coordinators, and go on with those.
- A server that is cut from the coordinators alone must still serve. That episode counts for V1, with its old limit.
- A suspect disk is cleared once it has been read and nothing moves. If a disk that the rig never harmed turns suspect, M4 is broken.

The controls have 59 planted faults, 12 of them new, and the judge caught all.

## Which rig it replaces

It should replace the random runs of `tests/promises`, `promises_hold_*`, with their judge and load. Both check the product from outside, but that rig cuts links in TCP relays, while this one drops and delays packets.
`rigs/chaos` stays: it is a user's command, records across hosts, and has the exact log of cached copies. Nothing is deleted until this rig has:

- NBD gateways and the command line as callers, with gateways that die or hang up;
- new credentials under load, and a rolling restart of all servers;
- disks that lose writes or are truncated, and damage that is split between a pair's two disks;
- connections that snap, and cuts of only some of a server's links;
- a place in CI, which today runs only its controls. That needs a way to expect the flags of listed issues.

The staged tests in `tests/promises` force one case each, and keep their relays.

## Verdicts

Counts are of the 1,200 s run. "Held" speaks only for these records: the README's known issues still break their promises, V9 among them, though no run here met one.
No record judges C1, C2, C4, G3 to G7, M5, M7, M8, or those of identity, backups, security, NBD, SQLite, PostgreSQL and upgrades. They need staged cases, and were **not checked** here. Nor was a release build, or any commit after 9f29a910.

| id | promise | verdict | evidence |
|---|---|---|---|
| P1 | An acknowledged write is on both disks | held | 1,807,258 acknowledged writes, 51 episodes, 489,984 reads in sweeps, 44 final sweeps after a kill of everything |
| P2 | A survivor writes alone, and its partner catches up before it serves | held | 143 episodes |
| P3 | Each block is linearizable | held | 7,804,257 answers, 3,401,938 reads from own cache |
| P4 | A block has one cached copy at most | held | 2,283,490 spans in which one node had the copy, 261 audits, 369,139 copies audited, 312 answers of where |
| P5 | A dropped eviction costs only a read of flash | held | 24,305 servers' declined, 14 servers' dropped_overload, 2,119,496 reads from flash |
| P6 | A failover takes 5 s at most, and fails no call | held | 73 episodes |
| F1 | A late eviction brings nothing old back | held | 348,291 evictions, 836,513 reads from storage RAM, 15,868 repeated notices |
| F2 | A read that races an eviction leaves one copy | held | 348,291 evictions, 261 audits |
| F3 | A returning primary serves nothing from its old RAM | held | 1 episode away_for_a_minute, 55 episodes |
| S1 | Any number of failed processes costs only time | held | 41 episodes |
| S2 | A retried write applies once | held | 1,807,258 acknowledged writes, 4,133 servers' failovers |
| S3 | A write that failed changed nothing | held | 133,055 writes that failed for certain |
| S4 | An old or empty disk catches up by itself | held | 26 episodes |
| S5 | A last disk that was set back serves nothing old | held | 6 episodes |
| S6 | A full disk fails only writes | held | 9,807 calls that failed as disk full, as their episode allows |
| S7 | Discarded and unwritten blocks are zeros | held | 1,298,502 reads of zeros, 136,918 discards |
| S8 | The promises hold with flash in front of a disk | held | 1,754,805 servers' disk_reads |
| R1 | No answer is torn or misplaced | held | 7,804,257 answers |
| R2 | What was read ahead is fresh | held | 1,078,525 reads from read-ahead |
| R3 | What was compressed is whole and fresh | held | 15,036 servers' expansions |
| R4 | A held page does not change | held | 130,570 held pages |
| R5 | A deleted volume answers nothing | held | 19,737 calls on a deleted volume |
| R6 | `write_if` wins only at its version | held | 106,676 write_ifs, 23,253 conflicts |
| C3 | `audit` raises no false alarm | held | 261 audits |
| L1 | An unknown write lands on no later one | held | 22,649 unknown writes next met by a write, 135,037 unknown writes that timed out, 1,476 unknown writes of killed nodes, 89,682 unknown writes that landed |
| L2 | What the told or a new node then reads is final | held | 52,235 unknown writes next met by a read of the told or a new node |
| L3 | So is any node's read after `settle` | held | 8,829 unknown writes next met by a read after settle, 37,482 settles |
| L4 | A failed node holds writers up for one lease | held | 12 episodes |
| O1 | A node's writes of a block keep their order | held | 619,647 writes started behind a write in flight |
| O2 | Its reads keep their place among them | held | 103,661 reads and writes started behind each other |
| O3 | A queued request completes once | held | 1,846,601 queued requests |
| O4 | Closing waits for writes in flight | held | 23,073 writes in flight at a close |
| U1 | No update is lost or doubled | held | 307,698 updates, 4,352 updates that ran again |
| U2 | A declined update is a fresh read | held | 63,843 declined updates |
| U3 | No update starves | held | 52 episodes |
| U4 | A slow function writes nothing stale | held | 914 updates with a slow function |
| D1 | A call ends by its deadline | held | 4,861,004 calls with short deadlines |
| D2 | One that ran out unsent has no effect | held | 77,483 writes that ran out unsent |
| D3 | A hit needs no time, and haste harms no other call | held | 3,134,234 hits with no time left |
| D4 | With whole disks, no call fails early | held | 11,858,887 calls |
| V1 | P6 holds if the leading coordinator fails or is out of reach too | held | 9 episodes |
| V2 | Without a majority calls wait, and go on within 5 s of its return | held | 74,533 calls that V2 bars, 12 episodes |
| V3 | SIGTERM hands a server's shards over | held | 4 episodes |
| V4 | The cluster settles after each fault, and no process exits | held | 365 episodes in all |
| V5 | A hung disk or lane fails over | held | 20 episodes |
| V6 | Load alone causes no failover | held | 3 episodes |
| V7 | An absent server's shards are mirrored again | held | 2 episodes |
| V8 | The map outlasts one coordinator's disk | held | 7 episodes |
| V9 | P6 holds if a server's link is only bad | held | 32 episodes |
| V10 | The loss or restart of one coordinator interrupts no read | held, once judged again | 8,935 hits beside a failed coordinator, 8,271 reads beside a failed coordinator, 13 episodes |
| V11 | A pair that is cut off serves nobody, and is back within 5 s of the cut's end | held | 1,700 calls that V11 bars, 7 episodes |
| G1 | A damaged copy is repaired, and never served | held | 13 episodes, 7,098 slots spoiled, 6,785 servers' repairs, 19 suspect disks cleared |
| G2 | No move or resync loses the last good copy | held | 3 episodes |
| M1 | Servers come and go under load | held | 21 episodes |
| M2 | A drained server can be erased | held | 14 drained servers erased |
| M3 | `ok-to-stop` can be trusted | held | 4 episodes |
| M4 | So can `healthy`, and no sound disk is called suspect | held | 12 episodes |
| M6 | Coordinators come and go under load | held | 10 episodes |
| M9 | A change of their set holds calls for 2 s at most | **flagged** in the later runs, across two changes | 10 episodes |
| E1 | An attachment shuts everyone else out | held | 434 attachments, 24,893 calls refused as attached |
| E2 | An attached engine's buffers are fresh | held | 10,277 uses of an attached engine's buffer |
| E3 | So are those that a shared engine holds | held | 18,750 uses of a shared engine's buffer |
| E4 | Changed bytes and repeated notices do no harm | held | 16,310 evictions of changed bytes, 15,868 repeated notices |
| E5 | An attachment outlasts its engine's crash | held | 24,893 calls refused as attached |
| E6 | The library never ends its host | held | 11,858,887 calls |

## A repeat at e58c9de6

Seed 204 ran 337 episodes and 10.0 million calls, with no lost write, wrong answer or second copy. The machine had a load of about 100, from a search of seeds.
It flagged five waits, all of updates of the hot block. Two took 6.7 and 6.8 s beside a slow server (V9). Three took 5.7 to 9.4 s in one round, 204037, the first with no fault (U3, V8, P6).
That looks like [469](bugs/469-slow-updates-get-a-turn-each.md), but the cause was not traced.
