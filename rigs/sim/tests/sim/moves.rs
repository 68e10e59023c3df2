//! Shards that move, and servers that stop in good order or stay away.

use onecopy_sim::Fault::*;
use onecopy_sim::{Config, Host, Load, Sim, Verdict, ms};
use onecopy_wire::ServerId;
use onecopy_wire::session::Placement;

use crate::script::*;

fn is_stopped(server: usize) -> impl FnMut(&mut Sim) -> bool {
    move |sim| sim.status(server).is_none()
}

#[test]
fn a_drained_primary_or_mirror_is_replaced_with_two_copies_throughout() -> Verdict {
    for (drained, stayer) in [(0, S1), (1, S0)] {
        for (config, limit) in at_both_distances(config_with_spare(), ms(50)) {
            let mut sim = busy(config, Load::default())?;
            sim.inject(&[Drain(drained)])?;
            sim.keep_mirrors_for(ms(3000))?;
            assert_eq!(sim.in_sync(), [stayer, S2]);
            assert!(sim.status(drained).unwrap().shards.is_empty());
            sim.finish()?;
            assert!(sim.totals().longest_wait < limit, "{:?}", sim.totals().longest_wait);
        }
    }
    Ok(())
}

#[test]
fn a_crash_of_any_of_the_three_at_any_step_of_a_move_converges() -> Verdict {
    for_each_timing(240, |config| {
        let (victim, steps) = (config.seed as usize % 3, config.seed / 3);
        let mut sim = Sim::healthy(Config { servers: 3, ..config })?;
        sim.write(0, BLOCK, Placement::Keep)?;
        sim.inject(&[Drain(1)])?;
        sim.run_to(|sim| sim.counters(0).resync_copies > 0)?;
        sim.run_steps(steps)?;
        sim.inject(&[PowerCut(Host::Server(victim))])?;
        sim.write(1, BLOCK, Placement::Keep)?;
        sim.finish()?;
        assert!(!sim.in_sync().contains(&S1));
        Ok(())
    })
}

#[test]
fn a_server_is_replaced_only_once_it_has_stayed_away_for_the_set_time() -> Verdict {
    for (away, survivor) in [(S0, S1), (S1, S0)] {
        let mut config = config_with_spare();
        config.server.remirror_after = ms(8000);
        let mut sim = busy(config, Load::default())?;
        sim.inject(&[PowerCut(away)])?;
        sim.run_for(ms(7900))?;
        assert_eq!((sim.in_sync(), sim.map().shards[0].newcomer), (vec![survivor], None));
        sim.run_for(ms(3000))?;
        assert_eq!(sim.in_sync(), [survivor, S2]);
        sim.finish()?;
    }
    Ok(())
}

#[test]
fn a_newcomer_that_never_starts_is_passed_over() -> Verdict {
    let mut config = Config { servers: 4, ..config() };
    config.server.remirror_after = ms(2000);
    let mut sim = busy(config, Load::default())?;
    sim.inject(&[Crash(S2), Crash(Host::Server(3)), Drain(1)])?;
    let ServerId(chosen) = sim.map().shards[0].newcomer.unwrap();
    let other = Host::Server(5 - chosen as usize);
    sim.inject(&[Start(other)])?;
    sim.keep_mirrors_for(ms(4000))?;
    assert_eq!(sim.in_sync(), [S0, other]);
    sim.finish()
}

#[test]
fn a_rolling_restart_makes_no_caller_wait_for_a_fence() -> Verdict {
    for_each_timing(20, |config| {
        for (config, limit) in at_both_distances(config, ms(50)) {
            let mut sim = busy(config, Load::default())?;
            for server in [0, 1] {
                sim.inject(&[Leave(server)])?;
                sim.run_to(is_stopped(server))?;
                assert_eq!(sim.in_sync(), [Host::Server(1 - server)]);
                sim.inject(&[Start(Host::Server(server))])?;
                sim.await_health()?;
            }
            sim.finish()?;
            assert!(sim.totals().longest_wait < limit, "{:?}", sim.totals().longest_wait);
        }
        Ok(())
    })
}

#[test]
fn servers_that_stop_together_go_at_once_and_keep_their_mirrors() -> Verdict {
    let mut sim = Sim::healthy(config())?;
    sim.inject(&[Leave(0)])?;
    sim.run_for(ms(50))?;
    sim.inject(&[Leave(1)])?;
    sim.run_without_failover(ms(10))?;
    assert!(is_stopped(0)(&mut sim) && is_stopped(1)(&mut sim));
    sim.finish()
}

#[test]
fn a_server_stops_without_the_coordinators_too() -> Verdict {
    let mut sim = Sim::healthy(config())?;
    sim.inject(&[Crash(Host::Coordinators), Leave(0)])?;
    assert!(sim.run_until(ms(2200), is_stopped(0))?);
    sim.finish()
}

#[test]
fn a_pair_goes_on_after_an_outage_in_which_its_newcomer_dies() -> Verdict {
    for end in [Crash(S2), Leave(2), Freeze(S2)] {
        let mut sim = Sim::healthy(config_with_spare())?;
        sim.write(0, BLOCK, Placement::Uncached)?;
        sim.inject(&[Drain(1)])?;
        sim.run_to(|sim| sim.counters(0).resync_copies > 0)?;
        sim.inject(&[Crash(Host::Coordinators)])?;
        sim.run_for(ms(3000))?;
        sim.inject(&[end])?;
        sim.outlast_outage(BLOCK)?;
        assert_eq!(sim.in_sync(), [S0, S1]);
        sim.finish()?;
        assert_eq!(sim.in_sync(), [S0, S2]);
    }
    Ok(())
}

#[test]
fn a_pair_goes_on_after_an_outage_in_which_its_newcomer_fills_up() -> Verdict {
    let mut sim = Sim::healthy(config_with_spare())?;
    sim.write(0, BLOCK, Placement::Uncached)?;
    sim.inject(&[Drain(1)])?;
    sim.run_to(|sim| sim.counters(0).resync_copies > 0)?;
    sim.inject(&[Crash(Host::Coordinators)])?;
    sim.run_for(ms(3000))?;
    sim.inject(&[DiskFull(2, true)])?;
    sim.outlast_outage(BLOCK)?;
    assert_eq!(sim.in_sync(), [S0, S1]);
    sim.finish()?;
    assert_eq!(sim.in_sync(), [S0, S2]);
    Ok(())
}

#[test]
fn a_pair_goes_on_after_an_outage_that_began_with_its_move_on_its_way() -> Verdict {
    let mut sim = Sim::healthy(config_with_spare())?;
    sim.inject(&[Detour(S0, 50), Drain(1)])?;
    sim.run_to(|sim| sim.is_proposing(0))?;
    sim.inject(&[Crash(Host::Coordinators), Crash(S2)])?;
    sim.outlast_outage(BLOCK)?;
    sim.finish()
}

/// The primary has stored its nominee, and waits for its word once the coordinators have restarted.
#[test]
fn a_move_that_changes_its_leaver_in_a_power_cut_goes_on() {
    for_each_timing(3, |config| {
        let mut sim = Sim::healthy(Config { servers: 3, ..config })?;
        sim.excuse(&OUTAGE);
        sim.inject(&[Cut(S0, Host::Coordinators), Drain(1)])?;
        sim.run_for(ms(2000))?;
        sim.inject(&[S0, S1, S2, Host::Coordinators].map(PowerCut))?;
        sim.inject(&[Start(Host::Coordinators), Add(1), Drain(0)])?;
        sim.finish()
    })
    .unwrap();
}
