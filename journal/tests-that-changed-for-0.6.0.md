# The tests that changed for 0.6.0

A fault test may be replaced only by one as strict. These verdicts come from an independent review of each diff since 5f34b55b.
The names of all tests were compared too. Only the one that was mended was run for this.

## Weaker in some respect

| test | what it no longer shows | why, and what stands in for it |
|---|---|---|
| `recover_believes_a_cleared_disk.py flip` | That a restore is refused, or costs no block. It now runs `recover --undo` before its verdict. | No read tells that disk from rot (1096). So the promise changed: older bytes are served until the operator undoes the restore. |
| `a_hot_row_starves_nobody` | A wait under 20 ms on the default disks. Those runs now have 30 ms. | Two stalls of the model's disks alone passed 20 ms (1301). A new run has steady disks and 12 ms, which lets fewer commits overtake a write than before. Together they are as strict on starving. |
| `coordinators_collapse_on_full_links.py`, which is new | That no leader is elected. That form elected one in 2 of 13 runs, and is now an expected failure. | The fixed form, `calls`, allows an orderly hand-over, and the README lists it. It subtracts the hand-overs that are logged, so one that elects nobody could hide a lost lead. |
| Simulator: `is_alone` in `check/good_copies.rs` | That a lone copy of format 1 comes back if only the other disk's note vouches for it. | The product no longer trusts that note (115). The excuse is no wider than its rule. |
| `the_writes_that_the_mirror_missed_await_recover…` | That four of its eight blocks are served with no `recover`. | The same rule. All eight must still read right afterwards. |
| Simulator: `Corrupt` is excused for an undecided block, and three tests of merges expect it | That a merge serves the newest version. | That was bug 127. `check/dropped.rs` demands that some disk had the block in doubt. The excuse lasts for the rest of the run, even once the block is written again, and only `merges.rs` checks that the last write is on offer. |
| Simulator: four set-ups of `majority.rs` | Those scenarios with the coordinators' wait on, which is the default. | The wait would hide what they test. Two new tests have it on, though with no nominee. |
| `a_slow_reader_goes_on…` | A backlog of 30 MB. It has 6. | A lane's limit fell to 8 MiB (1203). Times and assertions are the same. |
| The mixed load and the staged tests of `tests/chaos` | Shards with many busy blocks. The same 128 stripes now lie in 320 shards, not 32. | It is what `init` gives. One run of damage keeps 32, and `chaos`'s first load keeps its own. |
| `accepting_the_loss_of_an_old_or_empty_disk_keeps_the_partners_better_copy` | That any block is served with no `recover`. It would have passed had the merge lost them all. | A killed server's last 0.1 s of writes are in doubt (127). **Mended:** `that_copy_needs_no_recover…` has the old assertion, for a partner that rested before its kill. |

Four more changed after this reading, and were not a part of it. `an_outdated_mirror_serves_only_once…`, `a_frozen_server_that_was_declared_lost…` and `a_volume_gains_zeros…` killed a server
just after its last write, and expected that write after an accepted loss. It now needs `recover` (127), so they rest first, and keep every assertion. So do the set-ups of `tools::answers` and `chaos::cut_off`, four of whose tests failed when they ran quickly. A test of `top` ends its lost block by a write, as a discard is refused (1018).

## As strict

- **`tests/promises`, now `chaos --mixed`.** The judge, the 5 s limits, the excuses, the 5.5 s holds, the kinds and their order were compared one by one. An old disk now counts as two faults, which is stricter.
- **`tests/cases`.** The converted scripts keep their sizes, sleeps, time limits and verdicts. Each line that left `open.txt` is in `fixed.txt`, or lost its `should_panic`. The remainders of 115 and 1050 have narrower expected failures.
- **`a_write_that_took_the_place_of_a_resyncs_copy…`** had its lost notes cut short for a while. It is as it was again.
- **Tests that switch a second guard off** (three of spoiled writes, `replaced_processes_witness_nothing`, `no_server_goes_on_alone…`) also pass with every guard on.
- **`a_pair_that_writes_gets_a_witness_in_its_reach`** asserted bug 1204. Its heir has the same cut, and demands both the floors and the same leader.
- **The tests of NBD's notes, of cold starts and of salvaged images** expect a refusal where they had a wrong answer, and then make their old checks.
- **Deleted with their mechanisms:** two tests of kept spare places, and three of shared budgets. The others that are gone were renamed, or are part of a stricter one.
- **The simulator's models.** `Migrate` stops a server first. An emptied disk waits for `declare-lost` after a cold start. Curing a coordinator's slow disk ends its flush under way, which is a little kinder. No regression seed was removed.
- **`.config/nextest.toml`** changes no limit and adds no retry. Scripts that time nothing now share cores, so one that checks that nothing bad happens during a sleep sees less work in it.

## Stricter

The simulator's audit has lost two excuses, and `check_lost_commits` is new. An idle server must be quiet in its first second. A migration may lose no misread block, where it could lose one.
`the_tools_refuse_a_revoked_server` has its removed assertion back.

## A second reading

It covers what changed after the first, from 5f34b55b up to the window of notes. It was independent of these changes, and judged them by their diffs.

| test | verdict |
|---|---|
| The store's tests of damage and power cuts | **Weaker, and mended.** All but two had moved to format 5, though a store writes format 4 until `upgrade finalize`. `before_finalize` runs 13 of them on that again, and they hold. |
| Seed 9000004537, unbatched | **Weaker.** It became an expected failure, and the test was right: see [1430](bugs/1430-two-relays-in-a-row.md). |
| The rests of `let_disks_note_their_commits` | Narrower, and rightly: the old tests demanded what 127 forbids. A kill with no rest is still tested, with `recover`. The rest is a sleep of 3 s and no condition, so a starved host can fail these tests, but cannot pass them wrongly. |
| The test of `top` | As strict. It needs the lost block gone, by whichever means. |
| 1203's script among the open bugs | Weaker in that the bound was not demanded. Its starved form now demands that. The plain form also demands that no call fails, and is still among the open bugs. |
| 1204's `calls` | As strict as before for direct notes, and excuses only the leader that a hand-over names. The form that allows no election must hold again, with gatherers. `flat` is in no list, so nothing runs it. |
| `only_copies.rs` excuses `Corrupt` around three reads | As strict. Each of those reads is then judged as a loss. |
| `lone_disk_begins_to_spoil_writes.py`, `witness/tests.rs`, the simulator's disk, `security::memory` | As strict. The first would also pass if no write were acknowledged, as it always would. |
| The simulator's checks after 1450, 1431 and seed 20548 | The old checks were wrong, as their entries argue, and each excuse is as narrow as its cause. No limit changed. |
| A write is applied once for each id, not once in a shard | Only in runs with snapshots. Others keep the old check. |
| `damage/replaced.rs` waits two heartbeats | Needed to reach its state. The quicker takeover is `the_writes_under_way_when_a_partner_dies_are_mended_from_memory`. |
| Scenarios of a passed lease or note | Each still runs in version 6, and three also in 7. `hands_back_late` runs only in 6, so `MirrorAheadStopsLoans` has no such scenario in 7. |
| `bench`'s slowed flushes | It no longer shows that a write waits for the witness's flush. `an_answer_outlasts_a_power_cut` and the tests of `CommitIsWitnessed` do. |
| `history::files` repeats a removal, and the formats' record leaves out `ServerEntry` | As strict. The first is set-up, and the second is part of the cluster file. |

## A third reading

It covers the tests that the second review added, and what came later. It was independent of these, and judged them by their diffs too.

| test | verdict |
|---|---|
| A restarted coordinator gives a lone leader no majority, and calls wait without one | As strict. Both asserted bug 410. They now set the log back or remove the segment, and keep their assertions. |
| An idle node hears of a floor | As strict for older libraries. The simulator has version 7's promise. |
| The store leaves no space behind | Its bounds stay for format 4. Format 5 may take twice the journal's pages, which is [padding's real price](short-heads.md#what-padding-costs). |
| The simulator after [1410](bugs/1410-a-commit-was-judged-after-a-later-fault.md) and 1461, and a write that is applied once in a shard | As strict. The same condition is judged sooner, a twin now has its original's course, and the old check is back outside snapshots. |

This reading did not cover the promise check's new episodes, or [the coordinators' simulated kill](#checkers-that-nobody-had-read).

`a_restore_takes_the_blocks_that_only_a_third_holder_has` later got the rest of `let_disks_note_their_commits` too. It had killed the servers just after its last writes, and 127's rule then left those to `recover`. It is narrower as the other rests are, and keeps its assertions.

## A fourth reading

This review was independent too.

| test | verdict |
|---|---|
| `sqlite/commits.rs`, `sqlite/read_only.rs`, `postgres/lost_hosts.rs` | As strict. Their set-ups became functions that new tests share, and each old test passes its old arguments. |
| `sqlite/transfers.rs`, `history/upgrades.rs`, `stored_data.rs` | They only gained tests. |
| `damage/upgrade.rs` | As strict. One function has a new name. |
| The new `#[ignore]`s in `sqlite/redo.rs` and `postgres/snapshots.rs` | They need other programs, and the full run has them. Those of `snapshots/timings.rs` are measurements. |

## With clones, backups, roles and the early verdicts

Each review was independent of what it read.

| test | verdict |
|---|---|
| The tests of an export that a write overtakes | As strict. They use a read-only credential, which takes no snapshot. |
| `postgres/space.rs` | **Weaker.** `DROP DATABASE` must free the database's size, and no longer 1 MiB a fork. The two tests of a full volume run only without cells. |
| `pg_truncate_fails_on_a_full_volume.py` | The same assertions, with more ballast. |
| Two of the simulator's `bad_links` | As strict. Their proof of `LatePartnerFails` runs without the new rule, which catches the same fault. |
| The audit's mirrors that differ | **Weaker, and rightly.** The same difference in two scans 4 s apart was a finding, which was [bug 1560](bugs/1560-an-audit-met-a-marker-twice.md). It now takes a third, 4 s after the second. An audit scans until nothing is open, so it still finds every lasting difference. |
| The choice of pages in `a_restore_takes_the_blocks_that_only_a_third_holder_has` | As strict. It looks for pages that meet the old set-up's assertion, makes that assertion again, and demands the same blocks. |
| The simulator's checks of durability and history | They pass over a clone's inherited version, and over no other. |
| `snapshots/timings.rs` | **Looser:** it takes a read-ahead for a flash read. It is a measurement. |
| 830's case | It had moved to tmpfs, which was weaker, and is back on a disk. |
| The tests of 416, 1079 and 1093 | Stricter. |

## With PostgreSQL's reserve

`postgres/space.rs` runs its two tests of a full volume with cells again. `large_slrus_are_stored_once…` and `a_start_leaves_kept_wal…` now first write the four chunks of WAL that [the reserve](bugs/1660-a-table-that-filled-the-disks.md) holds back,
and keep their bounds. Other tests now write up to eight more chunks before one is used again, so fewer of them get that far.

## The last reading

It was independent, and covers every change to a test or a checker since 701cbfb8, but for the promise check's new episodes. The mends were made by the same reader.

| test | verdict |
|---|---|
| Simulator: `OutcomeUnknown` is excused for a deleted clone | **Weaker, and mended.** A node that gave that for every such write would have passed. `a_first_try_at_a_deleted_clone_is_still_known_to_have_failed` now demands the refusal. |
| Simulator: `has_all_seen` passes over deleted volumes | **Wider than its cause, and mended.** A disk that lacked only a deleted plain volume's writes could go on with no operator. It now passes over deleted clones alone. |
| Simulator: a snapshot may lose a block whose good copies were all on servers that had been given up | **Wider than its cause, and mended.** The excuse lasted for the rest of the run. It now ends once the pair has good copies again. Like the one for failed reads, it still covers that block's number in every snapshot. |
| Simulator: the last flatten is tried twice | As strict. It gets one more try, only beside a missing mirror and after health has returned, and must then succeed. |
| Simulator: a hint opens its clone first | As strict. The library can give no other hint. |
| `fill_reserve` in two tests of PostgreSQL | As strict on reuse and on freeing, whose bounds are the same. They no longer bound the first 64 MiB of old WAL, which is the reserve. |
| `postgres/space.rs`, `stored_data.rs`, `guest/encrypted_disk.py` | Stricter. The old tests keep their assertions, in functions that new ones share. |
| The cases of [1046](bugs/1046-a-kept-copy-holds-shrinks-up.md) and [1087](bugs/1087-a-server-that-took-the-backup.md) | **Weaker.** They demanded a grow, and service, with no operator, and were expected failures. Both waits remain, as ending them would risk old blocks. The cases now demand that the printed advice ends them, and then every block. 1046's advice at first failed if a snapshot had the lost block, which is now a third form. |
| The judge's `Court` in `health/tests.rs` | As strict, with the same assertions. Each of its reports now answers a judgement of that very instant, so only two scenarios of the simulator meet 1670's rule. |
| Simulator: reports are spaced, and can wait out a cut | Stricter. The spacing is the product's own. |
| 815's case, beside its first form `apart` | Stricter. It has the same sizes and sleeps, also cuts the followers' tunnels, and demands the refusal and that the order was held back. |
| Promise check: V10's episodes wait until every server leads a shard | As strict. The limits are the same, and that share is a new demand. The old form laid a hand-over's end of hits to the coordinator. |
| Promise check: rollbacks are killed sooner | Stricter. Two in three now have a time limit, where half had. |
| The simulator's gatherers | They are as they were, since 1720's fix was taken back. |
| Promise check: `may_shrink` | As strict. It spares a conditional write's version only in the blocks that a shrink has cut off, as it did in the elastic volume, and only the new episodes' volumes have such. |
| Promise check: each episode once | As strict. Only an episode that was skipped or never begun is offered again, and every round's failures count. |

### Checkers that nobody had read

| checker | verdict |
|---|---|
| `chaos --mixed`: snapshots and clones | **One gap, mended.** A snapshot had to have the writes from before it, and could have any from after. It now has both bounds. A run also passes if every flatten is refused for a missing mirror, or every list of changes for a loss. `tests/snapshots` demands both. |
| `chaos --mixed copies` | Sound. A wrong image gets no second try. A failed command or read is tried again for 120 s, so it does not show a needless failure that passes. |
| The coordinators' simulated kill | Sound. It drops unsynced writes as a power cut does, and keeps the watermarks, which is the worse case for them. It lacks a start that reads an unsynced record and then loses power. A real start replaces its log before it adds to it. |
| The promise check's `power_cut` | Sound for files' contents. Its file system takes a rename, a new file or a new length for durable at once, so it cannot find a missing sync of a directory. A sync there also covers the writes that arrive during it. Its count of unsynced writes is printed, and not demanded. |

### Split rot waits for the mirrors

`promises_hold_through_damage` once had calls of 14 s in `split-in-absence`, with no wrong answer. A server was put out just as the rot was made, probably for the rig's own pause.
Its partner was killed 0.6 s later, while 14 shards had no other copy in sync. That is two faults, and P6 promises nothing for them. The three kinds of split rot now wait until every shard has both mirrors.

An independent reading found the test wrong, and the new one as strict in every limit and check. It is weaker in that a fault no longer meets such a resync by chance, and that repairs go on during the wait.
A verdict that comes just after the wait could still fail it. Six runs of the three kinds passed, but none was made to have that long pause.
