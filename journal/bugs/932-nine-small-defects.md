# 932: nine small defects

**Found by** reading 0.4.0. None had been reproduced.

| defect | fix | test |
|---|---|---|
| `add-server --disks` held the cluster file's lock for the first disk only | It locks for each | None. It did not show in 192 tries. |
| A burst that a socket had no room for ended a link to the coordinators | Up to 2 MiB wait, and leave with later sends and receives | `a_burst_that_the_socket_has_no_room_for_arrives_whole_and_in_order` |
| With it: from about 13,000 shards, a server's report of space was too long | A server's frames may have 256 KiB | `a_server_can_report_the_space_of_every_shard` |
| `drain` did not check how many shards it leaves on a server | It keeps to the bound of a founding | `a_drain_leaves_no_server_more_shards_than_a_founding_could` |
| An attach that timed out did not say that the volume may stay attached | It says so | None |
| The lists of RAM grew on a full disk | They are cut to fit their files | `on_a_full_disk_no_list_is_made_or_grows` |
| Too large a `shards` was cut down in silence | The founding is refused | `a_cluster_is_not_founded_with_fewer_shards_than_its_file_asks_for` |
| "The disk is full" had four definitions | They are one. The bookmark keeps its own: with this one, a server under a limit on file size waited for ever | `a_server_that_cannot_write_its_record_stops` showed that |
| A coordinator found its host's note only by the path as given | It names its notes as a server does, and merges them | None |

**Cost.** A coordinator whose directory is reached by a link writes its note twice.

**Left.**

- If a program sets `SQLITE_LIMIT_ATTACHED` to 0 inside a transaction, the old limit returns at its end. The extension has set the same value, and SQLite does not tell who did.
- A program's own `PRAGMA "main".page_count`, in that very spelling, copies the database as `sqlite3_serialize` does. Only the stack tells the two apart, and not in every build, where a miss would give zeros for a page.
