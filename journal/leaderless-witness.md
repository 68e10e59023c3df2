# A witness with no leader

## The problem

Every write waited for a Raft commit of its floor. That was most of a write's time, and writes stopped for a second with the leader.
But a floor only rises, so it needs a majority and no order.

## The design

The request for a lease became a **note**, and its answer is both lease and witness ([rule 20](../docs/protocol.md#the-witness)). Servers, coordinators and the simulator
share `rules/map/src/witness`. Floor reports, their relay as proposals and their way round the map's file went.

| option | verdict |
|---|---|
| A third storage server as the witness, or one that answers from memory | In an earlier model, both served old blocks in cases that are refused today. |
| A witness's flush beside the data's | It would have to store the blocks too. |
| **Each coordinator flushes positions to its own file** | Chosen. |

The choices below were made by reasoning, and none was measured by itself.

- **No stored fence.** The plan had a coordinator remember the latest term of any note. A wrong term could then bar the true one, and a restart would have to recover it.
  Instead it takes a position only from the primary that its applied map names. So a new primary waits until a majority has applied its term, which is an election if the leader dies just then.
- **Heartbeats repeat only witnessed positions,** and travel apart. With new ones, reads would stop whenever the coordinators' disks were slow.
- **The partner relays without state.** It passes on the note and each answer, and the primary counts them on its own clock.
- **Notes gather by process.** A lane sends on its own thread at the end of its round. While one is unanswered, later ones join.
  Gathering for each coordinator apart would leave no single note for a majority to answer. An answer takes one hop, from the link's thread to the lane.
- **Torn writes are undone by the primary,** after its term's first answer. A candidate's answer fences nobody, so its copy could still acknowledge the write.
- **Three floors still go through Raft:** the one that ends a merge, a refusal's, and a restarted pair's. An heir opens only once the map has the first.

Two things had ridden on the floor reports unnoticed. The host's note of floors now takes the answers. And no write was acknowledged before the coordinators' epoch was on the
server's disk, so a note gives no position until it is.

## Measured

Two servers of one lane, three coordinators and the bench shared three cores, on a machine with a load of 120. 317d1f6 is its release's build, and the others are debug builds.
So only "before" and "after" compare fairly. These are ranges of three runs in turn, of `bench --trace` with random writes. No answer was wrong.

| | 317d1f6 | before | after |
|---|--:|--:|--:|
| one write at a time, p50 in µs, on tmpfs | 64 to 72 | 1,524 to 1,620 | 421 to 518 |
| the same on one busy disk | 466 to 673 | 7,373 to 8,511 | 4,714 to 5,186 |
| thousands a second, 4 nodes at depth 64, on tmpfs | 26 to 33 | 12 to 17 | 16 to 19 |
| the same on that disk | 19 to 20 | 9 to 12 | 12 to 13 |

**The goal of twice 317d1f6's p50 is missed,** at about 7 times on tmpfs and 10 on the disk. No profile was taken. A write still waits for three flushes in a row: its commit, the seal and the witness.

At 500 writes a second, in one run each, the longest took 13 to 15 ms with the leader or a follower killed or frozen. Before, it took 1,026 ms with the leader killed.
A slow coordinator was tried only in the simulator.

## Tests

The simulator has three coordinators with their own memory and disk. Storms cut one's power, put its disk back or empty it, and make it lag, deaf or slow.
Its recovery is a model, which takes one step. The real one runs in the coordinators' own simulator.

| guards | shown by |
|---|---|
| `WitnessIsMajority`, `AnswerFollowsFlush`, `NewPrimaryAsksMajority`, `CandidateAsksMajority`, `LossVoidsPositions` | the simulator's `notes`, and one test of `damage::unacknowledged` |
| `EndedTermIsRefused`, `GiverKnowsPrimary`, `MajorityOfOneNote`, `WitnessWithinLease`, `HighestAnswerCounts` | unit tests of the shared rules. The third and fourth check the clause, and show no lost write |

Existing tests of the simulator that failed:

| test | cause, and change |
|---|---|
| `a_mirror_that_is_set_back_with_its_claim…` | A mirror had learned of the rising floor from its primary's entry. It now goes by the committed position. The test is unchanged. |
| `one_of_a_pair_that_parts…` | `Detour` had delayed the witness with the proposals. It now delays new positions too. The test is unchanged. |
| `the_old_primary_supplies…` | Its set-up mended a cut before the mirror knew that it led. It now waits, as its neighbours do. |
| `many_distant_writers…`, an expected failure | It showed in 32 of 40 seeds, and now in 7. It tries all 40. |
| `two_servers_whose_links_are_equally_narrow…` | 6 of 600 timings failed before, and 5 after. That is [420](bugs/420-a-slow-link.md), and a separate change split the test. |
| `a_newcomer_that_had_no_room…` | It passes in 30 of 30 timings, but needs its guard in only 14, and no longer in the first. It now runs all 30. |

Two tests of `witnesses` read a majority's floor, where they read the map's.

What was run for the servers' side:

| code | tests | result |
|---|---|---|
| merged with 3b42376d | the simulator's 438 scenarios, and 3,000 seeds of every plan | pass |
| merged with cb04a597 | `promises_hold_through_faults`: 24 faults and 237,171 acknowledged writes. The map's unit tests | pass |
| earlier | the simulator's 10 `seeds` tests, `cli_faults`, `identity`, `server`, and the first 25 of 43 in `promises` | pass |
| earlier | the 44 of `damage` | see below |

`damage` first shared three cores with three long `promises` tests, and both runs were stopped. By then 37 had passed, and `a_server_that_was_replaced_meanwhile_still_supplies_them` had failed.
Its message was lost with the run. It and the other six then passed by themselves. Starvation is likely but not shown, and that test does use the undoing that moved.

Not run: the rest of `promises`, and `chaos`, `client`, `threads`, `overload`, `engine`, `late_writes`, SQLite, PostgreSQL and the other suites of real processes.

## The attempt to break it

An independent review read it clause by clause against its rules. Then three and five real coordinators, under checked writes, got old and empty disks, and files of positions that were deleted, cut or overwritten, while their set changed.
After each of 18 rounds both servers went back by a moment, as the leader had missed the last writes. Every read was refused, and with the true disks every read was right. Full disks under the file held no call up.

| found | fix |
|---|---|
| A copy of the cluster on the same host replaced the host's note of the positions. The original's coordinator merged that at its next start, and every shard refused. | 54972981 keeps a note for each directory. |
| A note that went by way of the partner waited for the partner's stored epoch, and not the primary's. | The same commit moves that wait into the rules, as `NoteFollowsStoredEpoch`. |
| By reading: while flushes outlasted a lease, a busy shard committed nothing, as each note had a new position and its answer came too late. And a lease waited for a slow disk once another coordinator was down. | In e5547032 a heartbeat is answered at once with as much as is flushed, and a note counts as far as a majority has it. |
| A server that reached only followers no longer asked for another leader, so its floors stood still. `a_pair_that_writes_gets_a_witness_in_its_reach` failed. | 96bfa7d8 has notes ask, as proposals do. |

**The failure of `a_server_that_was_replaced_meanwhile_still_supplies_them` did not come back** in 17 runs. Beside four long `promises` tests it took up to 75 s, where it had taken 30, and each of its waits ends at 90.
Its writes are undone by a resync, and not by the code that moved. So starvation remains the likely cause, and is still not shown.

Three faults of the simulator came to light. A note could reach coordinators that had started after its sending. One set-up waited 2 s for a mirror's claim, and now waits for the claim.
And with a guard off, messages could multiply until the memory was full.

[A loop for notes](a-loop-for-notes.md) has what was then done for its speed.

## Left

Real coordinators on old disks run in their own simulator, under a modelled primary. Real servers run in the other, over a modelled recovery. Only real processes join the two.

## Fine points in 0.4.0

The manual gives the outline, and leaves these to the code.

- Rule 20: The write commits when a majority of one set, who take each other for its members, has answered one note within a lease of its sending, and each has flushed as far as the write. A primary with no mirror also waits for the write's seal. One of a pair seals what it has flushed before it proposes to be alone, and from then on notes or reports only what is sealed. A new primary's notes give zero until a majority has answered. It takes the highest answer as the floor, before it lends, marks or undoes anything. No earlier term can then commit past that. A restarted server asks a majority before it proposes to lead. That answer may keep it from leading, and undoes nothing. A position from before an accepted loss counts for nothing. A primary that is answered with more than it has ordered stops.
- Rule 20: Of a restarted pair, neither leads before the map's floor covers what both disks hold. After a shard's notes have gone unanswered for 200 ms, the partner passes the next 2 s of them on too, and their answers back. A mirror whose proposal a rising floor has overtaken, and whose disk has kept up, claims a position past the writes that are still to come. A new primary that finds its disk behind the floor refuses. One that learns of a missing write after its term's mark raises the floor past both disks. Each disk keeps the **gaps** between the ends and the starts of the shard's last 128 terms, and a resync copies them. A node that has seen a version in a gap shows a missing write. The primary and its followers store that version, and serve no more until the loss is accepted. A node that cannot prove its version is refused, and no other is.
- Rule 21: Catching up includes flushing the highest positions of a voting majority that take each other for the set, or else of all the others, or of its last process. Each gives them only once it has turned from the earlier process. A set of coordinators ends with the entry that names the next, and answers no other set. An earlier entry **closes** it, and one that holds that takes no note. Whoever leads then reads a majority that has applied it, and copies their positions into the map before the last entry. The leader also copies its own each second, and a shard's just before it judges a new primary. For an order that judges a disk, it first asks a majority. Only the leader runs the map's rules, and it logs their result, a **decision**. That is void if more than floors have changed since the leader read the map, or if it replaces a shard's entry whose floor has risen. The leader then decides again. A server remembers how far it has seen across restarts, and has that on disk before it serves a new volume.
- Rule 64: A lane sends a note as soon as a shard has stored more, and repeats it at each tick. While the process's last note is unanswered, the lanes' next ones gather into one. That leaves with the answer, or with the first note or tick that comes over 5 ms later. A heartbeat's note travels apart. It repeats the last positions, and is answered at once with as much as has been flushed. So a lease waits for no disk, and a flush that outlasts a lease still commits its writes.
