# PostgreSQL: cells for small forks

Each fork took an extent of 1 MiB. A table with a key and a text column has three forks, so 3,006 such tables filled 10 GiB, with 120 MiB of pages ([1208](bugs/1208-each-fork-took-a-mebibyte.md)).
No disk space was wasted, only the volume's addresses.

| option | verdict |
|---|---|
| Smaller extents for all | The table and its memory grow 32 times, and read-ahead gets runs of four blocks. Not built. |
| Keep a small fork in a shared extent, and move it when it grows | Pages would move under readers, writes in line and grants. Not built. |
| Cells inside a fork of the agent's own | That fork could never give its extents back. Not built. |
| **Split an extent into 32 cells, and give a fork its first MiB in cells** | Chosen. No page moves, and an extent whose cells are all free is whole again. |

Cells' lists have the format of the extents' lists, and go through the same single unsaved list. So changes still reach the volume in order, and no fork has a gap after a crash.
They lie in unused blocks of each group's first extent. One is written before its extent is marked as split, so a missing one was lost. The skeleton has their counts of writes, as it has the others'.

## When forks start in cells

Only once there are as many forks as a sixteenth of the volume has extents. Cells for every fork would have been a line shorter. But a volume with room to spare gains nothing from them,
and this way it keeps long runs for read-ahead, and a layout that 0.5.0 opens. At 1 TiB that is the first 65,536 forks.

A split extent is a kind of entry that 0.4.0 and 0.5.0 refuse while they load the table, before any write. The agent from before this change refused an imported volume that had them. None is made until the cluster has version 7.

## Figures

5,000 such tables, with 200 MiB of pages, now fit a volume of 10 GiB. Their speed was not timed.

Two tests fill a volume with sequences, and rely on each taking an extent. They now run on 0.5.0's stored cluster, which is not finalized, so they also show that it gets no cells.
Two more needed a volume too small for a new instance, which is now 32 MiB. Bug 1082's load had filled the little room that three databases left. It ran out of time with 30 times as many pages, so an unlogged table now takes that room.

[The independent test of kept WAL](postgresql-what-is-only-kept.md#an-independent-test) ran on volumes of 1 to 2 GiB, so its tables were in cells. They were dropped, truncated, vacuumed and grown past their first MiB through
over 25 crashes and lost hosts and a server's failover. Each had exactly its last commit's rows, and `pg_amcheck` was clean wherever it ran.

## A second reading

Someone who wrote none of it looked for a loss, and found none. These were followed through a crash at each write: the order of the two kinds of list, an extent that is split, made whole and split again,
a cell's stale tail, and a fork that comes back in the other grain. The reading did find that [free cells at the volume's end hid the room before them](bugs/1661-free-cells-hid-the-room.md).

Three sessions then created, filled, copied into, vacuumed, rewrote, truncated and dropped 75 tables on a volume of 768 MiB, with 1 MiB of `shared_buffers`. Two runs had 2,856 such steps, through 21 killed agents, crashes,
immediate stops and lost hosts. After each, every table had its last commit's count and sum, and `amcheck` was clean.

The two tests of a full volume now run with cells too. Their first set-up did not use the last cells up: `pg_attribute` reached its first MiB, and larger forks may not enter the last sixteenth.
