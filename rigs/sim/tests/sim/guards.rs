//! For each guard, a check that fails when it is switched off. `races` has more.

use onecopy_protocol::guard::Guard;
use onecopy_protocol::settings::Fence;
use onecopy_sim::Fault::*;
use onecopy_sim::Promise::{self, *};
use onecopy_sim::{Config, Fault, Host, Op, Sim, Verdict, ms, run_seed_in_one_lane};
use onecopy_wire::session::Placement;

use crate::script::*;

/// Each guard below is missed within a hundred seeds or so. The rest is room for change.
const SEEDS: u64 = 3000;

/// `scenario` passes, and without `guard` it breaks `promise`.
pub fn needs(guard: Guard, promise: Promise, scenario: impl Fn() -> Verdict) {
    scenario().unwrap();
    let violation = guard.without(scenario).expect_err("no check missed the guard");
    assert_eq!(violation.promise, promise, "{violation}");
}

/// The same, where the coordinators' lease would end the scenario's fault a moment later.
pub fn needs_beside_majority(guard: Guard, promise: Promise, scenario: impl Fn() -> Verdict) {
    scenario().unwrap();
    Guard::PrimaryNeedsMajority.without(|| needs(guard, promise, scenario));
}

pub fn some_seed_needs(guard: Guard, promise: Promise, first: u64) {
    let breaks =
        |&seed: &u64| run_seed_in_one_lane(seed, false).is_err_and(|it| it.promise == promise);
    let seed =
        guard.without(|| (first..first + SEEDS).find(breaks)).expect("no check missed the guard");
    run_seed_in_one_lane(seed, false).unwrap();
}

macro_rules! found_by_seeds {
    ($($name:ident: $guard:ident breaks $promise:ident;)*) => {$(
        #[test]
        fn $name() {
            some_seed_needs(Guard::$guard, $promise, 0);
        }
    )*};
}

found_by_seeds! {
    ram_drops_its_copy_before_a_grant: BreakBeforeMake breaks OneCopy;
    a_shed_population_keeps_its_release: ReleaseNeverShed breaks Counted;
    a_writer_hides_its_own_frame: WriterHidesFrame breaks Fresh;
    a_recall_hides_the_frame: RecallHidesFrame breaks OneCopy;
    a_check_leaves_a_grant_standing: CheckFreesNoGrant breaks OneCopy;
    a_loan_answers_only_earlier_callers: LoanForEarlierCallers breaks Fresh;
    a_later_caller_checks_the_loans_version: CheckNamesVersion breaks Fresh;
    a_read_joins_only_a_current_load: JoinOnlyCurrentLoad breaks Fresh;
    a_commit_waits_for_the_holder: CommitAfterRecall breaks Fresh;
    a_commit_waits_for_the_mirrors_disk: CommitAfterMirror breaks Saved;
    a_commit_waits_for_the_primarys_disk: CommitAfterOwnDisk breaks Saved;
    a_retried_write_applies_once: RetryAppliesOnce breaks Once;
    shipped_bytes_are_checked: ShippedBytesChecked breaks Fresh;
    a_nodes_lease_runs_out: NodeLeaseExpires breaks Fresh;
    a_new_primary_waits_out_the_old_leases: Fence breaks OneCopy;
    a_reclaim_needs_the_current_version: ReclaimNeedsVersion breaks Fresh;
    a_mirror_leaves_the_map_before_it_misses_a_write: DropMirrorInMap breaks Saved;
    a_resync_copy_yields_to_a_write: CopyYieldsToWrite breaks Saved;
    a_resync_undoes_writes_that_only_the_newcomer_holds: ResyncUndoesExtras breaks Saved;
    a_disk_that_is_behind_refuses: BehindDiskRefuses breaks Fresh;
    an_older_map_is_ignored: MapNeverGoesBack breaks Saved;
    a_server_whose_disk_hangs_leaves: HungDiskFails breaks Progress;
}

#[test]
fn a_restored_nodes_write_is_no_retry_even_if_it_is_the_same() {
    let scenario = || {
        let mut sim = Sim::healthy(config())?;
        for _ in 0..2 {
            sim.write(1, BLOCK, Placement::Uncached)?;
            sim.restore_node(0)?;
            sim.perform(0, BLOCK, Op::Discard)?;
        }
        sim.finish()
    };
    scenario().unwrap();
    // As for a restored clock that shows the very same time again.
    Guard::ReceiptNamesMoment.without(|| needs(Guard::OnlyRetryHasReceipt, Fresh, scenario));
}

/// A node is restored twice, and discards the same block each time.
fn retry_after_two_restores(seed: u64) -> Verdict {
    let mut sim = Sim::healthy(Config { seed, ..config() })?;
    sim.write(1, BLOCK, Placement::Uncached)?;
    sim.restore_node(0)?;
    sim.perform(0, BLOCK, Op::Discard)?;
    sim.write(1, BLOCK, Placement::Uncached)?;
    sim.restore_node(0)?;
    // The first attempt never arrives, and the node dials again.
    sim.inject(&[Detain(Host::Node(0))])?;
    sim.perform(0, BLOCK, Op::Discard)?;
    sim.finish()
}

#[test]
fn a_restored_nodes_retry_of_the_same_write_does_not_find_the_old_receipt() {
    retry_after_two_restores(0).unwrap();
    // As for a node that has not heard of the versions since.
    Guard::ReceiptFollowsAttempt
        .without(|| needs(Guard::ReceiptNamesMoment, Fresh, || retry_after_two_restores(0)));
}

#[test]
fn nor_if_its_clock_shows_the_same_nanosecond() {
    let scenario = || (0..40).try_for_each(retry_after_two_restores);
    scenario().unwrap();
    Guard::ReceiptFollowsAttempt.without(|| needs(Guard::MomentHasNonce, Fresh, scenario));
    Guard::MomentHasNonce.without(|| needs(Guard::ReceiptFollowsAttempt, Fresh, scenario));
}

#[test]
fn a_retry_is_not_answered_with_another_writes_receipt() {
    let scenario = || {
        let mut sim = Sim::healthy(config())?;
        sim.restore_node(0)?;
        sim.write(0, BLOCK, Placement::Uncached)?;
        sim.restore_node(0)?;
        // The first attempt never arrives, and the node dials again.
        sim.inject(&[Detain(Host::Node(0))])?;
        sim.write(0, BLOCK, Placement::Uncached)?;
        sim.finish()
    };
    scenario().unwrap();
    Guard::ReceiptFollowsAttempt.without(|| needs(Guard::ReceiptNamesWrite, Fresh, scenario));
}

/// A cluster on the fast fence, whose mirror has been in sync for longer than a lease.
fn fast_fenced() -> Verdict<Sim> {
    let mut config = config();
    config.server.fence = Fence::Fast;
    let mut sim = Sim::healthy(config)?;
    sim.run_for(ms(2000)).map(|()| sim)
}

#[test]
fn the_fast_fence_waits_for_every_node() {
    needs(Guard::FastFenceHearsAll, Fresh, || {
        let mut sim = fast_fenced()?;
        sim.write(0, BLOCK, Placement::Keep)?;
        sim.inject(&[Isolate(Host::Node(0)), Crash(S0)])?;
        sim.write(1, BLOCK, Placement::Uncached)?;
        sim.finish()
    });
}

#[test]
fn a_primary_answers_only_nodes_that_its_mirror_knows() {
    let scenario = || {
        let stranger = Host::Node(2);
        let mut sim = fast_fenced()?;
        sim.inject(&[Close(2)])?;
        sim.run_for(ms(500))?;
        sim.inject(&[Cut(S0, S1), Start(stranger)])?;
        sim.call(2, BLOCK, Op::Read)?;
        sim.run_for(ms(20))?;
        sim.inject(&[Isolate(stranger), Isolate(S0)])?;
        sim.write(1, BLOCK, Placement::Uncached)?;
        sim.finish()
    };
    scenario().unwrap();
    // Otherwise the mirror, which has lost the stranger too, happens to wait out its lease.
    needs(Guard::ServesOnlyRoster, Fresh, scenario);
}

#[test]
fn a_hand_over_ends_every_session_first() {
    needs(Guard::HandOverEndsSessions, Fresh, || {
        let mut sim = Sim::healthy(config())?;
        sim.inject(&[Crash(S0)])?;
        sim.write(0, BLOCK, Placement::Keep)?;
        // Node 0 keeps its lease fresh, but cannot learn of the next term.
        sim.inject(&[Cut(Host::Coordinators, Host::Node(0)), Start(S0)])?;
        sim.run_to(|sim| sim.in_sync() == [S0, S1])?;
        sim.write(1, BLOCK, Placement::Uncached)?;
        sim.finish()
    });
}

#[test]
fn after_both_restart_the_disk_that_is_further_ahead_leads() {
    let scenario = |also: &[Fault]| {
        for_each_timing(12, |config| {
            let mut sim = Sim::healthy(config)?;
            sim.write(0, BLOCK, Placement::Uncached)?;
            sim.inject(&[BackUp(0), BackUpMap])?;
            sim.write(0, BLOCK, Placement::Uncached)?;
            sim.inject(&[&[Crash(Host::Node(0)), OldDisk(0), PowerCut(S1)], also].concat())?;
            sim.finish()
        })
    };
    // The floor keeps the older disk out, unless the coordinators have gone back too.
    needs(Guard::FurthestDiskLeads, Progress, || scenario(&[]));
    needs(Guard::FurthestDiskLeads, Saved, || scenario(&[OldMap]));
}

#[test]
fn the_old_mirrors_lease_is_not_enough_once_the_newcomer_may_have_its_place() {
    needs_beside_majority(Guard::LeaseFromEveryFollower, Fresh, || {
        let mut sim = Sim::healthy(config_with_spare())?;
        sim.write(0, BLOCK, Placement::Keep)?;
        sim.inject(&[Drain(1)])?;
        let before = sim.totals().map_changes;
        sim.run_to(|sim| sim.counters(0).resync_copies > 0)?;
        // The swap is on its way, and these three will never hear of it.
        sim.run_to(|sim| sim.is_proposing(0))?;
        let deaf = [S0, S1, Host::Node(0)];
        sim.inject(&deaf.map(|host| Cut(Host::Coordinators, host)))?;
        sim.inject(&[Cut(S2, S0), Cut(S0, S2), Cut(S2, Host::Node(0))])?;
        sim.run_to(|sim| sim.totals().map_changes == before + 2)?;
        assert_eq!(sim.in_sync(), [S2]);
        sim.run_for(ms(100))?;
        sim.write(1, BLOCK, Placement::Uncached)?;
        sim.finish()
    });
}

#[test]
fn a_commit_waits_for_the_newcomers_disk() {
    needs(Guard::CommitAfterNewcomer, Saved, || {
        let mut sim = Sim::healthy(config_with_spare())?;
        sim.inject(&[Detour(S0, 50), Drain(1)])?;
        sim.run_to(|sim| sim.is_proposing(0))?;
        // The write's floor overtakes the proposal that makes the newcomer the mirror.
        sim.inject(&[Detour(S0, 0), StallSyncs(2)])?;
        sim.call(0, BLOCK, Op::Write(Placement::Uncached))?;
        sim.run_for(ms(100))?;
        sim.finish()
    });
}

#[test]
fn a_shard_that_comes_back_is_no_longer_freed() {
    let scenario = |config| {
        let mut sim = Sim::healthy(Config { servers: 3, ..config })?;
        // So many that freeing them takes several ticks.
        (0..3000).try_for_each(|at| sim.write(0, block(at), Placement::Uncached).map(drop))?;
        sim.inject(&[Drain(1)])?;
        sim.run_to(|sim| sim.in_sync() == [S0, S2] && sim.map().shards[0].former.is_empty())?;
        // It must hear that it may free them before it hears that they come back.
        sim.run_for(ms(10))?;
        sim.inject(&[Add(1), Drain(2)])?;
        sim.run_for(ms(2000))?;
        sim.finish()
    };
    // The resync overtakes the freeing in about one timing of three.
    needs(Guard::ReturningShardSpared, Saved, || for_each_timing(16, scenario));
}

#[test]
fn a_mend_yields_to_a_write() {
    needs(Guard::MendYieldsToWrite, Saved, || {
        let mut config = config();
        (config.server.scrub_period, config.read_delay) = (ms(1000), ms(20));
        let mut sim = Sim::healthy(config)?;
        sim.write(0, BLOCK, Placement::Uncached)?;
        sim.inject(&[Damage(1, BLOCK)])?;
        sim.run_to(|sim| sim.counters(1).scrubbed > 0)?;
        sim.run_for(ms(1))?;
        sim.write(0, BLOCK, Placement::Uncached)?;
        sim.run_for(ms(200))?;
        sim.finish()
    });
}
