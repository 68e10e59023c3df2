//! What a rollback and a replica's round rest on: once a tool has a closed volume, the list of changes
//! has every block that is not as in the snapshot, and nobody else's write lands until it opens.

use std::collections::BTreeMap;
use std::ops::Range;

use onecopy_map_rules::RewriteStep;
use onecopy_node_rules::AttachmentState;
use onecopy_protocol::guard::Guard;
use onecopy_sim::Fault::*;
use onecopy_sim::Promise::{Exclusive, OneMoment};
use onecopy_sim::{Config, Done, Fault, Host, Op, Sim, Verdict, ensure, ms};
use onecopy_wire::inspect::{Answer, Query};
use onecopy_wire::session::{Failure, Placement};
use onecopy_wire::snapshot::Snapshot;
use onecopy_wire::{BlockAddr, ShardId, Version, VolumeId};

use crate::guards::needs;
use crate::script::*;

const VOLUME: VolumeId = VolumeId(1);
/// The engines, which stand for tools.
const FIRST_TOOL: usize = 0;
const SECOND_TOOL: usize = 1;
const HOLDER: usize = 2;
const WRITER: usize = 3;
const BLOCKS: Range<u64> = 0..16;
const WRITE: Op = Op::Write(Placement::Uncached);

/// Each with what ends it.
const FAULTS: [(Fault, Fault); 8] = [
    (Crash(S0), Start(S0)),
    (Crash(S1), Start(S1)),
    (Freeze(S0), Thaw(S0)),
    (Freeze(S1), Thaw(S1)),
    (Isolate(S0), Rejoin(S0)),
    (Cut(S0, S1), Rejoin(S0)),
    (Freeze(Host::Node(HOLDER)), Thaw(Host::Node(HOLDER))),
    (Isolate(Host::Node(WRITER)), Rejoin(Host::Node(WRITER))),
];

fn strike(sim: &mut Sim, number: u64, steps: u64) -> Verdict {
    let (fault, end) = FAULTS[number as usize % FAULTS.len()];
    sim.run_steps(steps)?;
    sim.inject(&[fault])?;
    sim.inject_after(ms(1000 + 37 * steps), end);
    Ok(())
}

fn close(sim: &mut Sim, tool: usize) -> Verdict {
    sim.close_volume(tool)?;
    sim.run_to(|sim| matches!(sim.attachment_state(tool), Some(AttachmentState::Started(_))))
}

/// As a tool lists them, by the shard's primary in the map.
fn changes(sim: &mut Sim, since: Version) -> Verdict<Vec<(BlockAddr, Version)>> {
    let (shard, volume, blocks) = (ShardId(0), VOLUME, BLOCKS);
    let query = Query::Changed { shard, volume, blocks, since, after: None };
    let mut answer = None;
    sim.run_to(|sim| {
        let primary = sim.map().shards[0].primary.map(|it| it.server.0 as usize);
        answer = primary.and_then(|it| sim.ask(it, &query));
        matches!(answer, Some(Answer::Blocks { .. }))
    })?;
    let Some(Answer::Blocks { rows, last: None, .. }) = answer else { panic!("{answer:?}") };
    Ok(rows)
}

/// One fault hits as users' writes are in flight, and another as the first tool's are. That tool is
/// cut off, and its writes arrive once a second has taken the volume over.
fn a_rollback_that_is_taken_over(config: Config) -> Verdict {
    let seed = config.seed;
    let mut sim = Sim::healthy(Config {
        engines: 2,
        nodes: 4,
        volume_blocks: Snapshot::MAX_BLOCKS,
        ..config
    })?;
    sim.excuse(&OUTAGE);
    let cut =
        (0..8).try_fold(Version::ZERO, |_, it| sim.write(HOLDER, block(it), Placement::Keep))?;
    let snapshot = sim.take_snapshots(&[VOLUME])?[0];
    sim.perform(WRITER, block(2), Op::Discard)?;

    (4..12).try_for_each(|it| sim.call(WRITER, block(it), WRITE).map(drop))?;
    strike(&mut sim, seed, 1 + seed % 53)?;
    close(&mut sim, FIRST_TOOL)?;
    sim.rewrite(FIRST_TOOL, RewriteStep::Begin(snapshot))?;
    let first = changes(&mut sim, cut)?;
    sim.repair()?;
    sim.run_to(|sim| sim.in_sync().len() == 2)?;
    ensure(first == changes(&mut sim, cut)?, Exclusive, || {
        "a user's write has landed late".into()
    })?;

    first.iter().try_for_each(|it| sim.call(FIRST_TOOL, it.0, WRITE).map(drop))?;
    strike(&mut sim, seed / 8, 1 + seed % 47)?;
    sim.inject(&[Isolate(Host::Node(FIRST_TOOL))])?;
    close(&mut sim, SECOND_TOOL)?;
    sim.rewrite(SECOND_TOOL, RewriteStep::Begin(snapshot))?;
    let mut written = BTreeMap::new();
    for (addr, _) in changes(&mut sim, cut)? {
        written.insert(addr, sim.write(SECOND_TOOL, addr, Placement::Uncached)?);
    }
    sim.repair()?;
    sim.run_for(ms(3000))?;
    let refused = sim.perform(HOLDER, BLOCK, Op::Read)?;
    ensure(refused == Done::Failed(Failure::Attached), Exclusive, || format!("{refused:?}"))?;

    let (blocks, salvage, keeps_goal) = (Snapshot::MAX_BLOCKS, false, false);
    sim.rewrite(SECOND_TOOL, RewriteStep::Open { blocks, salvage, keeps_goal })?;
    assert_eq!(sim.map().volumes.closure(VOLUME), None);
    sim.run_for(ms(3000))?;
    for addr in BLOCKS.map(block) {
        let (version, _) = sim.read(HOLDER, addr)?;
        let is_set_back = written.get(&addr).map_or(version <= cut, |&it| it == version);
        let missed = || format!("the rollback has missed {addr:?}, which is at {version:?}");
        ensure(is_set_back, OneMoment, missed)?;
    }
    sim.dismiss_engines()?;
    sim.finish()
}

#[test]
fn a_rollback_finds_every_change_and_outlasts_users_and_an_earlier_tool() -> Verdict {
    for_each_timing(128, a_rollback_that_is_taken_over)
}

#[test]
fn a_rollback_undoes_discards() {
    needs(Guard::ChangesShowDiscards, OneMoment, || a_rollback_that_is_taken_over(config()));
}
