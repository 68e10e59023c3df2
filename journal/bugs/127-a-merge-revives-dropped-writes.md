# 127, 706: one rule for a shard whose last current disk is lost

**How it showed.** A primary died with 16 unanswered writes on its disk alone. After the failover, 8 of those blocks were read, and 8 were discarded. Later the power failed, and `restore` got all three true disks.
All 16 blocks then had the dropped bytes, and `accept-loss` did the same. A merge takes any later version, and neither a read nor a discard of an empty block leaves one.

706 was found by reading: `declare-lost --accept-data-loss` merged nothing, so in a move it erased what only the newcomer had.

## The first fix, a filter, lost acknowledged writes

The heir left a version out if it lay in a failover's [gap](196-a-node-was-not-believed-late.md) of its own history, and the source did not know it to have committed (3e79987d). All 16 blocks then held.
But a node retries an unanswered write, and the retry is acknowledged under a new version. If the heir has lost that, the dropped write has the only copy of acknowledged bytes.

| the heir's disk | lost, though the deposed disk had the bytes |
|---|---|
| had lost part of its index | 24 of 24 retries. The filter got an exception for that (37798b8c) |
| was a copy from between the failover and the retries | 24 of 24, in 4 of 4 runs |
| had gone back unseen, as in [103](103-a-witness-for-every-commit.md) | 16 of 64 in five runs, and all 64 in one |

And dropped writes still came back if the heir was the deposed disk, was from before the failover, or was incomplete. That made five expected failures.

No filter can be right. Take one history in which a dropped write is retried, and one in which its block is only read. Lose the heir's disk back to just before that, and the disks are the same in both.
So one of the two must be given up. An operator who accepts a loss can check for a write that appeared, and cannot get back one that was erased.

## The rule (9f0eff5e)

1. A whole disk that reaches the floor has every acknowledged write. It leads, and nothing is merged, so no older disk adds a version.
2. Otherwise a loss is accepted, each block gets its newest version, and the command says that unanswered writes may appear.

The first case is sound since every acknowledged write now has a witness. `Succession::choose` is the rule, for both commands and for the simulator, and takes the floor as an argument.
One order carries its results. `accept-loss` used to send three (`GiveUpHolders`, `PreferPartners`, `AcceptDiskLoss`), and started over even the shards that the server was serving.

| option | why it lost |
|---|---|
| a deposed disk is no source | it may have the only good copy of an older block |
| hold the filter to the floor from before the loss | a disk that reaches the floor needs no merge, so this is the rule with dead code |
| let a later, incomplete disk lead a restore | tried: a leader keeps its own missing versions, so a block that had been readable failed its reads |
| always merge | a shard that has lost nothing would get dropped writes back, and need a loss accepted |
| count a disk as whole only in the current term | a true disk that turns up after `declare-lost` would be merged with an older one |
| `declare-lost` points to `accept-loss` in a move | that needs a host for the lost server, and the default would still erase blocks |

A whole disk of an earlier term leaves one window: its successor answered reads behind its fence, and lost its disk before its mark was witnessed. The commands name those shards, and `declare-lost` needs its flag for them.
An accepted loss clears the floor, so a repeated command would have taken any complete disk for whole. The rule also asks for `loss_accepted_below`.

The given-up range and banishment stayed at first, to keep a second loss from undoing the first. They erased surviving writes too, and [went](134-second-loss.md).

## The merge need not choose

The proof above rules out only a silent choice. A disk lists the writes that it has not seen commit, and no disk ever sees a dropped write commit. So a merge now takes a version only if some disk vouches for it.
Otherwise the block gets a version that no write ever had, just below the new term. No repair can fetch that, so the block is lost. Each disk keeps its bytes under it, as under any missing version, and `recover` offers them all.
That needed no new state on disk, so it works before an upgrade is finalized. An heir judges its own writes in the same way, even if it has nobody to merge from.

| option | why it lost |
|---|---|
| doubt every write that is not noted as committed | A mirror that dies has not heard of its last commits, so nearly every accepted loss would need `recover`. Only a later term can drop a write, so a disk that has the last term vouches for all in its history |
| a disk vouches only for its own writes | Tried. A second loss made lost what a killed mirror had last been sent, though the heir's history had it (`a_disk_that_went_on_alone_with_part_of_its_blocks_erases_none_of_its_partners_at_a_second_loss`) |
| a restore that accepts a loss skips a term, as it cannot know the last | Tried. Two tests of restores then found a killed primary's last acknowledged blocks lost. Where no disk or backup shows the later term, the plan seldom sees a loss at all ([140](../../docs/guarantees.md)) |
| the term before the accepted loss counts as the last | Tried. `declare-lost` begins a term that may never serve, so the runbook's `accept-loss` after it made 66 of a killed pair's last blocks lost. The map now skips a term if the floor shows that the last one served |
| mark the block as missing at the doubted version, and bar its repair | Every disk would need the bar, in a new format, and an older server would supply it |
| mark each block as its source is heard | A later source may vouch for it, and after a crash the mark would pass for the heir's own |
| leave doubted blocks out of the listing | An heir of 0.5.0 would then lose them, as the filter did |

A block that a source knows to be lost now stays lost too, where an older version or zeros took its place.

**Tests.** The simulator now notes, whenever a call ends, which versions the shard has gone on without, and fails if one is ever read. It also fails if a merge makes a block lost that no disk had in doubt.
The guard is `MergeDoubtsUncommitted`. `a_merge_keeps_every_version_in_doubt_whatever_the_heirs_disk_knows_of_a_failover` and the test of a retry, which the filter failed, require the bytes to be on offer.
On real processes: `a_restore_with_no_whole_disk_leaves_dropped_writes_to_the_operator`.

**Cost.** A primary notes a commit up to 0.1 s late. If it is killed, and its successor's disk is then lost, those last acknowledged writes look like dropped ones, and need `recover`.

**What is left.** Each of these can still bring a dropped write back, after a command that says so.

- A whole disk of an earlier term leads with no merge, in the window above. Nothing is lost there, so doubting its last writes would make acknowledged blocks unreadable at each such `declare-lost`.
  loss/outdated_mirror_revives_a_dropped_write.py stages it, and is expected to fail.
- A restore takes the latest term that a disk or its backup shows for the last.
- A server of 0.5.0 reports no doubts, and one of 0.3.0 or earlier kept no list.
- A write under one that was undone, or whose entry was lost with a page of the journal, is no longer listed.

## A new primary stores its term first

A restore has no floor, and goes by the disks' terms. A mirror that took over answered reads behind its fence, before its disk showed the term. If everything died then, the deposed disk led, as it was further.
The new primary now stores the term, with its gap, before it answers. The position stays. Writing the term's mark early would have carried a disk that lacks a write past the floor.

That is one flush before a failover's first read. It was timed from the kill of a primary to the answer of a read, on two servers with a real disk, alternately with and without, seven times each.
The machine had a load of 50 on 32 cores, so the cost is lost in the spread:

| fence | without, ms | with, ms |
|---|---|---|
| fast | 119 (111 to 132) | 124 (98 to 155) |
| timed | 130 (116 to 149) | 130 (115 to 145) |

## Tests, and what they showed

`a_whole_disk_leads_and_otherwise_every_disk_that_answers_is_merged` tries 1,296 states of four holders. In the simulator the guards are `WholeDiskLeads` and `TermStoredFirst`, and 400 runs lose a disk in a move, by either command.
Its checks excuse nothing beside a whole disk, and now require a lost retry's surviving first try. On real processes: `so_does_declaring_the_server_lost`, `a_newcomer_leads_with_what_it_has_if_both_the_others_are_gone`,
`only_the_shards_that_a_dropped_mirror_missed_a_write_of_need_a_loss_accepted` and `a_restore_takes_no_dropped_write_beside_an_heir_that_has_only_answered_a_read`.

- I had expected only writes with no answer at all to appear. The twelfth run brought back a write whose retry had been refused. The command says that too.
- The further record shifts every seed. Seed 4000000983 then deleted a newcomer's files while the proposal that made it the mirror was on its way, and the primary's too. The shard rightly refused,
  but the simulated operator wrote off only one of the two. It now writes off both.
- `random_moves_lose_a_last_copy_if_nobody_keeps_it` [had passed by one seed](465-a-half-open-connection-stalled-a-drain.md) in 3,000, and now found none. It stages its fault at 60 points of a move instead, as `a_move_loses_a_last_copy_if_nobody_keeps_it`.
