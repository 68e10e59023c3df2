# The second promise check for 0.6.0

**No wrong answer, second copy or lost write in 4,709,450 calls,** 26 rounds and 120 episodes. Four rounds failed: three on time, and one as **the library panicked** ([bug 1490](bugs/1490-a-question-about-an-ended-call.md), since fixed).

All ran the debug build of ac7d2f8d, so none had the fixes of 1432, 1451 or any later one. The check must be repeated on the release.
The first 14 rounds shared five overloaded cores with other tests. The other 12 had two cores each.

Most rounds drew only from the episodes that touch what is new, with 32 shards and a slower pace than usual. Of the 26, 17 had gatherers, mostly in groups of two, and 16 had `sync_latency`, so that commits overlap.
In one of them the threads' wake-ups showed that both were at work: the three further writers of a store woke about half as often as the first.

## New promises

| | the manual's promise | episode | verdict |
|---|---|---|---|
| SN1 | A snapshot has every write acknowledged before its command | `snapshots` | held: 34 snapshots of two volumes each, 113,152 blocks |
| SN2 | It has no write without those acknowledged before that one began | the same | held, across both volumes |
| SN3 | Its blocks are whole, and never change | the same | held: each was read again before its deletion |
| S13 | A power cut loses no acknowledged write, even if it hits every machine | `power_cut` | held: 15 cuts, with 1,814 unsynced writes |
| S14 | Answers are right when notes go through gatherers | any | held: 76 episodes |
| V19 | Beside a dead coordinator, one that is killed goes on within 5 s, unless its disk is old | `killed_beside_a_dead_coordinator` | held: 8 kills. The longest wait was 2.3 s |
| N1 | Every gateway reads an answered write, also a long one | `long_nbd_requests` | held: 888 requests of 160 KiB, six at a time |
| N3 | What the next gateway reads after a kill is final | the same | held: 10 unanswered writes |
| O2 | With late recall, only a hit passes its node's write | any | held: 160 hits passed a queued write |

The judge of snapshots takes the latest start of any write that a snapshot holds. No block may be older than what a client had been told or shown by then.
It finds each of five planted faults in small records. As a control on real processes, fuzzy exports stood in for snapshots, and broke SN2 in both rounds.

**New promises with no episode:** SQLite's commit in two writes, PostgreSQL without full pages, the size of a map's edits, the bound on a relay's memory, a gatherer's loss within a third of a second,
and snapshots that are doubtful, on a full disk, or of a resized volume. No round had over four servers, so none reached the 40 at which gatherers begin by themselves.

## The earlier promises

| | verdict |
|---|---|
| P1 Saved | held: 457,766 acknowledged writes, and 23 sweeps after a kill of everything |
| P3 Fresh | held: 3,294,740 answers |
| P4 One copy | held: 1,261,251 spans with one holder, and 174 audits |
| P6 Failover | held: 12 episodes. The longest wait in any fault was 3.8 s on shared cores, and 2.8 s on the others |
| V2, calls wait without a majority | held: 22,343 calls |
| P2, P5, F1, F2, F4, S1 to S9, S11, R1 to R7, C3, L1 to L4, O1, O3, O4, U1, U2, U4, D2 to D4, V1, V3, V5, V9 to V11, V13, V14, V17, G1, G11, G12, M1 to M4, M6, M9, B2, E1 to E6 | held. Many rest on one episode, and E6 says only that the host did not end |
| D1, a call ends by its deadline | **broken** by 1490 |
| U3, V4, V12 | **broken on shared cores**, as below |
| F3, S10, V6 to V8, V15, V18, G2, G13 to G15, M10 | not exercised |

## The upgrade

`chaos --mixed full` went from 0.5.0 (5f34b55b) to this build, back, forward again and through the finalize, by [the manual's ten steps](../docs/chaos.md#the-mixed-load). All three runs had seed 20775.

| cores | calls | answers | waits |
|---|--:|---|---|
| four of its own | 256,115 | right | **every check passed.** The longest was 1.3 s |
| shared | 256,286 | right | 112 were too long, up to 8.3 s |
| shared, and with a round beside it | 29,656 | right | up to 18 s. It stopped in the first step, as the cluster was not healthy within a minute |

## What failed

| run | what showed | cause |
|---|---|---|
| 1300004, 1300015 | `power_cut` had not settled 60 s after it had put the disks behind FUSE, and so cut no power | The servers were still rereading their copied files, on crowded cores, with flushes of 5 and 20 ms. That is all that `status` still warned of. See the same seed below. |
| 1300004 | An update of a hot block waited 6.1 s with no fault | Two rounds shared the crowded cores, and an audit took most of 40 s. |
| 1300015 again, on cores of its own | **Bug 1490.** One node's library panicked with `invalid key`, and 38 of its calls never ended. The rereads took only seconds there | Late recall's `keeps_frame` asks `is_tied` about a write whose call has ended. By the code, that is a write that was given up but stays in its queue. The simulator's `is_tied` ignored the call, so no seed could show it. |
| 1300020 | Two writes took 0.51 and 0.58 s beside a leader with a narrow link, where V12 allows 0.5 s | The cores were shared with an upgrade. In a further round on cores of its own, five such episodes held a write for 22 ms at most. |

After 1300004 the episode was made to stop the processes in order while it mounts the disks, and that has had no independent review. It did not help, as copied files are reread too.
No older episode's limit or load was changed. The four new episodes change what a seed plays.
