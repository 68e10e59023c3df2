//! A running server whose files are deleted.

use onecopy_protocol::guard::Guard;
use onecopy_sim::Fault::*;
use onecopy_sim::{Config, Done, Host, Load, Op, Promise, Sim, Verdict, ensure, ms};
use onecopy_wire::session::{Failure, Placement};

use crate::guards::needs;
use crate::script::*;

fn await_exit(sim: &mut Sim, server: usize) -> Verdict<bool> {
    sim.run_until(ms(20_000), |sim| sim.status(server).is_none())
}

#[test]
fn either_server_leaves_at_once_when_its_partner_is_in_sync() -> Verdict {
    for_each_timing(20, |config| {
        let mut sim = busy(config, Load::default())?;
        for server in [0, 1] {
            sim.inject(&[Unlink(server)])?;
            assert!(sim.run_until(ms(1000), |sim| sim.status(server).is_none())?);
            sim.inject(&[Start(Host::Server(server))])?;
            sim.await_health()?;
        }
        sim.finish()
    })
}

/// The partner's disk is replaced, before or after the deletion. Says whether every write is left
/// once the server has exited, or has been restarted for want of that.
fn keeps_the_last_copy(config: Config, server: usize, is_alone: bool) -> Verdict<bool> {
    let (mut sim, partner) = (busy(config, Load::default())?, 1 - server);
    sim.excuse(&OUTAGE);
    sim.inject(&[EmptyDisk(partner)])?;
    sim.run_for(ms(if is_alone { 3000 } else { 0 }))?;
    sim.inject(&[Unlink(server)])?;
    sim.run_for(ms(3000))?;
    sim.inject(&[Start(Host::Server(partner))])?;
    if !await_exit(&mut sim, server)? {
        return Ok(false);
    }
    sim.finish().map(|()| true)
}

#[test]
fn a_last_copy_reaches_the_partner_before_its_server_exits() -> Verdict {
    for_each_timing(40, |config| {
        let (server, is_alone) = (config.seed as usize % 2, config.seed % 4 < 2);
        assert!(keeps_the_last_copy(config, server, is_alone)?, "it never exited");
        Ok(())
    })
}

/// Says whether the partner's good disk is still in sync after the other has lost its files and died.
fn spares_an_absent_partner() -> Verdict<bool> {
    let mut sim = busy(config(), Load::default())?;
    sim.excuse(&OUTAGE);
    sim.inject(&[Unlink(0), Crash(S1)])?;
    sim.run_for(ms(3000))?;
    sim.inject(&[Crash(S0)])?;
    if !sim.in_sync().contains(&S1) {
        return Ok(false);
    }
    sim.finish().map(|()| true)
}

#[test]
fn no_write_comes_to_rest_on_deleted_files_alone() -> Verdict {
    assert!(spares_an_absent_partner()?);
    assert!(!Guard::FilelessServerEvacuates.without(spares_an_absent_partner)?);
    Ok(())
}

#[test]
fn a_shard_needs_no_operator_if_a_fileless_server_dies_as_its_partner_returns() {
    // It may have writes under way that its partner never stored.
    for (fileless, is_writing) in [(0, false), (0, true), (1, false), (1, true)] {
        let [doomed, partner] = [fileless, 1 - fileless].map(Host::Server);
        let scenario = |config: Config| {
            let steps = config.seed * 3;
            let mut sim = Sim::healthy(config)?;
            sim.excuse(&[Failure::DiskBehind, Failure::Unavailable, Failure::OutcomeUnknown]);
            sim.write(0, BLOCK, Placement::Uncached)?;
            if is_writing {
                sim.inject(&[[PowerCut(partner), StallSyncs(0)][fileless]])?;
                sim.call(0, BLOCK, Op::Write(Placement::Uncached))?;
                sim.run_for(ms(20))?;
                sim.inject(&[PowerCut(partner)])?;
            }
            sim.inject(&[Unlink(fileless), Crash(partner)])?;
            sim.run_for(ms(3000))?;
            sim.inject(&[Start(partner)])?;
            sim.run_steps(steps)?;
            sim.inject(&[Crash(doomed)])?;
            sim.repair()?;
            sim.run_for(ms(20_000))?;
            let done = sim.perform(1, BLOCK, Op::Scan)?;
            ensure(matches!(done, Done::Read(..)), Promise::Saved, || format!("it gives {done:?}"))
        };
        needs(Guard::FilelessServerDefers, Promise::Saved, || for_each_timing(40, scenario));
    }
}

#[test]
fn a_fileless_server_does_not_defer_to_a_partner_that_was_set_back() -> Verdict {
    for (fileless, is_in_outage) in [(0, false), (1, false), (0, true), (1, true)] {
        let (mut sim, partner) = (Sim::healthy(config())?, 1 - fileless);
        sim.inject(&[BackUp(partner)])?;
        let version = sim.write(0, BLOCK, Placement::Uncached)?;
        if is_in_outage {
            sim.inject(&[Crash(Host::Coordinators)])?;
        }
        sim.inject(&[Crash(Host::Node(0)), Unlink(fileless), OldDisk(partner)])?;
        sim.inject(&[Start(Host::Coordinators), Start(Host::Server(partner))])?;
        assert!(await_exit(&mut sim, fileless)?);
        assert_eq!(sim.read(1, BLOCK)?.0, version);
    }
    Ok(())
}

#[test]
fn a_pair_reads_on_though_both_lose_their_files_during_a_hand_over() -> Verdict {
    for_each_timing(20, |config| {
        let (first, gap) = (config.seed as usize % 2, 150 + 20 * config.seed);
        let mut sim = Sim::healthy(config)?;
        sim.write(0, BLOCK, Placement::Uncached)?;
        sim.inject(&[Crash(Host::Coordinators), Unlink(first)])?;
        sim.run_for(ms(gap))?;
        sim.inject(&[Unlink(1 - first)])?;
        sim.run_for(ms(2000))?;
        sim.inject(&[Start(Host::Coordinators)])?;
        sim.read(1, BLOCK).map(drop)
    })
}
