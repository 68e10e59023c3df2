# A rollback and a replica write forward, into a closed volume

**Problem.** To undo a bad change meant an export, an import under another name, and room for both. And a cluster that was lost whole left only the last backup.

Both come down to one job: make a volume equal a snapshot, by writing the blocks that [have changed](increments.md), while nobody can see the mixture.

## How a rollback works

| option | why it lost or won |
|---|---|
| Point the volume at the snapshot | It takes no time, but versions fall under warm caches, which then answer with the abandoned bytes. Later snapshots and every backup's cuts would be void. Not built |
| **Write each changed block back** | It won. It takes as long as the changes. Recalls clear the caches, and a second run needs no state, since what the first has written is still above the cuts |

## Barring the users

| option | why it lost or won |
|---|---|
| The mark of an import | Only the library refuses by it, and only when it opens the volume |
| An exclusive attachment | The servers enforce it, against every library. But 3 s after the tool dies, any engine may take over a half-written volume |
| A new flag that each request is checked against | A branch on every request, and a new refusal that 0.5.0 cannot read |
| **An attachment, and a closure in the map that says who may have it** | It won. The servers' path is as it was. Tools fence each other as engines do, so a killed one's late writes are refused |

The price is one lease, 1.25 s, at each start. A restore ends all attachments, so it gives a closed volume one that is nobody's.

PostgreSQL's local WAL extends the volume's, and would replay what a rollback has undone. So the map counts each volume's rollbacks, for its agent to compare.

## A replica

A round is an increment that is written straight into a closed volume, and a snapshot there. A promotion is a rollback to the last of those.

- **Where the last common moment is kept.** A snapshot on the source would fill its disks while the link is cut. A file on the tool's host is lost with that site. So both sides' cuts are in the replica's map.
- **What a round sends** is what *either* side has changed since. That one rule covers a round that was cut off, a promotion's own writes, and the way back.
- **Who may overwrite whom.** When the lost site returns, its service starts again, and must not overwrite the promoted volume. Each side counts promotions, and only the higher count may make a replica of an open volume.
  That volume's own last writes were acknowledged and are nowhere else, so a snapshot keeps them. It is dropped if there are none, or each planned switch would leave one to grow.
- **A loss at the source** ends the rounds. To send everything by itself would destroy the replica's copy of what was lost.
- **A lost block fails the round.** A block can be unreadable for a while at one version. Once marked as lost in the replica, it would never be sent again.

What is left: a first round that is interrupted starts again. And ids are never used twice, so rounds use up a cluster's 16 million, in five years at one every 10 s.

## Figures

A `quick` build of 5f4e2fee on 32 idle cores of an AMD EPYC. Each cluster had three servers with two lanes, flushes of 500 µs and flash reads of 250 µs, on loopback without encryption.
`bench --workload larkspur` ran a twelfth's rate on 1 GiB, which was 41,500 reads and 4,400 writes a second, beside `--every 10s`.

| run | the first round, 1 GiB | four later ones, 141 to 144 MiB each | the lag at worst |
|---|--:|--:|--:|
| 1 | 5.3 s | 0.6 to 1.0 s | 11.0 s |
| 2 | 2.3 s | 0.6 s | 10.6 s |
| 3 | 2.2 s | 0.7 s | 10.7 s |

The lag is the interval plus a round, and the goal was 30 s. No answer was wrong, and no call failed. A real link must carry those 15 MB a second. On a larger volume fewer writes fall on the same block, so it would be up to 36.

## Under faults

One NBD writer made numbered writes, a quarter of them zeros, so that any right image is exactly the first so many. Both clusters' servers and coordinators were killed 76 times and frozen 57 times in five minutes, and 35 of the commands were killed at random.
24 chains of increments were imported, 8 replicas promoted and brought back, and 6 volumes rolled back. Each had a whole moment, no older than its last command's start. No command that was left alone failed.
In the end both audits were clean, and the only snapshot was the replica's.

Each cluster was also put back to an older copy of all its directories, once and by hand. At the source, the next increment and the next round were refused until `--full`. At the replica, the next round made up for it.

## What other systems got wrong

| failure | test in `tests/snapshots` |
|---|---|
| Half a received snapshot is taken for whole; a forced promotion does not go back; the way back is taken for a split brain | `a_promotion_gives_the_last_whole_moment_…` |
| A resize breaks a revert or a remote copy | `it_brings_back_the_size_and_the_holes_…`, `a_replica_follows_resizes_…` |
| A revert leaves grants and attachments alive | `one_that_is_killed_bars_everyone_…` |
| A full target | `a_wrong_target_or_credential_and_a_full_target_…` |

## An independent test

It ran on real processes. It found no loss and no wrong answer.

| tried | result |
|---|---|
| Random writes, resizes, snapshots, rollbacks, increments, rounds and changes of site, with some commands killed, against an exact model. Three of four runs were on a clone | Every import, promotion, rollback and `diverged` snapshot equalled the model, in about 170 steps. |
| An increment, a round and a rollback, while a write waited for a frozen holder | The write was in the chain, and the rollback undid it. The holder woke to the right bytes. |
| A rollback killed while `--every` ran | Rounds failed until it was finished. Reads, exports, snapshots and deletions were refused meanwhile, as reads, exports, snapshots and resizes are of a replica. |
| Both of the replica's copies of a block rot | **Rounds do not mend it,** though the source has it and `lost-blocks` lists it, and a promotion exits 0. `--full` mended it, and [now any round does](bugs/1643-rounds-left-a-replicas-lost-blocks.md). |
| A rollback over a lost block that had not changed | It exits 0, where the manual said 1. The manual was corrected. |

## A second independent test

This one read the code for a way in, and then staged each on real processes. All five finds needed trouble in the *replica's* cluster as it is promoted, which no test had had.

| tried | result |
|---|---|
| A promotion while one server is down and the other's copy of a kept block is bad | **It destroyed the good copy:** [1640](bugs/1640-a-promotion-destroyed-a-good-copy.md) |
| A promotion or a round, after a round that stopped in a shrink | **Refused for good:** [1641](bugs/1641-a-replica-was-stuck-in-a-shrink.md) |
| A promotion after a round has filled the disks | **It could not finish:** [1642](bugs/1642-a-full-replica-could-not-be-promoted.md) |
| A block that rots in the replica | Rounds now mend it: [1643](bugs/1643-rounds-left-a-replicas-lost-blocks.md) |
| A restore of the promoted cluster, from a backup of before the promotion | It held with `map.known`. **Without, the old source overwrote it:** [1644](bugs/1644-a-restore-forgot-a-promotion.md) |
| `promote --salvage` after an accepted loss, with a round cut off, and then the way back | It gave the whole moment and exited 1. The old source's state was kept. |
| A loss that took the replica's last moment, with the source still there | The promotion was refused, and the next round made up for it. |

These were only read, and left as they are:

- A volume counts promotions against one other cluster. With three clusters, a stale command can so make a replica of a promoted volume, if no engine has that attached. A `diverged` snapshot then keeps its writes.
- A rollback that cannot get room keeps its volume closed, and neither that nor its snapshot can be deleted meanwhile. The snapshot can still be exported and cloned.
- Two rollbacks at once, in each order of their steps, and one that wakes after another has taken over. Only the last can open the volume.

## What the simulator has, and what `chaos` has

| | it is | tested by |
|---|---|---|
| Who may close, attach, follow and promote | a rule of the map, which no message's timing can change | `rules/map/tests/rewrites.rs` |
| A list of changes has every write above the cuts | a rule of the servers | the simulator, in every seed with snapshots |
| Once a tool has attached, that list is final, and no write of a user or an earlier tool lands | a rule of the servers and the map | the scenario in `rigs/sim/tests/sim/rollbacks.rs`: 128 timings, with each pair of eight faults. No random plan has it |
| Copying the blocks, resizing, rounds, bases, promotions and the way back | the commands' loops | `chaos --mixed copies` |

The simulator names each write by its bytes, so it cannot write old bytes back. Its tool writes new ones, and the check is that every block is the last tool's or from before the cut.

`copies` is a load of its own, since a second cluster in `full` would have slowed the tests that limit waits. One run through the 24 usual faults, on three crowded cores, imported 20 increments and checked 25 rollbacks, 24 promotions and 24 `diverged` snapshots.
It killed 79 commands, and every check passed.
