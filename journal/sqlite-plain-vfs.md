# SQLite as a plain VFS

**The problem.** [153](bugs/153-old-directories-and-inherited-transactions.md), [154](bugs/154-sqlite-lost-read-lock.md), [159](bugs/159-sqlite-serialized-zeros.md) and
[169](bugs/169-sqlite-old-answer-after-a-failed-commit.md) have one cause: SQLite acts with no call to the VFS after a lock has gone. Each fix took one more thing from the host:
its commit hook, trace, progress handler, a fork handler and the `unix` VFS. A connection has one of each hook, so a program that set its own got the bug back.
The takeovers also crashed or hung their host, in [346](bugs/346-sqlite-crashed-its-host.md) and [347](bugs/347-sqlite-hung-a-fork.md).

**The change,** in 377f62a7. All of them are gone, and the set-ups that needed them are refused. The crate went from 3,274 lines to 2,727, with [snapshots](bugs/701-sqlite-snapshots.md) added.

| case | now |
|---|---|
| A second database (154) | A volume is not locked while another is attached, and the limit on attached databases is 0 while it is locked. Temporary tables and immutable files stay, and are the way to copy tables. |
| `sqlite3_serialize` (159) | It gets a whole copy in place of its lock. Under an earlier lock it is refused. |
| An open cursor (169) | It keeps its snapshot. `as_stock.py` gets the same answers from a file in WAL mode, for queries, pragmas, blobs and backups. |
| A fork (153) | Every call that reaches the VFS fails. The same script gets the parent's uncommitted row and blob from a file and from a volume alike. |
| A failed open (702) | The shell answers one by opening `:memory:`. So no open fails, for any cause, and each later call tries the volume again. |

## Options that lost

These were judged from SQLite's source, and not built, except where a trial is named.

| option | against |
|---|---|
| Allow `ATTACH`, and liken a volume to a file in WAL mode | Two databases would commit apart, and a lost lock would give write skew, both silently. |
| Allow a private `:memory:` | SQLite does not show whether one is shared. |
| Refuse `ATTACH` with an authorizer, whose message could name the way | It is one more hook that programs replace. |
| Serialize inside a transaction, by a copy at each `PRAGMA page_count` | A VFS is not shown the pragma's text, so each count would read the database. A failed spill would still give zeros. |
| After a failed commit, limit statements to the length of `ROLLBACK;`, as a trial did | It refuses queries of no table too, with a message about length. SQLite refuses the pages by itself then, so only pragmas need refusing. They are expired once, and fail as they are prepared anew. |
| Fail the open for lasting causes, such as a wrong name | The shell loses the `INSERT` just the same. |

## What it costs

- Programs that attach `:memory:`, a writable file or a second volume need a second connection or a temporary table.
- `PRAGMA page_count` is refused inside a transaction, which will stop some innocent programs. [A later change](bugs/701-callers-that-pass-over-errors.md) lifts that.
- A wrong URI shows at the first statement. With the cluster down, the open and that statement each wait 10 s.
- Three things still reach past the VFS, none of which displaces a hook: that limit, the expiry after a lost lock, and the interrupt of a [check](bugs/168-a-check-reported-failed-reads.md).
- After a commit fails in a full-text table, statements can fail until the transaction that SQLite has kept is ended. A table made meanwhile is "no such table" until then.

## Fine points

SQLite shows a volume's file name as `app:N`, with a number for each connection. The first refusal of a lock takes up to 250 ms, until its holder shows that it lives.
A shared lock lingers for 2 ms after a read, and after a write if no other connection has been seen for 750 ms. A `.dump` with no room in `TMPDIR` says so, and goes on as any other reader.
