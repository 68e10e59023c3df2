# Read-only credentials, in NBD and SQLite

**How it showed.** A trim of empty blocks succeeded on a read-only export.

**Cause.** The gateway skips blocks of zeros, so no server was asked for a write that it could refuse.

**Fix.** The gateway itself refuses every request that writes, if the export is read-only.

**Test.** `a_read_only_export_refuses_to_clear_even_empty_blocks`, in `tests/nbd.rs`.

## SQLite

**Cause.** Its shared lock is a write to the control block, so a `SELECT` needed a credential that may write, and room on the disk.

**Fix.** A reader that cannot write its entry posts a lookout. It notes the version of the journal's first block, and then finds no writer and no journal in the control block.
Every later writer writes that block before the database, so the reader compares the version after each page. If a silent writer is listed, it compares that one's entry
instead, which changes with the journal's length.

| option | against |
|---|---|
| The control block's version | every other reader changes it |
| SQLite's change counter | a writer that spills pages and rolls back never changes it |

**Tests.** `tests/sqlite/read_only.rs`. Beside a writer that committed or rolled back 25 times, two such readers also took 3,151 right sums and no wrong one, and were told to retry 11 times.

**Cost.** Such a reader reads one more block for each page, and fails if a writer comes. Others do as before.

**A journal that cannot be rolled back.** Disks that filled in the middle of a transaction left one, and nothing was read until there was room. A reader now notes where the journal
has each page, and reads those from there. SQLite is told that there is no journal. The lookout is then the control block's version, as the journal cannot grow or end without a change of it.

If only some disks are full, the lock may be written, and SQLite begins its rollback. At the first write that finds no room, the rest is left out, and the transaction goes on in the same way under its real lock.
Rolling back into memory would have needed no parser, but as much memory as the journal is long. A journal that the parser does not know is still refused.

**Tests.** `disks_that_fill_in_a_transaction_fail_no_reads` and `nor_does_one_full_disk_that_the_lock_is_not_on` failed before. A read-only credential gains the same after a writer's crash.
`a_journal_that_it_cannot_make_out_must_be_rolled_back_first` checks the refusal, for a damaged header and a damaged record.

**Cost.** Each such transaction first reads the whole journal, and copies its pages. Where the lock can be written, each tries the rollback, so readers take turns.

Found by: a script that used a read-only credential.
