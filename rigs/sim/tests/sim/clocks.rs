//! Clocks that run at different rates, or stand still.

use onecopy_protocol::guard::Guard;
use onecopy_protocol::settings::Fence;
use onecopy_sim::Fault::*;
use onecopy_sim::Promise::Fresh;
use onecopy_sim::{Config, Host, Load, Sim, Verdict, ms};
use onecopy_wire::session::Placement;

use crate::guards::needs;
use crate::script::*;

const HOLDER: Host = Host::Node(0);

/// Each clock runs at 0.9 or 1.1 times the true rate.
fn drifting(config: Config, fence: Fence) -> Verdict<Sim> {
    let mut config = Config { drift_ppm: 100_000, ..config };
    config.server.fence = fence;
    let mut sim = Sim::healthy(config)?;
    sim.run_for(ms(2000)).map(|()| sim)
}

/// Node 1 overwrites a block that node 0 caches and cannot give up.
fn overwrite_behind(lost: &[Host]) -> Verdict {
    for_each_timing(200, |config| {
        let mut sim = drifting(config, Fence::Fast)?;
        sim.write(0, BLOCK, Placement::Keep)?;
        lost.iter().try_for_each(|&host| sim.inject(&[Isolate(host)]))?;
        sim.write(1, BLOCK, Placement::Uncached)?;
        sim.finish()
    })
}

#[test]
fn a_slow_nodes_lease_ends_before_a_quick_primary_gives_up_on_it() {
    needs(Guard::LeaseAllowsForDrift, Fresh, || overwrite_behind(&[HOLDER]));
}

#[test]
fn a_slow_nodes_lease_ends_before_a_quick_mirrors_fence() {
    needs(Guard::LeaseAllowsForDrift, Fresh, || overwrite_behind(&[HOLDER, S0]));
}

#[test]
fn writes_resume_within_one_and_a_half_seconds_of_a_freeze_on_any_clocks() -> Verdict {
    for (fence, frozen) in [(Fence::Fast, S0), (Fence::Timed, S0), (Fence::Fast, S1)] {
        for_each_timing(100, |config| {
            let mut sim = drifting(config, fence)?;
            sim.write(0, BLOCK, Placement::Keep)?;
            let began = sim.now();
            sim.inject(&[Freeze(frozen)])?;
            sim.write(1, BLOCK, Placement::Keep)?;
            assert!(sim.now() - began < ms(1500), "{:?} on {fence:?}", sim.now() - began);
            Ok(())
        })?;
    }
    Ok(())
}

fn read_after_a_pause() -> Verdict {
    let mut sim = Sim::healthy(config())?;
    sim.write(0, BLOCK, Placement::Keep)?;
    sim.inject(&[Freeze(HOLDER)])?;
    sim.write(1, BLOCK, Placement::Uncached)?;
    sim.inject(&[ThawBehind(HOLDER)])?;
    sim.read(0, BLOCK)?;
    sim.finish()
}

#[test]
fn a_node_whose_clock_stood_still_answers_from_no_old_frame() {
    needs(Guard::JumpEndsLeases, Fresh, read_after_a_pause);
}

/// A known issue. A jump that the node may not see stands for a wall clock that nobody has set.
#[test]
#[should_panic(expected = "Fresh")]
fn nor_does_one_whose_wall_clock_stood_still_too() {
    Guard::JumpEndsLeases.without(read_after_a_pause).unwrap();
}

#[test]
fn a_primary_whose_clock_stood_still_answers_from_no_old_ram() {
    needs(Guard::JumpEndsLeases, Fresh, || {
        let mut sim = Sim::healthy(config())?;
        sim.write(0, BLOCK, Placement::Evict)?;
        let deaf = [S0, HOLDER].map(|host| Cut(Host::Coordinators, host));
        sim.inject(&[deaf[0], deaf[1], Cut(S1, S0), Cut(S1, HOLDER), Freeze(S0)])?;
        sim.write(1, BLOCK, Placement::Uncached)?;
        sim.inject(&[ThawBehind(S0)])?;
        sim.call(0, BLOCK, onecopy_sim::Op::Read)?;
        sim.run_for(ms(100))?;
        sim.finish()
    });
}

#[test]
fn a_jump_that_hides_no_pause_costs_no_frame() -> Verdict {
    let mut sim = Sim::healthy(config())?;
    sim.write(0, BLOCK, Placement::Keep)?;
    sim.inject(&[Freeze(HOLDER), ThawBehind(HOLDER), Freeze(S0), ThawBehind(S0)])?;
    assert_eq!(sim.holders(BLOCK)?, []);
    sim.run_without_failover(ms(500))?;
    assert_eq!(sim.holders(BLOCK)?, [HOLDER]);
    sim.finish()
}

/// It never runs for as long as a partner may be silent.
#[test]
fn a_server_that_keeps_stalling_still_gives_a_frozen_partner_up() -> Verdict {
    for [survivor, frozen] in [[S0, S1], [S1, S0]] {
        let mut sim = Sim::healthy(config())?;
        sim.write(0, BLOCK, Placement::Keep)?;
        sim.inject(&[Freeze(frozen)])?;
        for _ in 0..10 {
            sim.run_for(ms(600))?;
            sim.inject(&[Freeze(survivor)])?;
            sim.run_for(ms(350))?;
            sim.inject(&[Thaw(survivor)])?;
        }
        assert_eq!(sim.in_sync(), [survivor]);
        sim.finish()?;
    }
    Ok(())
}

#[test]
fn a_server_that_mostly_stalls_gives_a_frozen_partner_up_in_time() {
    let mut sim = busy(config(), Load::default()).unwrap();
    sim.inject(&[Freeze(S1)]).unwrap();
    (0..10)
        .try_for_each(|_| {
            sim.run_for(ms(300))?;
            sim.inject(&[Freeze(S0)])?;
            sim.run_for(ms(1000))?;
            sim.inject(&[Thaw(S0)])
        })
        .unwrap();
}

#[test]
fn partners_that_keep_stalling_together_stay_a_pair() -> Verdict {
    let mut sim = Sim::healthy(config())?;
    for _ in 0..20 {
        sim.inject(&[Freeze(S0), Freeze(S1)])?;
        sim.run_for(ms(1000))?;
        sim.inject(&[Thaw(S0), Thaw(S1)])?;
        sim.run_without_failover(ms(200))?;
    }
    sim.finish()
}
