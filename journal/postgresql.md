# PostgreSQL: sparse files for sizes, one queue for order, and grants that stay in the agent

The client library has threads and does not survive `fork`, so an agent holds the volume, and backends reach it through
shared memory. Three things were left to decide. The options that lost were argued through, not built.

## Who knows that a relation exists, and how long it is

| option | cost |
|---|---|
| The agent, in a log of its own | The planner asks for sizes in every query, so they need a shared hash table. `pg_relation_size`, the choice of a new file name, `DROP TABLESPACE` and the reset of unlogged tables all look at files, and would each need a patch. |
| Sparse files, kept by `md.c` | Whatever reads the files takes the holes for empty pages. |

We chose the files. PostgreSQL's own rules for syncing and unlinking them then hold unchanged, and the patch is 200 lines.
Their cost is paid by a first page that fails every check, and by refusing the tools that copy files.

The agent keeps only which extent belongs to which fork, in a table on the volume. A block is written atomically, so
that table needs no log. The trap is that a file's size and the volume's pages reach their disks separately. After a
crash a file may be shorter than what was written for it, and PostgreSQL expects zeros when it grows again. Writing
zeros at each extension would double a load's writes, and is not safe either: the size may survive and the zeros not.
So an extension first cuts the fork at the file's size. That is free unless the agent has just started or the fork has
shrunk. Recovery does the same whenever it asks for a size, and also fills in extents that a longer file lacks.

## Where a buffer's grant is kept

The first design had a word for each buffer in shared memory. But writes do not wait, so a dirty victim leaves its
buffer before its new grant exists, and agent and backend would race for that word. All letters pass through one queue,
though, and a buffer's eviction is posted before its next use can be. So "buffer 17 was evicted" is exact at the moment
that the agent reads it. The agent alone keeps the grants, and turns that into a notice that names one. The same order
lets a read see a write that is not durable yet, and makes a checkpoint's wait one letter.

## When the lease is checked

A check at each buffer hit would put a clock reading on PostgreSQL's hottest path. A snapshot that was taken under a live
lease is current, however long it is read from, so it is checked for each snapshot and after each commit. The
first version used the executor's start, and missed `COPY TO` inside a transaction. The second used the permission check, and
[missed large objects](bugs/129-reads-that-start-no-executor.md).

## Figures

[Performance](../docs/performance.md#postgresql) has the medians. The machine had a load average of 39 to 74 on 32 cores,
so here is each run, in transactions a second, alternating on and off:

| pgbench | victim cache on | off |
|---|---|---|
| `-S`, 1 client | 6,841; 8,928; 4,089 | 1,588; 923; 1,550 |
| `-S`, 4 | 29,501; 26,634; 15,016 | 6,492; 3,879; 4,833 |
| `-S`, 8 | 36,084; 34,536; 31,715 | 12,689; 5,366; 13,296 |
| `-S`, 16 | 64,548; 15,615; 46,325 | 16,455; 6,914; 22,119 |
| read-write, 8 | 4,028; 3,542; 6,120; 1,696; 2,879; 5,997 | 4,878; 4,730; 3,549; 4,382; 3,103; 2,594 |

The read-write mix shows no gain. Its runs differ far more among themselves than between on and off, and the WAL shared
one disk with all three servers. In its two runs where a hit took 80 µs it reached 6,000, and in the others a hit took
220 to 640 µs. Three later pairs said the same (on: 1,293, 5,950 and 3,144; off: 1,779, 5,256 and 3,376). It needs
measuring on a quiet machine. So does spinning: with `poll` at 0 and at 500 µs for PostgreSQL alone, at a load of 90,
neither won.

We expected the one relay thread to be the limit at 16 clients. In a slow run it spent 8% of its time yielding, so it
was not, and in the best it carried 118,000 reads and as many evictions a second.

## What the tests found

- A volume that was named by mistake was refused, but stayed attached, which locked its users out. The agent now looks
  before it attaches.
- A superseded agent logged a closed channel as the cause, because the relay had been dropped first. That drop also
  freed slots that backends were waiting for.
- The regression suite's `tablespace` test expects its database to be in `pg_default`, wherever else it is. It runs in
  such a database, and the other 228 on the volume.

Three guards were removed to see their tests fail, and each did: the checkpoint's wait (a committed table was
gone), the discard of a truncated fork's tail (old rows in a new page), and recovery's repair of sizes (it never ended).
