# SQLite across nodes

## Fencing a writer that froze

A lock held as a lease has a hole: the holder checks its lease, freezes, and its write arrives after another node has
taken over. Options:

| Option | Against |
|---|---|
| Exclusive attachment of the volume for each writer | a coordinator round trip and a lease's wait at each change of writer, and no readers meanwhile |
| Shadow pages, with the commit as one compare-and-swap | a page table and a garbage collector of our own, under an engine that already has a journal |
| Every write conditional on a version learnt while the lock was held | the breaker must change every block that matters |

The third needs nothing new, because rolling back a hot journal already rewrites every page that the dead writer may
have touched. The rest are free pages or lie past the end, where a late write does no harm. The commit itself is a
compare-and-swap on the block that lists the lock holders. `journal_mode = PERSIST` commits by an ordinary write to the
journal instead, so the VFS turns that write into the same compare-and-swap.

Refusing a pragma is not enough. SQLite shows one that names no schema only to the main database's VFS, so a volume
attached to another database took `PERSIST` with `synchronous = OFF`, and lost a commit. The writes are now checked too.

A conditional write needs no read first. Any guess at the version will do, since a conflict returns the right one.

## Reads that ask for no lock

SQLite can begin a transaction without calling the VFS at all. A process that froze and lost its lock then answers from
its own old pages. We found three ways (`tests/sqlite/bypasses.rs`). The first and last gave an old answer in the test, and
the second was seen to open with no lock:

| Way | Closed by |
|---|---|
| `locking_mode = EXCLUSIVE`, set through a main database that is no volume | refusing to be attached to such a database |
| `immutable=1`, `nolock=1` | refusing to open |
| A shared cache, in which another connection holds the lock | giving each connection a path of its own, since the flag never reaches a VFS |

We wanted to keep the first kind of `ATTACH`, and found no sound way. Checking the mode when a lock is taken misses a
pragma inside a transaction, after which no call comes. An authorizer sees every pragma, but a connection has only one,
so ours would silently replace the application's, or be replaced. The lock's thread could drop the pages, but it freezes
with the rest.

## Dropping SQLite's private pages

The first idea was to answer SQLite's check of the change counter with a new value each time, which makes it reset its
cache. But that also restarts every online backup at each step, so `.backup` would never finish. Replacing the page
cache needs a preloaded library. The VFS instead learns its connection from `SQLITE_FCNTL_PDB`, and calls
`sqlite3_db_release_memory` as each transaction takes its shared lock. SQLite's own counters then show no hit on a page
from an earlier transaction.

## Waiting inside the lock call

A lock is broken only after it has been watched for 3 s, since clocks of different hosts cannot be compared. A shell with
no busy timeout would never watch that long, and a dead holder would shut it out for good. So the lock call waits until
the holder either shows life or is dead.

## The cost of a shared lock

Taking and releasing one is two mirrored writes to one block, which would cap all readers together at a few thousand
transactions a second. A reader keeps its lock for 2 ms after a transaction, and looks for a waiting writer every 5 ms.

## Figures

Point queries and two-row transfers from Python, uniform over 500,000 rows (110 MB), with 8 MiB pools and 3 servers of
48 MiB on tmpfs, flash at 250 µs. Transactions a second, in two runs of 3 s on a machine with a load average near 54.

| Victim cache | 1 reader | 4 readers | 1 writer | 4 writers |
|---|--:|--:|--:|--:|
| off | 3,200, 3,370 | 9,340, 9,130 | 990, 1,000 | 1,080, 880 |
| on | 31,000, 25,200 | 44,600, 19,400 | 2,060, 1,170 | 1,510, 660 |

A transfer makes about nine mirrored writes in a row, so the cache helps it little, and writers take turns.

## Clocks, and settling

A holder trusted its entry for 2.5 s, and a watcher removed it after 3 s. At rates of 0.9 and 1.1 those are 2.78 s and 2.73 s, so a reader
could return a page of a later transaction. It now trusts it for 2.4 s, and a jump of the wall clock ends the trust.

Whoever removes a writer's entry settles the volume first. We found no case that the conditional writes miss, and they are still what stops
a frozen writer, which vouches for its writes when it wakes. Settling costs one round trip after a wait of 3 s.

## The oldest SQLite

The suite was run on Debian 11's 3.34.1, both its shell and its library, and 63 of 65 tests passed. The other two cannot be set up there: the shell has no `.connection`, and the library no `memdb`.
Python 3.11 loaded that library with stubs for the two serializing calls, which no test uses. Those tests take the private layout of 3.34 to 3.38 for real, which `older.py` only imitates.
