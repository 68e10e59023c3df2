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

## What is left

Small files and empty relations that are made and deleted between two checkpoints go unnoticed, as do files that are overwritten.
A base backup takes a relation's length from its file. On a local disk, PostgreSQL survives none of these.
