# An old PostgreSQL directory, and an inherited SQLite transaction

## SQLite

**How it showed.** A child that was forked inside a transaction ran a `SELECT`, and got the parent's uncommitted row.

**Cause.** SQLite answers from its private pages with no call to the VFS, which could have refused.

**Fix.** A fork handler gives each inherited connection that is in a transaction a progress handler, which interrupts every statement.

**Test.** The last two states of `tests/sqlite/forks.py`.

**Blob handles.** One that was open at the fork runs no statement, and gave the parent's uncommitted bytes. If a writing connection has one, the
fork handler now clears the connection's callbacks and runs `ROLLBACK`. That fails at its first call to the volume, and SQLite then refuses every page.
`a_child_is_refused_its_parents_blob_handle` failed before, and checks that the parent's commit is whole.

| option | against |
|---|---|
| Reset the handle's statement | the handle keeps a pointer to the freed cursor |
| Take SQLite's own locks around every fork | a program that forks from a callback would hang |

The first was tried in plain SQLite 3.35, 3.40 and 3.53, and the next read died of `SIGSEGV`. After an interrupt and an expiry the handle read on. The second was judged from how SQLite works.

**Beside local files.** That rollback would also undo the parent's local and temporary files. So the child first gives them, and their journals, methods that fail.
A WAL's index is changed through shared memory, with no call, so private copies are mapped in its place during the rollback.
`a_child_is_refused_the_blob_handle_of_a_parent_that_writes_a_local_file` failed before. It tries five journal modes, and compares the parent's files.

**Beside other threads.** The child releases the global locks that vanished threads held, rolls back, and takes them again. What the rollback needs of them
cannot be half changed, with SQLite's usual allocator. Every case is tried with a handle that reads, and with one that writes.

**Under another VFS.** One on top of `unix` hid the WAL's index, so the child did not roll back. The index is now found through the `unix` file beneath, by its path and connection.
The test's last case failed before. Where a page is larger than the index's regions of 32 KiB, whole pages are copied. No such machine was tried.

**Queries without our progress handler.** A child that set its own, or read in a fork handler that runs before ours, got the parent's row. The trace of [154](154-sqlite-lost-read-lock.md) now
stops a query in an inherited transaction too. `a_child_is_refused_its_parents_row_under_a_progress_handler_of_its_own` and the test after it failed before.

**Left.** Each test here is expected to fail.

- The child has replaced both the trace and the progress handler: `a_child_is_refused_its_parents_row_under_a_trace_of_its_own_too`. SQLite then makes no call before it answers. Rolling back at every fork
  would stop that, but would put each child that only wants to `exec` through the steps above. That was not built.
- An earlier fork handler uses a blob handle: `a_fork_handler_from_before_the_load_is_refused_its_parents_blob_handle`. None of our code has run in the child by then, and the parent still needs the handle.
- Another thread held the lock of the list of pages, which only a build with `SQLITE_ENABLE_MEMORY_MANAGEMENT` uses.
  `a_child_is_refused_its_parents_blob_handle_though_another_thread_was_in_the_page_cache` shows it. A handle is stopped only by closing its cursor, which
  gives pages back to that list. Holding the list's lock across the fork would hang any earlier handler that uses SQLite, as in [347](347-sqlite-hung-a-fork.md).
- The transaction has written a file in WAL mode through a VFS that is not built on `unix`. Only that VFS knows where the index is, and asking it may wait for a vanished thread.
  A rollback without that would spoil the parent's WAL, and the other ways to stop a handle failed, as above. `a_child_is_refused_the_blob_handle_of_a_parent_that_writes_a_wal_through_its_own_vfs` shows it.

## PostgreSQL

**How it showed.** A data directory's stamp was put back as it had been a moment before an update, and the instance started on the later
volume. Its WAL would end before the volume's pages.

**Cause.** The stamp changed once a second, and pages were written in between.

**Fix.** A backend notes how far the WAL is on disk before it writes or frees a page. The agent holds that change until a stamp that was
drawn later is on the volume. One stamp lets all held changes go, and only a read of a held page waits with them.

| option | against |
|---|---|
| Compare the page's own WAL position | a hint bit records a commit without moving it |
| Keep the WAL's end on the volume, and check it after recovery | by then the old directory has attached and written |

**Test.** `a_directory_from_just_before_the_volume_changed_is_refused`, in `tests/postgres`. It puts the whole directory back.

**Cost.** Under writes the stamp changes without pause, and a page's write, a `DROP` or a `TRUNCATE` waits for up to two changes. If the stamp
cannot be saved then, as on a full local disk, PostgreSQL restarts. With 8 MB of buffers, scale 10 and four clients on a busy host, two runs of
pgbench gave 648 and 963 transactions a second before, and 803 and 767 after, so any loss was within the noise.

**Tried against it.** Three sessions with 1 MB of buffers inserted, vacuumed, truncated and dropped through eight crashes. Every sum was right, and
`pg_amcheck` was clean. A snapshot still passed while no page had followed it, and lacked the commits since.

**Commits.** So a commit now waits at the same gate, where PostgreSQL waits for a synchronous standby: its record is on disk, and no other session
sees it yet. The extension's own commit callback comes too late for that, and never for `COMMIT PREPARED`. Sessions that have not used the volume
and asynchronous commits do not wait. `a_snapshot_from_before_a_commit_that_wrote_no_page_is_refused` failed before. It used to keep the stamp from being saved,
which now keeps the commit from being acknowledged, as `a_commit_is_not_acknowledged_while_the_stamp_cannot_change` shows.

**Cost of that.** A commit waits for up to two changes of the stamp, each with two local syncs, a read and two writes. All that wait share one.
It also waits while the stamp's shard has no server. On a busy host pgbench's read-write mix fell to about a tenth: [the figures](../../docs/performance.md#postgresql).

Found by: a reading of the code.
