//! Changes of the set of coordinators under faults, in simulated time. One seed decides a whole run.
//!
//! Raft, recovery, succession, the ledger and the log's format are the production code. The
//! network, the disks and the order of tasks are models. `docs/simulator.md` says what is checked.

mod decisions;
mod faults;
mod grey;
mod histories;
pub mod host;
mod kills;
mod leases;
mod machine;
mod minority;
mod newcomers;
mod operators;
mod restarts;
mod scheduler;
mod straggler;
mod witness;
mod world;

use std::cell::Cell;
use std::hash::Hasher;
use std::ops::Range;
use std::rc::Rc;
use std::sync::LazyLock;
use std::time::Duration;
use std::{env, thread};

use onecopy_auth::Credential;
use onecopy_cluster::{ClusterFile, Role};
use onecopy_protocol::guard::Guard;
use rand::seq::IndexedRandom;
use rayon::prelude::*;
use tokio::runtime::Builder;
use tokio::time::{Instant, sleep, timeout};

use self::machine::Machine;
use self::scheduler::Owner;
use self::world::{WORLD, World, with};
use crate::leading;

/// After the last fault, a volume must be made and the set changed once more in this time.
const HEALING: Duration = Duration::from_secs(30);

/// Nothing checks it here, but a coordinator must have one.
static CLUSTER: LazyLock<(ClusterFile, Credential)> = LazyLock::new(|| {
    let address = |name: &str| format!("{name}:1").parse().unwrap();
    let dir = tempfile::tempdir().unwrap();
    let file =
        ClusterFile::new([address("c")], ["a", "b"].map(address)).at(dir.path().join("file"));
    file.create_credentials().unwrap();
    let credential = file.credential_of(Role::Coordinator(0)).unwrap();
    (file, credential)
});

#[derive(Debug, PartialEq)]
struct Totals {
    /// Simulated seconds, faults, changes of the set, and volumes.
    counts: [u64; 4],
    fingerprint: u64,
}

fn any_size() -> u32 {
    with(|world| *[3, 3, 5].choose(&mut world.rng).unwrap())
}

async fn start(size: u32) {
    let first = with(|world| {
        let ids = (0..size).collect();
        let file = world.file_of(&ids);
        world.machines.extend(ids.iter().map(|&id| (id, Machine::new(file.clone()))));
        world.sets.push(ids.clone());
        ids
    });
    first.into_iter().for_each(machine::start);
    operators::create_volume().await;
}

async fn scenario() {
    start(any_size()).await;
    repeat(Duration::from_secs(2), operators::create_volume);
    repeat(Duration::from_secs(2), operators::create_volume);
    repeat(Duration::from_secs(2), operators::list_volumes);
    let is_calm = Rc::new(Cell::new(false));
    let has_ended = Rc::clone(&is_calm);
    let changes = scheduler::spawn(Owner::Harness, async move {
        loop {
            let is_last = has_ended.get();
            if operators::change_coordinators().await && is_last {
                break;
            }
            sleep(with(|world| world.any_span(Duration::from_secs(4)))).await;
        }
        operators::create_volume().await;
        operators::list_volumes().await;
    });
    faults::storm().await;
    is_calm.set(true);
    with(|world| world.pace.1 = 0.0);
    let has_healed = timeout(HEALING, changes).await.is_ok();
    with(|world| {
        let state = |id| (id, world.machines[id].node.as_ref().map(|node| node.state()));
        let stuck = format!("no progress: {:?}", Vec::from_iter(world.members().iter().map(state)));
        world.verdict.get_or_insert(has_healed.then_some(()).ok_or(stuck));
    });
}

/// With no fault, each leader that resigns has a successor before an election could have ended.
async fn resignations() {
    with(|world| world.pace.1 = 0.0);
    start(any_size()).await;
    let leader = || with(|world| world.leader());
    for _ in 0..5 {
        sleep(Duration::from_secs(5)).await;
        let node = leader().expect("a calm cluster has a leader");
        let (id, began) = (node.id, Instant::now());
        let resignation = async move { leading::resign(&node).await };
        scheduler::spawn(Owner::Generation(id), resignation).await.unwrap();
        machine::crash(id);
        // The heir has its votes, and leads once a majority has answered it.
        sleep(with(|world| world.pace.0 * 4)).await;
        if leader().is_none() || began.elapsed() > Duration::from_millis(200) {
            with(|world| world.broken(format!("no heir: {id}, after {:?}", began.elapsed())));
        }
        machine::start(id);
    }
    with(|world| _ = world.verdict.get_or_insert(Ok(())));
}

fn repeat<T>(longest_pause: Duration, work: impl AsyncFn() -> T + 'static) {
    scheduler::spawn(Owner::Harness, async move {
        loop {
            work().await;
            sleep(with(|world| world.any_span(longest_pause))).await;
        }
    });
}

fn run(seed: u64, without: Option<Guard>) -> Result<Totals, String> {
    play(scenario, seed, without)
}

/// On a thread of its own, which holds the world and whatever a panic leaves of it.
fn play<F: Future<Output = ()> + 'static>(
    scenario: fn() -> F,
    seed: u64,
    without: Option<Guard>,
) -> Result<Totals, String> {
    let simulate = move || {
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build();
        runtime.unwrap().block_on(async {
            let (file, credential) = CLUSTER.clone();
            WORLD.set(Some(World::new(seed, file, credential, env::var_os("TRACE").is_some())));
            scheduler::spawn(Owner::Harness, scenario());
            scheduler::run().await;
            let world = WORLD.take().unwrap();
            let (seconds, changes) = (world.started.elapsed().as_secs(), world.sets.len() - 1);
            let counts = [seconds, world.faults, changes as u64, world.acknowledged.len() as u64];
            world
                .verdict
                .unwrap()
                .map(|()| Totals { counts, fingerprint: world.fingerprint.finish() })
        })
    };
    let thread = thread::spawn(Guard::inherit(move || match without {
        #[cfg(debug_assertions)]
        Some(guard) => guard.without(simulate),
        _ => simulate(),
    }));
    thread.join().unwrap_or_else(|_| Err("a panic".into()))
}

/// `SEEDS=5000..9000` runs others, and `TRACE=1` shows what happens in them.
fn seeds() -> Range<u64> {
    let seeds = env::var("SEEDS").unwrap_or("0..100".into());
    let (first, end) = seeds.split_once("..").expect("write SEEDS as FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn the_set_changes_under_faults_with_one_history_and_no_loss() {
    let runs: Vec<_> = seeds().into_par_iter().map(|seed| (seed, run(seed, None))).collect();
    let failed = runs.iter().filter_map(|(seed, run)| Some((seed, run.as_ref().err()?)));
    let failed = Vec::from_iter(failed.map(|(seed, why)| format!("seed {seed}: {why}")));
    assert!(failed.is_empty(), "{} failed:\n{}", failed.len(), failed.join("\n"));
    let sum = |at: usize| runs.iter().flat_map(|it| &it.1).map(|it| it.counts[at]).sum::<u64>();
    println!("{} s, {} faults, {} changes of the set, {} volumes", sum(0), sum(1), sum(2), sum(3));
}

#[test]
fn entries_after_the_end_of_a_set_keep_nobody_from_the_next() {
    [290, 1302, 1371].into_iter().for_each(|seed| assert_eq!(run(seed, None).err(), None));
}

#[test]
fn a_leader_that_resigns_always_leaves_an_heir() {
    (0..20).for_each(|seed| assert_eq!(play(resignations, seed, None).err(), None, "seed {seed}"));
}

#[test]
fn a_new_set_starts_though_a_member_dies_as_it_is_handed_the_map() {
    always(newcomers::death);
}

#[test]
fn a_set_that_is_handed_the_map_goes_on_in_its_epoch() {
    always(newcomers::same_epoch);
}

#[test]
fn a_new_set_agrees_on_its_epoch_though_most_of_it_restarts() {
    always(newcomers::restarted_majority);
}

#[test]
fn a_new_set_does_not_wait_for_a_link_that_is_cut() {
    always(newcomers::cut_link);
}

#[test]
fn a_founder_that_was_replaced_before_it_woke_does_not_vote() {
    always(newcomers::replaced_founder);
    #[cfg(debug_assertions)]
    needs(Guard::FoundersStartAlone, "lost", newcomers::replaced_founder);
}

#[test]
fn a_sick_minority_holds_no_change_up() {
    always(minority::scenario);
}

#[test]
fn a_leader_whose_syncs_hang_makes_way_for_a_sound_majority() {
    always(minority::hung_leader);
}

#[test]
fn so_does_one_whose_followers_commit_without_it() {
    always(minority::hung_leader_that_commits);
}

#[test]
fn a_coordinator_that_is_restarted_beside_a_hung_disk_makes_a_majority_again() {
    always(minority::restart_beside_a_hung_disk);
}

#[test]
fn slow_disks_delay_the_first_commit_after_an_election_by_few_syncs() {
    always(minority::slow_election);
}

#[test]
fn a_leader_on_a_slow_link_makes_way_for_a_sound_majority() {
    always(minority::distant_leader);
}

#[test]
fn a_sound_majority_leads_again_after_a_crash_beside_a_slow_link() {
    always(minority::distant_leader_and_a_crash);
}

#[test]
fn a_very_distant_leader_makes_way_after_one_slow_probe() {
    always(minority::very_distant_leader);
}

#[test]
fn a_slow_leader_that_regains_the_lead_after_repeated_crashes_passes_it_on_again() {
    always(minority::distant_leader_regains_the_lead);
}

#[test]
fn an_election_does_not_wait_for_spare_connections_that_have_gone_silent() {
    always(minority::forgotten_connections);
}

#[test]
fn an_election_on_slow_links_does_not_wait_for_silent_spare_connections() {
    always(minority::forgotten_distant_connections);
}

#[test]
fn only_a_connection_that_has_just_answered_is_kept_as_a_spare() {
    always(minority::dropped_connections);
}

#[test]
fn a_dial_does_not_use_up_the_time_of_the_first_request() {
    always(minority::distant_dial);
}

#[test]
fn a_leader_stays_when_every_link_is_as_slow_as_its_own() {
    always(minority::all_distant);
}

#[test]
fn a_leader_makes_way_for_a_slow_heir_that_is_much_nearer_to_a_majority() {
    always(minority::all_distant_and_the_leader_most);
}

#[test]
fn a_leader_is_confirmed_though_that_takes_longer_than_its_lease() {
    always(minority::distant_confirmation);
}

#[test]
fn a_distant_leader_commits_each_proposal_that_follows_its_confirmation() {
    always(minority::distant_failovers);
}

#[test]
fn distant_coordinators_elect_a_leader_in_few_round_trips() {
    always(minority::distant_election);
}

#[test]
fn a_leader_that_cannot_commit_makes_way_for_an_heir_that_just_can() {
    always(minority::all_distant_and_the_leader_just_too_far);
}

#[test]
fn on_slow_disks_neither_a_repeat_nor_the_rest_of_a_burst_takes_another_sync() {
    always(minority::repeats_on_slow_disks);
}

#[test]
fn proposals_are_answered_though_each_sync_outlasts_a_request() {
    always(minority::steady_proposals_on_slow_disks);
}

#[test]
fn a_decision_on_a_map_that_has_changed_is_made_again() {
    always(decisions::overtaken_by_a_takeover);
    always(decisions::overtaken_by_a_floor);
}

#[test]
#[cfg(debug_assertions)]
fn each_condition_of_a_decision_is_missed_when_it_is_off() {
    needs(Guard::DecisionNamesRevision, "overwritten", decisions::overtaken_by_a_takeover);
    needs(Guard::DecisionNamesFloors, "overwritten", decisions::overtaken_by_a_floor);
}

#[test]
fn floors_takeovers_and_orders_do_not_hold_each_other_up() {
    always(decisions::crowd);
}

#[test]
fn an_entry_under_way_denies_leases_only_for_the_terms_that_it_ends() {
    always(decisions::pending_takeover);
}

#[test]
fn a_distant_follower_keeps_up_with_steady_writes() {
    (0..4).for_each(|seed| assert_eq!(play(decisions::distant_follower, seed, None).err(), None));
}

#[test]
fn a_log_of_few_large_entries_stays_short() {
    always(decisions::large_entries);
}

#[test]
fn a_seed_replays_exactly() {
    (0..8).into_par_iter().for_each(|seed| {
        let first = run(seed, None);
        assert_eq!(run(seed, None), first);
        assert_ne!(run(seed + 8, None), first);
    });
}

#[test]
fn a_leader_that_misses_the_end_of_its_set_does_no_harm() {
    (0..100).into_par_iter().for_each(|seed| {
        assert_eq!(play(straggler::scenario, seed, None).err(), None, "seed {seed}");
    });
}

fn always<F: Future<Output = ()> + 'static>(scenario: fn() -> F) {
    always_without(None, scenario);
}

fn always_without<F: Future<Output = ()> + 'static>(guard: Option<Guard>, scenario: fn() -> F) {
    seeds().into_par_iter().for_each(|seed| {
        assert_eq!(play(scenario, seed, guard).err(), None, "seed {seed}");
    });
}

#[test]
fn disks_that_return_one_by_one_bring_their_own_history_back() {
    always(histories::late_mounts);
}

#[test]
fn one_host_that_remembers_prevents_a_second_founding() {
    always(histories::remembered);
}

#[test]
fn a_disk_that_is_behind_waits_for_the_others_to_be_mounted() {
    always(histories::staggered_power_cut);
}

#[test]
fn a_copy_of_a_coordinator_beside_it_does_no_harm() {
    always(histories::twin);
}

#[test]
fn a_copy_of_the_cluster_and_the_original_survive_crossed_addresses() {
    always(histories::crossed_addresses);
}

#[test]
#[cfg(debug_assertions)]
fn each_guard_against_another_history_is_missed_when_it_is_off() {
    needs(Guard::HistoriesStayApart, "lost", histories::late_mounts);
    needs(Guard::HistoriesStayApart, "lost", histories::crossed_addresses);
    needs(Guard::FoundsOnce, "founded again", histories::remembered);
    needs(Guard::EmptyMajorityWaits, "no progress", histories::staggered_power_cut);
    needs(Guard::PeersAreVetted, "two histories", histories::twin);
}

#[test]
#[cfg(debug_assertions)]
fn each_guard_is_missed_when_it_is_off() {
    needs(Guard::CoordinatorRecovers, "two histories", scenario);
    needs(Guard::LastEntryEndsSet, "two histories", scenario);
    needs(Guard::RequestsNameSet, "crossed", scenario);
    needs(Guard::RequestsNameSet, "two histories", straggler::scenario);
}

#[test]
fn one_that_stopped_in_good_order_makes_a_majority_again_on_any_disk() {
    always(restarts::bare_majority);
    always(restarts::second_successor);
    always(restarts::orderly_storm);
}

#[test]
fn one_that_stopped_in_good_order_makes_a_majority_again_after_the_set_has_changed() {
    always(restarts::bare_majority_of_later_set);
}

#[test]
fn a_late_request_of_the_stopped_process_does_not_void_its_deposit() {
    assert_eq!(play(restarts::bare_majority_of_later_set, 386, None).err(), None);
}

#[test]
fn one_that_crashed_makes_a_majority_again_on_its_own_disk() {
    always(|| async {
        kills::kill(1.0);
        restarts::crash_in_bare_majority().await;
    });
}

#[test]
fn stops_and_restarts_that_race_lose_nothing() {
    always(restarts::racing_stops);
}

#[test]
fn a_replacement_votes_only_once_a_majority_refuses_the_process_before_it() {
    always(restarts::replaced_while_frozen);
}

#[test]
fn a_replacement_with_no_leader_has_all_that_the_process_before_it_committed() {
    always(restarts::replaced_without_a_leader);
}

#[test]
fn a_replaced_process_that_gets_its_address_back_does_not_vote() {
    always(restarts::address_goes_back);
    always(restarts::address_goes_back_after_a_restart);
}

#[test]
fn a_process_that_was_replaced_before_all_restarted_does_not_vote() {
    always(restarts::address_goes_back_after_a_cold_start);
    always(restarts::restart_between_lineages);
}

#[test]
fn a_set_that_has_ended_does_not_start_again_on_old_disks() {
    always(restarts::ended_set);
}

#[test]
fn coordinators_with_equal_logs_all_start_from_the_latest_snapshot() {
    always(restarts::latest_snapshot);
}

#[test]
fn recovery_covers_every_vote_and_entry_that_may_have_been_promised() {
    always(restarts::forgotten_vote);
    always(restarts::highest_vote);
    always(restarts::passing_entry);
}

#[test]
#[cfg(debug_assertions)]
fn each_guard_of_a_restart_is_missed_when_it_is_off() {
    needs(Guard::ShutdownImageServesOnce, "lost", restarts::second_successor);
    needs(Guard::MajorityVetsSuccessor, "lost", restarts::replaced_while_frozen);
    needs(Guard::MajorityVetsSuccessor, "lost", restarts::address_goes_back);
    needs(Guard::MajorityVetsSuccessor, "lost", restarts::address_goes_back_after_a_restart);
    needs(Guard::VotersShareLineage, "lost", restarts::address_goes_back_after_a_cold_start);
    // Nor does one catch up from voters that have never met.
    let guards = [Guard::VotersShareLineage, Guard::GiversKnowEachOther];
    needs_one_of(&guards, "lost", restarts::restart_between_lineages);
    needs(Guard::EndedSetStaysEnded, "lost", restarts::ended_set);
    needs(Guard::ImageFollowsCommit, "electable", restarts::forgotten_vote);
    needs(Guard::RecoveryKeepsHighestVote, "votes again", restarts::highest_vote);
    needs(Guard::RecoveryAsksTwice, "lost", restarts::passing_entry);
}

#[test]
fn no_majority_leases_a_term_that_has_ended() {
    always(leases::storm);
    always(leases::old_copy);
    always(leases::snapshot);
}

#[test]
fn a_replaced_process_that_reaches_no_peer_gives_no_lease() {
    always(leases::replaced_giver);
    always(leases::forgotten_giver);
}

#[test]
fn a_lone_primarys_lease_outlasts_an_election() {
    always(leases::elections);
}

#[test]
#[cfg(debug_assertions)]
fn each_guard_of_a_lone_primarys_lease_is_missed_when_it_is_off() {
    // Nor does one that recovers know any fellows.
    let guards = [Guard::GiverHasCaughtUp, Guard::GiversKnowEachOther];
    needs_one_of(&guards, "leased after its end", leases::storm);
    needs(Guard::GiverReadsItsLog, "leased after its end", leases::storm);
    needs(Guard::GiverOfOwnEpoch, "leased after its end", leases::old_copy);
    needs(Guard::GiversKnowEachOther, "leased after its end", leases::replaced_giver);
    needs(Guard::GiversKnowEachOther, "leased after its end", leases::forgotten_giver);
}

/// Each case holds on every seed, and ends in that failure without the guard.
macro_rules! cases {
    ($($test:ident: $case:ident, $guard:ident, $failure:literal;)*) => {$(
        #[test]
        fn $test() {
            always($case);
            #[cfg(debug_assertions)]
            super::needs(super::Guard::$guard, $failure, $case);
        }
    )*};
}
use cases;

/// Finds a seed that ends in `failure` without the guard.
#[cfg(debug_assertions)]
fn needs<F: Future<Output = ()> + 'static>(guard: Guard, failure: &str, scenario: fn() -> F) {
    needs_one_of(&[guard], failure, scenario);
}

/// The same, without all of some guards that back each other up.
#[cfg(debug_assertions)]
fn needs_one_of<F: Future<Output = ()> + 'static>(
    guards: &[Guard],
    failure: &str,
    scenario: fn() -> F,
) {
    let breaks = |seed: u32| {
        let play = || play(scenario, seed.into(), Some(guards[0]));
        let why = guards.get(1).map_or_else(play, |second| second.without(play)).err()?;
        why.starts_with(failure).then_some((seed, why))
    };
    let (seed, why) = (0..2000_u32)
        .into_par_iter()
        .by_exponential_blocks()
        .find_map_first(breaks)
        .unwrap_or_else(|| panic!("{guards:?} is idle"));
    println!("without {guards:?}, seed {seed}: {why}");
}
