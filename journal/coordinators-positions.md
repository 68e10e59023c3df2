# The coordinators' positions

## The problem

Every write waited for a Raft commit of its floor (bug 710). That costs software time, passes through one leader, and stops with it.
A floor only rises, so it needs a majority and no order. From 766ceed9 each coordinator keeps the positions in a file of its own, and answers notes by itself.

Raft had given the floors four things for free, and each had to be built again: catching up after a restart, surviving a change of the set,
noticing a majority of empty disks, and being in a backup.

## The file

| option | verdict |
|---|---|
| Records in `map.log` | Not built. Each append changes the length, so each sync commits metadata, and notes would queue behind snapshots. |
| The whole table at each flush, in two slots | Not built. It is the simplest, but 750 servers make it about 60 KB a flush. |
| A slot for each shard, written in place | Not built. A torn page would take acknowledged positions with it. |
| **Two prepared halves: the whole table, and then what rose, a page for each flush** | Chosen. One write and one `fdatasync`, and no new space on a full disk. |

A reader takes the highest position of every sound record, so it needs no order and no end mark. A bad record costs only itself.

A note crosses threads twice, from its link's lane to the writer and back. An answer that raises nothing leaves at once, so a lease waits for no disk.

## Where it differs from the plan

- **No stored term.** The plan kept the highest term of any note, also in shutdown images. Then a server that lies about a term bars the true one.
  Now a position is taken only from the primary in the applied map, which is the fence. A note that comes too early is taken again once its term is applied.
- **The positions go in the entry before the one that names the next set.** No note is taken between the two, so that is as safe. It needs no new kind of edit, and costs one more commit.
- **A majority that is read must know each other,** as one that answers a note must. Of five, two may be replaced at once while their old processes live.
  Each successor could read the other's predecessor. This was found by reasoning, and has no test of its own.
- **Hosts keep the positions.** `check_memories` noticed a lost floor only because each was a commit. Making every empty majority wait would have turned
  recoveries that need no operator into outages. So the writer repeats each write, unsynced, in the host's notes, and a recovery merges that if the map has the host's last commit.
  After a reboot nothing can be told, and they wait as before. That also covers a map that was rescued from a directory that went away.

## What failed

- A directory that had lost only its positions counted as empty if its host's copy had any. After a reboot that copy may have none. It now counts if the copy exists.
- `ClosedVotersAreRead` was idle in 2,000 seeds. Newcomers are a minority, so an old witness stays and passes the position on as the new set starts. The loss needs that one to die, too.
- The storm lost a write in seeds 224 and 248. Its model of a primary had counted answers from restarted coordinators that had yet to apply the term. Those are leases with no position,
  which real servers do not count. The model now ignores them.
- `VotersShareLineage` became idle in `restart_between_lineages`, as no recovery reads voters that have never met. It is now shown with `GiversKnowEachOther` off too.

## Measured

Debug builds, which are optimised. Three coordinators and the callers shared four cores of a machine with a load of 100 to 200.
One call at a time, on tmpfs, in three alternating runs of `timings`:

| | median, µs | p99, µs |
|---|--:|--:|
| a floor through Raft | 820, 743, 752 | 1,600, 1,300, 1,100 |
| a note, to a majority's answer | 258, 249, 261 | 707, 419, 412 |

On the shared disk a note took 886 µs, in one run. The notes of 750 servers, each raising one position, on tmpfs, in one run each:

| notes a second | % of a core for each coordinator | µs for a note | median, p99 |
|---|--:|--:|--:|
| 7,500 | 87 | 116 | 0.5 ms, 2.6 ms |
| 13,800 of 30,000 asked, with the four cores full | 76 | 55 | 2.8 ms, 23 ms |

**So a million writes a second is not shown.** With a note for each, it would take 55 cores at this cost, and the plan had 10 to 15. In the lanes' profile half is the kernel.
The largest part of the rest is the link's `select!`, which registers all its waits again for each message.

## Left

[A loop for notes](a-loop-for-notes.md) has since replaced the writer's thread and the link's `select!`.

- At 750 busy servers each second's copy is 6,000 floors, and the log keeps 1,024 entries.
- A closed set cannot be opened again. If the old set restarts before the last entry, the new one needs every member to start.
- No test can switch off two clauses, as the simulation has one thread: that a note is tested and taken under one lock, and that an answer's fellows are read after that.

## Tests

Twelve new guards each have a case in `sim/witness.rs` that holds on 100 seeds, and fails without the guard. None of these runs had a failure:

| run | at |
|---|---|
| The coordinator's crate: 102 tests of the library and its simulation, and 43 on real processes | bcd71e4b |
| `tools`, 52 tests | bcd71e4b |
| The witness's storm, seeds 0 to 699 | just before the merge under bcd71e4b |
| `history`, `cli_coordinators`, `security` and `stored_data`, 218 tests | b3e78e28 |

Their ignored tests were not run, but for the measurements above. It had had no independent test by then.
