# Journal

Each entry is one design decision: the problem, the options with their numbers, what failed, and why one won.
An entry describes the code of its day, and a later one may replace it. The [manual](../README.md#documentation) describes today's.

Start with [the witness](leaderless-witness.md), [the replacement policy](replacement-policy.md), [the health model](one-health-model.md) and [why datagrams lost](datagrams.md).

[bugs/](bugs) has an entry for each bug, under its number. "Case N" is the script that staged bug N, and those of open bugs are in `tests/cases`.
The [last promise check](promise-check-16.md) covered the core and the commands. [The one before](promise-check-15.md) has a verdict on each promise.
The earlier ones are [1](promise-check-1.md), [2](promise-check-2.md), [3](promise-check-3.md), [4](promise-check-4.md), [5](promise-check-5.md), [6](promise-check-6.md), [7](promise-check-7.md), [8](promise-check-8.md), [9](promise-check-9.md), [10](promise-check-10.md), [11](promise-check-11.md), [12](promise-check-12.md), [13](promise-check-13.md), [14](promise-check-14.md).

## What is cached, and where

- [One replacement policy for both levels](replacement-policy.md)
- [Leaning towards LRU](leaning-towards-lru.md)
- [How an evicted block reaches storage RAM](population.md)
- [A block that another node holds](sharing.md)
- [Reading a hot block while its node writes it](late-recall.md)
- [The buffer pool: hits without a lock](buffer-pool.md)
- [Reading ahead](read-ahead.md)
- [RAM between lanes](ram-between-lanes.md)
- [Compressed storage RAM](compressed-ram.md)
- [Warm again after a restart](warming.md)
- [A node that closes evicts its cache](evicting-at-close.md)
- [Flash in front of disk](flash-over-disk.md)
- [Auditing a cluster that will not hold still](audit.md)

## Keeping writes, and never serving an old block

- [A witness with no leader](leaderless-witness.md)
- [No pair serves on its own word](no-pair-on-its-own.md)
- [A witness for a lone primary's writes](lone-primary-witness.md)
- [A node's lease lies inside its primary's](nested-leases.md)
- [Leases on clocks that are slewed, or stand still](clock-rates.md)
- [Late writes](late-writes.md)
- [Terms, versions and other counters](versions.md)
- [Takeover and hand-over with no unknown outcome](takeover.md)
- [An attached engine has a lease of its own](exclusive-attachment.md)
- [Names and deleted volumes](deleted-volumes.md)
- [Foundings, copies and files that go away](histories.md)
- [Two processes in one name](cloned-processes.md)
- [Living through a fork](forks.md)
- [The first fixes after 0.4.0](first-fixes-after-0.4.0.md)
- [More fixes after 0.4.0](more-fixes-after-0.4.0.md)
- [The third fixes after 0.4.0](the-third-fixes-after-0.4.0.md)
- [The last fixes of 0.5.0](the-last-fixes-of-0.5.0.md)
- [What closing the ways to lose data cost](cost-of-safety.md)

## The coordinators

- [Coordinators: Raft for processes that may have forgotten](coordinators.md)
- [Five coordinators](five-coordinators.md)
- [The coordinators' positions](coordinators-positions.md)
- [A loop for notes](a-loop-for-notes.md)
- [Gatherers](gatherers.md)
- [A killed coordinator goes on from its own disk](watermarks.md)
- [Edits, not lists](edits-not-lists.md)
- [One owner for the witness](one-owner-for-the-witness.md)
- [Restoring the coordinators](restores.md)
- [Telling a stopped server from one that is cut off](declaring-a-server-lost.md)

## The wait for a miss

- [Where the time goes](where-the-time-goes.md)
- [The peak on one machine, and its limits](the-peak-and-its-limits.md)
- [What a read costs beside its messages](own-cost-of-a-read.md)
- [What a RAM hit costs its server](ram-hits.md)
- [A node's side of a miss](a-nodes-side-of-a-miss.md)
- [What a node's core is spent on](node-cpu.md)
- [What is left of a node's time at the peak](the-nodes-profile-at-the-peak.md)
- [The whole machine at the peak](the-whole-machine-at-the-peak.md)
- [Lanes in a node](node-lanes.md)
- [A node's second thread](a-nodes-second-thread.md)
- [Few lanes lead](few-lanes-lead.md)
- [What the speed changes of 0.7.0 gain together](what-the-speed-changes-of-0.7.0-gain.md)
- [Who does a node's I/O](caller-driven-io.md)
- [Lanes in a server's rules](server-lanes.md)
- [The process around a server's lanes](server-threads.md)
- [One thread for several lanes](lanes-share-a-thread.md)
- [How an event loop waits](polling.md)
- [Reads first](reads-first.md)
- [A lane's pauses: the tick, the census and tools](a-lanes-pauses.md)
- [What a hit and a write cost a lane](a-lanes-cpu.md)
- [A tick costs what its work does](a-tick-costs-its-work.md)
- [Holding the Larkspur peak on one machine](peak-load.md)
- [Why 0.2.0 was faster at the peak](the-peaks-tail.md)
- [One kind of connection](connections.md)
- [Making one message cheaper](cheaper-messages.md)
- [Fewer packets, by waiting a little](packets.md)
- [Datagrams lost to TCP](datagrams.md)
- [Copies and the cipher on a Zen 3](copies-and-the-cipher.md)
- [A release build that is guided by counts](a-guided-build.md)
- [Huge pages for the program's code](huge-pages-for-code.md)
- [The peak on a crowded or disturbed host](a-crowded-host.md)

## Writes and hot blocks

- [A mirrored write on a real disk](mirrored-write.md)
- [A pair does not wait for the seal](a-pair-does-not-wait-for-the-seal.md)
- [How fast a write can be on one shared disk](a-writes-floor.md)
- [Who submits a commit or a flash read](cheaper-commits.md)
- [The seal beside the witness](the-seal-beside-the-witness.md)
- [Several commits in flight](commits-in-flight.md)
- [Notes and witness flushes in flight](notes-in-flight.md)
- [Heads of 4 KiB](short-heads.md)
- [A write's hops](a-writes-hops.md)
- [A coordinator polls for notes](a-coordinator-polls.md)
- [Hot rows](hot-rows.md)
- [One line for a hot block](one-line-for-a-hot-block.md)
- [A node's writes kept passing its update](writes-that-pass-an-update.md)

## The store, and damage

- [The block store](block-store.md)
- [Block store format 2](store-format-2.md)
- [One store for several lanes](store-lanes.md)
- [The checksum that stands for a block](block-checksum.md)
- [Giving space back](giving-space-back.md)
- [Damage that must not spread](damage.md)
- [What the tools say of damage](reporting-damage.md)
- [Merging two damaged disks](merging-disks.md)
- [Stray stores, and the commands that give up data](stray-disks.md)
- [Four leads on listings, sizes, deletions and surveys](leads-on-listings-and-sizes.md)
- [Reading writes back](reading-writes-back.md)

## Health and load

- [One health model](one-health-model.md)
- [Verdicts before a link has failed](early-verdicts.md)
- [The goals for a sick server and a neighbour](goals-for-the-slowest-calls.md)
- [Admission control](admission-control.md)
- [Where a light volume waited](neighbours.md)
- [A link's rate](a-links-rate.md)
- [A relay for a node that is cut from a server](relay.md)
- [Writes do not wait for a server that is only catching up](catching-up-holds-no-write.md)
- [More work than a link carries](overload.md)
- [Where a call waits](one-queue.md)
- [Deadlines of single calls](deadlines.md)
- [A crowd of nodes](a-crowd-of-nodes.md)
- [A node's handshakes](a-nodes-handshakes.md)

## Size and growth

- [From one machine to a thousand](scale.md)
- [Faults on separate machines](separate-machines.md)
- [A server at full size](full-size.md)
- [A cost that does not grow with shards or servers](flat-cost.md)
- [Placement: pair servers, instead of hashing shards to them](placement.md)
- [Moving shards, stopping in good order, and the scrub](moving-shards.md)
- [One pacer](one-pacer.md)
- [Resync what was missed](resync-what-was-missed.md)
- [A resync under load](resync-under-load.md)
- [A write that overtakes a resync's copy](writes-that-overtake-a-resync.md)
- [Pauses at full size](pauses-at-full-size.md)
- [0.6.0 on separate machines](machines-of-0.6.0.md)
- [0.4.0 on separate machines](machines-of-0.4.0.md)
- [0.1.0 and 0.2.0 on separate machines](machines-of-0.2.0.md)
- [One bound on a server's memory](one-bound-on-memory.md)

## Running it

- [Running it from the manual](operating.md)
- [Upgrades without a stop](upgrades-without-a-stop.md)
- [An export of one moment, and an import that is whole or closed](export-and-import.md)
- [A snapshot keeps each old block by an ordinary write](snapshots.md)
- [An increment is the versions above a cut](increments.md)
- [A rollback and a replica write forward, into a closed volume](rollback-and-replicas.md)
- [Tokens for closed volumes](tokens-for-closed-volumes.md)
- [Proofs of loss and of absence](proofs-of-loss-and-absence.md)
- [A handle belongs to one history](handles-and-histories.md)
- [A clone lies with its root, and a flatten changes no version](thin-clones.md)
- [Metrics without touching the data path](metrics.md)
- [Authentication](authentication.md)
- [Who did what](access-log.md)
- [What one credential can make a process hold](caller-budgets.md)
- [Following the upgrade steps to 0.4.0](upgrading-to-0.4.0.md)

## PostgreSQL, SQLite and NBD

- [PostgreSQL: sparse files for sizes, one queue for order, and grants that stay in the agent](postgresql.md)
- [PostgreSQL: the WAL on the volume, in place of the stamp](postgresql-wal-on-the-volume.md)
- [Where PostgreSQL's commits and misses spend their time](postgresql-commits-and-misses.md)
- [PostgreSQL's agent: one ledger, several lanes](postgresql-lanes.md)
- [PostgreSQL's base backups read through the storage manager](postgresql-backups.md)
- [PostgreSQL: telling an instance from its copies, before it attaches](postgresql-copies.md)
- [Files that are lost under a running PostgreSQL](postgresql-lost-files.md)
- [PostgreSQL's waits for the volume can end](postgresql-waits.md)
- [PostgreSQL without full-page writes](postgresql-without-full-pages.md)
- [PostgreSQL: what a slot only keeps](postgresql-what-is-only-kept.md)
- [PostgreSQL: cells for small forks](postgresql-cells.md)
- [PostgreSQL: a new timeline when the volume has gone back](postgresql-a-new-timeline.md)
- [PostgreSQL's own suites in CI](postgresql-suites.md)
- [SQLite across nodes](sqlite.md)
- [SQLite as a plain VFS](sqlite-plain-vfs.md)
- [The interfaces, and fewer writes for an SQLite commit](fewer-writes-for-a-commit.md)
- [SQLite commits in two writes](sqlite-commits-in-two-writes.md)
- [The NBD gateway: one thread for each connection, and patches that travel together](nbd.md)
- [NBD for disks and file systems](nbd-for-disks.md)
- [Long reads through the NBD gateway](nbd-long-runs.md)
- [Several threads for one NBD connection](nbd-workers.md)
- [A kernel block device](kernel-block-device.md)
- [SQLite's writers take turns](sqlite-writers-take-turns.md)

## Measuring

- [The Larkspur workload](larkspur-workload.md)
- [The baseline](baseline.md)
- [Measuring the speed goals](measuring-the-goals.md)
- [Every run behind the figures of 0.6.0](figures-of-0.6.0.md)
- [Every run behind the goals of 0.4.0](figures-of-0.4.0.md)
- [The figures of 0.2.0](figures-of-0.2.0.md)
- [Yardsticks for the write and the miss](yardsticks.md)
- [The release check of 0.6.0](release-check-of-0.6.0.md)
- [What the fixes of 0.7.0 cost](what-the-fixes-of-0.7.0-cost.md), and [the first tests of 0.7.0](first-tests-of-0.7.0.md)

## Checking, and the tree

- [The simulator, and what it found](simulator.md)
- [Simulating the coordinators](simulating-coordinators.md)
- [The simulator runs what the processes run](the-simulator-runs-everything.md)
- [Chaos: how to make faults that prove something](chaos.md)
- [Chaos on too few cores](chaos-on-too-few-cores.md)
- [Checking histories: Porcupine, a few versions at a time](history-checker.md)
- [Checking a hot block from outside](checking-a-hot-block.md)
- [A review of hot-block lending and resting links](a-review-of-lending-and-rest.md)
- [Cases whose set-up had to change](mended-cases.md)
- [CI: compile first, then one run](ci-in-one-run.md)
- [A quick first build](a-quick-first-build.md)
- [The tree](the-tree.md)
- [A log and a directory](a-log-and-a-directory.md)
- [One rig for faults](one-rig-for-faults.md)
- [Tests that changed for 0.6.0](tests-that-changed-for-0.6.0.md), and [for 0.7.0](tests-that-changed-for-0.7.0.md)
- [CI with fewer idle cores](ci-with-fewer-idle-cores.md)
- [CI on a slow host](ci-on-a-slow-host.md)
