# The release check of 0.6.0

Does the release install, upgrade, go back and open what earlier ones stored, as its changelog says? This check was independent of the changelog.
It ran on 12 cores of a busy 32-core host, so its times show only that nothing stalled.

The optimized build was that of 65e4a438 with the four small changes that became bf4c68aa to 211a2bb1. PostgreSQL and the invented next release were debug builds of 65e4a438. The earlier releases were built from their commits.

## The review's cases

The reviews of earlier releases left 298 scripts on real processes, outside this repository. All ran once, four at a time on three cores each, in 42 minutes. Builds and the checks below shared those cores for the first half.
**291 held, and none of the other seven shows a loss or a wrong answer of the product.** 847 had Debian 12's own QEMU 7.2, and 898 the next release.

| case that failed | why | what else was run |
|---|---|---|
| 520, `nbd_small_mismatches` | It is open: a shared gateway drops unanswered writes when its client leaves. | |
| 721, `bulk_load_beside_a_tenant` | It is open. The p99 of reads rose 7.3 times and that of writes 8.8, against a goal of 3. | |
| 710, `writes_wait_for_coordinators` | **It missed a goal.** The coordinators used 0.21 cores, against 0.2. Its goals for waits held by far. | Three runs each, in turn: 0.20, 0.19 and 0.19, and for 5f34b55b 0.25, 0.24 and 0.25. So it lies at its limit on this host, and is no regression. |
| 815, `apart` | Its cut no longer holds the order back, as a follower carries it. The access log had the order done 0.27 s before the server woke. That server acknowledged no more, and the 8,192 writes were those that `--accept-data-loss` gave up. | `tests/cases/run 815` cuts that way too, and demands a refusal. It held, and lost none of 8,704. |
| 863, `pg_archive_recovery_crashes` | Its 25 recoveries take 10 to 15 s each on this host's shared disk, and it has 240 s. None crashed. 5f34b55b took 10 to 13 s. | On tmpfs all 25 ended, with no crash. `tests/cases/run 863` watches for the cause itself, and held. |
| 834, `pg_stock_rewind_copies_zeros` | The host had no stock PostgreSQL. | It held once that was built. |
| 420, `delayed_link` | The host had no `vde_switch`. | It held with that. The longest call took 0.9 s. |

Two that held proved nothing:

- 312 accepts any `status` with the word "restart", which a warning now has. A copy that demands a healthy cluster held, and so did `a_frozen_server_that_was_declared_lost_rejoins_when_it_wakes`.
- 811 looks for a line that the runbook no longer has. `the_runbooks_line_puts_a_block_back_from_a_backup` runs the new one, and passed.

Some cases of open bugs held too, such as those of 309, 310, 402 and 409. They are milder than the expected failures in `tests/cases/open.txt`.

### After the last fixes

There was no time for a second whole run. These two cover the fixes that came later. A search of seeds shared half the cores of the first from its ninth minute on.

| build | cases | result |
|---|---|---|
| `quick`, of 14196834 with [1720's attempt](bugs/1720-a-lossy-gatherer.md), which was then taken back | 142: all 71 of losses, all 11 guards, and some of connectors, failover and load | 139 held. 815's `apart` and 710 failed as above, the latter with 0.22 cores. So did 405. |
| debug, of the final code, fad6bfdb | The 11 guards, and the first 18 cases of losses | All held. |

405's `volume_changes_fail_healthy_disks` adds 25 ms to each sync of two servers, and makes 1,500 volumes. No write failed or waited over 0.5 s, but a server ended as `disk-slow`, which the case forbids.
It was then run three times for each build, in turn, on cores that other cases used. The final code held all three, and 5f34b55b failed two in the same way. So it is not new, and what tips the verdict was not traced.

## The upgrade from 5f34b55b

A real build of 5f34b55b ran `init`'s cluster of four servers, three coordinators and 320 shards, on ext4. Its own `bench` ran Larkspur at 3,000 reads a second throughout.
Beside that, a writer on an exclusive NBD gateway checked each read, and an SQLite program counted its rows. Both were restarted with the installed release at each step 4.

| step of [the manual](../docs/upgrades.md) | what happened |
|---|---|
| forward | `ok-to-stop` never refused. Halfway, `status` named each process's release, and a finalize was refused with the two servers that held it back. |
| before the finalize | A snapshot was refused with the next step. An export worked. |
| back | 0.5.0 ran every process again, healthy, and read what the new gateway and extension had written. |
| forward again, and the finalize | A `bench` of 0.6.0 ran beside the old one. A snapshot and a clone read right, and 0.5.0's `volume list` left the clone out. |
| 0.5.0 after the finalize | Its server and its coordinator exited, naming both versions, and 0.6.0 then took their directories again. Its `bench` and commands went on. |
| the way back after the finalize | A new cluster of 0.5.0 imported a raw image and a full backup, both whole. |

The old `bench` made 1,276,151 accesses with 78,808 writes in 200 s, of which the steps took 50. It had no wrong answer and no error, and its longest call took 60 ms. The new one made 258,321, likewise.
All 13,290 writes through NBD and 5,136 rows were right, and each audit was clean.

### PostgreSQL

An instance with pgbench's tables went between real builds of both releases. After each step, the count of transactions had to equal pgbench's, the balances had to agree, and `pg_amcheck` had to pass. All did, over 9,095 transactions and 890 tables.

- It ran under load while the cluster went forward, back, forward again and through the finalize.
- It changed release in both directions after a clean stop, after an immediate one, and by `rebuild`. Each time, the new build had first written enough WAL for [its reserve](bugs/1660-a-table-that-filled-the-disks.md), which 0.5.0 then discarded.
- 0.5.0 still ran it after the finalize, until the new build had started again and made small files. It then refused the volume in the changelog's words, and harmed nothing. A base backup ran on 0.5.0.
- A crash under replaced files could hang with nothing in the log. That was [1700](bugs/1700-an-agent-of-another-release.md), and is fixed.

An earlier pass through the changelog found [1630](bugs/1630-status-did-not-show-an-upgrade.md), and added its two rows on PostgreSQL. Its other notes were lost.

## Stored data

At 6376b415, all 64 tests of `tests/stored_data.rs` passed. They open the clusters of every release from 0.1.0 to 0.6.0 itself, and the exports from 0.2.0 on.
So did the 20 of damage in an upgrade, the 19 of PostgreSQL's releases, which begin with 0.3.0, and the 7 of SQLite's, which begin with 0.2.0.

## Installing

All but the package are of 397aa2c1. Each demo exited 0, with no wrong answer and clean audits.

| way | what was run |
|---|---|
| a fresh clone | `cargo run --profile quick -- demo`. Then `cargo xtask test --test stored_data`, without debug information, and with nextest already installed. |
| the Debian packages | `apt install` of all five, in a throwaway overlay, and the demo as the user `onecopy`. `packaging/debian/test` also passed, with the manual's examples for C, SQLite and PostgreSQL. No unit was started, as the host has no systemd. |
| git | `cargo install --git URL onecopy`, with the full release profile, and the demo. |

A replay of arc-oltp on `up`'s cluster checked all 914,145 accesses. None was wrong or failed, 52.8% of the misses hit storage RAM, and the audit was clean.
