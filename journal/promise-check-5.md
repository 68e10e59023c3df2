# Promise check 5

The 103 promises that were listed at 317d1f6 were checked at a85b1cc, and again, more briefly, at c45776f. There 66 held, 31 were broken, and 6 were not checked again, all of which had held at a85b1cc.
Neither record shows a wrong answer, a lost write or a second copy. At c45776f, staged cases gave wrong answers or lost data only for known issues 101, 103, 115 and 135. Ten calls waited too long on an overloaded host.
The checkers wrote none of the product's code. 9604bd8c later changed when a node tries an idle connection, and had only the runs [at the end](#after-the-last-change).

## Method

As in [the fourth check](promise-check-4.md), but without its added episodes: every process has a network namespace of its own, nodes record each call, and a round of up to 60 s draws its settings and faults from a seed.
The judge misjudged none of its controls. For lack of time the runs at c45776f took 270 s instead of 1,200 s, so some kinds of episode did not occur.

| commit | run | seeds | rounds | episodes | calls | flagged |
|---|---|---|---|---|---|---|
| c45776f | debug | 95000000 on | 9 | 44 | 1,228,966 | U3 |
| c45776f | release | 96000000 on | 9 | 41 | 1,376,671 | P6, L4, V1, V3, V9, G1 |
| a85b1cc | debug | 91000000 on | 28 | 193 | 4,635,064 | V9 |
| a85b1cc | release | 92000000 on | 26 | 198 | 4,936,150 | V9 |
| a85b1cc | slow or lossy links, and rare episodes | the flagged ones, and 93000001 on | 6 | 80 | 1,674,920 | V9 |

## What was flagged

All ten flags at c45776f were waits, and each call succeeded. The host has 32 cores, and its load average was 98 to 418, with a median of 311. Each call was behind others of its node on a busy block, which kept taking changes.
That resembles 444, but the cause was not shown, and none was repeated on a quiet host. So all count as broken, and are called **waits** below. They have since been listed as [469](bugs/469-slow-updates-get-a-turn-each.md).

| seed | promise | episode | call | wait | its node's earlier changes, still open | other changes that ended meanwhile | longest gap between those |
|---|---|---|---|---|---|---|---|
| 95000000 | U3 | no fault | update, run 4 times | 7.6 s | 5 | 31 | 1.8 s |
| 96000000 | L4 | a deaf node | update | 4.0 s | 17 | 61 | 0.4 s |
| 96000002 | P6 | failures in half-done writes | update | 5.7 s | 10 | 55 | 0.6 s |
| 96000003 | V3 | a restart | update, run twice | 6.9 s | 5 | 39 | 1.5 s |
| 96000003 | V1 | that restart, then a cut with the leader | queued write | 5.1 s | 7 | 64 | 0.9 s |
| 96000003 | G1 | damage | update, run 3 times | 10.8 s | 4 | 37 | 1.8 s |
| 96000004 | V9 | a server cut from the nodes | update, run twice | 9.4 s | 6 | 117 | 0.8 s |
| 96000004 | V1 | a partner cut from the leader | update, run twice | 5.6 s | 7 | 43 | 1.1 s |
| 96000006 | P6 | failures in half-done writes | update, run twice | 7.2 s | 6 | 74 | 1.3 s |
| 96000007 | P6 | a freeze of 1.3 s | queued write | 5.5 s | 41 | 48 | 1.0 s |

At a85b1cc, under a median load of 165, there were four flags, all on slow or lossy links and of 5.2 to 6.6 s: one of 444, one of 468, and two contended updates.

## The findings of a85b1cc

| number | at a85b1cc | at c45776f, release build |
|---|---|---|
| 159 | `sqlite3_serialize` gave zeroed pages in 5 of 5 tries | 0 of 5 with a read-only credential, and 0 of 5 after a freeze. Rarer forms are a known issue. |
| 169 | an old answer after a failed commit in 6 of 7 tries | 0 of 7. Rarer forms are a known issue. |
| 129 | PostgreSQL gave a large object's old bytes | no answer, in one run with a build of the fix, 8b50a24b, whose extension has the same source |
| 199 | a restore erased 512 of 512 acknowledged writes | 0 of 512 after a deletion, and after a shrink. The name or size can still be wrong. |
| 379 | discards on full disks in an outage hung both servers | all discards and reads succeeded, in one run |
| 360 | a restart on full disks hung a server, found later | no hang in two runs, and reads and discards succeeded. All 16 shards then had one copy, still after 52 s in the longer run. In one run, 8 had only one even before the restart. |
| 464, 467, 468 | waits of over 5 s | known issues, not repeated |

## Listed cases at c45776f

The 11 cases that guard earlier results held in each of three runs. Of the 27 cases from 401 to 432, 25 held in each:

| case | run 1 | run 2 | run 3 |
|---|---|---|---|
| 420, a narrow link under load | **failed**, 11.6 s | **failed**, 14.5 s | **failed**, 17.2 s |
| 420, a link delayed by 600 ms | **out of time** | **out of time** | held |
| 432, a large shrink | held | held | **out of time**, with no result printed |

The delayed link needs two programs that were installed only before run 3.

The other listed cases ran only at a85b1cc. There 73 of 83 held at the first run. Five more held once a name or wire version was brought up to date, and two with a longer limit.
310 had no verdict, 520 dropped writes as the README says, and in 522 a busy timeout of 5 s took 12.2 s beside the load and 5.7 to 6.0 s later.

## Verdicts at c45776f

Counts are of both runs, and "ep." is episodes. Numbers from 101 on are known issues or cases. A star marks a known issue that was not staged at c45776f.
The last column was measured at a85b1cc and not repeated. "Held" speaks only for what was run.

| id | verdict | evidence at c45776f | only at a85b1cc |
|---|---|---|---|
| P1 | broken: 101, 103 | A pair acknowledged 8 of 8 writes after both servers were declared lost. Else 261,575 writes, and 18 sweeps after a kill of everything. | |
| P2 | broken: the price of the fix for 104, which is no known issue | No write was missed in 41 ep. | With no majority of coordinators the survivor does not write. |
| P3 | broken: 103, 112\*, 162\*, 166\* | Only in 103's case. Else 1,872,232 answers. | 2 of 16 reads were old in 112's case. |
| P4 F2 | held | 976,614 spans with one holder, 75 audits | |
| P5 | held | 1,564 populations declined, 1 dropped | |
| P6 | broken: waits, 409\*, 410\*, 416\*, 452\* | 3 flags in 21 ep. | 90 ep. held. |
| F1 F3 | held | 37,104 evictions; 12 ep., none of a minute | 2 ep. of a minute |
| S1 S2 S3 | held | 12 ep.; 776 failovers; 17,768 failed writes | |
| S4 S7 S8 | held | 8 ep.; 172,016 reads of zeros; 574,226 reads of a disk tier | |
| S5 | broken: 103 | 64 of 64 reads were old when the notes went back too, and all were refused when only the disks did. | 4 ep. and cases 102 to 104 held. |
| S6 | broken: 361\* | 288 calls were refused as full. The cases of 360 and 379 held. | Cases 301 to 304 held. |
| R1 R2 R3 R4 | held | every answer; 136,766 read ahead; 2,804 expansions; 31,926 held pages | |
| R5 R6 | held | 4,840 calls on a deleted volume; 13,086 `write_if`s | |
| C1 C2 C4 | held | `where` after each step on 20 blocks; 306 of 3,072 blocks under a limit of 10%, and none with the cache off | |
| C3 | broken: 215\* | No false alarm in 75 audits, and one fails with a server frozen. | |
| L1 L2 L3 | held | unknown writes next met by 2,719 writes, 9,985 reads, and 470 reads after `settle` | |
| L4 | broken: waits | 1 flag in 2 ep. | 10 ep. and case 510 held. |
| O1 O2 O3 O4 | held | 59,386 and 16,570 calls behind another; 379,973 queued; 3,441 in flight at a close | |
| U1 U2 U4 | held | 33,361 updates, 6,949 declined, 93 slow | |
| U3 | broken: waits, 444\*, 460\*, 464\* | 1 flag in 20 ep. | 64 ep. held. |
| D1 D2 D3 | held | 1,636,736 short deadlines, passed by 0.3 s at most; 11,015 writes unsent; 1,247,086 hits with no time | |
| D4 | broken: 402\*, 458\* | No call failed early in the record. | |
| V1 | broken: waits, 409\*, 412\*, 453\* | 2 flags in 5 ep. | 11 ep. held. |
| V2 | broken: 414\*, 419\*, 467\* | No ep. The case of 379 held. | 10 ep. held. |
| V3 | broken: waits | 1 flag in 3 ep. | 14 ep. held. |
| V4 | broken: 310\*, 361\* | All 85 ep. settled. Full disks did not, in 360's case. | |
| V5 | broken: 348\*, 448\* | The 4 ep. held. | |
| V6 | broken: 442\*, 449\* | No ep. Cases 430 and 431 held. | 6 ep. held. |
| V7 | not checked | No ep. | 4 ep. held. |
| V8 | held | 3 ep. | |
| V9 | broken: waits, 420, 423\*, 425\*, 444\*, 461\*, 466\*, 468\* | 1 flag in 7 ep., and 420's cases | |
| G1 | broken: waits | 1 flag in 1 ep. No read was wrong, with 1,252 slots spoiled in all. | 6 ep. held. |
| G2 | broken: 112\* | The 1 ep. held. | 14 of 16 blocks could not be read in 112's case. |
| G3 G4 | held | two blocks spoiled on both disks, listed, and written again | cases 130 and 138 |
| G5 G6 | held | one bad copy of a head, and one of a journal page; `recover` offered no spoiled bytes, and left alone a block that was written while it asked | case 133 |
| G7 | held | three cases of power cuts, three times each | cases 111 and 113 |
| I1 I3 | held | empty, then true disks; another's directory, and another's store, after which only the token in `lock` differed | case 311 |
| I2 | broken: 166\* | Servers that had seen a later map refused the old one. | 128 of 128 reads were old in 166's case. |
| I4 I5 | held | A server's copy exited, and a coordinator's got no vote. Deleted files showed within 0.3 s three times, and last copies were handed on. | |
| I6 | broken: 153\*, 347\* | A plain fork held. | Case 323 held. |
| M1 | broken: 443\* | The 1 ep. held. | 21 ep. held. |
| M2 M6 | not checked | No ep. | 13 drained servers were erased; 26 ep. held. |
| M3 | broken: 439\* | The 3 ep. held. | |
| M4 M5 | held | 4 ep.; both commands refused a running server | cases 131, 132 and 501 |
| M7 M8 | held | a name given away while `delete` asked; `/livez` and `/readyz` with and without a majority | case 504 |
| B1 B2 B3 | held | exports under writes, with lost blocks, and through a kill and a signal; 16,384 blocks of fuzzy ones; an import through a kill. A file that was cut still imports (135). | |
| B4 | broken: 140\*, 199 | Two restores lost no write, but the volume had another name after one, and was sized anew by the other. | The first cases of 140 to 147, and 203, held. |
| X1 | held | no block's bytes in 10.4 MB on a link; three bad credentials | |
| X2 | broken: 216\* | 19 refusals held. | Case 212 held. |
| X3 | broken: 204\* | A revoked node had no more hits, and a server's credential was replaced. | The first cases of 201 to 204 held. |
| X4 | not checked | | Cases 205 to 209 held. |
| X5 X6 | held | no, wrong and right token; 19 files' modes, and the logs | |
| E1 E2 E3 | held | 177 attachments; 714 and 1,579 uses of buffers | |
| E4 E5 E6 | held | 1,366 changed evictions; 3,654 refusals; no node died | cases 321, 322, 324 and 325 |
| N1 N2 N3 | held | 3,840 writes on two gateways through faults; 24 hang-ups with writes in flight | restarts of a gateway under qemu |
| N4 | broken: 520\* | Zeros and the errors were right. | 92 of 100 writes were dropped in 520's case. |
| Q1 | broken: 359\* | 372 commits through faults held. | Cases 151 and 330 held. |
| Q2 | broken: 154\*, 159\*, 169\* | The first forms of 159 and 169 held. | Case 331 held. |
| Q3 | held | five refusals | case 152 |
| PG1 | broken: 370\* | Not run. | 1,117 transactions held through faults, as did cases 150 and 332. |
| PG2 | held | the case of 129 | The instance shut down after a takeover. |
| PG3 PG4 | not checked | | Foreign, copied and older directories, a cold restore and two refused tools held. |
| UP1 | held | a killed cluster of 0.2.0, and two more upgrades, three times each | case 304 |
| UP2 | held | Commands were refused both ways, and 0.2.0 changed only `lock` in today's directories. | case 506 |
| UP3 | broken: 115 | Two wrong pages were served when the other copy had rotted. When it was sound, both reads failed and `recover` showed both copies. | |

## After the last change

The load check ran in full at 9604bd8, with the same judge. Only the SQLite extension changed later, which it does not load. It was started and read by an author of the code, and not by a checker. In 20 million calls there was no wrong answer and no second copy. One block was lost to two faults.

| run | seeds | rounds | episodes | calls | flagged |
|---|---|---|---|---|---|
| debug, 1,200 s | 97000000 on | 51 | 351 | 9,335,001 | P6 U3 D1 V1 V3 V5 V9 M1 |
| release, 1,200 s | 98000000 on | 55 | 386 | 10,962,108 | P6 D1 V3 V9 G1 M1 |

- **G1.** One read failed as corrupt, which is known issue [128](bugs/128-damage-behind-a-pass.md).
- **Waits.** 26 calls took 5.2 to 19.6 s, and each succeeded. All but two were updates, as in 469. Most came in the five minutes in which the runs at c45776f shared these cores.
- **D1.** Nine calls ended up to 0.56 s past their deadlines, where the judge allows 0.5 s.

Six of the debug build's flagged seeds were repeated on four cores each, and flagged nothing. Of the verdicts above, D1 is now broken, on a starved host, and V7, M2 and M6 held.
Case 432 ran out of its 240 s twice more. When it held, its set-up alone took 188 s in the one run that was read.

A search of 100,000 simulator seeds over all six ranges failed only for [466](bugs/466-a-link-that-drops-large-packets-is-tried-again.md).
