# Promise check 3

Of the 103 promises that were listed at 317d1f6, 74 held at 9df879c and 29 were broken, 13 of them only by issues that were not staged here. None went unchecked. In 26 million recorded calls there was
no wrong answer, no lost write and no second copy. Staged cases gave old blocks or lost writes for known issues 101, 103 and 166. The check was independent of the product's code.

## Method

As in [the second check](promise-check-2.md): every process has a network namespace of its own, nodes record each call, and a round of 60 s draws its settings and faults from a seed.
The judge is unchanged, and misjudged none of its controls. The new episodes silence a server, the leader and a node together, restart servers as soon as `ok-to-stop` agrees, freeze everything,
move shards in an outage of the coordinators, and give orders without waiting for the last.

| run | build | seeds | rounds | episodes | calls | promises that it flagged |
|---|---|---|---|---|---|---|
| 1,260 s | debug | 10811000 on | 29 | 231 | 7,044,692 | G1 P6 U3 V6 |
| 1,260 s | release | 10922000 on | 30 | 265 | 6,999,386 | V9 |
| new episodes, 1,200 s | debug | 11033000 on | 15 | 87 | 3,540,644 | none |
| the second check's episodes, 720 s | debug | 11144000 on | 18 | 133 | 3,519,053 | U3 V1 |
| edges of the settings, no bad links, 720 s | release | 11255000 on | 9 | 85 | 2,906,797 | none |
| no witness half the time, waits not judged, 480 s | debug | 11366000 on | 12 | 98 | 2,310,508 | none |

## Waits over 5 s

The host had 32 cores and a load average of 21 to 738, with a median of 186. All 12 flags were waits, and each of those calls succeeded. In each, the block's other calls kept ending, never more than 1.2 s apart.
The causes are read from the record and the code. No round was repeated on a quiet host, so those marked **slow** count as broken.

| seed | load | flagged | waits | cause |
|---|--:|---|---|---|
| 10811019 | 461 | U3 P6 G1 | 7.8, 9.2, 5.0 s | **Slow.** The call was behind 58 to 82 that its node had queued for one block. Reads among them end each pipeline, so the commits went one after another. A plain write took 116 to 226 ms at the median. |
| 11144005 | 166 | U3 V1 | 7.1, 5.2 s | **Slow.** The same, behind 75 and 90 calls. A write took 93 to 118 ms, and a read from RAM 16 to 18 ms. |
| 10811027 | 250 | V6 P6 | 6.8, 6.7 s | 427. Two updates waited behind the same 70 queued writes of a contended block. |
| 11144003 | 157 | V1 | 6.7 s | 427, and **slow**. An update waited for its node's earlier updates and writes of a contended block, at 118 ms a write. It began 5 s after the kill. |
| 10922006, -16, -17, -25 | 159 to 229 | V9 | 5.1, 5.5, 6.3, 5.3 s | 420. A server kept its shards on a link of 5 Mbit/s, or with 60 or 200 ms added. Updates of a contended block then ran three times, each in a turn of its own. |

## Staged cases

They ran on the release build, with no pinning to cores. Of the 121 listed cases 111 held, and 309's was left out. 409, one of 420, one of 520, and 521 fail as the known issues say. The other five:

| case | first run | later runs |
|---|---|---|
| 144 | reads the volume under an outdated name | held with the true name |
| 301 | ran out of time | held, in 230 s |
| 520, a gateway's restart | ran out of time, three times | held with a longer limit, and made steady progress |
| 310 | did not get through its set-up, twice | **failed**: not whole after 40 s, and 489 calls failed. The cluster had one shared core, at a load of 696. It was whole 3.9 s after the nodes were frozen. |
| 432 | ran out of time in its set-up | the same, so it was **not checked** |

The known issues 101, 103, 166, 316, 403, 409, 412, 414 to 416, 419, 420, 428, 520 and 521 were staged, and each failed as the README says. Small scripts cover the other staged promises, each once.

## Findings

Each repeated in 3 of 3 runs, and passed without its trigger. Neither gave a wrong answer.

- **Newcomer** (V2). The coordinators went down during a move, the copy ended, and then the newcomer was stopped. 43 of 64 reads and writes failed until the coordinators were back, though both mirrors were in sync.
  A primary waits for a newcomer that it has proposed, even if that proposal never left.
- **Unreached** (M3, V3). No node reached one server. `status` was `healthy` with no warning, and `ok-to-stop` approved stopping its partner. 27 of 64 writes then failed.

## Verdicts at 9df879c

Counts are of all six runs, and "ep." is episodes. Numbers from 101 on are bugs, or their staged cases. A star marks a known issue that has a test of its own, and was not staged here.
A dagger marks a finding of another check at this commit, which was not repeated here. "Held" speaks only for what was run.

| id | verdict | evidence |
|---|---|---|
| P1 | broken: 101, 103 | Only in those staged cases. Else 4,080,096 writes, and 113 sweeps after a kill of everything. |
| P2 | broken: 403, the price of 101 and 104 | No write was missed in 396 ep. With no majority of coordinators the survivor waits. In 403's case all 1,024 writes failed. |
| P3 | broken: 101, 103, 166, 162\* | Only in the staged cases. Else 17,386,785 answers, 6,925,224 of them from a node's own cache. |
| P4 F2 C3 | held | 4,454,526 spans with one holder, 636 audits. An audit fails with a server frozen. |
| P5 | held | 93,962 populations declined, and 8 dropped |
| P6 | broken: 416, 427, 402\*, 410\*, slow | 6.7 and 9.2 s in 2 of 228 ep. 416's case takes 5.9 s. Cases 401 and 405 to 407 held. |
| F1 F3 | held | 833,749 evictions; 126 ep., 2 of a minute |
| S1 S2 S3 | held | 202 ep.; 11,817 failovers; 269,218 failed writes |
| S4 S8 | broken: † | A server whose flash was replaced did not start beside its kept disk. Here 71 and 9 ep. held, with 5,793,568 reads of a disk tier. |
| S5 | broken: 103 | 64 of 64 reads were stale. The 7 ep. held, as did cases 102 to 104, and 108. |
| S6 | held | 7,222 calls refused as full; cases 301 to 304. What remains of 303 was not staged. |
| S7 | held | 2,021,434 reads of zeros |
| R1 R2 R3 R4 | held | every answer; 2,573,436 read ahead; 243,617 expansions; 284,465 held pages |
| R5 | held | All 51,342 calls on a deleted volume failed; case 170 |
| R6 | held | 265,955 `write_if`s, 62,199 conflicts |
| C1 C2 C4 | held | `where` after each placement, scan and eviction; 306 of 3,072 blocks under a limit of 10%, and none with the cache off |
| L1 L2 L3 | held | unknown writes next met by 50,780 writes, 131,664 reads, and 19,807 reads after `settle` |
| L4 | held | 19 ep.; case 510 |
| O1 O2 O3 O4 | held | 1,097,185 and 347,383 calls behind another; 4,073,095 queued; 51,984 in flight at a close |
| U1 U2 U4 | held | 798,909 updates, 163,461 declined, 2,165 slow |
| U3 | broken: 427, slow | An update took 6.8 s with no fault. Queued writes took 7.1 and 7.8 s in 2 of 123 calm ep. |
| D1 D2 D3 | held | 10,131,853 calls with short deadlines; 171,206 writes unsent; 6,343,678 hits with no time |
| D4 | broken: 402\* | No recorded call failed early on whole disks. Cases 401 and 413 held, as did 402's first form. |
| V1 | broken: 403, 409, 412, 427, slow | 409's case takes 6.0 s, and in 412's 564 writes failed. 5.2 and 6.7 s in 2 of 49 ep. Cases 404 and 408 held. |
| V2 | broken: newcomer, 414, 419 | 43 of 64, all 64, and 133 of 256 writes failed. The 10 ep. held, and pairs served again after each of 15 passing faults in an outage. |
| V3 M3 | broken: unreached, 415 | 27 of 64, and 208 of 1,024, writes failed after `ok-to-stop` said yes. The 28 and 22 ep. held, as did case 130. |
| V4 | broken: 310, or slow | See the staged cases. All 899 ep. settled. |
| V5 | broken: 428 | A call took 12.3 s in that case. The 29 ep. held, as did cases 411 and 424, and a disk at 200 operations a second. |
| V6 | held | No failover and no error in 8 ep.; cases 430 and 431. The flag was U3's wait. 432 was not checked. |
| V7 V8 | held | 7 and 27 ep. |
| V9 | broken: 420, 423\*, 425\* | 5.1 to 6.3 s in 4 of 67 ep., and 25.2 s in one of 420's four cases. Cases 421 and 422 held, as did 423's first form. |
| G1 | held | 16 ep., 8,329 slots spoiled. The flag was a write's wait, which G1 does not bound. |
| G2 | broken: 112\* | The 7 ep. held, as did cases 110, 118 and 112's first form, and 271 spoiled copies through an operator's steps. |
| G3 G4 | held | two blocks spoiled on both disks; cases 130 and 138 |
| G5 G7 | held | cases 111 and 113; 4,695 faults of one disk; 297 power cuts with unsynced writes |
| G6 | held | It offered no spoiled bytes; case 133. A race with a repair was not staged. |
| I1 I3 | held | old, then empty, then true coordinators' disks, and case 311; another's directory, and another's store |
| I2 | broken: 166 | 128 of 128 reads were stale. Servers that had seen a later map refused the old one. |
| I4 | held | A server's copy exited; case 107. Copies of a coordinator, a cluster or a node were not staged. |
| I5 | held | 11 ep. |
| I6 | broken: 153\* | A child's inherited handles failed, and a new one worked. In case 323, 0 of 9,824 children failed. |
| M1 M2 M6 | held | 53 ep.; 85 drained servers erased; 17 ep. |
| M4 | held | 27 ep.; both cases of 501 |
| M5 | held | 7 ep.; cases 131 and 132, and 101's first form |
| M7 M8 | held | a name given away while `delete` asked; `/livez`, `/readyz` and case 504 |
| B1 B2 B3 | held | exports under writes, with lost blocks and through a kill; an import through a kill. A file that was cut still imports at its length (135). |
| B4 | broken: 140\* | The first cases of 140 to 147, 149, 165 and 203 held. |
| X1 | held | no block's bytes in 4 MB on a link; three bad credentials |
| X2 | broken: 210\* | 13 refusals held, as did case 213. |
| X3 | broken: 204\* | Cases 201 to 204 held, and a server's credential was replaced while it served. |
| X4 X5 X6 | held | cases 205 to 209; no, wrong and right token; file modes, and logs |
| E1 E2 E3 | held | 1,078 attachments; 25,056 and 45,726 uses of buffers |
| E4 E5 | held | 38,147 changed evictions; 61,422 refusals |
| E6 | broken: 334\* | No node died here, and cases 321, 322, 324 and 325 held. |
| N1 N2 N3 | held | 813 writes of parts of one block on two gateways, through 4 kills; 20 hang-ups with writes in flight; 16 restarts of a gateway under qemu |
| N4 | broken: 520 | 88 and 100 of 100 writes before `NBD_CMD_DISC` were dropped. Zeros and the errors were right. |
| Q1 Q3 | held | 122 commits through 12 faults and a kill of everything; three refusals; cases 152, 330 and 522. 521's case fails, which no listed promise covers. |
| Q2 | broken: 154\*, † | A `COMMIT` failed and had committed, when its credential expired. Here a frozen holder's commit failed, and cases 151, 155 and 331 held. |
| PG1 PG3 | broken: † | Tables were lost when a tablespace's disk was unmounted or swapped, and PostgreSQL stayed down after a crash in a cut. Here 523 transactions through 3 kills and a crash held, as did a copied and a foreign directory, and cases 150, 156 and 332. |
| PG2 PG4 | held | a takeover; a cold restore, and `pg_basebackup` refused |
| UP1 | broken: the price of 115, † | With one server dead before the comparison ended, 192 of 256 reads failed. None was wrong. A coordinator's log of 317d1f6 replayed differently. Two upgrades held, as did case 304. |
| UP2 | held | case 506. A format that the program does not know was not staged. |
| UP3 | broken: 115\* | not staged here |

## After the fixes

Another checker ran the load for 900 s at ffcfa6c, on a debug build with seed 91873: 29 rounds, 212 episodes and 5,510,763 calls. No block was lost, stale or held twice.
Nine waits took 5.2 to 12.6 s (P6, U3, V3, V9 and M1), in rounds that ended at load averages of 284 to 1,143. One coordinator died of a `SIGKILL` that nothing explains. None of these was traced or repeated on a quiet host.
