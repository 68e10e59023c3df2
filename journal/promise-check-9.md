# Promise check 9

Debug builds were checked independently against 74 promises. **No record of the product shows a wrong answer, a lost write or a second copy.**
Each promise was exercised at least once, but no single run covered them all. Three waits passed their limits on a starved host, and one round failed by the rig's fault.

## Runs

Two or three rounds ran at a time on six cores, which compilers and other tests shared. The host's load average was 70 to 360.

| seeds | commit | what | rounds | episodes | calls | flagged |
|---|---|---|--:|--:|--:|---|
| 401 | not noted | the earlier 68 promises, run by an author | 4 | 28 | 978,072 | nothing |
| 402001 to 402010, 402012 | affab578, e27b9db9 | trials of the new episodes; 402003 and 402010 ran again to find causes | 14 | | | U3 and V15, on a starved host |
| 402011 | e27b9db9, with a planted fault | a control: a hot block is never withdrawn | 1 | 3 | 137,465 | R7 and P3, as they should be |
| 403, 330 s | e27b9db9 | all episodes | 11 | 66 | 2,736,619 | V4 and D4, by the rig's fault; V12, on a starved host |
| 402013 to 402015 | e27b9db9 | what 403 had not drawn | 3 | 37 | 1,301,689 | nothing |
| 402016 | e78cb224 | a minute away | 1 | 2 | 323,470 | nothing |
| 404, 52 s | e78cb224 | all episodes | 2 | 12 | 482,453 | nothing |

## The flags

**V4 and D4, seed 403004: the rig.** Every disk was set back by 4 s, and later got its true files again. Then 161 of 320 shards refused to serve.
By the logs, exactly those 161 had begun a new term on the old disks, as a shard that nobody wrote in the 4 s may. The rig erased those disks, so the refusal is right.
The episode assumes that the load writes every shard, so it now plays only with 32, and three times as often. Four such episodes passed. S9 with hundreds of shards is left unchecked, but for this round, which served nothing old.

**U3 and V15, seed 402010: probably the host.** With 1,024 shards, one node's updates of the hottest block took 5.7 s with no fault, and 5.2 s in a later episode. A compiler and another round shared the cores,
and the median write took 37 ms. The same seed then ran with no fault, and without those two:

| shards | median write | longest call | each server's share of a core, in one sample of 3 s |
|--:|--:|--:|--:|
| 32 | 3.2 to 4.6 ms | 0.28 s | 20 to 34% |
| 1,024 | 2.8 to 3.3 ms | 0.33 s | 49 to 53% |

So the shards alone do not make that wait, though they cost CPU under an even load. Why one update took 70 times the median of that block's was not traced. The limits stay.

**V12, seed 403009: probably the host.** One write took 0.57 s beside a lossy coordinator, where the limit is 0.5 s. With no fault, that round's median RAM hit took 14 ms and its median write 62 ms.

## A cost of more shards

A shrink visits the shards one by one. Under load on the starved host, shrinking a volume of 2 MiB took 3 to 6 s with 32 shards, and 4 to 25 s with 256 or 320. That is not fixed.

Two more runs were of 18332520, with no loss or wrong answer. Seed 405 shared the host with the whole test suite. It broke V4 twice, as such a shrink did not end in 100 s with 320 and 1,024 shards,
and U3 once, by a read of 6.8 s. Seed 406 broke nothing in 1,552,251 calls, and tried 65 of the 74 promises.
The rig waited for each shrink before its next fault, so some rounds had no fault at all. It now strikes during them too.

Seed 407 then played 28 episodes in 7 rounds, with no loss or wrong answer in 1,386,943 calls. It left 15 of the 74 promises untried, and **broke V4**:
in 407002, one shard of 320 was [not handed back](bugs/v4-a-shard-that-never-went-back.md) within 60 s. That was the product's fault, and f8641eb3 is its fix.

## What changed in the checker

| promise | episode | does the fault reach it? |
|---|---|---|
| V13 | A node, or all, is cut from one server: both ways, one way, or for large packets. Its calls are timed too, and no shard may move. | `status` names the relay. |
| V14 | The relay is killed, stopped, frozen or cut. Or the node dies while its frozen relay holds its last bytes. | The relay is the one that `status` named. |
| R7 | Four nodes read one block without a pause, and each changes it about once a second. Then its server, a lane, a node or the majority fails. | In 402013, three lanes answered 2,324, 2,327 and 4,497 reads in a second. The planted fault gave one stale read. On a starved host the reads are too few to spread. |
| S10 | A server misses writes up to three times in a row. Then a partner's disk is erased, and every block is read. | 402013 listed 21,773 versions for 20,740 copies, refills included. No count shows whether a hint ever proved wrong. |
| V15 | Calls stop for 2 s, a fault begins, and they return during it or after it. | In 402010 no write came in the last 0.5 s. Nothing counts quiescent shards. |
| S11 | Rounds have 32 shards, `init`'s 256 or 320, or 1,024. | |

`init` no longer writes `resync_rate`, and the rig changed only lines that were there, so its limit had silently stopped applying. It now adds the line, in a third of the rounds.

**Not checked:** resting links, which need over 256 lanes; rolling upgrades; placement by space; a release build; and the promises that [need staged cases](promise-check-7.md#verdicts).

## Verdicts

Counts are of run 403, unless a seed is named. "Held" speaks only for these records.

| id | promise | verdict | rests on |
|---|---|---|---|
| P1 | An acknowledged write is on both disks | held | 359,842 acknowledged writes, 3 episodes, 108,800 reads in sweeps, 10 final sweeps after a kill of everything |
| P2 | A survivor writes alone, and its partner catches up before it serves | held | 15 episodes |
| P3 | Each block is linearizable | held | 1,660,752 answers, 765,281 reads from own cache |
| P4 | A block has one cached copy at most | held | 558,142 spans in which one node had the copy, 76 audits, 124,049 copies audited, 72 answers of where |
| P5 | A dropped eviction costs only a read of flash | held | 16,636 servers' declined, 0 servers' dropped_overload, 392,607 reads from flash |
| P6 | A failover takes 5 s at most, and fails no call | held | 7 episodes |
| F1 | A late eviction brings nothing old back | held | 79,994 evictions, 252,717 reads from storage RAM, 3,751 repeated notices |
| F2 | A read that races an eviction leaves one copy | held | 79,994 evictions, 76 audits |
| F3 | A returning primary serves nothing from its old RAM | held | 1 episode away_for_a_minute, in 402016 |
| F4 | RAM that is warmed holds no old or second copy | held | 12,730 blocks warmed with no node, 14 audits just after a restart, 2 episodes |
| S1 | Any number of failed processes costs only time | held | 4 episodes |
| S2 | A retried write applies once | held | 359,842 acknowledged writes, 5,911 servers' failovers |
| S3 | A write that failed changed nothing | held | 29,776 writes that failed for certain |
| S4 | An old or empty disk catches up by itself | held | 1 episodes |
| S5 | A last disk that was set back serves nothing old | held | 4 episodes, in 402015 |
| S6 | A full disk fails only writes | held | 648 calls that failed as disk full, as their episode allows |
| S7 | Discarded and unwritten blocks are zeros | held | 290,188 reads of zeros, 27,349 discards |
| S8 | The promises hold with flash in front of a disk | held | 309,558 servers' disk_reads |
| S9 | Nothing old is served when both disks go back, though a coordinator lags | held | 4 episodes, in 402015 |
| S10 | A resync of what a server missed leaves nothing out | held | 4 episodes, in 402013 |
| S11 | Answers are right with 256 shards or more | held | 59 episodes |
| R1 | No answer is torn or misplaced | held | 1,660,752 answers |
| R2 | What was read ahead is fresh | held | 150,630 reads from read-ahead |
| R3 | What was compressed is whole and fresh | held | 2,242 servers' expansions |
| R4 | A held page does not change | held | 27,762 held pages |
| R5 | A deleted volume answers nothing | held | 2,610 calls on a deleted volume |
| R6 | `write_if` wins only at its version | held | 24,023 write_ifs, 4,839 conflicts |
| R7 | A hot block that other lanes lend is fresh, and a fault holds it for 5 s at most | held | 15,779 reads that other lanes lent, in 402013 |
| C3 | `audit` raises no false alarm | held | 76 audits |
| L1 | An unknown write lands on no later one | held | 4,511 unknown writes next met by a write, 30,318 unknown writes that timed out, 415 unknown writes of killed nodes, 19,905 unknown writes that landed |
| L2 | What the told or a new node then reads is final | held | 11,632 unknown writes next met by a read of the told or a new node |
| L3 | So is any node's read after `settle` | held | 1,385 unknown writes next met by a read after settle, 6,544 settles |
| L4 | A failed node holds writers up for one lease | held | 6 episodes, in 402014 |
| O1 | A node's writes of a block keep their order | held | 87,852 writes started behind a write in flight |
| O2 | Its reads keep their place among them | held | 20,558 reads and writes started behind each other |
| O3 | A queued request completes once | held | 365,485 queued requests |
| O4 | Closing waits for writes in flight | held | 6,031 writes in flight at a close |
| U1 | No update is lost or doubled | held | 72,448 updates, 1,258 updates that ran again |
| U2 | A declined update is a fresh read | held | 14,959 declined updates |
| U3 | No update starves | one late call, in 402010 | 12 episodes |
| U4 | A slow function writes nothing stale | held | 197 updates with a slow function |
| D1 | A call ends by its deadline | held | 1,271,305 calls with short deadlines |
| D2 | One that ran out unsent has no effect | held | 19,288 writes that ran out unsent |
| D3 | A hit needs no time, and haste harms no other call | held | 696,520 hits with no time left |
| D4 | With whole disks, no call fails early | flagged by the rig's fault | 2,736,619 calls |
| V1 | P6 holds if the leading coordinator fails or is out of reach too | held | 2 episodes, in 402014 |
| V2 | Without a majority calls wait, and go on within 5 s of its return | held | 2,152 calls that V2 bars, 2 episodes |
| V3 | SIGTERM hands a server's shards over | held | 4 episodes, in 402014 |
| V4 | The cluster settles after each fault, and no process exits | broken in 407002; flagged in 403 by the rig's fault | 66 episodes in all |
| V5 | A hung disk or lane fails over | held | 3 episodes, 13 lanes on another's thread as an episode began |
| V6 | Load alone causes no failover | held | 4 episodes, in 402014 |
| V7 | An absent server's shards are mirrored again | held | 1 episodes, in 402015 |
| V8 | The map outlasts one coordinator's disk | held | 1 episodes, in 402014 |
| V9 | P6 holds if a server's link is only bad | held | 4 episodes |
| V10 | The loss or restart of one coordinator interrupts no read | held | 7,603 hits beside a failed coordinator, 5,935 reads beside a failed coordinator, 6 episodes |
| V11 | A pair that is cut off serves nobody, and is back within 5 s of the cut's end | held | 6,779 calls that V11 bars, 3 episodes |
| V12 | One coordinator that is slow, frozen or dead holds no write up | one late call, in 403009 | 1,935 writes beside a failed coordinator, 6 episodes |
| V13 | A node that is cut from a server is served within 5 s, and no shard moves | held | 5 cuts with a relay, 3 episodes |
| V14 | A relay's failure gives no wrong answer, and another takes over | held | 3 relays struck, 3 episodes |
| V15 | Idle shards fail over, and lose their leases, as busy ones do | one late call, in 402010 | 3 faults while idle, 3 episodes |
| G1 | A damaged copy is repaired, and never served | held | 1 episodes, 682 slots spoiled, 1,328 servers' repairs, 2 suspect disks cleared |
| G2 | No move or resync loses the last good copy | held | 1 episodes |
| M1 | Servers come and go under load | held | 2 episodes |
| M2 | A drained server can be erased | held | 1 drained servers erased |
| M3 | `ok-to-stop` can be trusted | held | 4 episodes, in 402014 |
| M4 | So can `healthy`, and no sound disk is called suspect | held | 1 episodes |
| M6 | Coordinators come and go under load | held | 1 episodes |
| M9 | A change of their set holds calls for 2 s at most | held | 1 episodes |
| E1 | An attachment shuts everyone else out | held | 106 attachments, 5,434 calls refused as attached |
| E2 | An attached engine's buffers are fresh | held | 2,202 uses of an attached engine's buffer |
| E3 | So are those that a shared engine holds | held | 4,751 uses of a shared engine's buffer |
| E4 | Changed bytes and repeated notices do no harm | held | 3,816 evictions of changed bytes, 3,751 repeated notices |
| E5 | An attachment outlasts its engine's crash | held | 5,434 calls refused as attached |
| E6 | The library never ends its host | held | 2,736,619 calls |
