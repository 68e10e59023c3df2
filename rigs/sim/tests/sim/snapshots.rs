//! Snapshots: each guard, and what they cost other calls. `seeds` has them under every plan.

use onecopy_protocol::guard::Guard;
use onecopy_sim::Fault::*;
use onecopy_sim::Promise::OneMoment;
use onecopy_sim::{Config, Done, Fault, Host, Op, Plan, Sim, Verdict, ensure, ms};
use onecopy_wire::inspect::{Answer, Duty, Query};
use onecopy_wire::session::{Failure, Placement, Source};
use onecopy_wire::snapshot::{CutStep, Fold, Snapshot};
use onecopy_wire::{BlockAddr, VolumeId};

use crate::guards::{needs, some_seed_needs};
use crate::script::*;

const VOLUME: VolumeId = VolumeId(1);
const WRITE: Op = Op::Write(Placement::Uncached);

/// A cluster in which [`BLOCK`] has been written.
fn start(config: Config) -> Verdict<Sim> {
    let mut sim = Sim::healthy(Config { volume_blocks: Snapshot::MAX_BLOCKS, ..config })?;
    sim.write(0, BLOCK, Placement::Uncached).map(|_| sim)
}

fn take(sim: &mut Sim) -> Verdict<VolumeId> {
    Ok(*sim.take_snapshots(&[VOLUME])?.first().expect("nothing stands in its way"))
}

fn is_readable(sim: &mut Sim, snapshot: VolumeId) -> Verdict {
    let done = sim.read_snapshot(1, snapshot, BLOCK.block())?;
    ensure(matches!(done, Done::Read(..)), OneMoment, || format!("the read gives {done:?}"))
}

macro_rules! found_by_seeds {
    ($($name:ident: $guard:ident;)*) => {$(
        #[test]
        fn $name() {
            some_seed_needs(Guard::$guard, OneMoment, Plan::WITH_SNAPSHOTS);
        }
    )*};
}

found_by_seeds! {
    a_volumes_writes_are_held_until_its_cut: CutHoldsWrites;
    a_hold_that_has_run_out_gives_no_cut: CutNeedsHold;
    a_snapshot_is_named_only_once_its_markers_have_committed: NameAwaitsCuts;
    a_block_is_kept_before_its_first_write: KeepBeforeWrite;
    an_unwritten_block_is_kept_too: KeepOfUnwritten;
    a_keep_takes_the_bytes_of_a_write_that_has_not_committed: KeepTakesLastOrdered;
    a_deleted_snapshot_hands_its_blocks_over: FoldHandsOver;
    a_loss_makes_every_snapshot_doubtful: LossDoubtsSnapshots;
    a_list_of_changes_has_the_discarded_blocks: ChangesShowDiscards;
}

#[test]
fn of_two_deleted_neighbours_the_older_ones_block_is_handed_over() {
    needs(Guard::FoldSkipsShadowed, OneMoment, || {
        let mut sim = start(config())?;
        let (oldest, older) = (take(&mut sim)?, take(&mut sim)?);
        sim.write(0, BLOCK, Placement::Uncached)?;
        let newer = take(&mut sim)?;
        sim.write(0, BLOCK, Placement::Uncached)?;
        sim.begin_deletion(older)?;
        assert!(sim.delete_snapshot(newer)? && sim.delete_snapshot(older)?);
        is_readable(&mut sim, oldest)?;
        sim.finish()
    });
}

#[test]
fn a_mirror_that_missed_a_snapshot_takes_no_write_when_it_takes_over() {
    needs(Guard::PrimaryKnowsSnapshots, OneMoment, || {
        for_each_timing(60, |config| {
            let mut sim = start(config)?;
            sim.excuse(&OUTAGE);
            // The news is seconds late for about half of those who watch the map.
            sim.inject(&[MapMishaps(70)])?;
            sim.take_snapshots(&[VOLUME])?;
            sim.inject(&[MapMishaps(0), Crash(S0)])?;
            sim.perform(0, BLOCK, WRITE)?;
            sim.finish()
        })
    });
}

#[test]
fn a_keep_that_only_one_disk_had_and_cannot_read_is_undone_with_its_write() {
    needs(Guard::UndoFollowsKeep, OneMoment, || {
        for_each_timing(20, |config| {
            let mut sim = start(config)?;
            let snapshot = take(&mut sim)?;
            sim.inject(&[Cut(S0, S1)])?;
            sim.call(0, BLOCK, WRITE)?;
            sim.run_for(ms(50))?;
            let kept = BlockAddr::new(snapshot, BLOCK.block());
            sim.inject(&[Crash(Host::Node(0)), PowerCut(S0), PowerCut(S1), Damage(0, kept)])?;
            sim.repair()?;
            sim.run_for(ms(20_000))?;
            is_readable(&mut sim, snapshot)?;
            sim.write(1, BLOCK, Placement::Uncached)?;
            is_readable(&mut sim, snapshot)?;
            sim.finish()
        })
    });
}

#[test]
fn a_tool_that_dies_in_its_hold_delays_writes_by_250_ms_at_most_and_reads_not_at_all() -> Verdict {
    for_each_timing(20, |config| {
        let mut sim = start(with_near_witness(config))?;
        sim.begin_snapshots(&[VOLUME])?;
        while !matches!(sim.cut_step(), Some(CutStep::Cut(_))) {
            sim.run_for(ms(1))?;
            sim.take_step()?;
        }
        let (began, write) = (sim.now(), sim.call(0, BLOCK, WRITE)?);
        sim.read(1, BLOCK)?;
        assert!(sim.now() - began < ms(50), "the read took {:?}", sim.now() - began);
        assert!(matches!(sim.wait(write)?, Done::Written(_)));
        assert!((ms(150)..ms(250)).contains(&(sim.now() - began)), "{:?}", sim.now() - began);
        sim.finish()
    })
}

#[test]
fn only_a_blocks_first_write_after_a_snapshot_is_written_twice() -> Verdict {
    let mut sim = start(config())?;
    (0..100).try_for_each(|_| take(&mut sim).map(drop))?;
    let first = sim.write(0, block(1), Placement::Uncached)?;
    let mut steps = Vec::new();
    for addr in [BLOCK, BLOCK, block(1), block(2), block(2)] {
        steps.push(sim.write(0, addr, Placement::Uncached)?.0 - first.0);
    }
    assert_eq!(steps, [2, 3, 4, 6, 7]);
    sim.finish()
}

#[test]
fn a_read_of_a_snapshot_leaves_the_blocks_one_copy_where_it_is() -> Verdict {
    let mut sim = start(config())?;
    let snapshot = take(&mut sim)?;
    for (placement, holder) in [(Placement::Keep, Host::Node(1)), (Placement::Evict, S0)] {
        sim.write(1, BLOCK, placement)?;
        let done = sim.read_snapshot(1, snapshot, BLOCK.block())?;
        assert!(matches!(done, Done::Read(_, Source::Flash)), "{done:?}");
        assert_eq!(sim.holders(BLOCK)?, [holder]);
    }
    sim.finish()
}

#[test]
fn a_block_that_the_primary_cannot_read_is_kept_from_the_mirrors_copy() -> Verdict {
    let mut sim = start(config())?;
    let snapshot = take(&mut sim)?;
    sim.inject(&[Damage(0, BLOCK)])?;
    sim.write(0, BLOCK, Placement::Uncached)?;
    is_readable(&mut sim, snapshot)?;
    sim.finish()
}

#[test]
fn its_write_waits_while_that_mirror_is_away() {
    needs(Guard::KeepAwaitsHolders, OneMoment, || {
        let mut sim = start(config())?;
        let snapshot = take(&mut sim)?;
        sim.excuse(&OUTAGE);
        sim.inject(&[Damage(0, BLOCK), Crash(S1)])?;
        let write = sim.call(0, BLOCK, WRITE)?;
        sim.run_for(ms(4000))?;
        sim.inject(&[Start(S1)])?;
        assert!(matches!(sim.wait(write)?, Done::Written(_)));
        is_readable(&mut sim, snapshot)?;
        sim.finish()
    });
}

/// `faults` come while that write is on its way.
fn write_others_meanwhile(faults: &[Fault]) -> Verdict {
    let mut sim = start(Config { inspections: 0.0, ..config() })?;
    take(&mut sim)?;
    sim.excuse(&OUTAGE);
    sim.inject(&[Damage(0, BLOCK), Crash(S1)])?;
    sim.run_for(ms(2000))?;
    let write = sim.call(0, BLOCK, WRITE)?;
    sim.inject(faults)?;
    sim.run_for(ms(500))?;
    for _ in 0..200 {
        let began = sim.now();
        for other in Vec::from_iter((1..=16).map(|it| sim.call(0, block(it), WRITE).unwrap())) {
            assert!(matches!(sim.wait(other)?, Done::Written(_)));
        }
        assert!(sim.now() - began < ms(500), "the others took {:?}", sim.now() - began);
    }
    sim.inject(&[Start(S1)])?;
    assert!(matches!(sim.wait(write)?, Done::Written(_)));
    sim.finish()
}

#[test]
fn the_nodes_other_writes_go_on_meanwhile() -> Verdict {
    write_others_meanwhile(&[])
}

/// A known issue: a refusal for now says nothing of an earlier attempt, so the write keeps its number.
#[test]
#[should_panic(expected = "the others took")]
fn so_they_do_if_an_attempt_at_it_has_had_no_answer() {
    write_others_meanwhile(&[HangUp(S0, Host::Node(0))]).unwrap();
}

#[test]
fn a_lost_block_whose_keep_is_under_way_as_a_resync_begins_does_not_become_zeros() {
    needs(Guard::LostWriteIsCopiedAsMissing, OneMoment, || {
        let mut sim = start(config())?;
        let snapshot = take(&mut sim)?;
        sim.excuse(&[Failure::Corrupt]);
        sim.inject(&[Damage(0, BLOCK), Damage(1, BLOCK)])?;
        assert_eq!(sim.perform(0, BLOCK, Op::Scan)?, Done::Failed(Failure::Corrupt));
        sim.inject(&[StallSyncs(0)])?;
        let write = sim.call(0, BLOCK, WRITE)?;
        sim.run_for(ms(50))?;
        sim.inject(&[Crash(S1), Start(S1)])?;
        sim.run_to(|sim| sim.duty(1) == Duty::CatchingUp)?;
        sim.inject(&[ResumeDisk(0)])?;
        sim.wait(write)?;
        sim.await_health()?;
        sim.read_snapshot(1, snapshot, BLOCK.block())?;
        sim.finish()
    });
}

#[test]
fn neither_a_write_nor_a_deletion_gives_a_block_up_while_both_disks_fail_all_reads() -> Verdict {
    let mut sim = start(config())?;
    sim.write(0, block(1), Placement::Uncached)?;
    let (older, newer) = (take(&mut sim)?, take(&mut sim)?);
    sim.write(0, BLOCK, Placement::Uncached)?;
    sim.excuse(&[Failure::Corrupt]);
    sim.inject(&[0, 1].map(|at| Wear(at, onecopy_sim::Wear::FailReads(100))))?;
    assert!(!sim.delete_snapshot(newer)?);
    sim.call(0, block(1), WRITE)?;
    sim.run_for(ms(2000))?;
    sim.repair()?;
    sim.run_for(ms(10_000))?;
    assert!(sim.delete_snapshot(newer)?);
    for number in 0..2 {
        assert!(matches!(sim.read_snapshot(1, older, number)?, Done::Read(..)));
    }
    Ok(())
}

#[test]
fn a_fold_of_anything_but_a_deleted_snapshot_is_refused() -> Verdict {
    let mut sim = start(config())?;
    let snapshot = take(&mut sim)?;
    sim.write(0, BLOCK, Placement::Uncached)?;
    let (entry, volumes_revision) = (sim.map().shards[0], sim.map().volumes.revision);
    for snapshot in [VOLUME, snapshot, VolumeId(u32::MAX)] {
        let fold =
            Fold { shard: entry.shard, term: entry.term, volumes_revision, snapshot, after: None };
        assert!(matches!(sim.ask(0, &Query::Fold(fold)), Some(Answer::Unavailable(_))));
    }
    sim.finish()
}

#[test]
fn a_tool_gets_no_proof_of_a_fold_by_skipping_its_blocks() -> Verdict {
    let mut sim = start(config())?;
    sim.write(0, BLOCK, Placement::Uncached)?;
    let (_, snapshot) = (take(&mut sim)?, take(&mut sim)?);
    sim.write(0, BLOCK, Placement::Uncached)?;
    sim.begin_deletion(snapshot)?;
    sim.run_for(std::time::Duration::from_secs(1))?;
    let entry = sim.map().shards[BLOCK.shard(sim.map().shards.len()).0 as usize];
    let (volumes_revision, after) = (sim.map().volumes.revision, Some(BLOCK.within(snapshot)));
    let fold = Fold { shard: entry.shard, term: entry.term, volumes_revision, snapshot, after };
    let answer = sim.ask(entry.primary.unwrap().server.0 as usize, &Query::Fold(fold));
    assert!(matches!(answer, Some(Answer::Folded(_, proof)) if proof.0.is_none()));
    sim.finish()
}

#[test]
fn a_full_disk_takes_no_discard_whose_block_it_would_have_to_keep() -> Verdict {
    let mut sim = start(config())?;
    let snapshot = take(&mut sim)?;
    sim.excuse(&[Failure::DiskFull]);
    sim.inject(&[DiskFull(0, true)])?;
    assert_eq!(sim.perform(0, BLOCK, Op::Discard)?, Done::Failed(Failure::DiskFull));
    assert!(sim.delete_snapshot(snapshot)?);
    sim.run_for(ms(200))?;
    assert!(matches!(sim.perform(0, BLOCK, Op::Discard)?, Done::Written(_)));
    sim.finish()
}
