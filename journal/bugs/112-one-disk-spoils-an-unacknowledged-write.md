# One disk spoiled an unacknowledged write, and then led

**How it showed.** One disk lost some writes that the other never stored, and both servers died. The faulty one was further on, so it led,
and its resync made holes of the acknowledged versions on the other. The same followed a takeover by a mirror that had lost such a write.

**Cause.** A new primary inherited every write that its journal listed. Only those of an unsealed commit were checked.

**Fix.** There are two ways to come to lead, and each has its own.

- After both have restarted, the leader reads the writes that the other disk lacks, and undoes those that fail. They must lie above the floor with no
  barrier after them, and the disk must not have noted their commit. A resync now ends only once its copies have committed, so no copy passes for such a write.
- A mirror keeps the bytes of each write in memory until it hears of the commit. If it takes over, it reads them back, and repairs from memory.
  Nothing is undone, so it need not know who was told. From then on they are as safe as any write of a lone survivor.

Reading every write back before its seal would double the device's work, and miss what rots while the power is off.

**Tests.** The simulator's `damage::unacknowledged`, and `writes_that_one_disk_lost_and_the_other_never_stored_are_undone_when_both_restart`.

**Cost.** A mirror holds up to 1,024 more buffers for each shard. An undo delays the shard's start to 3.25 s.

**Tried against it.** The first fix could undo an acknowledged write: a pair wrote with no witness, both died before a disk had noted the commit,
one disk was set back, and the other spoiled the write. Such a pair now stores a barrier on both disks before it acknowledges. That is a mark record
which takes a version, so neither the format nor the wire changed. The leader undoes only the writes that lead up to its position without a gap.
That also lets a pair with no witness undo at all. `nor_is_the_first_write_of_a_pair_without_coordinators` shows it. The barrier was tried against a broken
link, a resync, either disk leading, and coordinators that stay away at the restart. It costs a second round of syncs while there is no witness, which was not timed.

**A barrier also follows writes that only the primary has yet.** One of those that was spoiled could not be undone. Now a write waits for two barriers, and
the leader undoes past one. The second is ordered only once both disks have the first, so two never follow a write that a disk lacks.
`a_write_that_only_the_primary_had_is_undone_though_a_barrier_follows_it` shows it. It costs a third round of syncs while there is no witness, which was not timed.
Turning writers away until the log had drained would have saved that round, and made every writer retry.

**A server that goes on alone undid nothing**, so after `declare-lost` its spoiled writes stayed lost. It now undoes those above the floor, which is exact in a first map.
A restore or an accepted loss puts that bound past all that the disk has. An earlier release acknowledged with neither witness nor barrier, so the store notes the first start
at which none of its writes is in doubt, and only from then does a lone server undo. `a_block_outlasts_such_rot_though_the_mirror_is_declared_lost`,
`a_server_that_goes_on_alone_undoes_no_acknowledged_write` and `a_store_has_barriers_from_its_first_start_with_no_write_in_doubt` show it. It costs a new entry in the journal.

**A crash in the middle of an undo** left a gap in the versions, which the next start took for barriers, so the remaining writes stayed lost. An undo now begins by noting its writes as torn,
with the entry that a start uses for those of an unsealed commit. Whatever a crash leaves of it is then undone under the same conditions. `an_undo_outlasts_a_power_cut` and
`the_writes_that_a_crash_leaves_of_an_undo_count_as_torn` show it. It costs an entry for each undone write. Undoing the oldest first lost, as the writes of two blocks may alternate.

**An upgraded store that was only ever killed under load** had writes in doubt at every start, so it never undid one alone, though this release had written it. It now notes its barriers as soon as
what it found at its start has committed, in every lane: `a_store_has_barriers_once_every_lane_has_committed_what_an_earlier_release_left`.

**Still open: the last 100 ms of a killed earlier release**, if the disk spoils a write and the partner is declared lost. `a_server_that_goes_on_alone_undoes_a_spoiled_write_of_an_earlier_release` is expected to fail.
Undoing those too was tried. It passes that case, and serves an old block in `a_server_that_goes_on_alone_undoes_no_write_that_an_earlier_release_acknowledged`, which runs both ways.
Such a release acknowledged a write once both disks had it, and recorded that nowhere for 100 ms. So the disk and the map are the same whether the write was acknowledged or not. Only the lost disk
and the dead writer could tell, and no fix exists. The older bytes are kept, and `recover` offers them.

**A restore, and release 0.2.0.** Real servers of two earlier builds were killed with 30 writes on one disk alone, and 13 of those were spoiled. Each row ran once.

| stored by | then | the 13 blocks |
|---|---|---|
| 317d1f6 | `restore`, with or without the partner's disk | the plan [names the risk](197-restore-buries-blocks-under-spoiled-writes.md), and they read their acknowledged versions |
| 0.2.0 | `restore`, with or without it | unreadable, and the plan names no risk for them; from the partner's disk, `recover` brought all back |
| 0.2.0 | both restart | unreadable; `recover` lists the partner's versions |

With either build, writes that both disks had and one spoiled were repaired, not undone.

**Still open: format 1**, which keeps nothing of what a write replaced. The idea was that the leader reads every block past its partner's position, and takes the partner's version for each that fails.
It was not built, as it is unsound. Release 0.2.0 needed no witness, noted no commit on disk, and raised a pair's floor every 5 s. So a partner that never stored a write looks like one that stored it and was set back.
Real 0.2.0 servers were killed both ways, once each, with the partner's directory put back to a copy from before the writes. With a frozen partner, none of 13 spoiled writes had been acknowledged. With a running one, all 32 had,
also with the coordinators up. Each time those blocks were unreadable and `recover` offered the partner's older version, which that fix would have served silently.
`spoiled_writes_of_format_1_are_undone_when_both_restart` and `spoiled_writes_of_format_1_are_undone_by_a_restore` are expected to fail. They empty the list of a present store.
A restore could name the risk, if its survey read the latest unconfirmed blocks. That was not tried.

The same test showed [175](175-a-pair-undid-an-earlier-releases-writes.md). Since its fix, `a_pair_undoes_a_spoiled_write_of_an_earlier_release` is expected to fail.
A pair still undoes the torn writes of an earlier release's unsealed commit, or a mere power cut before an upgrade would leave unreadable blocks. If one of those was acknowledged, then spoiled,
and the partner was set back too, the older block is served. A separate check showed that on real processes, with 1 to 9 old blocks of 16 in all 6 kills within 5 ms of the acknowledgements, and none in 6 kills after 20 ms or more.
`nor_one_that_it_acknowledged_before_any_seal` shows it in the simulator, as an expected failure.

Found by: a test with one bad disk under real servers. The remainders, by attempts to break the fix.

What is still open here was [decided later](115-upgrades-refuse.md).

**Narrowed after [807](807-a-floor-that-nobody-witnessed.md).** `declare-lost` now needs `--accept-data-loss` where a mirror would go on alone behind a floor that no majority has witnessed.
`a_partner_that_has_not_run_since_the_upgrade_is_given_up_only_with_an_accepted_loss` shows it. A first try failed only for its archive, 317d1f6-killed, in which no shard is mirrored.
It costs that flag even after a clean stop, or after 0.3.0, whose floors were sound.

**Left:** a partner that returns on an old or empty disk, which takes no command. An old one agrees with the disk that lost its head, so nothing can tell. To refuse beside an empty one was weighed, and not built:
the store looks the same after a clean stop, so every upgrade with a replaced disk would stop, though the manual has told operators to start such a disk empty.
