# 701, 159, 169: what the plain VFS had left

[The plain VFS](701-sqlite-snapshots.md) left three things, which 9144578b changes. Nine of its tests were run against the library from just before it, and all failed.
The options that lost were judged from SQLite's source, and not built.

## A dump that misses rows

`.dump` still exited 0 after a pause inside an earlier transaction. It also gave no row at all while anything was attached, or beside a writer if it had no room for its copy.
A file makes none of these routine.

A dump now waits for the writer. If SQLite is given any error between the shell's `writable_schema=ON` and its `OFF`, the extension ends the process with status 1.
That had been rejected, since a library must not end its host. But the shell takes its status from nothing that a dump does, so no error code can reach it.
The exit is kept to a program named `sqlite3`. It comes at the end, so a damaged database still gives up what it can, and before the dump's `COMMIT`, so it restores nothing by mistake.

A renamed shell then still exited 0. So the shell is now known by `shell_add_schema`, a function that it gives its connections. The extension prepares a call of it, and runs nothing.

| option | against |
|---|---|
| A recipe with a query after the dump | That runs in a new transaction, and succeeds. |
| Only advise `.backup` | Existing jobs use `.dump`. |
| Wait for ever | Every program that sets `writable_schema` would hang where it now gets an error. |

## `PRAGMA page_count`

It was refused inside a transaction, which stopped any program that checks its size, and any that serializes its own changes.
Both work again. The pragma fails only if the transaction can read no more, which costs no call while the lock is trusted.
After that nothing can fail `sqlite3_serialize`, but its statement can be seen, so a failed read or spill is repeated.

| option | against |
|---|---|
| Zeros, as on a file whose read fails | A pause of 3 s would spoil an image silently. |
| Expire the statement, to see its text as it is prepared again | SQLite clears the mark as it finishes preparing. |
| Answer the pragma from the VFS | The answer would be text, under another column name. |
| Look for the caller on the stack | It depends on how SQLite was built, and still refuses harmless calls. |

**Cost.** A call that loses its lock or snapshot half way, inside an earlier transaction, says so and never returns.

## A failed commit

With the trace gone, statements failed after a commit had failed in a full-text table, and its test had been loosened to allow that.
The first guess was that a file in WAL mode does the same. With its commit failed by a limit on file size, it gave fresh answers.
The difference is when the failure comes. Each buffered write of the journal confirmed the lock, so the table failed as it flushed, with a handle open.
Only a buffer's first write needs that. The failure now comes at the exclusive lock, after the table has closed its handle, and the test is as strict as it was.

**Left.** A transaction that has spilt pages has no snapshot, so the table's flush can fail in a read. Rows and pragmas are then refused, but a table made meanwhile is
"no such table" until another query has run. SQLite makes no call for that answer. `a_new_table_is_found_after_a_spilt_commit_has_failed` is expected to fail.

## Under faults

Three writers, three readers and two copiers ran for 530 s in all, on volumes of 24 MiB to 1 GiB. The writers rolled back, vacuumed, and changed the page size and the journal mode.
There were 77 kills and 158 freezes of clients, 17 kills of a server, and 5 outages of all coordinators, one of 45 s. None of 287 commits was lost, and no failed one appeared.
All 2,593 snapshots and copies that could be opened matched their digests. Four reads failed on a lapped ring.

Three serialized images were malformed. The two that were examined had been cut to an earlier page size: SQLite takes it before it locks, and a file gives the same.
That showed a case of our own. An open that cannot read the header now succeeds, and leaves SQLite with its default size. Such a connection's first call to serialize now fails.

## A stranded transaction

The cause of 169 needs no failed commit. SQLite keeps its read transaction after any rollback at which a full-text table has a handle open, such as that of an `INSERT` that fills one by a trigger and then breaks a constraint.
We froze such a program, and another changed a row. Its next `SELECT` gave the old row with no error, since the extension took it for a reader and gave it a snapshot.

A rollback with a handle open now marks the transaction as stranded. It gets no snapshot, its private pages are dropped, and its pragmas confirm the lock.
A program that has not frozen only prepares its statements again. One that has gets one error.

**Left.** The schema is still old, and so is `sqlite_master` while it fits the first page. SQLite makes no call between that rollback and those answers, and the freeze comes after the rollback.
The same holds for a pragma that is prepared before the freeze and stays so. So whatever refuses them must also refuse the program that never froze.

| option | result |
|---|---|
| Fail every statement until SQLite unlocks, by limiting their length to that of `ROLLBACK` | Tried from Python, after a failed commit. "No such table" went, but every new query was then "too large", and `rollback()` did not end that. Every broken constraint would do the same. |
| Fail the rollback's unlock | The next statement fails in programs that never froze, and "no such table" stays. |
| `PRAGMA writable_schema = RESET` from the rollback | It frees tables under running statements, and SQL inside a callback [has failed before](190-sqlite-ran-sql-in-a-lock.md). |
| Reset the table's handle | A program's own handle looks the same, and would dangle. |
| Forge a journal record with another schema cookie | SQLite reads the schema again from the same old page. |
| Keep spilt pages private, so that the table's flush succeeds | It covers only the failed commit. |

Only the first was run.
