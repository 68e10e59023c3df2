# A killed coordinator goes on from its own disk

**Problem.** With one coordinator of three dead, a kill of another stopped every read and write until the dead one returned ([410](bugs/410-two-of-three-coordinators.md)).
The next process could not tell its disk from a backup. Every test that a disk or a host's notes can pass, a backup of them passes too.

**Choice.** No backup holds kernel memory. A process keeps **watermarks** in a System V segment, and raises each before it acts on it: its vote's term, the end of its log,
the last entry that it has applied, each shard's flushed position, and the processes that it knows to be replaced. The next process votes on its own disk if that covers them all.
It is the last resort, used only while some coordinator does not answer and too few vote for a leader. So every other start is as it was.

## What the model showed

A model of one shard and three coordinators holds with a count in the kernel. It breaks under each of three mutants. It leaves out Raft's votes, the lock, and a second host.

| mutant | its test in the coordinators' simulator | without the guard |
|---|---|---|
| `trust_disk`: the disk and one peer are enough | `a_power_cut_leaves_nothing_to_vouch` | a volume is lost |
| `count_ignores_disk` | `a_disk_that_is_set_back_is_not_vouched_for`, `a_kill_vouches_for_no_old_positions`, `nor_is_one_that_lacks_a_vote` | a volume, a write or a vote is lost |
| `count_lacks_applied` | `nor_one_that_lacks_what_was_applied` | it votes without an entry that it acted on |

The third loses no write here, as far as reading shows. The model's process keeps its identity, and the real one has a new run, so an answer from before the kill makes no majority with one from after. Its test checks the cause.

## The kernel alone is not enough

The first plan, like the model, asked nobody. Two runs defeat that, and each now has a guard and a test.

- While the process is down, a copy of its directory runs on another host and helps to commit. Then the address leads back. Disk and kernel still agree, and both are old.
  So half of the voters must still take the killed process for the coordinator, and then turn from it straight to the new one. Any majority that vetted a copy has one of them.
- The only voter in reach is one that the killed process knew to be replaced. So that knowledge is among the watermarks.

Both go by what coordinators told each other already. There is no new message and nothing new on disk, so it works beside 0.5.0.

## What lost, on reading

| option | why |
|---|---|
| Go on under the killed process's run, as if paused | The choice must be made before the first request. Made always, a start of all would begin no epoch. Made once, it fails if the one peer is out of reach just then. |
| A count of changes, compared with one on the disk | The log's format has none, and 0.5.0 must still read it. Bounds also allow a disk that is a record ahead, as after a kill between the write and the count. |
| A checksum of the log's bytes | Each record ends in its own CRC, so a CRC of the file depends only on their lengths. |
| Raise the log's mark when an entry is taken, and not when it is durable | A kill in between would leave a disk that never covers it. |
| A file in `/dev/shm` | It is copied and put back like any other. |
| A key in the kernel's keyring, which can expire by itself | Containers forbid the call, and each flush would cost two. |

## Costs

- A flush of positions stores one word for each shard that rose, and an entry rewrites a record of some hundred bytes. Neither makes a system call.
- The process starts in the next term, as after a stop of all, so there is an election.
- A killed process leaves its segment. The next start of any coordinator of that user removes those unused for a day, and all but the newest 256. A host that never starts one again keeps them until it reboots.

With one of three dead, three kills in a row held writes for 0.9, 1.3 and 1.2 s, and reads for 0.2 s at most. That is one run of a debug build on a busy host. Before, they waited until the dead one returned.

## An independent test

It had real processes, one coordinator dead, writes, and volumes that came and went. Flushes took 1 ms, and one of its two runs had gatherers.

- Nineteen kills and orderly stops, of either survivor, held no call for over 2.7 s on a busy host.
- With only `positions` set back, or only `map.log`, no write passed until the third was back. No answer was wrong.
- A second kill or stop within 0.9 s of a start ended service in 2 of 23 rounds. One was [1432](bugs/1432-a-dead-process-still-had-the-segment.md), and the other fits the gap named below.

## Left

It waits as before after a reboot, in a new container, if the third has been killed too, or if it is killed again between being vetted and storing its log, which takes two syncs.
The runs of about 1,800 restarts with no stop of all outgrow the record. A machine that is cloned with its memory and runs twice is beyond it, as it is for a running process.
