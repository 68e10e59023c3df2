# Promise check 1

Of the 103 promises that were listed at 317d1f6, 83 held at e2a95ec, 19 were broken and one was not checked. In 40 million recorded calls there was
no wrong answer and no second copy. One staged case still gives old blocks: a pair writes with no coordinator, and its disks then go back.
The check was independent of the product's code.

## Method

Every server, coordinator and node is a process in a network namespace of its own. Seven or eight nodes record each call, and every write has bytes of its own.
A round lasts 60 s, draws its settings and fault episodes from a seed, and ends by killing everything and reading every block. The judge misjudged none of its controls.

| run | commit, build | seeds | rounds | episodes | calls | promises that it flagged |
|---|---|---|---|---|---|---|
| 1,200 s | e2a95ec, release | 7101000 on | 58 | 505 | 10,849,533 | P6 L4 V1 V9, and D4 (rig) |
| 1,200 s | e2a95ec, debug | 7202000 on | 52 | 438 | 9,272,278 | P6 U3 V1 V2 V3 V6 V9 M1, and G1 V4 (rig) |
| added episodes | e2a95ec, release | 7303000 on | 14 | 72 | 4,651,662 | none |
| 900 s | 1efe86f, debug | 7505000 on | 43 | 376 | 8,589,747 | P6 U3 V1 V9 |
| 420 s | b4ce007, debug | 7808000 on | 22 | 211 | 4,905,282 | V9 |
| added episodes | b4ce007, debug | 7909000 on | 5 | 28 | 2,035,192 | none |

The check was changed in two ways: it makes its five volumes with `--compression`, once the default, and saves each round's report. The added episodes are a mirror
and the coordinators down together, a lone disk set back after that, all disks set back, and `declare-lost` across a cut, of a paired server and of a lone one.
They change no volumes, and no write is made that an accepted loss would take.

Of the 80 staged cases for bugs 101 to 332 and the guards, 76 held. 309, 310 and 313 are still bugs. 144's script reads the volume under the name that a restore used to
give it, and holds with the true name. Of the 41 for bugs 401 to 522, 25 failed, all for known bugs. Small scripts, each run once, cover the other staged promises.

## Load

The host had 32 cores and a load average of 127 to 441, with a median of 244. The staged cases shared the check's cores, and one starts 500 nodes.
So 317d1f6 and e2a95ec also ran 28 rounds side by side, on the same cores and seeds, ten of them around the seeds that had failed.

| | 317d1f6 | e2a95ec |
|---|---|---|
| episodes | 365 | 354 |
| acknowledged writes | 1,303,563 | 979,000 |
| longest wait, apart from V9's episodes and bug 404's | 2.3 s | 4.0 s |
| promises broken | D4 V1 V9 | L4 V1 V9 |

Most waits marked **slow** below did not come back there, so load has a part in them. But e2a95ec is the slower under equal load. Nearly all were calls in a queue or
updates of a hot block, which wait for commits in a row, and each commit now waits for the coordinators. They count as broken until a quiet host shows otherwise.

## Findings

**A false assurance.** Kill the coordinators, write through a pair, and kill it. Start the coordinators, and one server on a copy of its disk from before. `declare-lost` of the other said
"no acknowledged write is at risk", and 128 of 128 reads were stale. At b4ce007 it names the risk. The reads are still stale, also if both servers start on old copies, when `status` is `healthy` ([103](bugs/103-a-witness-for-every-commit.md)).

**A race in the rig.** Seed 7202049 lost 19 blocks, and 7101045 failed two reads as `Corrupt`. The rig was still spoiling a disk while its server reread it, so some damage landed behind the pass.
It then took the disk for repaired, and erased or killed the partner, which left no good copy. With the spoiling slowed, 3 of 3 rounds lost blocks at 317d1f6 and 2 of 3 at e2a95ec. With the server frozen
meanwhile, none of 72 episodes did. The rig should do that. A server could also repeat its pass until one finds nothing, since a disk that is rotting does not stop for it.

## Verdicts at e2a95ec

Counts are of the two long runs, and "ep." is episodes. Numbers from 101 on are bugs, or their staged cases. "Held" speaks only for what was run:
the tests that are expected to fail show further gaps, which were not staged here.

| id | verdict | evidence |
|---|---|---|
| P1 P3 S5 | broken: 103 | Only by the unwitnessed pair above. Else 2,663,259 writes, 13,887,950 answers, 109 sweeps after a kill of everything, and cases 101 to 104. 162 was not staged. |
| P2 | broken: the price of 101 and 104 | No write was missed in 472 ep. But without a majority of coordinators the survivor neither reads nor writes. It served 0.2 s after their restart. |
| P4 F2 C3 | held | 4,604,944 spans with one holder, 651 audits. An audit fails with a server frozen. |
| P5 | held | 30,297 populations declined and 15 dropped |
| P6 | broken: 403, 407, slow | Writes fail in both cases. In 9 of 245 ep. a wait took 5.2 to 18.4 s, at loads of 256 to 384. The longest was behind 6,147 of the node's own calls. |
| F1 F3 | held | 489,712 evictions; 166 ep., two of a minute |
| S1 S2 S3 S4 | held | 126 ep.; 11,303 failovers; 185,701 failed writes; 80 ep. |
| S6 | held | 8,241 calls refused as full; cases 301 to 304 |
| S7 S8 | held | 1,458,348 reads of zeros; 4,972,398 reads of a disk tier |
| R1 R2 R3 R4 | held | every answer; 1,834,422 read ahead; 231,983 expansions; 227,334 held pages |
| R5 | held | 44,366 calls on deleted volumes. Across a partition the command exits 1, and the node goes on (136). |
| R6 | held | 166,749 `write_if`s, 41,643 conflicts |
| C1 C2 C4 | held | `where` after each placement, scan and eviction; 306 of 3,072 blocks under a limit of 10%, and none with the cache off |
| L1 L2 L3 | held | unknown writes next met by 33,020 writes, 98,973 reads, and 11,191 reads after `settle` |
| L4 | broken: slow | 2.7 s against 2.5 in 1 of 24 ep., at load 258. Side by side, 2.8 s against 317d1f6's 1.6, at load 411. |
| O1 O2 O3 O4 | held | 628,282 and 225,043 calls behind another; 3,227,367 queued; 38,917 in flight at a close |
| U1 U2 U4 | held | 474,596 updates, 98,438 declined, 1,387 slow |
| U3 | broken: slow | 5.1 to 9.3 s in 4 of 133 ep., at loads of 241 to 362 |
| D1 D2 D3 | held | 9,110,872 short deadlines, overrun by 0.3 s at most; 112,301 writes unsent; 6,291,973 hits with no time |
| D4 | held | No call failed early on whole disks; cases 401 and 402. It was broken at 317d1f6. |
| V1 | broken: 404, 406, 408, 409 | 8.0 to 14.3 s in 15 of 41 ep., all 404's. The one such episode at b4ce007 held. Case 409 takes 7.9 s. |
| V2 | broken: slow | 5.4 and 6.5 s in 2 of 19 ep., at loads of 267 and 314. No error. Writes now wait 2 s once, the price of 103. |
| V3 | broken: slow | 5.4 s in 1 of 25 ep., at load 267. No error. |
| V4 | broken: 310 | 500 nodes keep a restarted server out. Else all but the rig's one of 943 ep. settled. |
| V5 | broken: 411 | A hung `map.seen` costs 30 s. The 33 ep. held. |
| V6 | broken: 431, 432, slow | Bursts of reads and a large shrink depose servers. One wait of 5.8 s, at load 341. |
| V7 V8 | held | 14 and 29 ep. |
| V9 | broken: 420 to 423 | 5.6 to 19.8 s in 27 of 100 ep., and errors in the cases |
| G1 G2 | held | 19 and 12 ep., 10,884 slots spoiled, but for the rig's race; cases 110 and 112 |
| G3 G4 | held | two blocks spoiled on both disks; cases 130 and 138 |
| G5 G7 | held | cases 111 and 113; 6,919 faults of one disk; 399 power cuts with unsynced writes |
| G6 | held | It offered no spoiled bytes; case 133. A race with a repair was not staged. |
| I1 I2 | held | old, then empty, then true coordinators' disks; case 311 |
| I3 | held | Another's directory, and another's store. Only the token in `lock` changed. |
| I4 I5 I6 | held | a server's copy, but no other kind; a last copy's files deleted; a fork, and case 323 |
| M1 | broken: slow | 5.5 to 9.8 s in 6 of 56 ep., at loads of 255 to 441. No data was lost. |
| M2 M3 M6 | held | 39 drained servers erased; 25 ep. and case 130; 5 ep. |
| M4 | broken: 501 | No warning of a coordinator's hung disk. The 38 ep. held. |
| M5 | broken: the false assurance | Named as a risk at b4ce007. Cases 101, 131 and 132 held, and 22 declarations across a cut. |
| M7 | held | a name given away while `delete` asked |
| M8 | broken: 504 | No alert without a leader. `/livez` and `/readyz` were right in four states. |
| B1 B2 B3 | held | exports under writes, with lost blocks and through a kill; an import through a kill; case 135 |
| B4 | held | cases 140 to 147 and 203 |
| X1 X2 | held | no block's bytes in 10 MB on a link; three bad credentials; 15 refusals. 210 was not staged. |
| X3 X4 | held | cases 201 to 209. A replacement while serving was not staged. |
| X5 X6 | held | no, wrong and right token; file modes, and logs |
| E1 E2 E3 | held | 1,018 attachments; 13,752 and 23,417 uses of buffers |
| E4 E5 E6 | held | 20,024 changed evictions; 43,309 refusals; no node died, and cases 321 to 325 |
| N1 N2 N3 | held | 8 writers of one block on two gateways, through 5 kills; 20 hang-ups with writes in flight |
| N4 | broken: 520, 521 | `EIO` at SIGTERM, and a trim of a read-only export succeeds. Zeros and three other errors were right. |
| Q1 Q2 Q3 | held | 449 commits through 12 faults and a kill of everything; three refusals; cases 151, 152, 330 and 331. 522 is open. |
| PG1 PG2 | held | 11,277 transactions through 4 kills, and `pg_amcheck`; a takeover; cases 150 and 332 |
| PG3 PG4 | held | a copied and a foreign directory; a cold restore, and `pg_basebackup` refused |
| UP1 UP2 | held | two upgrades with power cuts, and case 304; case 506. At b4ce007 both older releases are refused, and 0.2.0 leaves the store untouched. |
| UP3 | not checked | 115 is open in part. |

## Since this check

The rig's frozen spoiling was reviewed, and is as strict: it spoils as many slots, and only rules out damage behind a pass that has ended.
At d3a6272, the last change to the simulated rules, 100,000 seeds passed: 40,000, 15,000, 20,000, 10,000 and 15,000 from the starts of the five ranges. The longest wait under P6 was 4.86 s.
