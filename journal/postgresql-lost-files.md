# Files that are lost under a running PostgreSQL

A skeleton is a listing of the data directory, and a file counted as lost if the last listing had it and PostgreSQL had not removed it.
A review found six holes. Each has a test that failed on real processes.

| what happens | what came of it | now |
|---|---|---|
| A segment of WAL is made and deleted between two skeletons | The next skeleton took it for recycled, so recovery would end there | The log says which segments it has gained, and each must exist |
| The same with a table's file | The next start would free its pages | Each fork that is new on the volume must have its file |
| A file of `pg_xact` is deleted, and PostgreSQL writes one page to a new one | The skeleton took the new file, with zeros for other pages | An SLRU's file must keep its inode and its time of birth |
| A relation's file is cut short | A sum gave 1,711 for 50,005,000, and a rewrite would keep only those rows. 0.3.0 refused such a file | The agent's length counts |
| A slot or a setting is stored while a checkpoint writes to `pg_twophase` | Half a file reached the volume and failed every start, which also brought the file back | That directory is stored at checkpoints only |
| After `move`, someone removes the guard, runs on the files, and moves again | `move` reported success, and the start would take the older copy | `pg_control` must be the one that was copied |

## A relation's length

PostgreSQL asks for it several times in each query, so asking the agent each time would cost as much as a miss.
Comparing sizes at checkpoints comes too late for `VACUUM FULL`, and refusing a truncation is of no use, since its record is in the WAL by then.
Neither was built. Shared memory now caches a hash of each fork with its length. A file's size counts if it matches, and otherwise the
agent answers from memory, after that fork's earlier changes. So a hit costs two hashes beside the `lseek`. That cost was not timed.

## A register in place of the cases

Those fixes each guessed from outside what PostgreSQL had done, and three holes stayed open. An older `pg_xact` that was copied over the file went to the volume,
so committed rows counted as aborted for good. A small file that was made and deleted between two checkpoints was in no listing. And a base backup took lengths from files.

Now PostgreSQL announces each change: `mkdir`, `rename`, `unlink`, `rmdir`, each file that it creates, and each page of an SLRU, with checksums. The agent keeps them in a
**register**, and a skeleton takes a path only if it agrees. The table of removals, the inventory of inodes and the log's list of segments went.

| option | verdict |
|---|---|
| `inotify` or `fanotify` | Without privilege, neither says who made a change. |
| Inodes and times of change, noted after each write | Two backends write pages of one file at once, and `cp` keeps the inode. |
| SLRUs as forks of the volume | A new format and conversion, and it leaves slots, maps and prepared transactions. |
| Letters that carry the bytes, so that nothing is scanned | It guards the volume, but PostgreSQL and its backups still read the damaged file. |
| **Letters with checksums** | Chosen. The others were weighed on paper. |

- A scan races with PostgreSQL. So a counter in shared memory rises before a change, and only the agent lowers it, under the register's lock. A difference with no count is damage.
  That also keeps half a prepared transaction's file from a skeleton that an index build stores during a checkpoint, which the fix above had missed.
- Checking at checkpoints is too late for `pg_xact`: a query would already have marked the rows as aborted in their pages. So each read of an SLRU's page, or of a relation map, is checked
  too, through the cache that lengths use.
- The agent reads WAL from the file, and in an outage it does so long after the write. PostgreSQL now leaves a checksum of each page in shared memory.
- A base backup asks the agent for each length, and ends by storing a skeleton, which fails if a file that it should have copied was gone.

## A full disk

A start replaced `onecopy_run` through a new file, which was the open half of [364](bugs/364-temporary-files-fill-the-data-disk.md). The old file and the draft now swap names, so both keep their blocks.
The test fills a real tmpfs.

## What is left

WAL that is overwritten after it was stored, `pg_control` and the files of `pg_logical/mappings` were left at first. [543](bugs/543-overwritten-wal.md) covers them.
A file that is written once has its checksum taken as PostgreSQL closes it, so damage in that instant passes.
