# The tests that changed for 0.7.0

A fault test may be replaced only by one as strict. These verdicts come from an independent reading of each diff from a05a1e4f to 8a847f6a.
Nothing was run for it. No test or case was dropped without an heir, and no seed changed. Of the cases that only moved to `fixed.txt`, a sample was read.

## Weaker in some respect

| test | what it no longer shows | why, and what stands in for it |
|---|---|---|
| `pg_asynchronous_commits_leave_late.py` (830) | That ten rounds in a row hold. A late round is dropped, however late, if a flush beside it took 80 ms. The text says 0.1 s, but the probe times its own sleep too. Twenty rounds may be dropped. | The test was wrong to blame a stalled disk, but the excuse is wider than the stall. A steady delay still fails. |
| `a_flatten_does_not_count_on_a_write_that_a_failover_may_undo` | That the wait for a block's write is needed. Its guard now also switches off the wait for the seal, and any failure of `Progress` counts. | With the guard on it is as before. The new verdict fits the seal. |
| `one_that_is_killed_bars_everyone_through_a_restart…` | That the node which lived through the rollback reads right. A new node reads. | Its handle ends by design, but the node could open another. |
| The simulator's snapshots and rollbacks, and two tests of `history::snapshots` | Version 7's orders under faults. They are still taken until the finalize. | Two tests of the map's rules give some of them, with no faults. |
| `a_round_that_stopped_in_its_shrink…` | A replica that 0.6.0 left smaller than its moment. | 0.7.0 cannot make that state, but an upgrade can inherit it. The heir shrinks beside a dead server, and 2402's cases kill the round. |
| `a_salvage_opens_it_without_a_block_that_is_lost_for_good` | That a promotion stays closed over a lost block until `--salvage`. | The promise changed: a proven loss opens, exits 1 and keeps its moment. An absent holder still stops it. |
| `stale_site_overwrites_a_newer_volume.py` (3504), unchanged | That the count of promotions refuses the stale site. It lacks `--yes`, so the new question alone would pass it. | A test of the map's rules shows the count. |
| The cases of 2404, 2409 and 2603 | Anything in CI, as they are in `slow.txt`. | That of 2404 and two of 2409's three had not been seen to hold. |

## As strict

- **`--shared`, `--yes` and `--accept-data-loss` in set-ups** give what the old default gave. Neither `chaos` nor `promise-check` runs a gateway with the new default.
- **Handles are opened again after a rollback** in `chaos`, `promise-check` and case 2313, on the same node. `snapshots::handles` and `setbacks` demand that the old ones fail.
- **`delete_under_a_write`** waits 5 ms, so that its write arrives before the settle. That is a race of the set-up, and every assertion stays.
- **The simulator** judges `HolderAway` as it did `Corrupt`. Its rollback and `hands_back_late` keep their faults.
- **`small_accounts`** has padding, so that its commit still stores no journal. **Case 3013** follows the manual.
- **`an_order_is_stale_only_if…`** takes another order for its sample, and a new test has the old one.
- **The tests of stored revocations** remove `revoked.txt`, or they would pass by that alone.
- **The records of formats 5 to 7** change only in a field that is never stored.
- **Stricter:** the undo over a write of zeros, an increment's damaged base, and 420 seeds that begin in version 7.

## What the last review had left

| weaker since 5f34b55b | now |
|---|---|
| `recover_believes_a_cleared_disk.py flip` | Mended. It judges with no undo, and the restore is refused. |
| The simulator's excuse for `Corrupt` | Mended. It ends once a caller has seen a later version, and checks the offer. |
| `hands_back_late` | Mended by `so_it_is_if_the_coordinators_hear_of_the_hand_back_late`. |
| Four set-ups of `majority.rs` | Mended. They run with and without the wait. |
| `postgres::space` | Mended for the drop. Three tests already filled a volume with cells. |
| `accepting_the_loss_of_an_old_or_empty_disk…` | Mended. Each block reads right or fails before `recover`. |
| `coordinators_collapse_on_full_links.py` | **Not mended.** `flat` is in no list, and `calls` is unchanged. |
| `memory_under_a_crowd.py starved` | **Not mended.** It ignores failed calls. |
| `nor_is_one_copied_that_the_mirror_never_had` | Mended by `nor_one_that_is_left_in_the_place_of_a_lost_write`. |
| `a_copy_beside_a_rotten_one…` | Mended by `rot_that_is_not_where_the_heads_go_stops_no_start`. |
| `expect_it_to_wait` in `history::pauses` | Mended. Nobody is awaited, and still nothing is served. |

| could fail by chance | now |
|---|---|
| `memory_under_a_crowd.py starved` | The server takes less memory. The overrun was not seen again, so its cause is only likely. |
| Case 830 | Mended, but see above. |
| `an_idle_server…does_not_poll` | Mended. It waits for the work of its start. |
| `a_note_does_not_wait_for_the_flush_before` | It has its own cores. The limit stays. |
| `let_disks_note_their_commits`, and the sleep in `chaos::refusals` | **Not mended.** New tests use it too. |
| `chaos::{cut_off, lone, refusals, scrub, stranded}` | Mended. They have their own cores. |
| Two limits in `history::leases` | **Not mended.** |
| `a_restore_takes_the_blocks_that_only_a_third_holder_has` | Mended. Only its set-up is repeated. |
| `lossy_server.py`, `gatherer_is_lost.py`, `far_writer_beside_idle_nodes.py` | **Not mended.** |

The test of a backup that is copied over running coordinators was wrong, and now waits until every log has changed.

## New tests

None of those that were read asserts nothing. These may fail by chance, as a failed set-up fails a fixed case:

- **The limit of 240 s.** 3012's `first` has passed it twice on crowded cores, and 2509 and 4022 came near.
- **A command must be met at its work.** 2302 polls without stopping it, 3510 and 3403 go by sleeps, 2501 and 4024 race a checkpoint, and `snapshots::woken` relies on a sleep of 1 ms on shared cores.
- **2401** promotes without `--yes` beside a `replicate` that is cut off or frozen, so it may meet the question whether that still runs.

`writers_that_try_again_through_a_rollback…` hangs, where it should fail, if its rollback fails.

## A second reading

This independent reading covers 8a847f6a to a5ccbc3a. Nothing was run for it. No test was dropped, no seed or limit changed, and no unit test inside a source file changed.

| weaker | what it no longer shows | why, and what stands in for it |
|---|---|---|
| The cases of 2509, 3304 and 3012 | Anything in CI, as they moved to `slow.txt`. | They are slow, not wrong. 3012's `first` is not known to have held, and 3304 was the last case of its fix in CI. |
| `a_salvage_calls_a_block_lost_only_once…` | That no image marks an absent holder's block as lost, which was 3511. | It was wrong to demand no image (4065), and a plain export is still refused. But it checks only the message: the image and `lost_blocks` call the block lost again. |
| `the_orders_of_version_7_outlast_the_finalize…` | That an older command cannot begin a snapshot, which kept 2303 away. | That refusal was 4064. `older_tools::tests` show that its `Delete` is refused, but only a slow case shows that the coordinator asks them. |

**As strict:**

- **`merges::nor_does_one_that_is_interrupted…`** was wrong. In timing 110 the cluster counted as healthy at the instant of the reset. The mirror was put out 3 ms later, and had been linked again for 2 ms at the crash. So the crash took the only copy in sync, and the write rightly failed. The new wait is bounded, and follows the first checks. All 120 timings, faults and assertions stay.
- **`two_sites.fill`** writes the same blocks, 64 at a time, and any error still fails it. It is set-up, and no verdict needs its pace.
- **`write_and_leave`** hangs up as it meant to, and every assertion stays.
- **`a_journal_that_it_cannot_make_out…`** demands the same I/O error, with the new cause for a bad record.
- **Stricter:** `segments_that_were_due…`, which had demanded 4105. It now demands that the segment stays due until its copy can be compared.

| of the first reading | now |
|---|---|
| Case 830 | Mended. All ten rounds count, less only their overlap with a flush of over 0.1 s. |
| `one_that_is_killed_bars_everyone…` | Mended. The node that lived through it reads. |
| Case 3504 | Mended. It has `--yes`. |
| Case 2401 | Mended. It has `--yes`. |
| `writers_that_try_again…` | Mended. It fails, and does not hang. |
| `snapshots::woken` | It has its own cores. The sleep stays. |
| Version 7's orders under faults | **Not mended.** Three new tests have them, with no faults. |
| The flatten's guard, the replica that 0.6.0 left small, the salvage of a promotion, the cases of 2404, 2409 and 2603, and all else that is marked as not mended | **Unchanged.** |

The fixes of 4082 and 4083 have new tests only in `slow.txt`. No simulated node counts as an older library, so the simulator never reaches 4082's refusal.

The changes to `merges.rs` and to `delete_under_a_write` were later taken back, with [the message that had called for them](bugs/2409-a-resync-sent-every-volume-for-each-shard.md).

## After CI had failed on a slow host

A reader who wrote none of these judged them by reading. Another read the mends that followed. Each is stricter than its first form, but those of 1271, the crowd and the six cores stay weaker than the originals.

| change | verdict | then |
|---|---|---|
| The far writer (1271) counts the servers' windows, and no longer compares two rates | Weaker: a wide window hid a narrow one, and the rate had no floor | Each window counts by itself. The ratio of rates is in `slow.txt`. It was not run with the fix undone, but the windows begin at 5 to 16 blocks together, and it demands 16 of each |
| The engine's free (1003) has its 5 s from the discard on | As strict. It had also ignored the first of its two loops | Both count. It was not run with the fix undone |
| 926, 1003 and one case of 1211 use tmpfs | As strict | |
| The open bugs' scripts share cores | The same assertions, but more may show nothing | |
| `chaos --mixed` gets six cores | **Weaker:** the same limit on a wait, with more CPU | The plain run keeps four. The failure on two cores has no expected failure |
| `all_servers_restart_under_a_crowd.py` is an expected failure | **Weaker** | CI demands again that no answer is wrong and no process dies. It still does not demand that no call fails |
| `mirrors_that_lost_different_pages…` cleared a suspect disk | Weaker | Strict again, with the fix of 4120 |

Case 4103's set-up answers `rebuild`'s new question, the test of a cluster's default lanes expects the new numbers, and `a_lost_block_that_has_moved…` expects 3511's words for a block whose holder is down. The last is as strict by its reader, and nobody else read the other two.

## The last changes, from fced1ec4 to 70d4b626

Another independent reading, with the runs that are named. No PostgreSQL with the old bugs was at hand, so its verdicts come from reading.

| weaker | what it no longer shows |
|---|---|
| `timelines::a_standby_that_has_not_gone_back…` | That a standby of an undone history avoids the rollback's timeline. It now demands that both take 2, as that fix was undone. No case is expected to fail for this form of 4106. |
| `pg_new_timelines_segment_changes_under_replay.py delete` | A deletion before the agent has stored the file. The agent then ends, so the set-up avoids a real failure that no case shows. One try to stage it failed. |
| Set-ups that wait for a detach or a rollback after a crash | That the holder is ousted after 3 s of silence. They allowed 10 or 20 s, and now a minute. That was never their verdict. |
| The records of formats | A change of bytes inside `serialize_shared`, as its attribute and `Arc` are passed over. |

The fix of 4333 has cases only in `slow.txt`, and no test of the map's rules, so CI would not miss it.

**A minute in place of seconds.** None of these bugs heals in that time. A new bug that only delays by less than a minute would pass, as it would where `pg_ctl` has lost its `-t15`.

| scripts, without `pg_` | why the bug lasts |
|---|---|
| `crash_after_promotion_archives…`, `crash_in_the_first_start…`, `import_after_a_rollback…` | The archive refuses that name at every try, and the file is not one that later ones may pass. |
| `host_lost_in_promotion_spoils…`, `promotion_in_an_outage…`, `read_only_parent…`, `mounted_temporary_directory…`, `standby_is_refused_without_a_header`, `standby_lost_at_a_new_timeline_never_starts`, `standby_stays_down…` | PostgreSQL has ended, and nothing starts it during the wait. |
| `start_deletes_wal…`, `standby_shows_a_new_timelines…`, `new_timelines_segment…` | No primary or archive is left to bring the WAL. |
| `standby_is_refused_at_a_gap`, `standbys_stray_history…` | Each retry meets the same gap or history. |
| `slot_stays_broken…` | Only a restart mended it. |
| `standby_of_a_restored_instance…` | It has promoted itself. |
| The others | The wait is in the set-up, or comes before a verdict of its own. |

**As strict.**

- `pg_prepared_before_a_switch…` is stricter, as any error in its log now fails it.
- `pg_drop_table…` holds its backend with 1,999 of 2,000 tables left, and the checkpoint ends meanwhile. `pg_skeleton_passes…` only shares that code.
- The two cases of 4242 roll their standbys back, as only those still pass numbers. `pg_stand_in_history…` still reaches timeline 3, but does not demand it.
- `Instance::comes_up` and the tests with cores of their own or a later start keep their limits. A recovery no longer has connections beside it.

**On tmpfs.** 18 of 18 runs still fail on 0.6.0 by their own verdicts, once each: 2302, 2303, 2309, 2310, 2313, 2401 `freeze`, both of 2402, 2403, 2406, both of 2411, 2601, 2604, 3106, 3403, 3509 and 3510.
They were chosen for their kills, pauses and races. Those of 2401 to 2406 and 2604 ran as first written, which differs by one `--yes`. Cases below 2101 were not tried against their releases.

## With the fixes at the limits

Readers who wrote none of these judged them from the diffs. The fixes of 2203, 2314, 2701, 3204, 3512, 4002, 4020 and 4021 changed no test.

| change | verdict | then |
|---|---|---|
| The index's tests moved to a file of their own | As strict | |
| The simulator's `note_cut` accepts a marker that is still owed | Slightly weaker, in the seeds that never owe one | It asserts the marker there again |
| A quarter of the seeds order one marker at a time | As strict. No simulation reaches the store's new `namesakes.rs` | |
| `no_page_of_a_clones_blocks…` adds a clone of a clone | Stricter on cursors. It no longer compares each row's version | |
| `one_node_that_finds_no_way…` closes the relay's gate, and not the server's | As strict on what it is for, and it now asserts the complaint. Its old form demanded 2202 | |

The scripts of most of these bugs are in `slow.txt`, as their margins are small, and CI has their simulated or counting tests. Three went there after a loop on crowded cores:
2306 had failovers in 2 runs of 20, and 4400's set-up missed its race in 1, which 4046 shares. Those two have no test in CI.

## The simulator's tests beside 4000 and 4300

A reader who wrote none of the five changes judged them, and ran them.

**`a_disk_with_long_waits…` was wrong, and its first replacement was weaker.** It held one random run to 5 s. The fix of 4000 did not slow the product. These are 200 seeds of one build, in simulated seconds:

| | `ResetNeedsAnswer` | mean | deviation | slowest | runs of 5 s or more |
|---|---|---|---|---|---|
| reread | on | 2.70 | 0.89 | 5.20 | 1 |
| reread | off | 2.67 | 0.90 | 5.17 | 3 |
| refill | on | 3.45 | 0.86 | 5.83 | 8 |
| refill | off | 3.54 | 0.88 | 6.03 | 12 |

So about one seed in 20 failed it either way. The mean of six under 4.5 s catches a general slowdown sooner, but let one run take over 10 s, which is the pace of the floor.
The reader added that five runs of the six keep the old 5 s, and that none takes 6.5 s. One run may thus still be slower than the old limit. Nobody else has read that addition.

| change | verdict |
|---|---|
| `a_newcomer_joins_with_every_write…` | As strict with the guard on: the same 30 timings. Without it, some timing must still lose a write, though no longer the first that fails. |
| `a_resync_that_cannot_read_a_block_spares…` | As strict with the guard on: the same condition in the same 30 s. Without it, a write that never reaches both disks now counts as the loss, which shows a little less than a failed read did. |
| `only_one_process_of_a_server_proposes` | Stricter. Both loads pass with all guards, and the reads now also pass without `ResetNeedsAnswer`. |
| `a_former_holder_keeps_the_copies_that_alone…` | Stricter. It passes with all guards and without `AbsentHolderFreesNoCopy`, and loses a block without both. |

815's script held an order back by keeping the followers from dialling the leader. Since 2201's fix the leader then hands over, and the order rightly passes while the server is still frozen, so the set-up failed in a full run.
It now also keeps the leader from dialling them. The cut and the verdict are the same.
