# The last fixes of 0.5.0: their cost, and what was checked

This follows [the third set](the-third-fixes-after-0.4.0.md), which ended at 77e02035. Its new bugs are 1096 to 1120, and each one's file has its fix's cost.

## Cost

The method is [that of before](more-fixes-after-0.4.0.md), but the kill's volume had 256 MiB. Five runs of each, in turn, on a host that was busy at first:

| | a2ec272c | f5d416fd |
|---|--:|--:|
| a write's median, in µs | 2,361 (1,525 to 6,124) | 3,117 (2,611 to 7,008) |
| a miss's median, in µs | 94 (68 to 121) | 99 (94 to 117) |
| the longest call around a kill, in ms | 101 (88 to 115) | 107 (93 to 111) |

So a write costs 32% more here, with a wide spread. Five more runs of d7a60970 gave 5%, while a2ec272c's own medians went from 1,656 to 2,710 µs. The method cannot tell whether the later fixes added to the seal's cost.

## Promises

An independent check ran on an optimized build of 96c69ea6 and a debug build of f5d416fd. Only PostgreSQL has changed since either. Six of its eight kinds of round have `init`'s layout.
Neither record had a loss or a wrong answer. The tools' verdicts rest on a few staged checks each.

| verdict | promises |
|---|---|
| broke on both | P6 and V9, by 1112, with waits of up to 7.2 s. H3, by 1111. |
| broke on the optimized build | H5 |
| held on both | P1 to P5, F1 to F4, S1 to S12, R1 to R7, C1 to C5, L1 to L4, O1 to O4, U1 to U5, D1 to D4, V1 to V8, V10 to V16, H1, H2, H4, SP1 to SP4, G1 to G5, G7 to G10, I1 to I6, M1 to M11, B1 to B6, X1 to X3, X5 to X7, E1 to E6, N1, N2, N4 to N7, Q1 |
| not tried | G6, X4, N3, N8, Q2 to Q8, PG1 to PG12, UP1 to UP8 |

S4 and V4 held with the runbook's `declare-lost` for an awaited server on an empty disk. `rigs/promise-check` lacks that step. 1112 also broke V1 in an earlier record.

**H5 has become worse.** Beside a flood whose writes wait 4 s, a light volume's median write goes from 0.05 s to 0.49 to 0.96 s, in six runs. At 77e02035 it went to 0.24 to 0.49 s.
The second fix of [1089](bugs/1089-credit-stayed-at-its-least.md) is the likeliest cause, but one run before it had 0.61 s. That fix stays, as it cut waits of 10 to 20 s.

## Checked

- 100,000 seeds passed at f5d416fd, and the rules have not changed since.
- The changelog's steps 12 to 14 were followed from the three older releases, and PostgreSQL's from 0.3.0 and 0.4.0, stopped and killed, all to 77e02035.
- The weak tests that the last entry names are tightened, but for the lone page of format 1, the keepalives before an audit and seed 26771. So are 204's test and that of a nominee.
- `promises_hold_through_an_upgrade` passed from a2ec272c to the final cluster code.
- The review's cases ran once. At 96c69ea6, 57 of 60 held of the guards and PostgreSQL's, and 82 of 86 of 1, 2, 33, 5, 70, 74 and 92. Of the rest below 800, and 90, 33 of the first 36 held before the run was stopped.
  Those of 80, 81, 84, 85, 88, 89 and 91 ran a few fixes earlier, and only 815's and 847's are unsettled there.

| cases that failed | why |
|---|---|
| 309, 409, 520 | They are open. |
| one each of 401 and 502, and 742, 834 and 847 | Their set-up fails: a missing module, `--size`, a stock prefix and a QEMU. |
| one of 815 | 912's fix defeats its set-up, as before. |
| one of 150 | Its standby has no slot, falls behind a primary on tmpfs, and finds its WAL removed: 11 of 24 runs, and 8 of 12 at 77e02035. It held 10 of 10 with `wal_keep_size`, and 5 of 5 on a disk. |

## Not checked

- No group of the review's cases ran three times in a row.
- PostgreSQL's new cases ran 2 to 16 times, not 20.
- Nobody has tried to break 1066's last change, or 1050's last two. The second fixes of 416 and 1089 were only read.
- 1115's fix is only a corrected figure. 1050's narrows the promise that SQLite's extension sets no hook. 1093's refuses some true copies of `pg_wal`.

## Leads

- Deleting a new timeline's first segment while replay is before the switch probably ends recovery. Replay copies that segment's start into its parent's file unchecked.
- A container that gets a new host name and an empty socket directory has neither copy of its gateway's note.
- With no fault, a failed SQLite write beside an open blob handle can end the connection.
- A progress handler that stops `VACUUM` at its start seems to leave its database attached, and the volume is then refused.
- With journal pages spoiled on both disks, one run in 16 had ten lost blocks that a surviving page named.
