# PostgreSQL's base backups read through the storage manager

**Problem.** Relations' files are sparse, so `pg_basebackup` was refused. There was no online backup, no standby and no recovery to a point in time.

| option | why not |
|---|---|
| An image of the volume, with the directories | It needs a stop until there are snapshots, and only onecopy can read it. |
| Reading through `shared_buffers` | It needs a lock on each relation, which a WAL sender cannot take, and it would move the whole database through both caches. |
| **Replacing the backup's one `pread`** | Chosen, in 3c636223. Checksums, manifests, incremental files and throttling stay PostgreSQL's, and the result is a stock directory. |

A backup's reads are uncached, so storage RAM keeps what it has. One cost remains: such a read ends the grant of a page in
`shared_buffers`, whose next eviction then lands nowhere.

## Truncations and drops

A backup locks nothing. In files, a read past the new end is short, and an unlinked file stays readable. Here the read fails, and
the extent may already be another relation's.

- A file shrinks or goes before its pages do. So after a failed read the backup looks at the open file again, and starts over if its size, links or change
  time differ. An unlinked file counts as empty. PostgreSQL pads with zeros, and recovery replays the change.
- The first idea was a reply that means "no such page", taken as the file's end. That would also hide a file that was copied in and never had pages, and the backup would
  have zeros for it.
- The agent finds the page's block again when the answer comes, and fails the read if it has moved. Otherwise another relation's page could raise a false checksum failure.

`a_backup_outlasts_the_table_that_it_is_reading` stops the backup inside a table, and truncates or drops it.

## Sizes

The trial's buffer was 1 MiB. `--max-rate` sleeps once for each buffer, which is 32 s at its lowest rate, so it is 256 KiB, and the
backend's read-ahead covers the rest. An incremental file is read a block at a time, and prefetches 32 ahead. Neither was timed.
