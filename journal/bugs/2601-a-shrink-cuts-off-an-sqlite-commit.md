# 2601: a shrink cut off SQLite's last commit, and corrupted the database

**Found by** the tests of the connectors after 0.6.0, case connectors/sqlite_shrink_cuts_off_a_commit.py. A database of 400 KB on a volume that went from 1 TiB to 10 GiB was malformed.

**Cause.** A faster commit's only copy was in the ring, at the volume's far end. After a growth those blocks were zeros, which read as a commit of no blocks.

**Fix.** Layout 4 keeps the new blocks at the start of the journal, which such a commit leaves empty, and their numbers and checksum in the control block. Commits take the odd and the even blocks in turn, as one is written while the last is put in place.
A commit whose slots would lie past the database's end stores a journal instead. The ring's lists have checksums too, and zeros are no list. `volume resize` refuses to shrink a volume that has layout 3.

A slot is reused after two commits, so a slow reader without a lock might never read one in time. It need not: once the control block has moved on, each of the commit's blocks is in place or saved in the ring.

| option that lost | why |
|---|---|
| Only refuse the shrink | A live writer can commit between the look and the shrink. |
| Only add a checksum | The commit is still lost. |
| Move the ring to the volume's start | Every stored database would have to move. |
| Keep the blocks' numbers in a slot | One more write for each commit. |

**Tests.** That case; `one_outlasts_a_shrink_that_spares_the_database` and `one_that_lacks_a_block_is_an_error_until_that_is_back` in tests/sqlite/redo.rs; two on layout 3 in releases.rs. The tests' small database got a second table, so that deleting its accounts is still such a commit.

**Cost.** A new layout. No commit is fast between the upgrade and its finalize, nor one that changes about half of a small database. A stored journal right after a faster commit may take one more write of the control block. Each saved or new block gets a CRC-32C. Speed was not measured.

**Left.** A volume that is shrunk to less than twice its database could lose the end of a dead writer's journal, which is [4080](4080-a-shrink-cut-off-a-hot-journal.md).
