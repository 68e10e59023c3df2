# Promise check 10

The code of 0.4.0, dcf9df55, was checked independently: 1,200 s on a debug build, and as long on a release build.
**None of 40,441,059 calls shows a wrong answer, a lost write or a second copy.** Of the rig's 76 promises, 69 held.
**Seven were broken, all about waits or recovery,** in 6 of 138 rounds: P6, U3, V4, V5, V10, V12 and V14. None is fixed.

## The last runs

| seed | build | rounds | episodes | calls | broken | never played |
|---|---|--:|--:|--:|---|---|
| 512 | debug | 68 | 525 | 18,144,063 | P6, U3, V4, V12, V14 | none |
| 513 | release | 70 | 579 | 22,296,996 | V5, V10, V12 | `failing_disk` and `full_disk`, which need a debug build |

Each ran five rounds at a time on ten cores of its own, which those kept about 90% busy. Other work was not wholly absent: a search of the simulator ended
in the first four minutes of 512, other cases used two cores of 513 for six minutes, and the upgrades below took two minutes. Of the flagged rounds only 512024 ran in that time, on other cores than those cases.
The runs that sought causes used the cores of 512 during the last minutes of 513, which include 513062.

**Upgrades.** Clusters of 0.2.0, 317d1f6 and 0.3.0 were taken to the release build by the changelog's steps. Each then lost a server, grew to five coordinators, and was restarted and killed.
At all five comparisons both images were the same byte for byte, and an SQLite database was whole. Both audits were clean, and the old programs were refused with their cause.

## What broke

Five of the 26 rounds with 1,024 shards were flagged, one of the 66 with `init`'s 256 or 320, and none of the 46 with 32.

| seed | promises | shards | what happened |
|---|---|--:|---|
| 512052 | V14 | 1,024 | One of two servers, a relay, was killed. The other, with one lane, led every shard within a second and renewed leases, but answered almost no call. Once its partner was back it lost its leases too. **Calls of uncut nodes waited up to 19.7 s.** |
| 512048 | U3, V4 | 1,024 | **With no fault,** two servers with one and two lanes lagged by over 500 ms and put each other out. After 60 s no shard had a second copy. An update took 7.4 s. |
| 512024 | P6 | 1,024 | Eight seconds after a cut had healed, a server with one lane fell behind during the resync, and was put out. An update took 5.6 s. |
| 513049 | V5 | 1,024 | The rig found no store thread to freeze, and froze the one named `onecopy`. Connected nodes were served, so nothing failed over. New ones waited until the thaw, for up to 6.2 s. |
| 513062 | V10, V12 | 1,024 | Almost a second after a coordinator's delay had ended, a server with one lane fell silent and was put out. Writes took up to 2.0 s, and hits stopped. Its log gives no cause. |
| 512044 | V12 | 320 | Two writes took 0.52 and 0.72 s beside a distant leader, where the limit is 0.5 s. The median call rose from 15 to 40 ms, far less than that leader's 200 ms, so the busy cores are the likelier cause. |

**The first three seem to have one cause: a lane's work grows with its shards.** Many events ask for a review, which visits every active shard.
Staged again with the settings of 512052, reviews headed the survivor's profile:

| cores for the round | longest wait of an uncut node | share of the server's samples in `Primary::review`, `check_for_loss` and one B-tree search |
|--:|---|--:|
| 4 | 2.9 s | not read |
| 2 | 3.3 s | 30% |
| 2, with a weekly scrub for one every 3 s | 2.7 s | not read |
| 1, with either scrub | no verdict, as both rounds were stopped at 75 s | 49% |

So the scrub adds little, and the share rises as the lane gets less CPU. None of these repeated the 19.7 s, so the link to it is inferred.
Alone on five cores, the settings of 512048 gave a longest wait of 0.7 s in eight calm episodes, and those of 512024 gave 1.3 s in five cuts. These runs seek the cause, and change no verdict.
A likely fix is to review only the shard that an event concerns.

**No issue that was listed before this check covers these.** 473 is of a lane that gets no CPU at all, and may explain 513062. 348 is of a thread that is stopped under a lock, and in 513049 the lanes ran.

## Earlier runs

These shared their cores with compilers and tests, at a load of 60 to 340. All are of a debug build of d0256b7b, but the last two rows, of dcf9df55. None shows a loss or a wrong answer.

| seeds | episodes | flagged |
|---|---|---|
| 500001, 500009 | every disk set back, with `init`'s shards and with 32 | nothing |
| 500002, 500003 | relays, cut nodes and idle shards; restarts and hand-overs | nothing |
| 407002, 500006 | the hand-backs that [had failed](bugs/v4-a-shard-that-never-went-back.md) | nothing |
| 500004 | calls that time out | M10, as a timeout of exactly the threshold, then 50 ms, is not counted. The manual now says so. |
| 500005 | the same, judging only longer timeouts | nothing |
| 500007 | none but the first, calm one, with 1,024 shards on two servers | U3 (14.1 s) and V4, just as 512048. Run again alone, for a profile: 1.3 s. |
| 501, 150 s | 27 of all kinds | P6 (6.1 s), with 1,024 shards: after one server's cut, others lagged and were put out |
| 500008 | fuzzy exports | nothing |
| 500010 | a control: an export with a changed byte, judged from too late a start | B2 and R1, as they should be |
| 510 | stopped within seconds, to change the rig | no verdict |
| 500011 to 500013 | calls of 510 ms that time out | nothing |

## What changed in the checker

- **M10.** One more node is delayed until its calls of 510 ms time out. `status` must then not be healthy, and must say why.
- **B2.** A volume is exported under writes while a server fails. Each block is compared whole, and with the newest version that a caller had seen at the start.
- **S9** now plays with any number of shards. An import first writes 20 stripes for each shard, which misses one of 1,024 once in 500,000 times, and then raises a false alarm. That is as strict as before.
- A round's seed picks its first fault in turn, so a long run plays every episode.
- **A wrong guess.** The load's hasty calls kept `status` degraded, so b396c88b let an episode end in spite of that. But the fault was the product's: one impatient caller should not degrade a cluster.
  Now only calls that were allowed over 500 ms count, and c003a417 restored the strict wait before the last runs.

**Not played:** resting links, which need over 256 lanes; rolling upgrades; placement by space; and [separate machines](../docs/scale.md).

## Verdicts

Counts are of 512 and 513 together. "Held" speaks only for these records, and the [known issues](../README.md#known-issues) still stand.
The first V2, that shards serve with every coordinator down, is **withdrawn**. The row has what replaced it.

| id | promise | verdict | rests on |
|---|---|---|---|
| P1 | An acknowledged write is on both disks | held | 6,004,781 acknowledged writes, 173 episodes, 1,696,384 reads in sweeps, 137 final sweeps after a kill of everything |
| P2 | A survivor writes alone, and its partner catches up before it serves | held | 337 episodes |
| P3 | Each block is linearizable | held | 27,478,344 answers, 10,823,592 reads from own cache |
| P4 | A block has one cached copy at most | held | 7,073,442 spans in which one node had the copy, 1,260 audits, 1,790,264 copies audited, 930 answers of where |
| P5 | A dropped eviction costs only a read of flash | held | 387,826 servers' declined, 39 servers' dropped_overload, 6,887,777 reads from flash |
| P6 | A failover takes 5 s at most, and fails no call | **broken** in 512024 | 201 episodes |
| F1 | A late eviction brings nothing old back | held | 1,422,223 evictions, 4,231,456 reads from storage RAM, 71,177 repeated notices |
| F2 | A read that races an eviction leaves one copy | held | 1,422,223 evictions, 1,260 audits |
| F3 | A returning primary serves nothing from its old RAM | held | 2 episode away_for_a_minute, 96 episodes |
| F4 | RAM that is warmed holds no old or second copy | held | 147,566 blocks warmed with no node, 309 audits just after a restart, 22 episodes |
| S1 | Any number of failed processes costs only time | held | 70 episodes |
| S2 | A retried write applies once | held | 6,004,781 acknowledged writes, 127,227 servers' failovers |
| S3 | A write that failed changed nothing | held | 389,297 writes that failed for certain |
| S4 | An old or empty disk catches up by itself | held | 59 episodes |
| S5 | A last disk that was set back serves nothing old | held | 22 episodes |
| S6 | A full disk fails only writes | held | 8,787 calls that failed as disk full, as their episode allows |
| S7 | Discarded and unwritten blocks are zeros | held | 4,461,439 reads of zeros, 475,563 discards |
| S8 | The promises hold with flash in front of a disk | held | 7,110,884 servers' disk_reads |
| S9 | Nothing old is served when both disks go back, though a coordinator lags | held | 13 episodes, 42 servers that knew themselves behind |
| S10 | A resync of what a server missed leaves nothing out | held | 33 episodes, 1,073,360 servers' resync_copies, 1,260,342 servers' resync_listed |
| S11 | Answers are right with 256 shards or more | held | 701 episodes |
| R1 | No answer is torn or misplaced | held | 27,478,344 answers |
| R2 | What was read ahead is fresh | held | 3,478,770 reads from read-ahead |
| R3 | What was compressed is whole and fresh | held | 105,460 servers' expansions |
| R4 | A held page does not change | held | 453,641 held pages |
| R5 | A deleted volume answers nothing | held | 58,389 calls on a deleted volume |
| R6 | `write_if` wins only at its version | held | 409,340 write_ifs, 68,307 conflicts |
| R7 | A hot block that other lanes lend is fresh, and a fault holds it for 5 s at most | held | 62,398 reads that other lanes lent, 44 episodes |
| C3 | `audit` raises no false alarm | held | 1,260 audits |
| L1 | An unknown write lands on no later one | held | 69,626 unknown writes next met by a write, 419,509 unknown writes that timed out, 4,551 unknown writes of killed nodes, 286,491 unknown writes that landed |
| L2 | What the told or a new node then reads is final | held | 166,631 unknown writes next met by a read of the told or a new node |
| L3 | So is any node's read after `settle` | held | 28,880 unknown writes next met by a read after settle, 141,113 settles |
| L4 | A failed node holds writers up for one lease | held | 19 episodes |
| O1 | A node's writes of a block keep their order | held | 1,577,430 writes started behind a write in flight |
| O2 | Its reads keep their place among them | held | 331,241 reads and writes started behind each other |
| O3 | A queued request completes once | held | 5,658,855 queued requests |
| O4 | Closing waits for writes in flight | held | 77,236 writes in flight at a close |
| U1 | No update is lost or doubled | held | 1,224,593 updates, 22,409 updates that ran again |
| U2 | A declined update is a fresh read | held | 251,538 declined updates |
| U3 | No update starves | **broken** in 512048 | 154 episodes |
| U4 | A slow function writes nothing stale | held | 3,574 updates with a slow function |
| D1 | A call ends by its deadline | held | 14,375,496 calls with short deadlines |
| D2 | One that ran out unsent has no effect | held | 229,938 writes that ran out unsent |
| D3 | A hit needs no time, and haste harms no other call | held | 9,375,094 hits with no time left |
| D4 | With whole disks, no call fails early | held | 40,441,059 calls |
| V1 | P6 holds if the leading coordinator fails or is out of reach too | held | 42 episodes |
| V2 | Without a majority calls wait, and go on within 5 s of its return | held | 145,129 calls that V2 bars, 24 episodes |
| V3 | SIGTERM hands a server's shards over | held | 16 episodes |
| V4 | The cluster settles after each fault, and no process exits | **broken** in 512048 | 1,104 episodes in all |
| V5 | A hung disk or lane fails over | **broken** in 513049 | 32 episodes, 575 lanes on another's thread as an episode began |
| V6 | Load alone causes no failover | held | 5 episodes |
| V7 | An absent server's shards are mirrored again | held | 8 episodes |
| V8 | The map outlasts one coordinator's disk | held | 13 episodes |
| V9 | P6 holds if a server's link is only bad | held | 66 episodes |
| V10 | The loss or restart of one coordinator interrupts no read | **broken** in 513062 | 55,346 hits beside a failed coordinator, 67,580 reads beside a failed coordinator, 54 episodes |
| V11 | A pair that is cut off serves nobody, and is back within 5 s of the cut's end | held | 25,537 calls that V11 bars, 24 episodes |
| V12 | One coordinator that is slow, frozen or dead holds no write up | **broken** in 512044 and 513062 | 22,867 writes beside a failed coordinator, 54 episodes |
| V13 | A node that is cut from a server is served within 5 s, and no shard moves | held | 81 cuts with a relay, 21 episodes |
| V14 | A relay's failure gives no wrong answer, and another takes over | **broken** in 512052 | 62 relays struck, 62 episodes |
| V15 | Idle shards fail over, and lose their leases, as busy ones do | held | 28 faults while idle, 29 episodes |
| G1 | A damaged copy is repaired, and never served | held | 13 episodes, 10,080 slots spoiled, 10,061 servers' repairs, 31 suspect disks cleared |
| G2 | No move or resync loses the last good copy | held | 18 episodes |
| M1 | Servers come and go under load | held | 43 episodes |
| M2 | A drained server can be erased | held | 24 drained servers erased |
| M3 | `ok-to-stop` can be trusted | held | 16 episodes |
| M4 | So can `healthy`, and no sound disk is called suspect | held | 32 episodes |
| M6 | Coordinators come and go under load | held | 39 episodes |
| M9 | A change of their set holds calls for 2 s at most | held | 39 episodes |
| M10 | `status` is not healthy while calls time out | held | 11 statuses after a timeout, 12 episodes |
| B2 | A fuzzy export's blocks are whole and fresh | held | 46,080 exported blocks, 14 exports that a fault met |
| E1 | An attachment shuts everyone else out | held | 1,384 attachments, 87,080 calls refused as attached |
| E2 | An attached engine's buffers are fresh | held | 51,019 uses of an attached engine's buffer |
| E3 | So are those that a shared engine holds | held | 84,240 uses of a shared engine's buffer |
| E4 | Changed bytes and repeated notices do no harm | held | 72,788 evictions of changed bytes, 71,177 repeated notices |
| E5 | An attachment outlasts its engine's crash | held | 87,080 calls refused as attached |
| E6 | The library never ends its host | held | 40,441,059 calls |

### Not tried by the rig

These need staged cases, and the tests below stand for them. They were chosen mostly by their names, and not run for this check. Each passed in the whole suite at 0b613036, shortly before the last commit.
Rows with no id are promises of new features.

| id | promise | tests | known exceptions |
|---|---|---|---|
| C1 | An evicted block lands in storage RAM, and leaves it when read | `where_follows_a_block_from_cache_to_cache`, `a_block_moves_from_flash_to_the_cache_to_storage_ram_and_back` |  |
| C2 | A write's placement says where the copy stays | `a_write_leaves_its_copy_where_it_was_told_and_a_pinned_page_never_changes`, `a_run_longer_than_the_cache_leaves_its_blocks_in_storage_ram` |  |
| C4 | `ram-limit` and `victim-cache off` hold | `a_volumes_limit_is_the_servers_wherever_its_blocks_lie`, `where_follows_a_block_from_cache_to_cache` |  |
| G3 | A block that is damaged everywhere fails, and is listed | `blocks_that_are_lost_on_both_disks_are_listed_and_the_rest_is_saved` |  |
| G4 | Known damage shows in `status`, `audit` and `ok-to-stop` | `a_disk_that_fails_every_read_is_no_copy_until_it_reads_again`, `damage_that_no_caller_met_is_repaired_before_the_partner_may_stop` |  |
| G5 | One bad head or journal page costs nothing | `one_bad_copy_of_the_last_commits_head_or_page_does_not_undo_it`, `a_bad_stretch_of_a_quarter_megabyte_costs_only_its_blocks` |  |
| G6 | `recover` offers only sound bytes, and undoes no write | `rotten_bytes_are_not_offered_and_only_an_administrator_gets_any`, `a_restore_undoes_no_write_that_races_with_it` |  |
| G7 | A power cut loses no acknowledged write | `a_power_cut_leaves_a_prefix_however_soon_the_next_follows` |  |
| I1 | Two histories never merge | `two_foundings_never_merge_and_neither_erases_the_other` |  |
| I2 | A server refuses a map that was set back | `a_mirror_that_never_heard_of_a_lost_volume_refuses_the_restored_map` | 166 |
| I3 | Another's store is refused | `the_store_of_another_cluster_or_server_is_refused_on_either_tier` |  |
| I4 | A running copy is refused | `a_copy_of_any_server_is_refused_and_the_map_stays_as_it_is`, `a_copy_of_a_coordinator_gets_no_vote_beside_its_original`, `the_copys_calls_fail_with_the_cause` | 162 |
| I5 | A process whose files go leaves service | `a_server_leaves_under_load_however_its_files_go_and_no_write_is_lost` |  |
| I6 | A forked child's handles fail | `a_child_is_refused_its_parents_handles_and_harms_nobody_by_freeing_them`, `a_child_is_refused_its_parents_connections_exits_quietly_and_can_open_its_own` | 347 |
| M5 | No write is given up without a flag and a yes | `an_outdated_mirror_serves_only_once_the_loss_is_accepted`, `a_server_that_returns_after_the_check_is_not_declared_lost_on_its_word` |  |
| M7 | A command spares a later volume of the same name | `a_command_that_waited_for_a_yes`, `a_shrink_that_slept` |  |
| M8 | Probes and alerts report their states | `a_process_without_coordinators_is_live_but_not_ready`, `every_panel_has_figures_and_alerts_follow_faults` |  |
| B1 | An export is of one moment, or fails | `whatever_exits_0_beside_a_writer_is_of_one_moment`, `one_that_is_cut_flipped_reordered_or_mixed_makes_no_volume` |  |
| B3 | An import is closed until it is whole | `after_any_signal_nothing_opens_it_until_it_is_imported_again` | 135 |
| B4 | `restore` always asks, and loses nothing that the disks hold | `a_restore_after_failovers_and_a_crash_under_load_keeps_every_acknowledged_write`, `a_restore_asks_though_it_can_name_no_older_disk_and_gives_what_that_holds` |  |
| X1 | Connections are authenticated and encrypted | `the_clusters_id_and_its_public_certificate_let_nobody_in`, `one_end_is_enough_to_keep_blocks_off_the_wire` |  |
| X2 | A credential reaches only its volumes | `a_node_reaches_only_its_volumes_and_a_reader_changes_nothing` | 215 |
| X3 | Revocation and rotation work under load | `a_revoked_credential_loses_its_connections_and_stays_out_after_a_restart`, `every_credential_is_rotated_under_load_without_an_error_or_a_restart` | 204, 216 |
| X4 | One credential takes only its share | `unfinished_frames_pin_bounded_memory_at_a_server_and_time_out`, `a_credential_that_has_every_place_at_a_server_gives_way_to_others` |  |
| X5 | `/metrics` needs a token | `the_figures_need_the_token_and_the_probes_do_not` |  |
| X6 | Files are private, and logs hold no block | `keys_and_data_are_closed_to_other_users`, `blocks_reach_neither_logs_nor_core_dumps` |  |
| N1 | NBD: an answered write is durable, and seen by all | `random_requests_through_two_gateways_act_as_on_one_array`, `an_image_is_whole_after_the_cluster_is_stopped_and_started` |  |
| N2 | NBD: partial writes never undo each other | `pipelined_writes_to_parts_of_one_block_never_undo_each_other` |  |
| N3 | NBD: a closed connection's writes do not land late | `a_large_write_of_a_client_that_hung_up_never_undoes_its_successors` |  |
| N4 | NBD: a failure is a wait, and a bad request an error | `an_outage_is_a_wait_unless_the_gateway_has_a_timeout`, `bad_requests_get_an_error_and_change_nothing` |  |
| Q1 | SQLite: commits survive crashes | `transfers_conserve_the_total_through_faults_of_servers_and_of_sqlite` |  |
| Q2 | SQLite: a frozen holder loses its lock | `a_writer_that_froze_is_rolled_back_by_another_node_and_cannot_commit`, `each_snapshot_is_one_commit_while_writers_roll_back_vacuum_and_die` | 169 |
| Q3 | SQLite: unsafe set-ups are refused | `what_cannot_work_is_refused_and_loses_nothing`, `an_sqlite_that_is_built_to_keep_its_locks_is_refused` |  |
| PG1 | PostgreSQL: commits survive crashes | `pgbench_stays_right_through_a_kill_a_freeze_unruly_notices_and_crashes` |  |
| PG2 | PostgreSQL: a superseded instance stops | `a_superseded_instance_answers_nothing_from_its_buffers_and_stops` |  |
| PG3 | PostgreSQL: an old directory is rebuilt, and a foreign one refused | `an_old_copy_of_the_directory_gets_every_commit_and_keeps_its_own_edits`, `a_stranger_is_refused_and_the_frozen_instance_goes_on` |  |
| PG4 | PostgreSQL: backups restore it | `full_and_incremental_backups_under_load_make_a_standby_that_can_be_promoted`, `tools_that_copy_files_are_refused_and_their_alternatives_work` |  |
| UP1 | A release's stored cluster opens whole | `reads_back_from_either_server`, `a_last_commit_that_does_not_read_back_leaves_the_file_as_it_is` | 112 |
| UP2 | Neighbouring releases speak, and others refuse each other | `promises_hold_through_an_upgrade`, `the_old_release_is_refused_by_its_directory_its_files_and_the_cluster` |  |
| UP3 | Converted copies that differ are never served | `disputed_blocks_of_an_upgraded_cluster_come_back_from_the_chosen_server` | 115 |
|  | PostgreSQL: commits outlast their host | `no_acknowledged_commit_is_lost_with_the_host` |  |
|  | PostgreSQL: commits outlast a power cut | `pgbench_loses_no_commit_in_power_cuts` |  |
|  | PostgreSQL: nobody sees WAL that the volume lacks | `wal_that_the_volume_lacks_is_seen_by_nobody_and_comes_back_only_with_its_directory` |  |
|  | PostgreSQL: a lost or overwritten file costs no commit | `wal_comes_back_even_if_no_checkpoint_has_seen_it`, `an_overwritten_commit_log_is_not_believed` | 543 |
|  | SQLite: writers take turns | `a_writer_gives_way_to_one_that_it_has_passed_over_but_not_for_ever` |  |
|  | One disk may drop its last commit | `a_disk_that_drops_its_last_commit_costs_no_acknowledged_write` |  |
|  | If both do, `restore` names the shard | `a_plan_names_a_write_that_both_disks_have_dropped_with_its_unsealed_commit` |  |
|  | A reread leaves out only what it has read | `a_pass_reads_only_the_rest_after_an_orderly_stop_and_all_after_a_crash` |  |
|  | A resting node misses no write, and delays none | `a_resting_node_holds_up_no_write_and_misses_none` |  |
|  | A refill ends under load, and puts no server out | `a_refill_beside_writes_that_saturate_the_disks_ends_and_makes_nobody_sick` |  |
|  | A bulk load leaves what is read in RAM | `a_bulk_load_of_any_speed_leaves_a_set_that_is_read_in_ram` |  |
|  | Healing leaves room for writes | `healing_after_a_dead_server_leaves_room_for_writes_and_status_tells_of_it_beforehand` |  |
