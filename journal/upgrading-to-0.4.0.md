# Following the upgrade steps to 0.4.0

`tests/stored` shows that old files open. It does not show that the changelog's steps get an operator there. So they were followed
as written, from each release: 5184592 (0.2.0), 317d1f6 and 7c9d4db (0.3.0). No byte was lost, but the steps had nine faults.

## What ran

Each cluster was made by the old release's `init`: three hosts on loopback addresses, in three domains, with `encryption = "always"`, on ext4.
Each host had its own cluster file, credentials and `ONECOPY_STATE`. The old release then made these:

- A volume of 64 MiB of random bytes, with 20 blocks overwritten, and a sparse one of 256 MiB with its export.
- An SQLite database of 20,000 rows and an index, under a limited credential. Another credential was revoked.
- Its own `tour.c`, built against its header, once with the shared library and once with the static one.

After the upgrade, both volumes were exported and compared with `cmp`, and the database was checked by `integrity_check` and `.sha3sum`.
That was repeated with a server killed, after an orderly restart of everything, and after a kill of everything. The database took a write while the server was dead.
`audit` ran after the upgrade and at the end.

| variant | from | to | result |
|---|---|---|---|
| the steps as they were | all three | a2ec272c | all equal, audits clean |
| with a flash cache of 16 MiB, servers stopped 3 s and started 8 s apart, and then five coordinators | all three | a2ec272c | the same |
| a domain edited in the file, and no metrics token | 0.2.0 | a2ec272c | all equal after `update-servers`; `/metrics` answers 403 |
| a server drained beforehand, alive or dead; checked once, with no later faults | all three | a2ec272c | all equal, audit clean |
| the corrected steps, with five coordinators | all three | a work-in-progress build after a2ec272c | all equal, audits clean |

The old C program ran unchanged with the new `libonecopy.so`. The static one, the old commands and the old SQLite extension were refused, with both versions named.
The old export imported from a file, and from a pipe with `--size`. The revoked credential stayed revoked. The old server and coordinator refused the converted directories,
which the new ones then opened.

A refused store, `declare-lost` of an undrained server and the Debian packages were not tried here. `tests/postgres/conversions.rs` covers PostgreSQL.

## What was wrong with the steps

1. They were in three places, with no order between them. Some of 0.3.0's notes no longer held, such as `adopt`.
2. They installed first and stopped later. A supervisor that restarted a process in between would have converted its files for good. Installing now comes after the stop.
3. Every old `init` wrote `resync_rate = "64MiB"`, so every upgraded cluster would have kept that ceiling. Only a row of a table mentioned it.
4. They did not say to replace `libonecopy_sqlite.so` after 0.3.0. With the old one, the shell reports an error and goes on in memory.
5. "Rebuild what links the library" asked too much of C programs that link it dynamically.
6. Releases before 0.3.0 wrote no `revoked.txt`, and no step made one. Revoking a credential again does.
7. They asked whether an address or a domain had ever changed. `status` tells, with `file-differs`, as soon as the coordinators run.
8. They asked for a healthy cluster, and did not say how to get one with a dead server. `drain` does it, and `declare-lost` then has nothing to do and fails.
9. The PostgreSQL page lacked `ALTER EXTENSION onecopy UPDATE`, which only the changelog had.

## Two misleading messages at a2ec272c

- While no server answered, `status` counted the shards that the cluster file would make, and not the map's. With an edited domain it said "32 of 32 shards" of a cluster with 24.
- After a clean upgrade from before 0.3.0, and after a kill, a server logged "some blocks are damaged or in doubt", though none was damaged.
