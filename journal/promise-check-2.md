# Promise check 2

Of the 103 promises that were listed at 317d1f6, 77 held at 0d4c85d and 26 were broken, 6 of them only by known issues that were not staged here. In 11 million recorded calls there was
no wrong answer and no second copy. Staged cases gave old blocks or lost writes for bugs 101, 103, 107, 108, 165 and 166. The check was independent of the product's code.

**0d4c85d is not the last commit.** Later fixes had only the short check at the end of this page.

## Method

As in [the first check](promise-check-1.md): every process has a network namespace of its own, nodes record each call, and a round of 60 s draws its settings and faults from a seed.
The judge is unchanged, and misjudged none of its controls. The added episodes fail coordinators, their leader's link, the tiers and a server's files.

| run | commit, build | seeds | rounds | episodes | calls | promises that it flagged |
|---|---|---|---|---|---|---|
| 1,200 s | 0d4c85d, debug | 9401000 on | 26 | 200 | 4,865,765 | M1 P6 U3 V9 |
| 915 s | 0d4c85d, release | 9502000 on | 19 | 168 | 4,721,364 | D1 P6 |
| added episodes, 900 s | 0d4c85d, debug | 9603000 on | 10 | 63 | 1,434,694 | P6 V1 |
| 960 s, no bad links | b0b69ec, debug | 9301000 on | 24 | 215 | 5,477,819 | P6 |
| 960 s | b0b69ec, debug | 9302000 on | 12 | 104 | 2,564,399 | V9 |
| 420 s, edges of the settings | b0b69ec, debug | 9303000 on | 15 | 110 | 2,903,358 | none |
| 240 s, no bad links | 3fe2897, debug | 9704000 on | 9 | 81 | 1,807,711 | P6 |

The release run was meant to last 1,200 s too. Its build took 14 minutes, so it was stopped early, and overlapped the debug run for only 8 minutes.
The flags at b0b69ec were waits of 6.2 s, across two episodes' faults, and of 6.9 s, on a narrow link. Every verdict rests on this check's runs or on a known issue. None is carried over from the check at 8f799b4.

## Load

The host had 32 cores and a load average of 163 to 605, with a median of 242. Waits marked **slow** have no other known cause, and no bug's number. Most were of queued calls or of updates
of a hot block, and the longest came at loads over 450. They count as broken until a quiet host shows otherwise.

## Staged cases

They ran on the debug build. Of the 121 listed cases 109 held. 309's was stopped, and 409, two of 420, 520 and 521 fail as the known issues say. The other six:

| case | first run | second run |
|---|---|---|
| 110 | ran out of time | held, with no pinning to cores |
| 144 | reads the volume under an outdated name | held with the true name |
| 301 | ran out of time | held, with no pinning and a longer limit |
| 310 | not whole after 40 s, on one shared core at a load of about 400 | whole after 24 s, on the release build |
| 323 | 1 of 952 children failed or took over 5 s. The cause is unknown. | 0 of 15,624, with no pinning and a limit of 40 s. None took 4 s. |
| 432 | ran out of time | held, on the release build |

The scripts of the latest finds also ran, and small scripts cover the other staged promises, each once.

## Findings

Each repeated at b0b69ec, and passed without its trigger.

- [107](bugs/107-a-copy-beside-a-parting-pair.md): a copy of a primary led beside its cut-off pair, and reads were stale.
- [108](bugs/108-an-heir-skips-its-merge.md): an heir that died as its merge ended, and came back on the same old disk, overwrote its partner's newer blocks.
- [170](bugs/170-a-mirror-missed-a-deletion.md): a mirror whose record of the map hung served a deleted volume.
- [414](bugs/414-an-epoch-that-one-partner-missed.md): coordinators that ran for a second in an outage split a healthy pair.

## Verdicts at 0d4c85d

Counts are of the three runs at that commit, and "ep." is episodes. Numbers from 101 on are bugs, or their staged cases. A star marks a known issue that has a test of its own,
and was not staged here. "Held" speaks only for what was run.

| id | verdict | evidence |
|---|---|---|
| P1 | broken: 101, 103, 108 | Only in those staged cases. Else 1,618,222 writes, and 55 sweeps after a kill of everything. |
| P2 | broken: the price of 101, 104 and 403 | No write was missed in 205 ep. With no majority of coordinators the survivor waits. With two servers and no node, a dead partner stayed in the map. |
| P3 | broken: 101, 103, 107, 108, 166, 162\* | Only in the staged cases. Else 7,343,277 answers, 3,130,792 of them from a node's own cache. |
| P4 F2 C3 | held | 2,112,618 spans with one holder, 306 audits. An audit fails with a server frozen. |
| P5 | held | 21,564 populations declined, and 2 dropped |
| P6 | broken: 318, 427, 402\*, 410\*, 416\*, slow | 6.6 to 10.1 s in 4 of 110 ep. One was behind the node's own queued writes of a contended block (427). Cases 403, 405 and 407 held. |
| F1 F3 | held | 313,734 evictions; 60 ep., 2 of a minute |
| S1 S2 S3 S4 | held | 83 ep., and case 413; 5,546 failovers; 114,700 failed writes; 60 ep. In 106's case the write now waits and fails. |
| S5 | broken: 103, 108 | 64 of 64 and 56 of 64 reads were stale. The 7 ep. held, as did cases 102 to 104. |
| S6 | held | 4,716 calls refused as full; cases 301 to 304. What remains of 303 was not staged. |
| S7 S8 | held | 814,248 reads of zeros; 2,773,805 reads of a disk tier |
| R1 R2 R3 R4 | held | every answer; 1,077,949 read ahead; 129,002 expansions; 119,657 held pages |
| R5 | broken: 170 | 64 of 64 reads of a deleted volume succeeded. The record's 25,236 such calls failed. |
| R6 | held | 100,711 `write_if`s, 23,744 conflicts |
| C1 C2 C4 | held | `where` after each placement, scan and eviction; 306 of 3,072 blocks under a limit of 10%, and none with the cache off |
| L1 L2 L3 | held | unknown writes next met by 19,792 writes, 53,202 reads, and 6,849 reads after `settle` |
| L4 | held | 7 ep.; case 510 |
| O1 O2 O3 O4 | held | 441,216 and 132,781 calls behind another; 1,755,289 queued; 21,616 in flight at a close |
| U1 U2 U4 | held | 286,740 updates, 58,827 declined, 861 slow |
| U3 | broken: 427, or slow | 7.1 s in 1 of 60 ep., for a queued write, at a load of 469 |
| D1 | broken: slow | One node's queued calls ended 0.51 s late, once, at a load of 197. The judge allows 0.5 s. 4,502,983 calls had short deadlines. |
| D2 D3 | held | 70,118 writes unsent; 2,892,235 hits with no time |
| D4 | broken: 402\* | No recorded call failed early on whole disks. Cases 401 and 413 held, as did 402's first form. |
| V1 | broken: 409, 412, slow | Case 409 takes 6.5 s. 5.7 to 7.1 s in 3 of 20 ep., two of them with a bad link at the leader (412). Cases 404, 406, 408 and 412 held. |
| V2 | broken: 414, the price of 106 | All calls fail in 414's case, and all writes after a lost proposal to part. The 9 ep. held. |
| V3 M3 | broken: 415 | 27 of 64 writes failed after `ok-to-stop` said yes. The 17 ep. held, as did case 130. |
| V4 | broken: 310, or slow | See the staged cases. All 431 ep. settled. |
| V5 | held | 7 ep.; cases 411 and 424, a disk at 200 operations a second, and a file system frozen for 45 s |
| V6 | held | 4 ep.; cases 430 and 431. 432 held on the release build. |
| V7 V8 | held | 1 and 24 ep. |
| V9 | broken: 420, 423\*, 425\* | 5.7 to 10.5 s in 5 of 41 ep. In 420's cases 5.3 and 18.8 s, and 26.1 s with nodes on the sick host. Cases 421 and 422 held, as did 423's first form. |
| G1 G2 | held | 6 and 6 ep., 3,353 slots spoiled; cases 110 and 112 |
| G3 G4 | held | two blocks spoiled on both disks; cases 130 and 138 |
| G5 G7 | held | cases 111 and 113; 2,399 faults of one disk; 356 power cuts with unsynced writes |
| G6 | held | It offered no spoiled bytes; case 133. A race with a repair was not staged. |
| I1 I3 | held | old, then empty, then true coordinators' disks, and case 311; another's directory, and another's store |
| I2 | broken: 166 | 64 of 64 reads were stale. Servers that had seen a later map refused the old one. |
| I4 | broken: 107 | 30 of 30 reads were stale. A copy beside a server that was not cut off exited. |
| I5 | held | 1 ep. |
| I6 | broken: 153\* | A child's inherited handles failed, and a new one worked. For case 323, see the staged cases. |
| M1 | broken: 420, or slow | 5.2 s in 1 of 22 ep., for a call that began under the slow link of the episode before. Case 316 held. |
| M2 M6 | held | 13 drained servers erased; 2 ep. |
| M4 | held | 26 ep.; both cases of 501 |
| M5 | held | 2 declarations across a cut; cases 101, 131 and 132. In what remains of 101, the command names the risk. |
| M7 M8 | held | a name given away while `delete` asked; `/livez`, `/readyz` and case 504 |
| B1 B2 B3 | held | exports under writes, with lost blocks and through a kill; an import through a kill; case 135. A file that was cut still imports at its length. |
| B4 | broken: 165, 140\*, 141\* | 384 of 512 blocks were cut off with no risk named, if the true coordinators had restarted once. The first cases of 140 to 147, 149, 164, 165 and 203 held. |
| X1 | held | no block's bytes in 4 MB on a link; three bad credentials |
| X2 | broken: 210\* | 13 refusals held, as did case 213. |
| X3 | broken: 204\* | Cases 201 to 204 held, and a server's credential was replaced while it served. |
| X4 X5 X6 | held | cases 205 to 209; no, wrong and right token; file modes, and logs |
| E1 E2 E3 | held | 543 attachments; 9,257 and 15,308 uses of buffers |
| E4 E5 E6 | held | 13,953 changed evictions; 25,749 refusals; no node died, and cases 321, 322, 324 and 325 |
| N1 N2 N3 | held | 697 writes of parts of one block on two gateways, through 4 kills; 20 hang-ups with writes in flight |
| N4 | broken: 520 | 89 of 100 writes before `NBD_CMD_DISC` were dropped. Zeros and the errors were right, and SIGTERM failed no write. |
| Q1 Q3 | held | 53 commits through 12 faults and a kill of everything; three refusals; cases 152, 330 and 522. 521's case fails, which no listed promise covers. |
| Q2 | broken: 154\* | A frozen holder's commit failed. Cases 151, 154, 155, 157 and 331 held. |
| PG1 PG2 | held | 523 transactions through 3 kills and a crash, and `pg_amcheck`; a takeover; cases 150 and 332 |
| PG3 PG4 | held | a copied and a foreign directory, and case 156; a cold restore, and `pg_basebackup` refused |
| UP1 | broken: the price of 115 | With one server dead before the comparison ended, 192 of 256 reads failed. None was wrong. Two upgrades with power cuts held, as did case 304. |
| UP2 | held | cases 148 and 506 |
| UP3 | broken: 115\* | not staged here |

## Later commits

At 8a76544, on the debug build, the cases of 107, 108, 165, 170, 318 and 415 held, and a dead partner left the map with no node running. 414 still failed.
After an upgrade, reads still waited for a dead server, but no longer once it was declared lost.

That commit also brought a fault. A server paused for a second while the leading coordinator died, and its pair then served nothing, in 3 of 3 runs, though the coordinators were back.
They refused the withdrawal of its proposal to part as one in another's name. At 3fe2897 that case held in 3 of 3 runs. Those of 107, 108 and a lost proposal to part held in one run each.
The short run at 3fe2897 had no wrong answer, and flagged one wait of 8.4 s, at a load of 171. That write was one of about 100 calls that its node had queued for one block (seed 9704002).
