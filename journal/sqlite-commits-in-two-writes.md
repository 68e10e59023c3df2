# SQLite commits in two writes

**Problem.** One row's commit made 13.2 writes, 6.2 of them in a row: the reserved lock, the exclusive lock, the journal with the ring's old blocks, the journal's length, the pages, and the emptying of the journal.
With flushes of 500 µs it took 13.8 ms, and 10.0 in a trial of the faster single write. A file took 2.3, or 0.6 in WAL mode. The goal was a third of 13.8.

**The roofline.** The pages must be durable before the control block says so, or a commit's outcome would depend on who looks. So it is two writes in a row, and a miss on flash for the row's page.

## The design

1. The new blocks join the ring's group that saves the old ones. In the same batch, the last commit's blocks go in place, but for those that this one has again.
2. One compare-and-swap names the group. That is the commit.

The journal never leaves memory. The writer keeps its exclusive lock until its blocks are in place, so its next transaction needs no write to lock, and no other holder ever reads around them.
Any other change of its entry first puts them in place. That one rule covers an unlock, a renewal, a rollback and a large transaction, which takes the journal as before.

| trap | answer |
|---|---|
| An ousted writer's late write | Whoever finds the group takes the exclusive lock and writes every block again, so the late write meets another version. |
| A snapshot | It copies the group's new blocks as it begins. Older ones follow the ring as before. The first commit of a run also writes the journal's first block, which quiet readers watch. |
| A reader under the kept lock | It reads those blocks from memory, and takes them into its snapshot if it loses the lock. |
| A lost answer | The writer is ousted whether or not it committed. Its successor records the commit if it stands, and [as before](bugs/151-sqlite-failed-commit-had-committed.md) a journal if that does not. |
| A commit that cannot go in place | One that passes the volume's end or shrinks the file takes the journal. With a full disk the group stays, and readers get snapshots. |
| A newcomer | It would find no gap between commits, so it claims the next turn at once, and the writer stops keeping its lock. |

## Options that lost

| option | against |
|---|---|
| Every small commit, in a layout that stays | It was built (047be84e), and passed all but one of SQLite's tests, which reads the layout's number. Beside other connections it saves one write of seven. One insert by a new library would have locked every older program out for good. |
| The changed bytes in the control block, for one write | On paper. A row that grows by a byte often has its page compacted, so the change does not fit, and a second mechanism would be needed. |
| A log that outlives the lock, as in WAL mode | On paper. Every reader would read around it, and each snapshot would begin by copying it. |
| The new pages as a hot journal, which any release would "roll back" | On paper. It needs no new layout, but a run of commits must append, and an older successor does not record which append stands. |
| Two areas for the new blocks, outside the ring | On paper. A slow reader would find its area overwritten at each try. |
| Taking the exclusive lock in the commit's own swap | SQLite cannot be told "busy" by then. |

## Wrong guesses

- A block that the last commit also had seemed to need no saving, as every snapshot has it by then. But the lock's thread may put that commit in place between the two writes, and a snapshot that begins then has neither.
- We first recorded the ousted writer whose commit did *not* stand. An older successor records nothing then, so the layout would have had to change before the commit.

## What it gains

On three cores of a busy machine, in two runs each of `rigs/compare/sqlite.py` with a development build, one row's commit went from 20.2 and 20.5 ms to 6.9 and 7.0. A file took 3.0.
That includes the faster single write, which came at the same time. A point query took 0.033 and 0.039 ms before, and 0.038 and 0.041 after.

On a quiet machine, with `quick` builds in turn, it went from 14.0, 14.7 and 14.6 ms at 6a869d82 to 3.9, 3.7 and 4.0 at 7dd9680c. That is 0.27, and the goal was a third. A file took 2.4.
The faster single write alone would give about 11 ms, which is worked out and not timed. A point query took 0.022 to 0.027 ms before, and 0.025 to 0.031 after.

## What it costs

- A process that exits without closing, just after such a commit, keeps readers out for 3 s. Before, it kept only writers out.
- The first read after a run of commits may wait for two writes, which the commit has saved.
- A writer that shares its database gains nothing.

## An independent test

A lone writer added a random token to a ledger in each commit, and noted whether `COMMIT` had succeeded. It mixed in savepoints, rollbacks, open cursors, `VACUUM`, mapped pages, a tiny cache and all three journal modes.
Four runs of 100 s or more had pages of 1 to 64 KiB, each kind of auto-vacuum, and in two a volume so small that the ring came round. Read-only connections checked the sums and the structure throughout.

| fault, about every 5 s | |
|---|---|
| The writer is killed or frozen, also while a server is frozen | In 27 of 45 such faults its commit was unfinished. |
| Its successor is frozen at about the moment that it takes over, and a third goes on | |
| The volume grows, which moves the ring | |
| A snapshot of the volume is read, or exported, imported and grown | |
| A connection of this build, of 0.5.0 or of 0.4.0 commits in between | The older ones ran in two of the runs. |

All 5,023 confirmed commits were there, none of the 169 that failed or were rolled back, and no reader saw a mixture or an old count. A reading of the code found no way in either.

A read-only connection of an older release is never seen, so the writer goes on committing this way. It failed 69% and 45% of its transactions with "layout 3", and gave right answers in the rest. `upgrade finalize` does not name such a program.
