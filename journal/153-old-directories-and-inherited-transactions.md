# An old PostgreSQL directory, and an inherited SQLite transaction

## SQLite

**How it showed.** A child that was forked inside a transaction ran a `SELECT`, and got the parent's uncommitted row.

**Cause.** SQLite answers from its private pages with no call to the VFS, which could have refused.

**Fix.** A fork handler gives each inherited connection that is in a transaction a progress handler, which interrupts every statement.

**Test.** The last two states of `tests/sqlite/forks.py`.

**Left.** A blob handle that was open at the fork runs no statement, and a child can replace the handler.

**Tried against it.** Such a handle gave the parent's uncommitted bytes, as `a_child_is_refused_its_parents_blob_handle` shows. A `ROLLBACK` in the
child stopped that. But the fork handler cannot run one: it would also roll back the parent's local files, and take locks that another thread may have held.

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
| Change the stamp in every commit | two syncs and two writes for each commit |

So a snapshot still passes while no page has followed it. It is then consistent, and lacks only the commits since, like any restored backup.

**Test.** `a_directory_from_just_before_the_volume_changed_is_refused`, in `tests/postgres`.

**Cost.** Under writes the stamp changes without pause, and a page's write, a `DROP` or a `TRUNCATE` waits for up to two changes. If the stamp
cannot be saved then, as on a full local disk, PostgreSQL restarts. With 8 MB of buffers, scale 10 and four clients on a busy host, two runs of
pgbench gave 648 and 963 transactions a second before, and 803 and 767 after, so any loss was within the noise.

**Tried against it.** Three sessions with 1 MB of buffers inserted, vacuumed, truncated and dropped through eight crashes. Every sum was right, and
`pg_amcheck` was clean. `a_snapshot_from_before_a_commit_that_wrote_no_page_is_refused` shows the snapshot that still passes. Only a stamp in every commit
could refuse it, and that was not built.
