//! Both disks of a shard have lost writes, and each has some that the other lacks.

use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::LEASE;
use onecopy_sim::Fault::*;
use onecopy_sim::Promise::*;
use onecopy_sim::Wear::{LoseIndex, Tear};
use onecopy_sim::{Config, Done, Fault, Host, Load, Op, Sim, Verdict, ensure, ms};
use onecopy_wire::block::mix;
use onecopy_wire::inspect::Duty;
use onecopy_wire::session::{Failure, Placement};
use onecopy_wire::{BlockAddr, Version};

use crate::guards::needs;
use crate::script::*;

const BLOCKS: u64 = 40;

/// Both disks lose a third of their blocks. The runbook is followed as far as `accept-loss`.
fn both_damaged(config: Config) -> Verdict<Sim> {
    let mut sim = busy(config, Load::default())?;
    sim.set_load(None);
    sim.await_idle()?;
    sim.excuse(&[Failure::DiskBehind, Failure::Unavailable, Failure::OutcomeUnknown]);
    (0..BLOCKS).try_for_each(|at| sim.write(0, block(at), Placement::Uncached).map(drop))?;
    sim.inject(&[Wear(0, LoseIndex(33)), Wear(1, LoseIndex(33)), DeclareLost(1)])?;
    sim.repair()?;
    sim.run_to(|sim| sim.duty(0) == Duty::Behind)?;
    sim.run_for(LEASE).map(|()| sim)
}

fn read_all_and_finish(mut sim: Sim) -> Verdict {
    sim.repair()?;
    sim.await_health()?;
    for addr in (0..BLOCKS).map(block) {
        match sim.perform(1, addr, Op::Read)? {
            Done::Read(..) => {}
            Done::Failed(Failure::Corrupt) if sim.was_undecided(addr) => sim.check_offered(addr)?,
            done => panic!("the read ended with {done:?}"),
        }
    }
    sim.finish()
}

#[test]
fn the_heir_takes_what_only_its_partner_has() {
    needs(Guard::HeirMergesPartner, Saved, || {
        let mut sim = both_damaged(config())?;
        sim.inject(&[AcceptDiskLoss(0)])?;
        read_all_and_finish(sim)
    });
}

/// Reads just after a loss was accepted, while the heir's links to `others` are down for a moment.
fn read_as_the_heir_misses(others: &[Host]) -> Verdict {
    let mut sim = both_damaged(config())?;
    others.iter().try_for_each(|&other| sim.inject(&[Cut(S0, other), Cut(other, S0)]))?;
    sim.run_for(LEASE)?;
    sim.inject(&[AcceptDiskLoss(0)])?;
    sim.run_for(ms(200))?;
    let call = sim.call(1, block(BLOCKS), Op::Scan)?;
    sim.run_for(ms(300))?;
    sim.repair()?;
    let done = sim.wait(call)?;
    ensure(matches!(done, Done::Read(..)), Progress, || format!("the read gives {done:?}"))
}

#[test]
fn a_read_waits_for_an_heir_that_has_yet_to_hear_of_the_accepted_loss() -> Verdict {
    read_as_the_heir_misses(&[Host::Coordinators, S1])
}

#[test]
fn a_read_waits_for_an_heir_that_has_yet_to_reach_its_partner() -> Verdict {
    read_as_the_heir_misses(&[S1])
}

#[test]
fn a_merge_under_load_outlasts_a_fault_at_any_step() -> Verdict {
    for_each_timing(200, |config| {
        let fault = [PowerCut(S0), PowerCut(S1), Reset(S0), Crash(S0)][config.seed as usize % 4];
        let steps = config.seed * 7;
        let mut sim = both_damaged(config)?;
        sim.inject(&[AcceptDiskLoss(0)])?;
        sim.set_load(Some(Load::default()));
        sim.run_steps(steps)?;
        sim.inject(&[fault])?;
        sim.run_for(ms(500))?;
        read_all_and_finish(sim)
    })
}

#[test]
fn an_heir_that_goes_back_before_its_first_floor_merges_again() -> Verdict {
    for_each_timing(5, |config| {
        let mut sim = Sim::healthy(config)?;
        sim.excuse(&[Failure::DiskBehind]);
        sim.inject(&[BackUp(0)])?;
        let version = sim.write(0, BLOCK, Placement::Uncached)?;
        sim.inject(&[Crash(S1)])?;
        sim.write(0, block(1), Placement::Uncached)?;
        sim.inject(&[OldDisk(0), Start(S0), Start(S1)])?;
        sim.run_to(|sim| sim.duty(0) == Duty::Behind)?;
        sim.run_for(LEASE * 2)?;
        sim.inject(&[AcceptDiskLoss(0)])?;
        sim.run_to(|sim| sim.map().shards[0].start > sim.map().shards[0].loss_accepted_below)?;
        sim.inject(&[OldDisk(0), Start(S0)])?;
        sim.await_health()?;
        assert_eq!(sim.read(2, BLOCK)?.0, version);
        Ok(())
    })
}

#[test]
fn an_heir_waits_for_its_partner_until_that_disk_is_given_up_too() -> Verdict {
    let mut sim = both_damaged(config())?;
    sim.inject(&[AcceptDiskLoss(0), PowerCut(S1)])?;
    sim.run_for(ms(10_000))?;
    assert_eq!(sim.duty(0), Duty::Behind);
    sim.inject(&[AcceptDiskLoss(0)])?;
    sim.run_to(|sim| sim.duty(0) == Duty::Serving)?;
    read_all_and_finish(sim)
}

#[test]
fn a_second_loss_takes_a_write_that_the_first_went_without() -> Verdict {
    let mut sim = Sim::healthy(config())?;
    sim.excuse(&[Failure::DiskBehind]);
    let kept = sim.write(0, block(1), Placement::Uncached)?;
    sim.inject(&[Crash(S1)])?;
    let stranded = sim.write(0, BLOCK, Placement::Uncached)?;
    sim.inject(&[Crash(S0)])?;
    sim.run_for(LEASE)?;
    sim.inject(&[WriteOff(0), Start(S1)])?;
    sim.run_to(|sim| sim.duty(1) == Duty::Serving)?;
    assert_eq!(sim.read(1, BLOCK)?.0, Version::ZERO);
    accept_loss_of(&mut sim, 1, Wear(1, LoseIndex(100)))?;
    assert_eq!(read_both(&mut sim)?, [stranded, kept]);
    sim.finish()
}

/// Server 0 goes on alone with part of its blocks, and loses more at any step of server 1's resync.
#[test]
fn a_second_loss_keeps_every_block_that_a_half_filled_disk_has() -> Verdict {
    for_each_timing(90, |config| {
        let (is_blank, steps) = (config.seed % 2 == 0, config.seed / 2 * 6);
        let mut sim = Sim::healthy(config)?;
        sim.excuse(&[Failure::DiskBehind]);
        (0..BLOCKS).try_for_each(|at| sim.write(0, block(at), Placement::Uncached).map(drop))?;
        sim.inject(&[if is_blank { EmptyDisk(1) } else { Crash(S1) }])?;
        sim.write(0, block(BLOCKS), Placement::Uncached)?;
        sim.inject(&[Wear(0, LoseIndex(33)), Start(S0)])?;
        sim.run_to(|sim| sim.duty(0) == Duty::Behind)?;
        sim.run_for(LEASE * 2)?;
        sim.inject(&[AcceptDiskLoss(0)])?;
        sim.run_to(|sim| sim.duty(0) == Duty::Serving)?;

        sim.inject(&[Start(S1)])?;
        sim.run_to(|sim| sim.counters(0).resync_copies > 0)?;
        sim.run_steps(steps)?;
        sim.inject(&[PowerCut(S0)])?;
        // A proposal on its way may yet make server 1 the mirror.
        sim.run_for(ms(100))?;
        sim.inject(&[Wear(0, LoseIndex(50))])?;
        sim.repair()?;
        sim.run_for(LEASE * 2)?;
        sim.inject(&[AcceptDiskLoss(0)])?;
        read_all_and_finish(sim)
    })
}

/// Whoever leads loses its disk three times, with the others away, returning or being given the shard.
#[test]
fn loss_upon_loss_keeps_all_that_any_running_disk_has() -> Verdict {
    for_each_timing(100, |config| {
        let mut state = config.seed;
        let mut draw = |below: u64| {
            state = mix(state + 1);
            (state % below) as usize
        };
        let mut sim = Sim::healthy(Config { servers: 4, ..config })?;
        sim.excuse(&[Failure::DiskBehind]);
        let leader = |sim: &Sim| sim.map().shards[0].primary.unwrap().server.0 as usize;
        (0..BLOCKS).try_for_each(|at| sim.write(0, block(at), Placement::Uncached).map(drop))?;
        sim.inject(&[BackUp(0), BackUp(1), Crash(S1), Drain(draw(2))])?;
        for _ in 0..3 {
            for _ in 0..=draw(8) {
                sim.write(0, block(draw(BLOCKS) as u64), Placement::Uncached)?;
            }
            sim.inject(&[Start(Host::Server(draw(4)))])?;
            sim.run_steps(draw(400) as u64)?;
            sim.inject(&[0, 1, 2, 3].map(|at| PowerCut(Host::Server(at))))?;
            sim.run_for(LEASE)?;
            let mirror = sim.map().shards[0].mirror;
            sim.inject(mirror.map(|it| DeclareLost(it.server.0 as usize)).as_slice())?;
            let lost = leader(&sim);
            sim.inject(&[[OldDisk(lost), EmptyDisk(lost), Wear(lost, LoseIndex(40))][draw(3)]])?;
            let back = (0..4).filter(|&at| at == lost || draw(3) > 0);
            sim.inject(&Vec::from_iter(back.map(|at| Start(Host::Server(at)))))?;
            sim.run_for(LEASE * 2)?;
            sim.inject(&[AcceptDiskLoss(lost)])?;
            sim.run_to(|sim| sim.duty(leader(sim)) == Duty::Serving)?;
        }
        read_all_and_finish(sim)
    })
}

#[test]
fn the_heir_takes_the_version_under_its_partners_torn_write() -> Verdict {
    let mut sim = Sim::healthy(config())?;
    sim.excuse(&[Failure::DiskBehind]);
    let version = sim.write(0, BLOCK, Placement::Uncached)?;
    sim.inject(&[Cut(S0, S1), StallSyncs(0)])?;
    sim.call(0, BLOCK, Op::Write(Placement::Uncached))?;
    sim.run_for(ms(20))?;
    sim.inject(&[Crash(Host::Node(0)), Wear(0, Tear)])?;
    sim.run_to(|sim| sim.in_sync() == [S1] && sim.duty(1) == Duty::Serving)?;
    sim.inject(&[Wear(1, LoseIndex(100))])?;
    sim.repair()?;
    sim.run_to(|sim| sim.duty(1) == Duty::Behind)?;
    sim.run_for(LEASE)?;
    sim.inject(&[AcceptDiskLoss(1)])?;
    sim.await_health()?;
    assert_eq!(sim.read(2, BLOCK)?.0, version);
    sim.finish()
}

#[test]
fn the_heir_takes_a_write_that_was_once_torn_on_its_partner_and_has_been_repaired() -> Verdict {
    let mut sim = Sim::healthy(config())?;
    sim.excuse(&[Failure::DiskBehind]);
    sim.write(0, BLOCK, Placement::Uncached)?;
    sim.inject(&[StallSyncs(1)])?;
    let write = sim.call(0, BLOCK, Op::Write(Placement::Uncached))?;
    sim.run_for(ms(20))?;
    sim.inject(&[Wear(1, Tear)])?;
    sim.wait(write)?;
    sim.repair()?;
    sim.await_health()?;
    sim.run_to(|sim| sim.good_holders(BLOCK) == [0, 1])?;
    let version = sim.read(0, BLOCK)?.0;
    sim.write(0, block(1), Placement::Uncached)?;
    sim.run_for(LEASE)?;

    sim.inject(&[Crash(S1)])?;
    sim.run_to(|sim| sim.in_sync() == [S0])?;
    sim.inject(&[Wear(0, LoseIndex(100))])?;
    sim.repair()?;
    sim.run_to(|sim| sim.duty(0) == Duty::Behind)?;
    sim.run_for(LEASE)?;
    sim.inject(&[AcceptDiskLoss(0)])?;
    sim.await_health()?;
    assert_eq!(sim.read(2, BLOCK)?.0, version);
    sim.finish()
}

/// Server 0 dies with unanswered writes on its disk alone: two over `BLOCK`, and one of an empty
/// block. Server 1 goes on without them. Also returns the version of `BLOCK` that was acknowledged.
fn after_dropped_writes(config: Config) -> Verdict<(Sim, Version)> {
    let mut sim = Sim::healthy(config)?;
    sim.excuse(&[Failure::DiskBehind]);
    sim.inject(&[BackUp(1)])?;
    let version = sim.write(0, BLOCK, Placement::Uncached)?;
    sim.inject(&[Cut(S0, S1), Cut(S0, Host::Coordinators)])?;
    for (node, addr) in [(0, BLOCK), (0, block(1)), (1, BLOCK)] {
        sim.call(node, addr, Op::Write(Placement::Uncached))?;
    }
    sim.run_for(ms(100))?;
    sim.inject(&[Crash(Host::Node(0)), Crash(Host::Node(1)), PowerCut(S0)])?;
    sim.run_to(|sim| sim.in_sync() == [S1] && sim.duty(1) == Duty::Serving)?;
    Ok((sim, version))
}

/// Server 1's disk meets `before`, takes another write, suffers `harm`, and is merged with server 0's.
fn merge_after_dropped_writes(config: Config, before: &[Fault], harm: Fault) -> Verdict {
    let (mut sim, version) = after_dropped_writes(config)?;
    sim.write(2, block(2), Placement::Uncached)?;
    assert_eq!(read_both(&mut sim)?, [version, Version::ZERO]);
    sim.inject(before)?;
    sim.write(2, block(2), Placement::Uncached)?;
    let survivors = [BLOCK, block(1)].map(|addr| sim.offered(addr));
    assert_eq!(survivors.each_ref().map(|it| it.len()), [3, 1]);
    accept_loss_of(&mut sim, 1, harm)?;
    for (addr, survivors) in [BLOCK, block(1)].into_iter().zip(survivors) {
        assert_undecided(&mut sim, addr)?;
        assert_eq!(sim.offered(addr), survivors, "a version that survives was left out");
    }
    sim.finish()
}

fn assert_undecided(sim: &mut Sim, addr: BlockAddr) -> Verdict {
    let done = sim.perform(2, addr, Op::Read)?;
    ensure(done == Done::Failed(Failure::Corrupt), Once, || format!("{addr:?} gives {done:?}"))
}

fn read_both(sim: &mut Sim) -> Verdict<[Version; 2]> {
    Ok([sim.read(2, BLOCK)?.0, sim.read(2, block(1))?.0])
}

fn accept_loss_of(sim: &mut Sim, server: usize, harm: Fault) -> Verdict {
    sim.inject(&[harm])?;
    sim.repair()?;
    sim.run_to(|sim| sim.duty(server) == Duty::Behind)?;
    sim.run_for(LEASE)?;
    sim.inject(&[AcceptDiskLoss(server)])?;
    sim.await_health()
}

#[test]
fn a_merge_keeps_every_version_in_doubt_whatever_the_heirs_disk_knows_of_a_failover() -> Verdict {
    let old = OldDisk(1);
    for (before, harm) in [(&[BackUp(1)][..], old), (&[], old), (&[], Wear(1, LoseIndex(100)))] {
        for_each_timing(10, |config| merge_after_dropped_writes(config, before, harm))?;
    }
    Ok(())
}

/// The reads are judged by the check for dropped writes alone.
#[test]
fn a_merge_revives_no_write_that_a_read_has_shown_to_be_dropped() {
    let scenarios: [&[Fault]; 4] = [
        &[OldDisk(1), Start(S1), AcceptDiskLoss(1)],
        &[EmptyDisk(1), Start(S1), AcceptDiskLoss(1)],
        // The heir is the deposed disk, with a source or with none.
        &[EmptyDisk(1), WriteOff(1)],
        &[PowerCut(S1), WriteOff(1)],
    ];
    for faults in scenarios {
        needs(Guard::MergeDoubtsUncommitted, Once, || {
            let (mut sim, _) = after_dropped_writes(config())?;
            sim.write(2, block(2), Placement::Uncached)?;
            read_both(&mut sim)?;
            let (acceptance, harm) = faults.split_last().unwrap();
            sim.repair()?;
            sim.inject(harm)?;
            sim.run_for(LEASE * 3)?;
            sim.inject(&[*acceptance])?;
            sim.run_for(LEASE)?;
            for addr in [BLOCK, block(1)] {
                assert_eq!(sim.perform(2, addr, Op::Read)?, Done::Failed(Failure::Corrupt));
            }
            sim.finish()
        });
    }
}

#[test]
fn nor_does_one_that_is_interrupted_at_any_step_or_followed_by_another_loss() -> Verdict {
    for_each_timing(120, |config| {
        let seed = config.seed;
        let (mut sim, _) = after_dropped_writes(config)?;
        sim.write(2, block(2), Placement::Uncached)?;
        let survivors = sim.offered(BLOCK);
        sim.inject(&[OldDisk(1)])?;
        sim.repair()?;
        sim.run_to(|sim| sim.duty(1) == Duty::Behind)?;
        sim.run_for(LEASE)?;
        sim.inject(&[AcceptDiskLoss(1)])?;
        sim.run_steps(seed * 13)?;
        sim.inject(&[[PowerCut(S0), PowerCut(S1), Reset(S0), Crash(S1)][seed as usize % 4]])?;
        sim.repair()?;
        sim.await_health()?;
        assert_undecided(&mut sim, BLOCK)?;
        assert_eq!(sim.offered(BLOCK), survivors);

        sim.inject(&[Crash(S0)])?;
        sim.write(2, block(2), Placement::Uncached)?;
        accept_loss_of(&mut sim, 1, EmptyDisk(1))?;
        assert_undecided(&mut sim, BLOCK)?;
        sim.finish()
    })
}

/// The mirror dies before it hears that its last write has committed.
#[test]
fn a_write_of_the_last_term_needs_no_operator() -> Verdict {
    let mut sim = Sim::healthy(config())?;
    let version = sim.write(0, BLOCK, Placement::Uncached)?;
    sim.inject(&[PowerCut(S1)])?;
    sim.write(0, block(1), Placement::Uncached)?;
    sim.inject(&[PowerCut(S0), Start(S1)])?;
    sim.run_for(LEASE * 2)?;
    sim.inject(&[WriteOff(0)])?;
    assert_eq!(sim.read(1, BLOCK)?.0, version);
    sim.finish()
}

#[test]
fn an_older_disk_adds_no_dropped_write_to_one_that_reaches_the_floor() {
    needs(Guard::WholeDiskLeads, Once, || {
        for_each_timing(10, |config| {
            let (mut sim, version) = after_dropped_writes(config)?;
            sim.inject(&[BackUp(0)])?;
            sim.repair()?;
            sim.await_health()?;
            let last = sim.write(2, block(2), Placement::Uncached)?;
            sim.inject(&[PowerCut(S0), DeclareLost(1)])?;
            accept_loss_of(&mut sim, 0, OldDisk(0))?;
            ensure(!sim.was_undecided(BLOCK), Once, || "a dropped write is on offer".into())?;
            let found = read_both(&mut sim)?;
            ensure(found == [version, Version::ZERO], Once, || format!("it reads {found:?}"))?;
            assert_eq!(sim.read(2, block(2))?.0, last);
            sim.finish()
        })
    });
}

#[test]
fn a_dropped_mirror_that_missed_no_write_leads_with_no_loss_accepted() -> Verdict {
    let mut sim = Sim::healthy(config())?;
    let version = sim.write(0, BLOCK, Placement::Uncached)?;
    sim.inject(&[Crash(S1)])?;
    sim.run_to(|sim| sim.in_sync() == [S0])?;
    sim.inject(&[PowerCut(S0), Start(S1)])?;
    sim.run_for(LEASE)?;
    sim.inject(&[DeclareLost(0)])?;
    assert_eq!(sim.read(1, BLOCK)?.0, version);
    assert_eq!(sim.map().shards[0].loss_accepted_below, Version::ZERO);
    sim.finish()
}

/// Server 0 leads alone and copies to server 2. At any step of that it loses its disk, or dies for
/// good. The checks excuse only the writes that no disk has.
#[test]
fn both_commands_keep_what_a_newcomer_has_with_or_without_the_partner() -> Verdict {
    for_each_timing(160, |config| {
        let (is_declared, has_partner) = (config.seed % 2 == 0, config.seed % 4 < 2);
        let steps = config.seed / 4 * 5;
        let mut sim = Sim::healthy(Config { servers: 3, ..config })?;
        sim.excuse(&[Failure::DiskBehind]);
        let write_all = |sim: &mut Sim| {
            (0..BLOCKS).try_for_each(|at| sim.write(0, block(at), Placement::Uncached).map(drop))
        };
        write_all(&mut sim)?;
        let mirrored = sim.map().shards[0].floor;
        sim.inject(&[Crash(S1)])?;
        write_all(&mut sim)?;
        sim.inject(&[Drain(1)])?;
        let copied =
            |sim: &mut Sim| (0..BLOCKS).map(block).find(|&it| sim.good_holders(it).contains(&2));
        sim.run_to(|sim| copied(sim).is_some())?;
        sim.run_steps(steps)?;
        let addr = copied(&mut sim).unwrap();
        sim.inject(&[PowerCut(S0)])?;
        // A proposal on its way may yet make the newcomer the mirror.
        sim.run_for(ms(100))?;
        sim.inject(&[EmptyDisk(0)])?;
        sim.inject((!is_declared).then_some(Start(S0)).as_slice())?;
        sim.inject(has_partner.then_some(Start(S1)).as_slice())?;
        sim.run_for(LEASE * 2)?;
        sim.inject(&[if is_declared { WriteOff(0) } else { AcceptDiskLoss(0) }])?;
        sim.run_for(ms(200))?;
        assert!(sim.read(1, addr)?.0 > mirrored);
        read_all_and_finish(sim)
    })
}

/// Server 0 is deposed under load, and a move begins. Server 1 then loses its disk.
#[test]
fn a_loss_after_a_failover_and_in_a_move_keeps_all_that_any_disk_has() -> Verdict {
    for_each_timing(240, |config| {
        let seed = config.seed;
        let mut sim = busy(Config { servers: 3, ..config }, Load::default())?;
        sim.inject(&[BackUp(1), Cut(S0, S1)])?;
        sim.run_for(ms(seed % 7))?;
        sim.inject(&[Crash(S0)])?;
        sim.run_to(|sim| sim.in_sync() == [S1])?;
        sim.run_steps(seed)?;
        sim.inject((seed % 5 > 0).then_some(BackUp(1)).as_slice())?;
        sim.run_for(LEASE * 2)?;
        sim.set_load(None);
        sim.await_idle()?;
        sim.excuse(&[Failure::DiskBehind, Failure::Unavailable, Failure::OutcomeUnknown]);
        sim.inject(&[Drain(0)])?;
        sim.run_to(|sim| sim.counters(1).resync_copies > 0)?;
        sim.run_steps(seed / 8)?;
        sim.inject(&[[OldDisk(1), EmptyDisk(1), Wear(1, LoseIndex(50))][seed as usize % 3]])?;
        sim.repair()?;
        sim.run_for(LEASE * 2)?;
        sim.inject(&[if seed % 2 == 0 { AcceptDiskLoss(1) } else { WriteOff(1) }])?;
        sim.set_load(Some(Load::default()));
        sim.run_steps(seed * 3)?;
        sim.inject(&[PowerCut(Host::Server(seed as usize / 6 % 3))])?;
        read_all_and_finish(sim)
    })
}

#[test]
fn a_new_primary_answers_no_read_before_its_disk_shows_its_term() {
    needs(Guard::TermStoredFirst, Once, || {
        let mut sim = Sim::healthy(config())?;
        sim.write(0, BLOCK, Placement::Uncached)?;
        sim.run_for(LEASE)?;
        // The dead node keeps the fence up, and so the term's mark back.
        sim.inject(&[Crash(Host::Node(0)), Crash(S0), StallSyncs(1)])?;
        let read = sim.call(1, BLOCK, Op::Scan)?;
        sim.run_to(|sim| sim.in_sync() == [S1])?;
        sim.run_for(ms(300))?;
        ensure(sim.counters(1).flash_reads == 0, Once, || "it has answered".into())?;
        sim.repair()?;
        assert!(matches!(sim.wait(read)?, Done::Read(..)));
        assert_eq!(sim.duty(1), Duty::Starting, "the read waited for the fence");
        sim.finish()
    });
}

#[test]
fn an_heir_that_went_back_to_before_a_retry_offers_the_write_from_the_deposed_disk() -> Verdict {
    let mut sim = Sim::healthy(config())?;
    sim.excuse(&[Failure::DiskBehind]);
    sim.inject(&[Cut(S0, S1), Cut(S0, Host::Coordinators)])?;
    let write = sim.call(0, BLOCK, Op::Write(Placement::Uncached))?;
    sim.run_for(ms(100))?;
    sim.inject(&[Freeze(Host::Node(0)), PowerCut(S0)])?;
    sim.run_to(|sim| sim.in_sync() == [S1] && sim.duty(1) == Duty::Serving)?;
    sim.write(2, block(1), Placement::Uncached)?;
    sim.inject(&[BackUp(1), Thaw(Host::Node(0))])?;
    assert!(matches!(sim.wait(write)?, Done::Written(_)));
    let retried = sim.offered(BLOCK);
    sim.inject(&[OldDisk(1)])?;
    sim.repair()?;
    sim.run_to(|sim| sim.duty(1) == Duty::Behind)?;
    sim.run_for(LEASE)?;
    sim.inject(&[AcceptDiskLoss(1)])?;
    sim.await_health()?;
    assert_undecided(&mut sim, BLOCK)?;
    assert!(retried.len() == 1 && sim.offered(BLOCK) == retried, "the retried write is lost");
    sim.finish()
}
