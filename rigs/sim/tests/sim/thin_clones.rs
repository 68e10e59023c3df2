//! Thin clones: each guard, and what their blocks do in the caches. `seeds` has them under every plan.

use onecopy_protocol::guard::Guard;
use onecopy_sim::Fault::{self, *};
use onecopy_sim::Host::Coordinators;
use onecopy_sim::Promise::{OneMoment, Progress};
use onecopy_sim::{Config, Done, Host, Op, Sim, Verdict, ensure, ms};
use onecopy_wire::clones::Cloned;
use onecopy_wire::inspect::{Answer, PAGE, Query};
use onecopy_wire::session::{Failure, Placement, Source};
use onecopy_wire::snapshot::Snapshot;
use onecopy_wire::{BlockAddr, ShardId, Version, VolumeId};

use crate::guards::needs;
use crate::script::*;

const N0: Host = Host::Node(0);

/// Gives a snapshot that has [`BLOCK`], and that block of its clone.
fn start(config: Config) -> Verdict<(Sim, VolumeId, BlockAddr)> {
    let mut sim = Sim::healthy(Config { volume_blocks: Snapshot::MAX_BLOCKS, ..config })?;
    sim.write(0, BLOCK, Placement::Uncached)?;
    let snapshot = sim.take_snapshots(&[BLOCK.volume()])?[0];
    let clone = sim.clone_snapshot(snapshot)?.expect("nothing stands in its way");
    Ok((sim, snapshot, BLOCK.within(clone)))
}

fn is_inherited(sim: &mut Sim, node: usize, addr: BlockAddr) -> Verdict {
    let done = sim.perform(node, addr, Op::Scan)?;
    let is_right = matches!(done, Done::Read(Version::INHERITED, _));
    ensure(is_right, OneMoment, || format!("the read gives {done:?}"))
}

#[test]
fn a_clones_blocks_lie_in_the_shards_of_its_roots() {
    needs(Guard::CloneLiesWithRoot, OneMoment, || {
        let homes = vec![config().homes[0]; 16];
        let (mut sim, _, addr) = start(Config { homes, ..config() })?;
        assert_ne!(addr.shard(16), BLOCK.shard(16));
        is_inherited(&mut sim, 1, addr)?;
        sim.finish()
    });
}

#[test]
fn a_clone_has_none_of_its_parents_volumes_later_writes() {
    needs(Guard::CloneReadsAtCut, OneMoment, || {
        let (mut sim, _, addr) = start(config())?;
        sim.write(0, BLOCK, Placement::Keep)?;
        is_inherited(&mut sim, 1, addr)?;
        sim.finish()
    });
}

/// Each page of a clone's blocks, with its cursor.
fn pages(sim: &mut Sim, volume: VolumeId) -> Verdict<Vec<(Vec<u64>, Option<BlockAddr>)>> {
    sim.run_for(ms(500))?;
    let (mut pages, mut after) = (Vec::new(), None);
    while pages.is_empty() || after.is_some() {
        let query = Query::Stored { shard: ShardId(0), volume, blocks: 0..1 << 20, after };
        let answer = sim.ask(0, &query);
        let Some(Answer::Blocks { rows, last, .. }) = answer else { panic!("{answer:?}") };
        pages.push((rows.iter().map(|it| it.0.block()).collect(), last));
        after = last;
    }
    Ok(pages)
}

#[test]
fn no_page_of_a_clones_blocks_shows_what_its_ancestors_have_written_since() -> Verdict {
    let (mut sim, _, addr) = start(config())?;
    let middle = addr.volume();
    sim.write(0, block(100).within(middle), Placement::Uncached)?;
    let snapshot = sim.take_snapshots(&[middle])?[0];
    let last = sim.clone_snapshot(snapshot)?.expect("nothing stands in its way");
    let before = [pages(&mut sim, middle)?, pages(&mut sim, last)?];
    for pages in &before {
        assert!(pages.len() > 1 && pages.iter().flat_map(|it| &it.0).eq(&[0, 100]), "{pages:?}");
    }
    (0..=PAGE as u64).try_for_each(|it| sim.write(0, block(it), Placement::Uncached).map(drop))?;
    assert_eq!(pages(&mut sim, middle)?, before[0]);
    sim.write(0, addr, Placement::Uncached)?;
    assert_eq!(pages(&mut sim, last)?, before[1]);
    sim.finish()
}

#[test]
fn a_node_that_has_seen_only_inherited_blocks_stops_no_shard() {
    needs(Guard::InheritedShowsNoLoss, Progress, || {
        let (mut sim, _, addr) = start(config())?;
        is_inherited(&mut sim, 1, addr)?;
        sim.inject(&[Crash(S0)])?;
        sim.run_for(ms(5000))?;
        is_inherited(&mut sim, 1, addr)?;
        sim.finish()
    });
}

#[test]
fn a_snapshot_of_a_clone_keeps_an_inherited_block() {
    needs(Guard::KeepOfInherited, OneMoment, || {
        let (mut sim, _, addr) = start(config())?;
        let own = sim.take_snapshots(&[addr.volume()])?[0];
        sim.write(0, addr, Placement::Keep)?;
        sim.read_snapshot(1, own, addr.block())?;
        sim.finish()
    });
}

#[test]
fn a_parent_is_deleted_only_once_its_clone_is_flat() {
    needs(Guard::CloneKeepsParent, Progress, || {
        let (mut sim, snapshot, addr) = start(config())?;
        sim.write(0, BLOCK, Placement::Keep)?;
        sim.delete_snapshot(snapshot)?;
        sim.run_for(ms(1000))?;
        is_inherited(&mut sim, 1, addr)?;
        assert!(sim.flatten(addr.volume())? && sim.delete_snapshot(snapshot)?);
        is_inherited(&mut sim, 1, addr)?;
        sim.finish()
    });
}

#[test]
fn a_flatten_does_not_count_on_a_write_that_a_failover_may_undo() {
    // Without the guard the successor also lacks the seal, so the read fails and gives no zeros.
    needs(Guard::FlattenAwaitsCommit, Progress, || {
        let (mut sim, _, addr) = start(config())?;
        sim.excuse(&OUTAGE);
        is_inherited(&mut sim, 0, addr)?;
        sim.inject(&[Cut(S0, S1)])?;
        sim.call(0, addr, Op::Write(Placement::Uncached))?;
        sim.run_for(ms(2))?;
        sim.begin_flatten(addr.volume());
        (0..2).try_for_each(|_| sim.fold_step(Cloned::base(addr.volume())))?;
        sim.inject(&[Crash(Host::Node(0)), Crash(S0)])?;
        sim.run_for(ms(5000))?;
        is_inherited(&mut sim, 1, addr)?;
        sim.finish()
    });
}

#[test]
fn a_resync_undoes_a_first_write_that_a_failover_has_dropped() -> Verdict {
    let (mut sim, _, addr) = start(config())?;
    sim.excuse(&OUTAGE);
    sim.inject(&[Cut(S0, S1)])?;
    sim.call(0, addr, Op::Write(Placement::Uncached))?;
    sim.run_for(ms(2))?;
    sim.inject(&[Crash(Host::Node(0)), Crash(S0)])?;
    is_inherited(&mut sim, 1, addr)?;
    sim.repair()?;
    sim.await_health()?;
    is_inherited(&mut sim, 1, addr)?;
    sim.finish()
}

#[test]
fn an_inherited_block_has_one_copy_of_its_own_which_a_flatten_leaves_in_place() -> Verdict {
    let (mut sim, _, addr) = start(config())?;
    sim.read(0, BLOCK)?;
    assert_eq!(sim.perform(1, addr, Op::Read)?, Done::Read(Version::INHERITED, Source::Flash));
    sim.evict(1, addr)?;
    sim.run_for(ms(50))?;
    assert_eq!(sim.perform(1, addr, Op::Read)?, Done::Read(Version::INHERITED, Source::Ram));
    assert!(sim.flatten(addr.volume())?);
    assert_eq!([sim.holders(BLOCK)?, sim.holders(addr)?], [[Host::Node(0)], [Host::Node(1)]]);
    let create = sim.perform(1, addr, Op::WriteIf(Version::ZERO))?;
    assert_eq!(create, Done::Conflict(Version::INHERITED));
    assert!(matches!(sim.perform(1, addr, Op::WriteIf(Version::INHERITED))?, Done::Written(_)));
    sim.finish()
}

#[test]
fn an_inherited_block_that_the_primary_cannot_read_comes_from_the_mirror() -> Verdict {
    let (mut sim, _, addr) = start(config())?;
    sim.inject(&[Damage(0, BLOCK)])?;
    is_inherited(&mut sim, 1, addr)?;
    assert!(sim.flatten(addr.volume())?);
    sim.inject(&[Damage(0, addr.within(Cloned::base(addr.volume())))])?;
    is_inherited(&mut sim, 1, addr)?;
    sim.finish()
}

/// Node 0's write is applied and read, and has no answer when its clone is deleted.
fn delete_under_a_write(hold_answer: &[Fault], then: impl FnOnce(&mut Sim) -> Verdict) -> Verdict {
    let homes = vec![config().homes[0]; 16];
    let (mut sim, _, addr) = start(Config { homes, ..config() })?;
    is_inherited(&mut sim, 0, addr)?;
    sim.inject(hold_answer)?;
    let write = sim.call(0, addr, Op::Write(Placement::Uncached))?;
    while sim.perform(1, addr, Op::Settle)? == Done::Settled(Version::INHERITED) {
        sim.run_for(ms(1))?;
    }
    assert!(sim.read(1, addr)?.0 > Version::INHERITED);
    sim.delete_clone(addr.volume())?;
    assert_eq!(sim.result(write), None);
    then(&mut sim)?;
    sim.run_to(|sim| sim.result(write).is_some())?;
    assert_eq!(sim.result(write), Some(Done::Failed(Failure::OutcomeUnknown)));
    sim.finish()
}

#[test]
fn a_server_that_never_knew_a_deleted_clone_does_not_vouch_for_a_writes_first_try() -> Verdict {
    delete_under_a_write(&[Deafen(N0)], |sim| {
        sim.inject(&[Crash(S0), Crash(S1), Start(S0), Start(S1)])
    })
}

#[test]
fn nor_does_a_primary_that_steps_down_with_that_write() -> Verdict {
    let hold_answer = [Cut(S1, S0), Cut(S0, Coordinators), Cut(Coordinators, S0)];
    let blind_node = [Cut(N0, S1), Cut(N0, Coordinators), Cut(Coordinators, N0)];
    delete_under_a_write(&[hold_answer, blind_node].concat(), |sim| {
        sim.tell_volumes(0);
        sim.inject(&[Rejoin(S0)])
    })
}

#[test]
fn a_first_try_at_a_deleted_clone_is_still_known_to_have_failed() -> Verdict {
    let (mut sim, _, addr) = start(config())?;
    is_inherited(&mut sim, 0, addr)?;
    sim.inject(&[Cut(Coordinators, N0)])?;
    sim.delete_clone(addr.volume())?;
    sim.run_for(ms(100))?;
    let write = sim.call(0, addr, Op::Write(Placement::Uncached))?;
    assert_eq!(sim.result(write), None, "the node has heard, and asks no server");
    sim.run_to(|sim| sim.result(write).is_some())?;
    assert_eq!(sim.result(write), Some(Done::Failed(Failure::UnknownVolume)));
    sim.finish()
}
