//! Random runs.

use onecopy_sim::{
    Config, Fault, Host, Load, Path, Plan, Sim, Totals, Verdict, ms, run_seed,
    run_seed_in_one_lane, run_seed_unbatched, scale,
};
use onecopy_wire::ServerId;
use rayon::prelude::*;

use crate::script::{OUTAGE, busy, config};

/// Seeds that once failed. `journal/simulator.md` says why.
const REGRESSIONS: &[u64] = &[
    31,
    51,
    86,
    232,
    551,
    932,
    957,
    1288,
    2114,
    2572,
    4045,
    4406,
    5141,
    5903,
    6051,
    7711,
    10_549,
    13_808,
    19_169,
    20_548,
    23_945,
    26_069,
    32_257,
    35_185,
    37_617,
    49_578,
    67_895,
    87_786,
    109_540,
    109_703,
    112_703,
    1_032_382,
    1_099_054,
    1_186_821,
    5_001_771,
    1_000_002_062,
    1_000_002_894,
    1_000_003_245,
    1_000_004_527,
    1_000_007_468,
    1_000_008_061,
    1_000_008_265,
    1_000_009_010,
    1_000_018_787,
    2_000_021_504,
    2_000_000_579,
    2_000_002_478,
    2_000_005_048,
    3_000_006_541,
    2_000_002_416,
    4_000_000_213,
    4_000_000_319,
    4_000_000_380,
    4_000_001_230,
    4_000_001_491,
    4_000_003_137,
    4_000_004_195,
    5_000_000_492,
    5_007_702_439,
    85,
    9_000_001_048,
    9_000_004_490,
    9_000_004_537,
    9_000_006_153,
    9_000_006_883,
    10_000_000_415,
    10_000_003_468,
    10_000_005_937,
    10_000_006_999,
    10_000_021_124,
    10_000_025_094,
    200_000_004_050,
    400_000_005_023,
    402_000_001_725,
    403_000_002_134,
    406_000_002_400,
    500_000_000_777,
    500_000_001_137,
];

fn run_all(seeds: impl ParallelIterator<Item = u64>) -> Totals {
    let run = |seed| {
        run_seed(seed, false).unwrap_or_else(|violation| {
            let plan = Plan::of(seed);
            panic!("{plan:?} {violation}\nsee it with `cargo run -p onecopy-sim replay {seed}`");
        })
    };
    seeds.map(run).reduce(Totals::default, |sum, totals| sum + totals)
}

/// Of every plan.
fn with_snapshots(count: u64) -> impl ParallelIterator<Item = u64> {
    (0..count).into_par_iter().map(|it| Plan::WITH_SNAPSHOTS + Plan::seed_without_snapshots(it))
}

#[test]
fn an_upgrade_from_the_last_release_keeps_every_promise() {
    run_all((0..420).into_par_iter().map(|it| Plan::IN_UPGRADE + Plan::seed_of_any(it)));
}

#[test]
fn random_runs_keep_every_promise() {
    let with_clones = with_snapshots(300).map(|it| it - Plan::WITH_SNAPSHOTS + Plan::WITH_CLONES);
    let coverage =
        run_all((0..3000).into_par_iter().chain(with_snapshots(1200)).chain(with_clones)).coverage;
    assert!(Path::ALL.iter().all(|&path| coverage.count(path) > 0), "{coverage}");
}

/// Few random runs come to that.
#[test]
fn a_server_that_has_missed_a_new_epoch_drops_no_partner() -> onecopy_sim::Verdict {
    use onecopy_sim::Fault::{Crash, Cut, PowerCut, Start};
    use onecopy_sim::Host::Coordinators;

    use crate::script::{S0, S1, Script, config};

    let mut sim = onecopy_sim::Sim::healthy(config())?;
    sim.inject(&[Cut(Coordinators, S0), PowerCut(Coordinators), Start(Coordinators), Crash(S1)])?;
    sim.run_for(onecopy_sim::ms(3000))?;
    assert_eq!(sim.in_sync(), [S0, S1]);
    assert!(sim.totals().coverage.count(Path::ProposalOfOldEpoch) > 0);
    Ok(())
}

#[test]
fn random_runs_with_engines_keep_every_promise() {
    for first in [Plan::FIRST_WITH_ENGINES, Plan::FIRST_WITH_BOTH] {
        run_all((first..first + 1000).into_par_iter());
    }
}

#[test]
fn random_runs_with_moving_shards_keep_every_promise() {
    run_all((Plan::FIRST_WITH_MOVES..Plan::FIRST_WITH_MOVES + 1000).into_par_iter());
}

#[test]
fn random_runs_with_deleted_files_keep_every_promise() {
    run_all((Plan::FIRST_WITH_DELETIONS..Plan::FIRST_WITH_DELETIONS + 1000).into_par_iter());
}

#[test]
fn random_runs_with_shrinks_and_outdated_maps_keep_every_promise() {
    run_all((Plan::FIRST_WIDE..Plan::FIRST_WIDE + 1000).into_par_iter());
}

#[test]
fn random_runs_in_which_the_detectors_lie_keep_every_promise() {
    run_all((Plan::FIRST_WITH_LIES..Plan::FIRST_WITH_LIES + 1000).into_par_iter());
}

#[test]
fn random_runs_with_gatherers_keep_every_promise() {
    let seeds = (0..1200).map(|it| Plan::seed_without_snapshots(it) % Plan::WITH_GATHERERS);
    run_all(Vec::from_iter(seeds).into_par_iter().map(|seed| Plan::WITH_GATHERERS + seed));
}

fn with_failing_disks() -> std::ops::Range<u64> {
    Plan::FIRST_WITH_FAILING_DISKS..Plan::FIRST_WITH_FAILING_DISKS + 300
}

#[test]
fn random_runs_with_a_failing_disk_keep_every_promise() {
    run_all(with_failing_disks().into_par_iter());
}

#[test]
fn those_runs_find_a_failing_disk_that_takes_writes_alone() {
    use onecopy_protocol::guard::Guard;

    for guard in [Guard::ReadsClearOwnKind, Guard::FailingDiskNeedsMirror] {
        let is_found = |seed| run_seed(seed, false).is_err_and(|it| it.detail.contains("alone"));
        let search = || guard.without(|| with_failing_disks().any(is_found));
        assert!(Guard::LoneWriteIsReadBack.without(search), "{guard:?}");
    }
}

#[test]
fn detectors_that_lie_throw_healthy_servers_out_and_service_returns_when_they_stop() -> Verdict {
    let mut sim = busy(config(), Load::default())?;
    let before = sim.totals().map_changes;
    sim.excuse(&OUTAGE);
    sim.inject(&[Fault::Lie(0, 30, 500), Fault::Lie(1, 30, 500)])?;
    sim.run_for(ms(30_000))?;
    assert!(sim.totals().map_changes >= before + 10, "the lies changed little");
    sim.finish()?;
    sim.set_load(Some(Load::default()));
    sim.run_without_failover(ms(5000))
}

#[test]
fn seeds_that_once_failed_pass() {
    run_all(REGRESSIONS.par_iter().copied());
    REGRESSIONS.par_iter().for_each(|&seed| {
        if let Err(violation) = run_seed_in_one_lane(seed, false) {
            panic!("{violation}\nsee it with `cargo run -p onecopy-sim replay {seed} --one-lane`");
        }
        run_seed_unbatched(seed, false).unwrap_or_else(|it| panic!("{seed}, unbatched: {it}"));
    });
}

#[test]
fn a_conditional_write_is_told_of_its_conflict_soon_after_a_failover() {
    crate::bad_links::expect_no_wait(run_seed(26_771, false).map(drop));
}

#[test]
fn pairs_that_form_in_one_round_share_a_heartbeat() -> Verdict {
    const SHARDS: u64 = 200;
    let [apart, together] = [false, true].map(|has_long_rounds| {
        let homes = vec![[0, 1].map(ServerId); SHARDS as usize];
        let sim = Sim::healthy(Config { homes, has_long_rounds, ..config() });
        sim.map(|it| it.messages_of(Host::Server(0)))
    });
    let (apart, together) = (apart?, together?);
    assert!(together + SHARDS / 2 < apart, "{together} messages, against {apart}");
    Ok(())
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..20 {
        let elsewhere = std::thread::spawn(move || run_seed(seed, false)).join().unwrap();
        assert_eq!(run_seed(seed, false), elsewhere);
        assert_ne!(run_seed(seed + 20, false), elsewhere);
    }
}

#[test]
fn a_server_sends_no_more_in_a_larger_cluster() {
    let under_load = |nodes, servers| scale::run(nodes, servers, 1).unwrap().0[2].per_server;
    let (small, large) = (under_load(4, 12), under_load(12, 36));
    assert!(large < small * 1.5, "{small} and {large} messages a second");
}
