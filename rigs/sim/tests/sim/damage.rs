//! Damaged disks on every path that copies, frees or overwrites a block.

mod failing;
mod full_journal;
mod only_copies;
mod read_back;
mod replaced;
mod suspect;
mod unacknowledged;
mod unconfirmed;

use onecopy_node_rules::OpId;
use onecopy_protocol::guard::Guard;
use onecopy_sim::Fault::*;
use onecopy_sim::Wear::*;
use onecopy_sim::{Config, Done, Fault, Host, Load, Op, Promise, Sim, Verdict, ensure, ms};
use onecopy_wire::block::STRIPE_BLOCKS;
use onecopy_wire::inspect::{Answer, Damage as Counts, Duty, Query};
use onecopy_wire::session::{Failure, Placement};
use onecopy_wire::{BlockAddr, ServerId, ShardId};

use crate::guards::needs;
use crate::script::*;

const BLOCKS: u64 = 100;

fn blocks() -> impl Iterator<Item = BlockAddr> {
    (0..BLOCKS).map(|at| block(at * STRIPE_BLOCKS))
}

fn fill(sim: &mut Sim) -> Verdict {
    blocks().try_for_each(|addr| sim.write(0, addr, Placement::Uncached).map(drop))
}

fn filled(config: Config) -> Verdict<Sim> {
    let mut sim = Sim::healthy(Config { inspections: 0.01, ..config })?;
    fill(&mut sim).map(|()| sim)
}

fn damage(sim: &mut Sim, server: usize) -> Counts {
    sim.status(server).expect("it runs").shards[0].damage
}

fn scan(sim: &mut Sim, addr: BlockAddr) -> Verdict<Done> {
    sim.perform(1, addr, Op::Scan)
}

fn assert_all_good_on(sim: &Sim, servers: [usize; 2]) {
    blocks().for_each(|addr| assert_eq!(sim.good_holders(addr), servers, "{addr:?}"));
}

/// As [`needs`], where reading each write back would stop it too.
fn needs_beside_read_back(guard: Guard, promise: Promise, scenario: impl Fn() -> Verdict) {
    scenario().unwrap();
    Guard::LoneWriteIsReadBack.without(|| needs(guard, promise, scenario));
}

/// Former holders free their copies only once an operator has cleared the suspect disks.
fn finish_and_clear(sim: &mut Sim) -> Verdict {
    sim.finish()?;
    sim.inject(&[0, 1, 2].map(|at| Wear(at, Cleared)))?;
    sim.await_clean_audit()
}

#[test]
fn draining_the_healthy_server_loses_nothing_that_the_other_has_damaged() -> Verdict {
    for wear in [Rot(70), BadSectors(70), FailReads(50)] {
        for (stayer, leaver) in [(0, 1), (1, 0)] {
            let mut sim = filled(config_with_spare())?;
            sim.inject(&[Wear(stayer, wear), Drain(leaver)])?;
            sim.run_to(|sim| sim.map().shards[0].home[1] == ServerId(2))?;
            assert_eq!(damage(&mut sim, 2).damaged, 0, "the newcomer was sent a missing version");
            finish_and_clear(&mut sim)?;
            assert_all_good_on(&sim, [stayer, 2]);
        }
    }
    Ok(())
}

/// The stayer rots once it has been copied, and the newcomer loses those copies.
fn move_with_unnoticed_damage() -> Verdict {
    let mut config = config_with_spare();
    config.server.resync_blocks_per_s = 200;
    let mut sim = filled(config)?;
    sim.inject(&[Wear(2, LoseWrites(100)), Drain(1)])?;
    sim.run_to(|sim| sim.counters(0).resync_copies > BLOCKS / 2)?;
    sim.inject(&[Wear(0, Rot(100)), Wear(2, LoseWrites(0))])?;
    finish_and_clear(&mut sim)?;
    assert_all_good_on(&sim, [0, 2]);
    Ok(())
}

#[test]
fn the_holders_read_all_their_blocks_before_a_former_one_frees_its_own() {
    move_with_unnoticed_damage().unwrap();
    // Otherwise the stayer is suspect, and finds all its damage, once the copying has met some.
    let scenario = || needs(Guard::HoldersReadFirst, Promise::Saved, move_with_unnoticed_damage);
    Guard::DamagedDiskIsReread.without(|| Guard::SuspectDiskFreesNoCopy.without(scenario));
}

#[test]
fn a_disk_that_has_shown_damage_is_whole_again_before_its_mirror_rots() {
    needs(Guard::DamagedDiskIsReread, Promise::Progress, || {
        let mut sim = filled(config())?;
        sim.inject(&[Wear(0, Rot(60))])?;
        blocks().take(30).try_for_each(|addr| scan(&mut sim, addr).map(drop))?;
        sim.run_for(ms(3000))?;
        sim.inject(&[Wear(1, Rot(100))])?;
        blocks().try_for_each(|addr| sim.read(1, addr).map(drop))?;
        sim.finish()
    });
}

#[test]
fn a_disk_whose_reads_fail_now_and_then_is_not_read_for_ever() -> Verdict {
    let mut sim = filled(config())?;
    sim.inject(&[Wear(0, FailReads(30))])?;
    let is_rereading = |sim: &mut Sim| sim.status(0).unwrap().is_rereading;
    let mut unread = blocks();
    while !is_rereading(&mut sim) {
        scan(&mut sim, unread.next().expect("eight reads fail"))?;
    }
    sim.run_to(|sim| !is_rereading(sim))?;
    sim.finish()
}

/// A backup that was copied piece by piece lists blocks that it lacks.
#[test]
fn a_disk_that_was_set_back_is_read_in_full_before_it_counts_as_sound() {
    let other_faults: [&[Fault]; 3] = [&[], &[PowerCut(S0), Start(S0)], &[Crash(S0), Start(S0)]];
    for (old, faults) in [0, 1].into_iter().flat_map(|old| other_faults.map(|it| (old, it))) {
        needs(Guard::OldDiskIsReread, Promise::Saved, || {
            let mut sim = filled(config())?;
            sim.inject(&[BackUp(old)])?;
            sim.write(0, BLOCK, Placement::Uncached)?;
            sim.inject(&[OldDisk(old), Wear(old, Rot(50))])?;
            sim.run_for(ms(if faults.contains(&Crash(S0)) { 3000 } else { 0 }))?;
            sim.inject(faults)?;
            sim.repair()?;
            sim.await_health()?;
            sim.run_to(|sim| {
                !sim.status(old).unwrap().is_rereading && damage(sim, old).damaged == 0
            })?;
            sim.run_for(ms(100))?;
            let is_whole = blocks().all(|addr| sim.good_holders(addr) == [0, 1]);
            ensure(is_whole, Promise::Saved, || "a block has one copy".into())
        });
    }
}

/// Such a backup is not behind, and looks like a disk that has only lost its power.
#[test]
fn a_backup_whose_heads_follow_the_last_write_is_read_in_full_too() {
    needs(Guard::OldDiskIsReread, Promise::Saved, || {
        let mut sim = filled(config())?;
        sim.inject(&[BackUp(1), OldDisk(1), Wear(1, Rot(50))])?;
        sim.repair()?;
        sim.await_health()?;
        sim.run_for(ms(10_000))?;
        let is_whole = blocks().all(|addr| sim.good_holders(addr) == [0, 1]);
        ensure(is_whole, Promise::Saved, || "a block has one copy".into())
    });
}

#[test]
fn the_rereading_after_a_power_cut_ends_under_load_and_finds_no_damage() -> Verdict {
    for_each_timing(20, |config| {
        let cuts = [&[PowerCut(S0)][..], &[PowerCut(S1)], &[PowerCut(S0), PowerCut(S1)]];
        let cuts = cuts[config.seed as usize % 3];
        let mut sim = busy(config, Load::default())?;
        sim.excuse(&OUTAGE);
        sim.inject(cuts)?;
        sim.run_for(ms(2000))?;
        sim.repair()?;
        sim.run_to(|sim| (0..2).all(|at| !sim.status(at).unwrap().is_rereading))?;
        assert_eq!([0, 1].map(|at| damage(&mut sim, at).damaged), [0, 0]);
        sim.finish()
    })
}

#[test]
fn blocks_that_a_resync_skips_as_equal_are_read_before_the_move_ends() -> Verdict {
    let mut sim = filled(config_with_spare())?;
    sim.inject(&[BackUp(1), Drain(1)])?;
    sim.await_health()?;
    sim.inject(&[OldDisk(1), Wear(1, Rot(100)), Wear(0, Rot(100)), Replace(2, 1), Start(S1)])?;
    finish_and_clear(&mut sim)?;
    assert_eq!(sim.counters(0).resync_copies, BLOCKS, "only the first move copied");
    assert_all_good_on(&sim, [0, 1]);
    Ok(())
}

#[test]
fn a_server_that_was_replaced_while_away_returns_the_blocks_that_only_it_has() {
    needs(Guard::FormerHolderKeepsBlocks, Promise::Saved, || {
        let mut config = config_with_spare();
        (config.server.remirror_after, config.server.resync_blocks_per_s) = (ms(2000), 200);
        let mut sim = filled(config)?;
        sim.inject(&[PowerCut(S1), Wear(0, Rot(100)), Drain(1)])?;
        sim.run_to(|sim| sim.map().has_retired(ServerId(1)))?;
        assert_eq!(damage(&mut sim, 2).lost, BLOCKS);
        sim.inject(&[Start(S1)])?;
        sim.run_for(ms(3000))?;
        finish_and_clear(&mut sim)?;
        assert_all_good_on(&sim, [0, 2]);
        Ok(())
    });
}

/// Each server in turn is replaced by the next spare. `keeper` is away by then with the only good copies.
fn moves_past(keeper: usize, moves: usize) -> Verdict<Sim> {
    let mut config = Config { servers: moves + 2, ..config() };
    (config.server.remirror_after, config.server.resync_blocks_per_s) = (ms(2000), 200);
    let mut sim = filled(config)?;
    sim.write(0, block(BLOCKS * STRIPE_BLOCKS), Placement::Uncached)?;
    (3..moves + 2).try_for_each(|spare| sim.inject(&[Drain(spare)]))?;
    for leaver in 1..=moves {
        if leaver == keeper {
            fill(&mut sim)?;
            sim.inject(&[PowerCut(Host::Server(keeper)), Wear(0, Rot(100))])?;
        } else if leaver == 1 {
            // Nothing writes the block past the others again, so it stays lost.
            sim.inject(&[Wear(0, Rot(100)), Wear(1, Rot(100))])?;
        }
        sim.inject(&[if leaver == 1 { Drain(1) } else { Replace(leaver, leaver + 1) }])?;
        sim.run_to(|sim| sim.map().has_retired(ServerId(leaver as u32)))?;
    }
    sim.inject(&[Start(Host::Server(keeper))]).map(|()| sim)
}

#[test]
fn the_first_server_to_leave_is_still_asked_after_many_moves() -> Verdict {
    let mut sim = moves_past(1, 6)?;
    sim.run_for(ms(10_000))?;
    blocks().for_each(|addr| assert_eq!(sim.good_holders(addr), [0, 1, 7], "{addr:?}"));
    sim.inject(&[Wear(0, Cleared)])?;
    sim.run_for(ms(3000))?;
    assert_all_good_on(&sim, [0, 7]);
    Ok(())
}

#[test]
fn a_drain_asks_a_server_that_a_full_list_has_left_out() -> Verdict {
    let mut sim = moves_past(4, 6)?;
    sim.inject(&[Drain(4)])?;
    sim.run_to(|sim| sim.map().has_retired(ServerId(4)))?;
    sim.run_for(ms(10_000))?;
    blocks().for_each(|addr| assert_eq!(sim.good_holders(addr), [0, 4, 7], "{addr:?}"));
    Ok(())
}

#[test]
fn a_move_that_is_called_off_keeps_a_copy_that_has_become_the_last() -> Verdict {
    let mut config = config_with_spare();
    config.server.resync_blocks_per_s = 200;
    let mut sim = filled(config)?;
    sim.inject(&[Drain(1)])?;
    sim.run_to(|sim| sim.counters(0).resync_copies > BLOCKS / 2)?;
    sim.inject(&[Wear(0, Rot(100)), Wear(1, Rot(100))])?;
    let saved = Vec::from_iter(blocks().filter(|&addr| sim.good_holders(addr) == [2]));
    assert!(saved.len() as u64 > BLOCKS / 3);
    sim.inject(&[Replace(2, 1)])?;
    sim.await_health()?;
    assert!(saved.iter().all(|&addr| sim.good_holders(addr) == [0, 1, 2]));
    sim.finish()
}

/// The block's holder cannot answer, so the holders' pass would read the version before.
#[test]
fn nor_is_such_a_copy_freed_while_its_write_has_yet_to_commit() -> Verdict {
    let mut config = config_with_spare();
    config.server.resync_blocks_per_s = 1000;
    let mut sim = filled(config)?;
    sim.write(0, BLOCK, Placement::Keep)?;
    sim.inject(&[Drain(1)])?;
    sim.run_to(|sim| sim.counters(0).resync_copies > 0)?;
    sim.inject(&[Freeze(Host::Node(0))])?;
    let write = sim.call(1, BLOCK, Op::Write(Placement::Uncached))?;
    sim.run_for(ms(20))?;
    sim.inject(&[Damage(0, BLOCK), Damage(1, BLOCK), Replace(2, 1)])?;
    assert_eq!(sim.good_holders(BLOCK), [2]);
    sim.wait(write)?;
    sim.run_for(ms(5000))?;
    assert_eq!(sim.good_holders(BLOCK), [0, 1]);
    sim.finish()
}

#[test]
fn a_discard_leaves_a_lost_block_lost_until_it_is_written() {
    needs(Guard::DiscardLeavesLost, Promise::Saved, || {
        let mut sim = Sim::healthy(config())?;
        sim.excuse(&[Failure::Corrupt]);
        sim.write(0, BLOCK, Placement::Uncached)?;
        sim.inject(&[Wear(0, Rot(100)), Wear(1, Rot(100))])?;
        let lost = Done::Failed(Failure::Corrupt);
        let ends = [scan(&mut sim, BLOCK)?, sim.perform(0, BLOCK, Op::Discard)?];
        ensure(ends == [lost; 2], Promise::Saved, || format!("they end with {ends:?}"))?;
        assert_eq!(scan(&mut sim, BLOCK)?, lost);
        sim.write(0, BLOCK, Placement::Uncached)?;
        assert!(matches!(sim.perform(0, BLOCK, Op::Discard)?, Done::Written(_)));
        sim.finish()
    });
}

#[test]
fn a_block_that_is_lost_everywhere_is_listed_and_holds_up_no_drain() -> Verdict {
    for wear in [Rot(100), BadSectors(100)] {
        let mut sim = Sim::healthy(config_with_spare())?;
        let version = sim.write(0, BLOCK, Placement::Uncached)?;
        sim.inject(&[Wear(0, wear), Wear(1, wear), Drain(1)])?;
        sim.run_to(|sim| sim.map().has_retired(ServerId(1)))?;
        for server in [0, 2] {
            assert_eq!(damage(&mut sim, server), Counts { damaged: 1, lost: 1, unconfirmed: 0 });
            let query = Query::Damaged { shard: ShardId(0), after: None };
            let Some(Answer::Damaged(rows)) = sim.ask(server, &query) else { panic!("no list") };
            let rows = Vec::from_iter(rows.iter().map(|it| (it.addr, it.version, it.is_lost)));
            assert_eq!(rows, [(BLOCK, version, true)]);
        }
        sim.finish()?;
    }
    Ok(())
}

#[test]
fn reads_that_fail_during_a_resync_are_tried_again_after_a_restart_too() {
    needs(Guard::DamagedIsAskedAgain, Promise::Saved, || {
        let mut sim = filled(config())?;
        sim.inject(&[EmptyDisk(1), Wear(0, FailReads(80)), Start(S1)])?;
        sim.run_to(|sim| sim.in_sync() == [S0])?;
        sim.run_to(|sim| sim.in_sync().len() == 2)?;
        sim.inject(&[Wear(0, FailReads(100))])?;
        sim.run_for(ms(100))?;
        let damaged = damage(&mut sim, 1).damaged;
        assert!(damaged > 0);
        sim.inject(&[PowerCut(S0), PowerCut(S1), Start(S0), Start(S1)])?;
        assert_eq!(damage(&mut sim, 1).damaged, damaged);
        sim.inject(&[Wear(0, FailReads(0))])?;
        sim.await_health()?;
        sim.await_clean_audit()?;
        assert_all_good_on(&sim, [0, 1]);
        sim.finish()
    });
}

#[test]
fn a_resync_never_takes_a_block_back_to_an_earlier_uncommitted_write() -> Verdict {
    let mut sim = Sim::healthy(config())?;
    // The block's holder cannot answer, so both writes are durable and neither commits.
    sim.write(0, BLOCK, Placement::Keep)?;
    sim.inject(&[Freeze(Host::Node(0))])?;
    for node in [1, 2] {
        sim.call(node, BLOCK, Op::Write(Placement::Uncached))?;
    }
    sim.run_for(ms(50))?;
    sim.inject(&[Damage(0, BLOCK), Crash(S1), Start(S1)])?;
    sim.run_to(|sim| sim.counters(0).resync_copies > 0)?;
    assert_eq!(sim.counters(0).resync_copies, 1);
    sim.finish()
}

#[test]
fn a_lone_disk_is_scrubbed_and_repaired_by_its_returning_mirror() -> Verdict {
    let mut config = config();
    config.server.scrub_period = ms(1000);
    let mut sim = filled(config)?;
    sim.inject(&[Crash(S1), Wear(0, Rot(100))])?;
    sim.run_to(|sim| damage(sim, 0).damaged == BLOCKS)?;
    assert_eq!(damage(&mut sim, 0).lost, 0, "the mirror has not been asked");
    sim.finish()?;
    assert_all_good_on(&sim, [0, 1]);
    Ok(())
}

#[test]
fn a_disk_that_fails_every_read_hands_over_stays_a_mirror_and_leads_again_when_well() -> Verdict {
    let mut sim = filled(config())?;
    sim.inject(&[Wear(0, FailReads(100))])?;
    assert!(matches!(scan(&mut sim, BLOCK)?, Done::Read(..)));
    sim.run_to(|sim| sim.in_sync() == [S1, S0])?;
    sim.set_load(Some(Load::default()));
    sim.run_without_failover(ms(10_000))?;
    assert!(sim.status(0).unwrap().fails_reads && !sim.status(1).unwrap().fails_reads);
    sim.finish()?;
    assert!(!sim.status(0).unwrap().fails_reads);
    Ok(())
}

#[test]
fn a_failing_disk_that_has_nothing_left_to_read_leads_again() -> Verdict {
    let mut sim = filled(config())?;
    sim.inject(&[Wear(0, FailReads(100))])?;
    scan(&mut sim, BLOCK)?;
    sim.run_to(|sim| sim.in_sync() == [S1, S0])?;
    sim.inject(&[DeleteVolume(1)])?;
    sim.finish()
}

#[test]
fn a_move_loses_a_last_copy_if_nobody_keeps_it() {
    let scenario = |config: Config| {
        let (leaver, steps) = (config.seed as usize % 2, config.seed / 2 * 3);
        let mut sim = filled(Config { servers: 3, ..config })?;
        sim.excuse(&[Failure::Corrupt, Failure::Unavailable]);
        sim.set_load(Some(Load::default()));
        sim.inject(&[Drain(leaver)])?;
        sim.run_steps(steps)?;
        sim.inject(&[PowerCut(Host::Server(leaver)), Wear(1 - leaver, Rot(50))])?;
        sim.run_for(ms(5000))?;
        sim.finish()
    };
    needs(Guard::FormerHolderKeepsBlocks, Promise::Saved, || for_each_timing(60, scenario));
}

/// Both lose their power while a write has reached only the primary, where it is torn.
fn tear_a_write(sim: &mut Sim) -> Verdict<OpId> {
    sim.inject(&[Cut(S0, S1)])?;
    let write = sim.call(0, BLOCK, Op::Write(Placement::Uncached))?;
    sim.run_for(ms(20))?;
    sim.inject(&[Wear(0, Tear), PowerCut(S1)]).map(|()| write)
}

#[test]
fn a_torn_write_that_only_the_primary_had_is_undone() {
    needs(Guard::TornWriteUndone, Promise::Progress, || {
        let mut sim = Sim::healthy(config())?;
        let acknowledged = sim.write(0, BLOCK, Placement::Uncached)?;
        tear_a_write(&mut sim)?;
        sim.inject(&[Crash(Host::Node(0))])?;
        sim.repair()?;
        sim.await_health()?;
        assert_eq!(sim.read(1, BLOCK)?.0, acknowledged);
        sim.finish()?;
        assert_eq!(sim.good_holders(BLOCK), [0, 1]);
        Ok(())
    });
}

#[test]
fn the_retry_of_a_write_that_was_undone_applies_it() -> Verdict {
    for is_first_write in [false, true] {
        let mut sim = Sim::healthy(config())?;
        sim.write(0, if is_first_write { block(1) } else { BLOCK }, Placement::Uncached)?;
        let write = tear_a_write(&mut sim)?;
        sim.repair()?;
        let Done::Written(version) = sim.wait(write)? else { panic!("the retry failed") };
        assert_eq!(sim.read(1, BLOCK)?.0, version);
        sim.finish()?;
    }
    Ok(())
}

#[test]
fn an_unreadable_write_is_not_undone_for_a_mirror_that_was_set_back() {
    for is_witnessed in [true, false] {
        let scenario = |config| {
            let mut sim = Sim::healthy(config)?;
            sim.excuse(&[Failure::Corrupt]);
            sim.write(0, BLOCK, Placement::Uncached)?;
            sim.inject(&[BackUp(1)])?;
            // A node that has a frame renews its lease, and so finds out that its link is dead.
            sim.write(0, BLOCK, Placement::Keep)?;
            if !is_witnessed {
                sim.run_for(ms(6000))?;
                sim.inject(&[Crash(Host::Node(0))])?;
            }
            sim.inject(&[Wear(0, Tear), OldDisk(1)])?;
            sim.repair()?;
            sim.await_health()?;
            // Its frame may have outlasted the restart, and would answer.
            sim.inject(&[Crash(Host::Node(0))])?;
            assert_eq!(scan(&mut sim, BLOCK)?, Done::Failed(Failure::Corrupt));
            sim.finish()
        };
        needs(Guard::UndoSparesAcknowledged, Promise::Saved, || for_each_timing(12, scenario));
    }
}

#[test]
fn replacing_a_server_that_died_in_a_move_mirrors_its_shard_at_once() -> Verdict {
    for dead in 0..3 {
        let mut config = Config { servers: 4, ..config() };
        config.server.resync_blocks_per_s = 200;
        let mut sim = filled(config)?;
        sim.inject(&[Drain(3), Drain(1)])?;
        sim.run_to(|sim| sim.duty(0) == Duty::Serving && sim.counters(0).resync_copies > 10)?;
        sim.inject(&[PowerCut(Host::Server(dead))])?;
        sim.run_for(ms(2000))?;
        sim.inject(&[Replace(dead, 3)])?;
        sim.run_to(|sim| sim.map().has_retired(ServerId(dead as u32)))?;
        assert_eq!(sim.in_sync().len(), 2);
        sim.finish()?;
    }
    Ok(())
}
