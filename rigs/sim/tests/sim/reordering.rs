//! Disks that have several commits at the device, and end them in any order.

use onecopy_sim::Fault::*;
use onecopy_sim::{Config, Host, Load, Promise, Sim, Verdict, ms};

use crate::script::*;

fn writing(config: Config) -> Verdict<Sim> {
    let mut sim = Sim::healthy(Config { sync_delay: ms(2), seal_delay: ms(1), ..config })?;
    sim.set_load(Some(Load { blocks: 200, skew: 1, mix: [2, 2, 10, 1, 1, 1], ..Load::default() }));
    Ok(sim)
}

#[test]
fn by_default_no_commit_overtakes_another() -> Verdict {
    assert!(!writing(config())?.run_until(ms(3000), |sim| sim.has_reordered_commits(0))?);
    Ok(())
}

#[test]
fn a_power_cut_while_a_commit_has_overtaken_another_loses_no_saved_write() -> Verdict {
    for cut in [&[0][..], &[1], &[0, 1]] {
        for_each_timing(30, |config| {
            let mut sim = writing(Config { commits_in_flight: 4, ..config })?;
            sim.run_for(ms(200))?;
            sim.run_to(|sim| sim.has_reordered_commits(cut[0]))?;
            sim.excuse(&OUTAGE);
            sim.inject(&Vec::from_iter(cut.iter().map(|&at| PowerCut(Host::Server(at)))))?;
            sim.run_for(ms(1500))?;
            sim.finish()
        })?;
    }
    Ok(())
}

#[test]
fn the_checks_see_a_store_that_takes_the_overtaken_commit_for_flushed() -> Verdict {
    let mut sim = writing(Config {
        commits_in_flight: 4,
        reports_commits_early: true,
        map_delay: ms(0),
        ..config()
    })?;
    assert_eq!(sim.run_for(ms(10_000)).unwrap_err().promise, Promise::Saved);
    Ok(())
}
