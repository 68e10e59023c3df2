# The promise check of the final code of 0.6.0

**On fad6bfdb: no wrong answer, second copy or lost write in 19,926,068 calls,** 63 rounds and 285 episodes. Each of the 83 kinds of episode was played at least twice, and each of the 119 promises in [`promises.py`](../rigs/promise-check/promises.py) was exercised.
**Three rounds failed, all on time alone, and none is fixed.** No timed call took over 3.6 s.

It was the debug build, on 14 cores that were mostly 75 to 90% busy. About half of the rounds had their stores on a disk that other tests used too.

| seeds | episodes, besides each round's calm one | rounds at once | calls | failed |
|---|---|--:|--:|---|
| 1501… | each once | 5 | 5,502,238 | 1501008 |
| 1502… | each once | 5 | 6,620,593 | 1502015 |
| 1503… | 32, mostly of the new features and of sick links. Every rollback's kill came after 1.25 to 1.7 s | 4 | 4,039,675 | none |
| 1504… | 24 of a lossy server, with the settings of 1502015, to trace that | 2, beside the last run | 3,763,562 | 1504003 |

## What failed

| seed | what showed | cause |
|---|---|---|
| 1501008 | A write took 0.52 s, where V12 allows 0.5 beside a failed coordinator | It came 2 s after the frozen one had woken. It waited behind two other writes of its block, and then for its own commit. Commits were slow in that round: one took 0.34 s before the fault, and none took over 0.23 s during it. So the coordinator was not the cause. |
| 1504003 | Calls took 2.8 s beside a lossy server, where V22 allows 2.5 | The verdict took 1.6 s, and the new primary then waited out the old lease, 1.25 s. [Nothing bounds](early-verdicts.md#left) how soon a lossy link is judged. |
| 1502015 | One node's calls took 3.2 s, against the same limit | **Not fully traced.** It was 7.5 s after the loss had ended, as the server took its shards back. That node's answers from it came in bursts, up to a second apart, while the other nodes' calls took 1.2 s at most. There were two servers, and no gatherer. |

Our guess for the last is TCP's own state. In a later spell, a node's idle connections with that server kept retransmission timeouts of 2 to 3 s for 9 s after the loss had ended. But the wait did not recur in 24 spells, so that is unproven.

## Verdicts

| | verdict |
|---|---|
| P1 Saved | held: 3,153,267 acknowledged writes, 63 sweeps after a kill of everything, and 21 power cuts |
| P2 Degraded | held: 63 episodes |
| P3 Fresh | held: 12,776,099 answers |
| P4 One copy | held: 2,731,751 spans with one holder, and 428 audits |
| P5 Best effort | held: 163,775 evictions were declined, and 18 dropped |
| P6 Failover | held: 27 episodes, whose longest wait was 1.3 s |
| F1, F2 | held: 911,849 evictions, and 47,845 repeated notices |
| F3 | held: two absences of a minute, and 17 shorter ones |
| V12, a failed coordinator holds no write up | **broken once** in 4,106 writes, by 0.02 s |
| V22, a distant or lossy server holds a call for 2.5 s at most | **broken twice** in 32 episodes. The two with a sick gatherer passed, though [1720](bugs/1720-a-lossy-gatherer.md) is open |
| V9, P6 on a bad link | held: 15 episodes. The longest wait was 3.6 s, with the leader's link sick too |
| V20, a sudden silence | held: 5 episodes, 1.2 s at most |
| V1 to V8, V10, V11, V13 to V19, V21, H1 to H4 | held |
| SN1 to SN4, snapshots | held: 73 |
| CL1 to CL5, clones | held: 42, of which 9 were flattened and 12 deleted under writers |
| RB1, RB2, rollbacks | held: 24, of which 3 were killed while the volume was closed |
| B1 to B3, B5, B7, backups | held: 9 full ones, and 8 increments |
| SS1 to SS4, a second site | held: 10 promotions, and 5 ways back. No round happened to kill the second site |
| M5, `declare-lost` for an awaited server | held: three times, with no loss |
| X8 to X10, roles, the access log and a new authority | held |
| F4, S1 to S11, S13, S14, R1 to R7, C3, L1 to L4, O1 to O4, U1 to U4, D1 to D4, G1, G2, G11 to G15, M1 to M4, M6, M9, M10, E1 to E6, N1, N3 | held. Many rest on two episodes |

**P6 and the V and H promises are not all whole.** The known issues that break them, and the promises with no episode, are [as before](promise-check-14.md#are-p6-and-the-v-and-h-promises-whole).

## A killed rollback

A rollback first attaches the volume, which takes a lease, and only then closes it. So the check's own kills nearly all came too early for RB2, and one run had later ones. Since then a third of its rollbacks get that run's times.

We also killed 15 rollbacks of 64 MiB by hand, after 0.1 to 2 s. Each time a second rollback ended, and the volume then equalled the snapshot. The seven that had closed the volume left reads refused, and `volume detach` was refused on the one where we tried it.
One flaw showed: such a read's error speaks of a database engine and advises `volume detach`. Only that command's own refusal names the rollback.
