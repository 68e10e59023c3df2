# Promise check 8

Debug builds were checked independently against 68 promises. **No record shows a wrong answer, a lost write or a second copy.**
In the last run, on 95fbc99e, 63 held and five were not exercised. Two short rounds then covered four of those, but not F3's minute away. The health model's fix in 4dcfec1e came later.
Two causes of waits were found, and are not fixed: a node that comes back moves shards, and a node's writes can overtake its own updates.

## Runs

Two rounds ran at a time on four cores, often beside a third round or a compiler. The host's load average was 50 to 400, and over 700 during part of run 314.

| seeds | commit | what was new | rounds | episodes | calls | flagged |
|---|---|---|--:|--:|--:|---|
| 301, 240 s | not noted | the earlier 65 promises, run by an author | 6 | 61 | 1,770,432 | nothing |
| 311, 300 s | 934c5826 | the leaderless witness, credits, shared threads, warming | 8 | 71 | 2,268,295 | nothing |
| 312, 330 s | a4a26584 | | 8 | 66 | 2,118,841 | V12, on a slow host |
| 313, 330 s | 1ab59b48 | a pair does not wait for the seal | 8 | 76 | 2,407,637 | C3, by the rig's fault |
| 314, 400 s | 3782e2c3 | the leader judges sick servers | 10 | 84 | 3,224,462 | **V10, by the product's fault** |
| 315, stopped for a later commit | 900474da | | 4 | | | nothing |
| 316, 420 s | 95fbc99e | | 10 | 83 | 2,581,424 | nothing |
| 310013, 310014 | 95fbc99e | V3, V6, V7 and M3 only | 2 | 10 | 210,326 | nothing |
| 310002 to 310005, 310007 to 310009 | up to 1ab59b48 | trials of the new episodes | 7 | 60 | 1,784,961 | V12, on a slow host; V2, by the judge's fault |
| 310011, 310012 | 3782e2c3 | slow servers, resyncs and moves only | 2 | 19 | 699,735 | nothing |
| 310006, 310010 | 7c9d4db | controls on 0.3.0 | 2 | 11 | 244,304 | V12, as it should be |

Seed 310001 and two starts of 311 gave no verdict, for a missing import and a broken link in a copy of the rig.

## The product's faults

**A node that comes back moves shards (V10, seed 314001).** All that one node sent was dropped for 2.4 s. After the cut had healed, 7 of 32 shards changed their primary, and 5 s later they changed back.
Other nodes lost their hits both times, and a read took 0.7 s. The flag fell on the next episode, whose slow coordinator came after the first moves.
The likely cause is that the node regains its links one by one and complains of the rest, and one complaint starts a hand-over.
All four such cuts that were looked at moved 7 to 13 shards, one of them on 0.3.0.

**A node's writes overtake its updates (seed 310012, under the limit).** One server was 30 ms away each way, and a node's updates of the hottest block took 4.7 s.
Ten queued writes and discards of that node began 2.4 s later, and ended first. By the code, writes pass while the line serves losers of `write_if`, and the next turn waits for them all. A deeper queue was not tried.

Two more waits came near 5 s, and were not traced. An update of that block took 4.7 s and three runs beside a server 200 ms away (314008).
A call took 4.5 s in or next to `slow_coordinator` in run 311, whose record was not kept. That episode's limit has been 2 s since, and no later call broke it.

## The other flags

**V12, seeds 310004 and 312004.** Writes took 0.5 to 1.3 s beside a slow coordinator. In the first, two other fault tests shared the cores, and writes took 0.7 s with no fault too.
In the second, a third round did. Four writes of the busiest node were late, and all nodes' writes had slowed 0.7 s before the fault. So the host is the likely cause, but that is not proven. The limit stays.

**V2, seed 310007.** Two discards were answered in the first second of an outage. Nobody had written those blocks, so they changed nothing and rested on the lease, as a read does.
The judge now treats just those as reads. A control shows that they are still barred after a lease, and the kept record passes.

**C3, seed 313002.** `audit` exits 1 while disks are reread after a crash, and the new episode audits just then. The rig now allows that after a restart, if nothing else is reported.

## What changed in the checker

| promise | episode | does the fault reach it? |
|---|---|---|
| V12 | One coordinator is distant, lossy or narrow, or one of its threads is frozen. Kills, freezes and cuts are timed too. No plain write of a block that is not hot may take 0.5 s, and no call 2 s. | 0.3.0 fails, with writes of 2.1 s. |
| S9 | One coordinator misses 4 s of writes. Then every process is killed, every server's disk goes back, and another coordinator may lose its disk. | In 310008 every server said `behind`, also when only one coordinator knew. |
| F4 | Audits follow each other for 3 s after one server or all restart. One more follows the last restart, when no node runs. | In 310009, 152 blocks of the attached volume came from RAM at their first use after a restart of all servers. With 1 or 6 MiB of RAM, none was seen to. |

A quarter of the rounds now poll for the default 500 µs, since lanes share a thread only while they poll. The rig counts the lanes whose own threads are parked.
Nothing counts rationed credit or postponed messages, so no record shows that faults met them. A kill keeps what was written, so a torn, unsealed commit is left to the staged tests.

## Tests that excused too much

Chaos's three `-in-change` kinds and the promises' `NewLeader` excused every caller, even from errors. P6 withdraws only the shards of the server that fails.
Now only calls to those shards, and batches that have one, may wait, and none may fail (81f18962). Chaos held these faults for 1.6 s, too short for any wait to break the limit, and now holds them for 6.6 s.
Each test passed its one run, and planted records show that both judges catch a wait on another shard.

## Verdicts

Counts are of run 316. "Held" speaks only for its records. The promises that [need staged cases](promise-check-7.md#verdicts) were **not checked**, nor was a release build or any later commit.

| id | promise | verdict | evidence |
|---|---|---|---|
| P1 | An acknowledged write is on both disks | held | 447,059 acknowledged writes, 20 episodes, 93,440 reads in sweeps, 10 final sweeps after a kill of everything |
| P2 | A survivor writes alone, and its partner catches up before it serves | held | 35 episodes |
| P3 | Each block is linearizable | held | 1,520,383 answers, 549,201 reads from own cache |
| P4 | A block has one cached copy at most | held | 346,818 spans in which one node had the copy, 93 audits, 105,890 copies audited, 72 answers of where |
| P5 | A dropped eviction costs only a read of flash | held | 27,287 servers' declined, 1 servers' dropped_overload, 453,374 reads from flash |
| P6 | A failover takes 5 s at most, and fails no call | held | 19 episodes |
| F1 | A late eviction brings nothing old back | held | 86,419 evictions, 185,927 reads from storage RAM, 3,837 repeated notices |
| F2 | A read that races an eviction leaves one copy | held | 86,419 evictions, 93 audits |
| F3 | A returning primary serves nothing from its old RAM | not exercised | 0 episode away_for_a_minute, 8 episodes |
| F4 | RAM that is warmed holds no old or second copy | held | 7,846 blocks warmed with no node, 21 audits just after a restart, 2 episodes |
| S1 | Any number of failed processes costs only time | held | 10 episodes |
| S2 | A retried write applies once | held | 447,059 acknowledged writes, 973 servers' failovers |
| S3 | A write that failed changed nothing | held | 35,928 writes that failed for certain |
| S4 | An old or empty disk catches up by itself | held | 7 episodes |
| S5 | A last disk that was set back serves nothing old | held | 3 episodes |
| S6 | A full disk fails only writes | held | 403 calls that failed as disk full, as their episode allows |
| S7 | Discarded and unwritten blocks are zeros | held | 258,029 reads of zeros, 34,736 discards |
| S8 | The promises hold with flash in front of a disk | held | 363,513 servers' disk_reads |
| S9 | Nothing old is served when both disks go back, though a coordinator lags | held | 2 episodes, 8 servers that knew themselves behind |
| R1 | No answer is torn or misplaced | held | 1,520,383 answers |
| R2 | What was read ahead is fresh | held | 244,866 reads from read-ahead |
| R3 | What was compressed is whole and fresh | held | 4,692 servers' expansions |
| R4 | A held page does not change | held | 24,427 held pages |
| R5 | A deleted volume answers nothing | held | 3,906 calls on a deleted volume |
| R6 | `write_if` wins only at its version | held | 28,093 write_ifs, 6,934 conflicts |
| C3 | `audit` raises no false alarm | held | 93 audits |
| L1 | An unknown write lands on no later one | held | 5,325 unknown writes next met by a write, 30,753 unknown writes that timed out, 233 unknown writes of killed nodes, 19,604 unknown writes that landed |
| L2 | What the told or a new node then reads is final | held | 12,338 unknown writes next met by a read of the told or a new node |
| L3 | So is any node's read after `settle` | held | 1,811 unknown writes next met by a read after settle, 8,807 settles |
| L4 | A failed node holds writers up for one lease | held | 2 episodes |
| O1 | A node's writes of a block keep their order | held | 152,625 writes started behind a write in flight |
| O2 | Its reads keep their place among them | held | 33,008 reads and writes started behind each other |
| O3 | A queued request completes once | held | 441,264 queued requests |
| O4 | Closing waits for writes in flight | held | 4,647 writes in flight at a close |
| U1 | No update is lost or doubled | held | 76,759 updates, 1,482 updates that ran again |
| U2 | A declined update is a fresh read | held | 15,939 declined updates |
| U3 | No update starves | held | 12 episodes |
| U4 | A slow function writes nothing stale | held | 232 updates with a slow function |
| D1 | A call ends by its deadline | held | 964,937 calls with short deadlines |
| D2 | One that ran out unsent has no effect | held | 20,758 writes that ran out unsent |
| D3 | A hit needs no time, and haste harms no other call | held | 480,299 hits with no time left |
| D4 | With whole disks, no call fails early | held | 2,581,424 calls |
| V1 | P6 holds if the leading coordinator fails or is out of reach too | held | 4 episodes |
| V2 | Without a majority calls wait, and go on within 5 s of its return | held | 2,844 calls that V2 bars, 2 episodes |
| V3 | SIGTERM hands a server's shards over | not exercised | 0 episodes |
| V4 | The cluster settles after each fault, and no process exits | held | 83 episodes in all |
| V5 | A hung disk or lane fails over | held | 3 episodes, 39 lanes on another's thread as an episode began |
| V6 | Load alone causes no failover | not exercised | 0 episodes |
| V7 | An absent server's shards are mirrored again | not exercised | 0 episodes |
| V8 | The map outlasts one coordinator's disk | held | 3 episodes |
| V9 | P6 holds if a server's link is only bad | held | 4 episodes |
| V10 | The loss or restart of one coordinator interrupts no read | held | 4,225 hits beside a failed coordinator, 3,493 reads beside a failed coordinator, 4 episodes |
| V11 | A pair that is cut off serves nobody, and is back within 5 s of the cut's end | held | 5,042 calls that V11 bars, 1 episodes |
| V12 | One coordinator that is slow, frozen or dead holds no write up | held | 1,478 writes beside a failed coordinator, 4 episodes |
| G1 | A damaged copy is repaired, and never served | held | 2 episodes, 1,226 slots spoiled, 2,135 servers' repairs, 4 suspect disks cleared |
| G2 | No move or resync loses the last good copy | held | 1 episodes |
| M1 | Servers come and go under load | held | 7 episodes |
| M2 | A drained server can be erased | held | 6 drained servers erased |
| M3 | `ok-to-stop` can be trusted | not exercised | 0 episodes |
| M4 | So can `healthy`, and no sound disk is called suspect | held | 3 episodes |
| M6 | Coordinators come and go under load | held | 2 episodes |
| M9 | A change of their set holds calls for 2 s at most | held | 2 episodes |
| E1 | An attachment shuts everyone else out | held | 101 attachments, 6,288 calls refused as attached |
| E2 | An attached engine's buffers are fresh | held | 3,679 uses of an attached engine's buffer |
| E3 | So are those that a shared engine holds | held | 4,584 uses of a shared engine's buffer |
| E4 | Changed bytes and repeated notices do no harm | held | 3,945 evictions of changed bytes, 3,837 repeated notices |
| E5 | An attachment outlasts its engine's crash | held | 6,288 calls refused as attached |
| E6 | The library never ends its host | held | 2,581,424 calls |

## Beside the check

Seed 5000000130 never became healthy. A node tested its connection to a new mirror once, and that connection died unnoticed just afterwards. The mirror then heard no node,
so its shard was never handed back. A node now goes on testing a mirror that is due to lead (81e904bc). The first guess, the new back-off of dials, was wrong: taking that out only shifted the dice.
