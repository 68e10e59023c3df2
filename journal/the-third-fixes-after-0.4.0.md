# The third fixes after 0.4.0: their cost, and what was checked

This follows [the second set](more-fixes-after-0.4.0.md), which ended at 2c5077b8. Its new bugs are 1058 to 1095.

## Cost

The method is that entry's. Three runs of each, in turn:

| | a2ec272c | 5bff3754 |
|---|--:|--:|
| a write's median, in µs | 2,159 (2,092 to 2,275) | 2,916 (2,804 to 3,066) |
| a miss's median, in µs | 91 (84 to 94) | 96 (87 to 97) |
| the longest call around a kill, in ms | 82 (75 to 90) | 121 (98 to 127) |

So all fixes since 0.4.0 cost a write 35% here, where 14% was measured at d7a60970. Nobody has found out whether the later fixes or the machine's disk made the difference.

## Promises

An independent record of 8.0 million calls at 2c5077b8, on `init`'s layout, had no loss or wrong answer. It had 138 power cuts, failing, slow, full and set-back disks, changes of coordinators, and Rust's async calls.

| verdict | promises |
|---|---|
| broke, and fixed since | P6, V5, H2 and H3 by 1060; V6 and H4 by 1079, of which some is left; M4 and M10's converse by 1077 and 1080 |
| unsettled, on a busy host | V1: a write took 6.1 s during moves. V4: a sound server was put out as slow. H1: with syncs of 1.5 s all shards once lost their mirrors. |
| held in part | S6, V15, G8 |
| held | P1 to P5, F1 to F4, S1 to S5, S7 to S11, R1 to R6, C3, L1 to L4, O1 to O4, U1 to U4, D1 to D4, V2, V3, V7 to V14, SP4, G1, G2, G7, M1 to M3, M6, M9, B2, E1 to E6 |

It did not try the others.

## Checked

- 100,000 seeds passed at 69804445, and again with the rules of 6260c884. Batching is on in all, and a fifth have a map of version 5.
- Real clusters of all four releases were upgraded to 2c5077b8 by the changelog's steps, but for PostgreSQL's, the backup of step 12, and steps 13 and 14. That of a2ec272c ran under load, and went back and forth.
  `promises_hold_through_an_upgrade` passed from a2ec272c to fd770efb.
- PostgreSQL kept all 79,451 confirmed commits of 100 rounds of faults at 2c5077b8.
- `demo` and a replay of arc-oltp had no wrong answer at 69804445.
- 188 of 195 of the review's cases held at 5bff3754, in one run. One guard showed 1095, and 520 is open. Three import a module that they lack, and 401's held once it was given one.
  742's set-up needs `--size` now. 420's with a delay of 600 ms ran out of time, which was not traced.

## Not checked

- No independent test has tried 1018, 1062 to 1065, 1071 to 1073, 1076, 1085, 1086, 1089, 1095, 805's last fix or 1074's second one.
- The new cases of the coordinators and of `recover` ran two to eight times, not 20.
- 1071 to 1073, 1085, 1089 and 453 were staged only in the simulator.

## What reviews found weaker, and is still so

- The simulator no longer demands a lone page of format 1 whose second copy a fault has taken. It sends keepalives before every audit; a real server lists a dead, resting node's grants for about 100 s.
  The new test of that does not check that a recall unlists them.
- Its spare writes may hold bytes that no caller wrote. Seed 26771 passes only as the dice have moved. tests/promises/upkeep.rs still excuses stranded shards.

Since then, that test checks the recall, and only a suspect disk's trial of a damaged block may make bytes up. Seed 26771 led to [1105](bugs/1105-a-result-was-held-after-a-failover.md).
The excuse is gone too: in 32 changes of the leader with a kill, no call took over 2.4 s. None of the restored checks failed.

## Leads

- PostgreSQL's agent completes WAL groups before it checks for an accepted loss, so a commit may be answered after one.
- After `clear-suspect`, `recover` believed a disk that still misread. That became [1096](bugs/1096-recover-believes-a-cleared-disk.md).
- On a full btrfs, a running server exited as it could not write `map.known`. That became [1097](bugs/1097-no-space-for-the-known-map.md).
- With journal pages spoiled on both disks, blocks stayed lost after an accepted loss. [A later check](merging-disks.md#two-salvaged-disks) found no bug in that.
- A container that gets a new host name and an empty socket directory has neither copy of its gateway's note.
- SQLite after 3.40 may show a running statement as having a row. Only 3.40.1 ran the new cases.
- A `connect_timeout` under 3 s may fail an open after an engine's crash.
