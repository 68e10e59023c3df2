# The third promise check for 0.6.0

**No wrong answer, second copy or lost write in 22,523,000 calls,** 98 rounds and 352 episodes. Two rounds failed. One found that [a lossy gatherer slows its group's writes](bugs/1720-a-lossy-gatherer.md), which is still open. The other was the check's own mistake.
[The next check](promise-check-15.md) is of the final code.

The debug build was of 65e4a438. The release build also had three changes to a hit's path and a new profile, which were merged afterwards. All runs had eight cores.

| seeds | build | episodes, besides each round's calm one | rounds at once | cores busy | calls | failed |
|---|---|---|--:|--:|--:|---|
| 1411… | release | each once, but for the two that need a debug build | 4 | 75 to 90% | 6,068,199 | none |
| 1412… | debug | each once | 3 | 80 to 95% | 6,177,763 | 1412005 |
| 1413… | release | 28 of sick links and sudden silences | 2 | about 55% | 3,400,587 | none |
| 1414… | release | 32 of sick links | 4 | about 85% | 3,114,794 | 1414009 |
| 1415… | release | 32, mostly of clones, rollbacks, backups, replicas and coordinators | 4 | about 85%, and then a build at the lowest priority | 3,761,657 | none |

## What failed

| seed | what showed | cause |
|---|---|---|
| 1414009 | A write took 3.0 s beside a lossy server, where V22 allows 2.5 | **Bug 1720.** Our first guess was the crowded cores, on which no lane is at ease. But the logs had the verdict after 0.9 s. Writes to all shards then ended in bursts, as that server was the gatherer. |
| 1412005 | Twelve cached blocks stopped being hits beside a deaf leader, against V10 | **The check was wrong.** In the episode before, a server had lost all its shards after a `remirror_after` of 3 s. It got a share again 1.3 s after `status` said `settled`, which promises no more. Each hit ended within the two bursts of hand-overs. Those episodes now begin once every server leads a shard, with the same limits, and that change was read independently. |

An earlier run, whose record is lost, is said to have had a wait of 3.3 s beside a lossy server. Its seed, 1400204, also draws gatherers. Its other miss, a repair that took over 60 s, did not recur.

## Are P6 and the V and H promises whole?

**P6 held in every episode, but it is not whole, and nor are all of V and H.** No timed call of a healthy node failed or took 5 s. Of the README's known issues the check stages only 1720. They break these:

| promise | known issues |
|---|---|
| P6 and V1, a failover within 5 s | 409 and 412, with slow coordinators |
| V4, the cluster settles by itself | 310 |
| V5, a hung lane fails over | 348 |
| V6, load alone causes no failover or error | 473, 420, 310 |
| V9 and V13, P6 on a bad link | 420, 425 |
| V22, a lossy server holds calls for 2.5 s at most | 1720 |
| H1, equally slow servers put nobody out | 420 |
| H4, overload costs only time | 1079 |
| H5, a bulk load hardly delays a light volume | 721. The check has no episode for it. |

| | episodes | the longest wait, s | limit, s | verdict |
|---|--:|--:|--:|---|
| P6, a kill, freeze, cut or old disk | 24 | 1.6 | 5 | held |
| V20, a sudden silence | 8 | 1.2 | 1.5 | held. The goal of 0.4 s is for servers with time to spare, and is not judged here |
| V22, a distant or lossy server | 40 | 3.0 | 2.5 | **broken once,** by 1720 |
| V9, the same with the leader's link too | 18 | 3.8 | 5 | held. The goal of 2.5 s is missed, as [the manual](../docs/failures.md#a-host-that-also-has-the-leading-coordinator) says |
| V9, other bad links | 10 | 2.9 | 5 | held |
| V5, a hung thread or a failing disk | 3 | 3.3 | 5 | held |
| V10 and V12, one coordinator fails | 14 | 0.1 for a read, 0.3 for a write | 0.5 | held, but for the false alarm |
| V21, ten pauses of 150 ms | 2 | 0.6 | 1.5 | held, with no failover |
| H1 to H3, the sick server alone is put out, is named and returns | 40 | | | held |
| V1 to V4, V6 to V8, V11, V13 to V19, H4 | two or more each | 2.1 where timed | 5 | held |

## The brief's other promises

| | verdict |
|---|---|
| P1 Saved | held: 3,639,798 acknowledged writes, 98 sweeps after a kill of everything, and 21 power cuts |
| P2 Degraded | held: 75 episodes |
| P3 Fresh | held: 14,564,703 answers |
| P4 One copy | held: 2,733,881 spans with one holder, and 553 audits |
| P5 Best effort | held: 260,472 evictions were declined, and 25 dropped |
| F1, F2 | held: 1,093,738 evictions, and 60,783 repeated notices |
| F3 | held: two absences of a minute, and 18 shorter ones |

## The new features

[`promises.py`](../rigs/promise-check/promises.py) words each promise.

| | feature | verdict |
|---|---|---|
| SN1 to SN4 | snapshots | held: 105, each read twice |
| CL1 to CL5 | clones | held: 53, of which 22 were clones of clones. 13 were flattened, and 13 deleted under writers |
| RB1 | rollbacks | held: 19 |
| RB2 | a killed rollback leaves the volume closed | **not exercised:** no kill came while the volume was closed. We then made the kills sooner, which was [the wrong way](promise-check-15.md#a-killed-rollback) |
| B1 to B3, B5, B7 | backups | held: 17 full ones, 10 increments, and 3 chains with a gap |
| SS1 to SS4 | a second site | held: 16 promotions, and 8 ways back |
| X8 to X10 | roles, the access log, a new authority | held: two episodes each |
| M5, V17 | the [runbook's](../docs/operations.md#a-server-that-will-not-return) `declare-lost` for an awaited server | held: two episodes each, with no loss |
| S14 | gatherers | answers were right in 113 episodes |

The earlier promises in that file all held too: F4, S1 to S11, S13, R1 to R7, C3, L1 to L4, O1 to O4, U1 to U4, D1 to D4, G1, G2, G11 to G15, M1 to M4, M6, M9, M10, E1 to E6, N1 and N3. Many rest on two episodes.

## What the check has no episode for

These rest on the tests and the simulator alone.

- **Other programs.** SQLite, PostgreSQL with its clones and its reserve of WAL, `nbd map`, `nbd --exclusive`, LUKS and the packages.
- **Upgrades,** and libraries of earlier releases beside snapshots and clones.
- **The coordinators' `restore`,** with what it does to snapshots, clones and replicas. Also a promotion with `--salvage`, or on full disks.
- **Size and speed.** No round had over five servers. So none checks the bound on memory, a light volume's waits, other shards' p99, ten minutes flat out, or how soon RAM is warm.
- **Credentials** that are revoked or expire, encryption, and limits on one credential.
- **Space and identity.** Placement by space, hosts with several disks, copies of running processes, another server's directory, damage to the store's own records, and the scrub's pace.
- **Reports.** Metrics, alerts, a replica's lag, and the space that snapshots and clones use.
