# Promise check 6

The 103 promises that were listed at 317d1f6 were checked at 1d3f7dae, and again at 5ccbe687, after that day's fixes. 66 held at 5ccbe687, 5 more held at 1d3f7dae and were not checked again, 31 are broken, and 1 was not checked.
No record shows a wrong answer, a lost write or a second copy. Staged cases gave wrong answers or lost data at 5ccbe687 only for known issues. One flag is new: an interrupted `add-coordinator` hung when it was run again. That is [365](bugs/365-add-coordinator-overtaken-by-its-first-run.md), whose fix came after this check.
The checkers wrote none of the product's code. The SQLite and PostgreSQL extensions changed after 5ccbe687, up to c74a913d, and this check does not cover that.

## Method

As in [the fifth check](promise-check-5.md): every process has a network namespace of its own, nodes record each call, and a round of up to 60 s draws its settings and faults from a seed.
The judge misjudged none of its controls. The host has 32 cores, and its load average was 40 to 240.

| commit | run | seeds | rounds | episodes | calls | flagged |
|---|---|---|---|---|---|---|
| 5ccbe687 | debug, 1,200 s | 104000000 on | 73 | 653 | 19,067,835 | V9, M6 |
| 5ccbe687 | release, 1,200 s | 105000000 on | 72 | 670 | 20,981,045 | V9 |
| 1d3f7dae | debug, 1,200 s | 101000000 on | 30 | 258 | 7,204,834 | V9 |
| 1d3f7dae | release, 720 s | 102000000 on | 18 | 150 | 5,460,143 | nothing |

## What was flagged

**V9.** These calls waited over 5 s on a slow or narrow link, and each succeeded. They are called **waits** below. They resemble 420, 461, 464 and 469, but their causes were not shown, and none was repeated on a quiet host.

| seed | episode | call | wait |
|---|---|---|---|
| 104000015 | narrow server | update | 6.6 s |
| 104000038 | slow server | update | 5.8 s |
| 104000061 | narrow server | update | 5.2 s |
| 105000018 | slow server | update | 6.6 s |
| 105000043 | slow server | update | 6.8 s |

**M6, seed 104000018.** `add-coordinator --replaces` was killed with its order for coordinator 3 on its way, and run again 2 ms later. The change took effect, and the record's calls were served.
But the second run drafted a coordinator 4 at the address of 3, and waited for it until it was killed after 100 s.
From the code, the command reads the set of coordinators and their highest id in two calls. If the change commits between them, it takes the drafted id for a spent one.
It was seen once. 38 staged tries, in four forms, did not repeat it, nor did 85 further episodes of that kind (seeds 104000018, 106000001 and 106000002).
The last of those was flagged for another cause: the killed run had done all its work, and the next said "there is no coordinator 14", which the judge does not take for success.
The hang is in no known issue.

At 1d3f7dae there were four waits of 5.1 to 6.4 s, on slow or narrow links. Case 431 moved healthy leads in 4 of 10 bursts when short of CPU, and in 0 of 20 otherwise, which is now [473](bugs/473-a-starved-lane-loses-its-lead.md).
Other tests of that commit found [219](bugs/219-revocations-of-format-1.md), which broke X3, B4 and UP1, and the check met [542](bugs/542-a-dry-run-saw-no-risk.md). Both have been fixed, and their own cases were not run here.

## Staged cases

58 cases ran once each on the release build of 5ccbe687, among them the 11 that guard earlier results, and those on restores, accepted losses, damage and revocation.
All held but the three that stage 101, 103 and the price of 104's fix.

At 1d3f7dae the other listed cases ran too. 310, 420, 431 and 520 failed, as known issues say. Three more ran out of time beside other cases, and held when repeated.
A drain that was throttled to 1 MiB/s had 8 of 16 shards left to move when its case ended, and has no verdict.

Two changes to the cases were made at 1d3f7dae, and read by the second checker:

- The cases that speak the protocol themselves say wire version 4, as the product does. Their limits and loads are the same. Case 206 does not look at the greeting, so it was run with a count: all 1,500 links were welcomed, and it held.
- Case 144 reads the volume under the name that `volume list` gives, since a restore [now keeps it](bugs/146-restore-forgets-the-map.md). It compares every block as before, but no longer the name, which was the original one at both commits.

## Verdicts

Counts are of both runs at 5ccbe687, and "ep." is episodes. Numbers from 101 on are known issues or cases. The last column was measured at 1d3f7dae and not repeated.
A dagger marks a verdict or a known issue that was shown only there. A star marks a known issue that neither check showed. "Held" speaks only for what was run.

| id | verdict | evidence at 5ccbe687 | only at 1d3f7dae |
|---|---|---|---|
| P1 | broken: 101, 103 | 4 of 4 writes were acknowledged after both servers were declared lost, and 64 of 64 reads were old in 103's case. Else 6,571,728 writes, and 144 sweeps after a kill of everything. | |
| P2 | broken: the price of the fix for 104, which is no known issue | With no majority of coordinators the survivor does not write. No write was missed in 612 ep. | |
| P3 | broken: 103, 166†, 112\*, 127\*, 162\* | Only in 103's case. Else 26,348,939 answers. | 128 of 128 reads were old in 166's case. |
| P4 F2 | held | 6,307,041 spans with one holder, 871 audits | |
| P5 | held | 87,673 populations declined, 22 dropped | |
| P6 | broken: 409†, 410†, 416\*, 452\* | 318 ep. held. | Failovers took 6.3 and 8.3 s, and a write failed. |
| F1 F3 | held | 1,388,149 evictions; 204 ep., 2 of a minute | |
| S1 S2 S3 | held | 174 ep.; 15,795 failovers; 424,993 failed writes | |
| S4 S7 S8 | held | 122 ep.; 3,098,304 reads of zeros; 7,044,809 reads of a disk tier | 55 shrinks under faults |
| S5 | broken: 103, 127\* | 103's case. 16 ep. and cases 102 to 104 held. | No old read in 49 outages. |
| S6 | broken: 361\* | 16,618 calls were refused as full. | 30 fillings and cases 301 to 304 held. |
| R1 R2 R3 R4 | held | every answer; 4,011,997 read ahead; 86,312 expansions; 426,130 held pages | |
| R5 R6 | held | 64,487 calls on a deleted volume; 412,733 `write_if`s | |
| C1 C2 C4 | held | `where` after each step on 20 blocks; a limit of 10%, and the cache off | case 505 |
| C3 | broken: 215\* | No false alarm in 871 audits. Case 138 held. | |
| L1 L4 | held | 83,596 unknown writes next met by a write; 34 ep. | case 510 |
| L2 L3 | broken: 127\* | Unknown writes next met by 190,828 reads, and 31,160 after `settle`, held. | |
| O1 O2 O3 O4 | held | 2,060,689 and 416,709 calls behind another; 6,532,291 queued; 71,093 in flight at a close | |
| U1 U2 U4 | held | 1,205,826 updates, 248,646 declined, 3,405 slow | |
| U3 | broken: 444\*, 460\*, 464\*, 469\* | 180 ep. held. | |
| D1 D2 D3 | held | 14,442,122 short deadlines; 262,068 writes unsent; 9,052,056 hits with no time | |
| D4 | broken: 402\*, 458\* | No call failed early in the record. | |
| V1 | broken: 409†, 412†, 453\* | 40 ep. held. | A write took 11.8 s. |
| V2 | broken: 414\*, 419\*, 467\* | 35 ep. held. | |
| V3 V7 V8 | held | 33, 18 and 49 ep. | |
| V4 | broken: 310†, 361\*, 474\* | No flag in 1,323 ep. | Not settled 40 s after a restart under 500 nodes. |
| V5 | broken: 348\*, 448\* | 44 ep. held. | Cases 411 and 424 held. |
| V6 | broken: 473†, 442\*, 449\* | 6 ep. held. | case 431 |
| V9 | broken: waits, 420†, 423†, 425\*, 444\*, 461\*, 464\*, 466\*, 468\*, 469\* | The flags above, in 142 ep. | 14.2 s in 420's case, and a failed write in 423's. 468's took 4.9 s. |
| G1 | broken: 128\* | 33 ep. held, with 20,082 slots spoiled in all. | |
| G2 | broken: 112\* | 27 ep., cases 110 and 112, and one of 111 held. | the other case of 111 |
| G3 G4 | held | two blocks spoiled on both disks, listed, and written again; cases 130 and 138 | |
| G5 G6 | held | bad copies of a head and of a journal page; `recover` offered no spoiled bytes; case 133. A write during its prompt was not staged. | |
| G7 | held | three cases of power cuts, and case 113 | |
| I1 I3 | held | empty, then true disks; another's directory and store | case 311 |
| I2 | broken: 166† | Servers that had seen a later map refused the old one. | 166's case |
| I4 I5 | held | A server's copy exited. Other copies were not staged. Deleted files showed, and last copies were handed on. | |
| I6 | broken: 153\*, 347\* | A plain fork held. | Case 323 held. |
| M1 | broken: 443\*, 474\* | 71 ep. held. | |
| M2 | held | 51 drained servers were erased. | |
| M3 | broken: 439\* | 33 ep. held. | |
| M4 M5 | held | 61 ep.; cases 131 and 132 | case 501 |
| M6 | broken: the new flag | 1 flag in 10 ep. | 3 ep. held. |
| M7 M8 | held | a name given away while `delete` asked; probes with and without a majority. No alert was run in Prometheus. | case 504 |
| B1 B2 B3 | held | exports under writes, with lost blocks, and through a kill and a signal; an import through a kill | A file that was cut still imports (135). |
| B4 | broken: 127\*, 140\*, 199\* | Cases 140 to 147, and 203, held. | |
| X1 X5 X6 | held | no block's bytes on a link, and bad credentials; tokens; modes and debug logs | |
| X2 | broken: 216\* | The staged refusals held. | case 212 |
| X3 | broken: 204\* | Cases 201 to 204 held. | |
| X4 | held† | only case 206 | cases 205 to 209 |
| E1 E5 | held | 1,497 attachments, 93,887 calls refused | |
| E2 E3 E4 | held | 43,231 and 81,834 uses of a buffer; 68,490 evictions of changed bytes | |
| E6 | held | No node died by itself. | cases 321 to 325 |
| N1 N2 N3 | held | two gateways through faults; writers of parts of blocks; hang-ups with writes in flight | 16 restarts under qemu |
| N4 | broken: 520† | | 93 and 94 of 100 writes before `NBD_CMD_DISC` were dropped. |
| Q1 | broken: 359\* | Commits through faults, and case 151, held. | case 330 |
| Q2 | broken: 154\*, 159\*, 169\* | A frozen holder, and case 331, held. | |
| Q3 | held | five refusals, and case 152 | |
| PG1 | broken: 364\*, 370\*, 471\*, 472\* | Not run. | 1,980 commits through faults held, as did cases 150 and 332. |
| PG2 PG3 PG4 | held† | | a takeover; copied and foreign directories; a cold restore, and a refused `pg_basebackup` |
| UP1 | held | two upgrades from 0.2.0 | case 304 |
| UP2 | held† | | 0.2.0 and 317d1f6 were refused, and changed only `lock`; case 506 |
| UP3 | not checked, and 115 is open | | |
