# Promise check 4

Of the 103 promises that were listed at 317d1f6, 75 held at 01ee0fc and 28 were broken, 9 of them only by known issues that were not staged here. None went unchecked. In 28 million recorded calls there was
no wrong answer, no lost write and no second copy. Staged cases gave old blocks or lost data for known issues 101, 103, 166 and 192. The check was independent of the product's code.

## Method

As in [the third check](promise-check-3.md): every process has a network namespace of its own, nodes record each call, and a round of 60 s draws its settings and faults from a seed.
The judge is unchanged, and misjudged none of its controls. In the last three runs every node had a limited credential. The new episodes fail or fill a move's servers in an outage of the coordinators,
crash a server beside its hung lane and then erase a partner, cut some nodes from one server and some from another, restart a coordinator while another is far away, and fill a disk as it catches up.

| run | build | seeds | rounds | episodes | calls | promises that it flagged |
|---|---|---|---|---|---|---|
| 1,220 s | debug | 41207000 on | 51 | 387 | 10,256,252 | D1 M6 P6 V9 |
| 1,220 s | release | 41429000 on | 54 | 420 | 10,886,053 | M1 P6 U3 V7 V9 |
| new episodes, 1,100 s | debug | 41311000 on | 14 | 77 | 3,198,177 | none |
| one coordinator, 300 s | release | 41533000 on | 4 | 33 | 1,343,373 | none |
| edges of the settings, all added episodes, 720 s | release | 41647000 on | 9 | 60 | 2,435,229 | none |

## What was flagged

The runs shared eight cores with the staged cases, on a host of 32 whose load average was 136 to 374, with a median of 205. Of the 25 flags, 23 were waits over 5 s, and each of those calls succeeded.
The causes are read from the record and the code. No round was repeated on a quiet host, so those marked **slow** count as broken.

| seeds | flagged | waits | cause |
|---|---|---|---|
| 41207013, -18, -20, -27, -37 | P6 V9 | 5.3 to 6.5 s, five times | 444 and 427. The call waited for the writes that its node had queued for one block. |
| 41429011, -12, -16 to -23 | P6 V9 U3 M1 V7 | 5.0 to 23.8 s, 16 times | The same, behind 38 to 102 calls, 6 to 24 of them reads. The block's writes kept ending, never more than 3.4 s apart. Twelve began in under three minutes, when the cores were busiest. |
| 41207020 | P6 | 5.7 s | **Slow.** A node's updates of a contended block ended about one to a turn, and a second server froze meanwhile. |
| 41429002 | V9 | 6.9 s | 420. A server kept its shards on a link of 5 Mbit/s, and an update ran three times. |
| 41207012 | D1 | | **Slow.** A thread's queued calls were collected up to 0.54 s past their deadlines, where the judge allows 0.5 s. It had spent 0.4 s and 0.1 s in two of 1,680 submits. |
| 41207026 | M6 | | The checker's fault. `add-coordinator` was killed before it wrote its draft. The next run rightly took id 4 and said so, but the checker started id 3. |

## Staged cases

They ran on the release build. Of the 121 listed cases 113 held at the first run, 432 among them: its set-up was given more time, and the shrink then caused no failover. One of 420 and one of 520 fail as the known issues say. The other six:

| case | first run | later runs |
|---|---|---|
| 144 | reads the volume under an outdated name | held with the true name |
| 110, and 520 with a gateway's restart | ran out of time | held with a longer limit, in 250 and 242 s |
| 406, 407 | 200 writes in a row took 5.3 and 6.5 s after the kill. Without a fault, 406's took 2.8 s. | held on idle cores, in 2.3 and 0.8 s |
| 310 | **failed** on idle cores | see below |

The known issues 101, 103, 166, 192, 409, 412, 414, 420, 449, 450 and 520 were staged, and each failed as the README says. Small scripts cover the other staged promises, each once.
The third check's findings, and those that it marked with a dagger, no longer repeat. SQLite's was staged with a replaced credential. With one that expires the script did not end, as such a commit waits for a new one.

## Findings

Neither gave a wrong answer about a block.

- **310** (V4) is not closed. Three servers of 8 lanes and the coordinators shared one core, and 500 nodes called. A restarted server had not rejoined after 40 s, in both runs that got through their set-up.
  It did under 6 s after the nodes were frozen. In four more runs the cluster did not settle even before the restart, so that core is at its limit. At 9df879c the case held in 1 of 4 runs, failed in 2, and gave no verdict in the rest.
  With 100 nodes the cluster was whole after 1.8 s, and on four cores after 3.0 s.
- **Behind** (M3). Both disks of a pair had gone back, and a node had exposed that, so the shards refused every call. `ok-to-stop` said that every shard had a current copy elsewhere, in 3 of 3 runs.
  [507](bugs/507-healthy-while-refusing.md) leaves that so, but the manual says otherwise.

## Verdicts at 01ee0fc

Counts are of all five runs, and "ep." is episodes. Numbers from 101 on are bugs, or their staged cases. A star marks a known issue that has a test of its own, and was not staged here.
"Held" speaks only for what was run.

| id | verdict | evidence |
|---|---|---|
| P1 | broken: 101, 103 | Only in those staged cases. Else 3,953,261 writes, and 131 sweeps after a kill of everything. |
| P2 | broken: the price of 101 and 104 | No write was missed in 410 ep. With no majority of coordinators the survivor waits, as in case 104. |
| P3 | broken: 101, 103, 166, 162\* | Only in the staged cases. Else 19,151,159 answers, 8,434,514 of them from a node's own cache. |
| P4 F2 | held | 5,692,617 spans with one holder, 733 audits |
| C3 | broken: 215\* | No audit raised a false alarm here, and one fails with a server frozen. |
| P5 | held | 94,810 populations declined, and 27 dropped |
| P6 | broken: 444, 427, 409, 450, 410\*, 416\*, slow | 5.2 to 23.8 s, eight times in 237 ep. 409's cases take 6.2 and 11.3 s, and in 450's 32 writes failed. Cases 401 to 403, 405 to 407, and 416's first form held. |
| F1 F3 | held | 846,956 evictions; 142 ep., 2 of a minute |
| S1 S2 S3 | held | 205 ep.; 12,068 failovers; 263,207 failed writes |
| S4 S8 | held | 87 ep.; 4,808,973 reads of a disk tier, and a start on new flash beside a kept disk |
| S5 | broken: 103 | 64 of 64 reads were stale. The 11 ep. held, as did cases 102 to 104. |
| S6 | held | 8,812 calls refused as full; cases 301 to 304 |
| S7 | held | 2,101,021 reads of zeros |
| R1 R2 R3 R4 | held | every answer; 2,896,913 read ahead; 83,358 expansions; 316,755 held pages |
| R5 | held | All 57,298 calls on a deleted volume failed; case 136 |
| R6 | held | 257,715 `write_if`s, 57,868 conflicts |
| C1 C2 C4 | held | `where` after each placement, scan and eviction; 306 of 3,072 blocks under a limit of 10%, and none with the cache off |
| L1 L2 L3 | held | unknown writes next met by 50,055 writes, 129,101 reads, and 19,858 reads after `settle` |
| L4 | held | 15 ep.; case 510 |
| O1 O2 O3 O4 | held | 981,893 and 319,674 calls behind another; 4,079,099 queued; 60,750 in flight at a close |
| U1 U2 U4 | held | 727,250 updates, 150,101 declined, 2,194 slow |
| U3 | broken: 444, 427 | Writes and a discard took 5.4 to 13.0 s in 4 of 153 calm ep. |
| D1 | broken: slow | One thread's calls, by 0.54 s, of 11,685,498 with short deadlines |
| D2 D3 D4 | held | 154,571 writes unsent; 7,875,135 hits with no time; no call failed early on whole disks, and cases 401 and 402 held |
| V1 | broken: 409, 412 | 6.2 and 7.9 s in their cases. The 26 ep. held, as did cases 404 and 408. |
| V2 | broken: 414, 419\* | All 64 writes failed in 414's case. The 14 ep. held, as did 419's first forms, and a newcomer that died or filled up in an outage. |
| V3 | held | 22 ep. `ok-to-stop` refused the partner of a server that no node reached. |
| M3 | broken: behind | The 21 ep. held, as did case 130. |
| V4 | broken: 310 | See the findings. All 977 ep. settled. |
| V5 | broken: 448\*, 348\* | The 18 ep. held, as did cases 411 and 424. |
| V6 | broken: 449, 442\* | 415 writes failed in 449's case. No failover and no error in 7 ep., or in cases 430 to 432. |
| V7 V8 | held | 6 and 44 ep. The flag was 444's wait, which V7 does not bound. |
| V9 | broken: 420, 444, 423\*, 425\* | 5.0 to 9.5 s in 8 of 93 ep., and 20.6 s in one of 420's four cases. Cases 421 and 422 held, as did 423's first form. |
| G1 | held | 11 ep., 12,145 slots spoiled |
| G2 | broken: 112\* | The 21 ep. held, as did case 110 and 112's first form. |
| G3 G4 | held | two blocks spoiled on both disks; cases 130 and 138 |
| G5 G7 | held | cases 111 and 113; 4,693 faults of one disk; 358 power cuts with unsynced writes |
| G6 | held | It offered no spoiled bytes; case 133. A race with a repair was not staged. |
| I1 I3 | held | old, then empty, then true coordinators' disks, and case 311; another's directory, and another's store |
| I2 | broken: 166 | 128 of 128 reads were stale. Servers that had seen a later map refused the old one. |
| I4 | held | A server's copy exited, and a coordinator's got no vote. Copies of a cluster or a node were not staged. |
| I5 | held | 3 ep. |
| I6 | broken: 153\* | A child's inherited handles failed, and a new one worked. In case 323, 0 of 12,952 children failed. |
| M1 | broken: 444, 443\* | Queued writes took 7.9 and 10.3 s in 2 of 96 ep. |
| M2 M6 | held | 54 drained servers erased; 11 ep. |
| M4 | held | 34 ep.; both cases of 501. A pair that refused its shards was `unavailable`. |
| M5 | held | 2 ep.; cases 131 and 132, and 101's first form |
| M7 M8 | held | a name given away while `delete` asked; `/livez`, `/readyz` and case 504 |
| B1 B2 B3 | held | exports under writes, with lost blocks and through a kill; an import through a kill. A file that was cut still imports at its length (135). |
| B4 | broken: 140\* | The first cases of 140 to 147, and 203, held. |
| X1 | held | no block's bytes in 3.8 MB on a link; three bad credentials |
| X2 | held | 13 refusals; case 212 |
| X3 | broken: 204\*, 214\* | Cases 201 to 204 held, and a server's credential was replaced while it served. |
| X4 X5 X6 | held | cases 205 to 209; no, wrong and right token; file modes, and logs |
| E1 E2 E3 | held | 1,288 attachments; 25,128 and 45,559 uses of buffers |
| E4 E5 | held | 39,895 changed evictions; 61,877 refusals |
| E6 | broken: 347\* | No node died here, and cases 321, 322, 324 and 325 held. |
| N1 N2 N3 | held | 1,955 writes of parts of one block on two gateways, through 4 kills; 20 hang-ups with writes in flight; restarts of a gateway under qemu |
| N4 | broken: 520 | 97 and 94 of 100 writes before `NBD_CMD_DISC` were dropped. Zeros and the errors were right. |
| Q1 Q3 | held | 225 commits through 12 faults and a kill of everything; three refusals; cases 152, 330, 521 and 522 |
| Q2 | broken: 154\* | A frozen holder's commit failed, and cases 151 and 331 held. |
| PG1 PG3 | broken: 192 | A table could not be read after a copy of its directory had been in place. Else 493 transactions through 3 kills and a crash held, as did copied, foreign, swapped and unmounted directories, and cases 150 and 332. |
| PG2 PG4 | held | a takeover; a cold restore, and `pg_basebackup` refused |
| UP1 | broken: the price of 115 | With one server dead before the comparison ended, 192 of 256 reads failed. None was wrong. Two upgrades held, as did case 304 and a coordinator's log of 317d1f6. |
| UP2 | held | case 506. A coordinator refused a log of format 99, and left it as it was. |
| UP3 | broken: 115\* | not staged here |


## After the fixes

The load check was repeated at 57d7a56, on the debug build and with new seeds. It flagged none of the 62 promises that it covers, and each was exercised. In 12 million calls there was no wrong answer, no lost write and no second copy.
The longest wait in an episode with a time limit was 3.4 s, beside a hung thread.

| run | seeds | rounds | episodes | calls | promises that it flagged |
|---|---|---|---|---|---|
| the usual episodes and some added ones, 1,200 s | 57101000 on | 15 | 126 | 5,729,438 | none |
| all added episodes, with limited credentials, 1,200 s | 57203000 on | 15 | 106 | 4,914,477 | none |
| a stricter judge of O2 | 57305000 on | 4 | 38 | 1,441,370 | none |

Two rounds ran at a time on eight cores, and the host's load average was 31 to 229, with a median of 59. That is far less load than above, so these runs alone do not show that the long waits are gone.

**Reads that ride.** Since [444](bugs/444-reads-between-writes.md), a read between two writes of its node may give `Local` as its source. The judge takes such a read for a hit, and so does not check that it comes before its node's later writes (O2).
The last run added that check, with a control that the old judge misses. No write passed such a read, in 427,308 pairs of a write and a `Local` read in flight. There 13,348 `Local` reads returned a write of their node that was in flight when they began.

**Silent spare connections.** The case of [450](bugs/450-distant-coordinators.md) held in all 33 rounds. The longest call of a round took 2.3 to 3.8 s, where 6 of 33 had taken about 6 s before the fix.
With only the connections between coordinators dropped it took 1.0 to 1.2 s, in four rounds with three coordinators and four with five. No call failed, and no answer was wrong.

The other staged cases were not repeated, so the verdicts that rest on them are still those of 01ee0fc.
