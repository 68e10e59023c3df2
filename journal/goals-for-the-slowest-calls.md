# The goals for a sick server and a neighbour

One server's trouble, or one volume's load, should cost the others' calls little. The goals are for Larkspur's 12 nodes and 36 servers at 60% of their flat-out rate.
**A sick server's goals are met on quiet cores, unless it is a gatherer or shares the leader's host. On crowded cores several are missed, and so are most of a light volume's.**
Only a kill and a freeze ran in that shape. The network's faults ran on four servers, in namespaces.

| what | goal | measured | verdict |
|---|---|---|---|
| A freeze: the longest call | 0.4 s | [0.34 to 0.35 s](early-verdicts.md#other-shards-hits) in three runs. [At the peak](figures-of-0.6.0.md#the-peak) 0.32, 0.32 and 0.88 | met |
| A cut | 0.4 s | [0.29 to 0.38 s](early-verdicts.md#measured) at a light load, and [0.40 to 0.91](#on-shared-cores) at 60% | met only at a light load |
| The same, of the leader's host | 0.4 s | [1.2 to 1.3 s](early-verdicts.md#measured), as an election comes first | **missed** |
| A freeze or a cut under PostgreSQL | 1.5 s | [1.13 to 1.28 s](#under-postgresql) in 20 runs of each | met, at a light load |
| A distant server | 2.5 s | [0.32 to 0.35 s](early-verdicts.md#measured), and up to 1.3 at 60% | met |
| The same, of the leader's host | 2.5 s | 2.2 to 2.4 s, and 2.5 to 3.3 at 60% | met only at a light load |
| A third of the packets lost | 2.5 s | [0.8 to 1.6 s](early-verdicts.md#measured), and up to 1.7 at 60% | met |
| The same, of the leader's host or a gatherer | 2.5 s | 2.4 to 3.3 s, and up to 4.8 at 60%. [A gatherer's](bugs/1720-a-lossy-gatherer.md) up to 3.0 | **missed** |
| Other shards' p99, in a kill or a freeze | 1.5 times calm | [1.0 to 1.7 times, and 1.2 to 1.4](early-verdicts.md#other-shards-hits) | met in five runs of six |
| In a cut, distance or loss | 1.5 times calm | [As when calm](early-verdicts.md#measured) at a light load. [At 60%](#on-shared-cores) it was within the goal in three runs of nine | **not shown** at 60%, and **missed** with the leader's host |
| Ten minutes flat out, with pauses of 150 ms | no failover | [None in 923 pauses](early-verdicts.md#a-sudden-silence), on nine servers. On 36, none in three runs of 12 s | met, on fewer servers |
| The mean read, 60 s after a primary's return, at 8 GiB | within a tenth of calm | [20% over just before, and 9% just after](warming.md#a-minute-away-at-8-gib), in one run | at the edge |
| A light volume's p99 beside a scan | 3 times its own | [2.1 to 2.7 for reads, 2.4 to 4.2 for writes](neighbours.md#at-a-full-core) | met for reads, **missed** for writes |
| Beside a bulk load | the same | 2.8 to 3.8 for reads, 3.6 to 4.8 for writes | **missed** |
| Beside a flood of writes | the same | [1.1 to 1.3 with slow syncs](neighbours.md#at-a-full-disk). On disks whose rate is the limit, the p95 is 5 to 16 times, in the simulator | **missed** on such disks |

## The bugs

| bug | state |
|---|---|
| [1112](bugs/1112-the-leaders-host-becomes-distant.md), [1111](bugs/1111-a-sick-server-sends-the-lead-round.md), [468](bugs/468-a-lossy-link.md), [416](bugs/416-old-receipts-in-a-new-term.md), [1212](bugs/1212-a-merge-that-was-cut-short.md) | Fixed. |
| [1670](bugs/1670-sound-servers-were-out-after-a-partition.md), [1671](bugs/1671-spaced-reports-missed-a-lossy-server.md) | Found on the way, and fixed. |
| [1087](bugs/1087-a-server-that-took-the-backup.md#the-way-out), [1046](bugs/1046-a-kept-copy-holds-shrinks-up.md#the-way-out) | Each wait stays, as we found no safe rule to end it. The tools now name the steps that do. |
| [1079](bugs/1079-credit-collapses-on-slow-syncs.md#left) | Mended for 100 writers to a lane, and open for hundreds. |
| [721](neighbours.md) | Smaller, and open. |
| [1720](bugs/1720-a-lossy-gatherer.md) | Found on the way, and open. 1671 does not explain it, as no report of a lag is spaced among 100 servers or fewer. |
| `disk-slow` under load alone, and `link-sick` after nine restarts | [Not reproduced](early-verdicts.md#left). |

So the promise check finds [P6 and the V and H promises not whole](promise-check-14.md#are-p6-and-the-v-and-h-promises-whole).

## On shared cores

[The script](../tests/cases/failover/what_a_sick_server_costs.py) ran with `RATE=9400`, which is 60% of what three runs reached flat out. A debug build's four servers, three coordinators and three nodes shared six cores of an EPYC that had other work too.
Cells are three runs. No call failed.

| fault | the longest call, s | other shards' p99, ms |
|---|---|---|
| calm | 0.03, 0.19, 0.03 | 5.9, 27, 3.8 |
| kill | 0.05, 0.05, 0.03 | 5.8, 7.0, 4.3 |
| freeze | 0.35, 0.41, 1.10 | 5.4, 71, 77 |
| cut | 0.41, 0.40, 0.91 | 6.0, 13, 77 |
| a round trip of 900 ms | 1.14, 0.39, 1.29 | 19, 4.5, 146 |
| a third of the packets lost | 1.29, 0.88, 1.67 | 64, 7.9, 81 |
| the leader's host: cut | 1.86, 1.48, 2.90 | 202, 51, 452 |
| distant | 2.48, 2.57, 3.25 | 390, 1,002, 1,103 |
| lossy | 3.25, 1.45, 4.79 | 82, 4.7, 676 |

One calm run stalled too, so these cores cannot settle a goal of 1.5 times. We counted a run as within it at 8.9 ms, from the calm median.
But no kill had a high p99, and every other fault did in some run. We guess that the backlog of the held calls takes the cores from the others, and that lanes which are not at ease get no early verdict. Neither was traced.

## Under PostgreSQL

`tests/cases/postgres/what_a_sick_server_costs_postgres.py` ran `pgbench` at 100 transactions a second on four servers, as a debug build on the same cores. In 20 runs none failed.
The longest took 1.16 to 1.25 s when a server was cut off, and 1.13 to 1.28 s when it froze. The floor is the old primary's lease, which an attached engine waits out.
