//! Blocks that no flow's credit covers: those that a primary keeps for snapshots, and a mirror's.

use onecopy_node_rules::OpId;
use onecopy_protocol::guard::Guard;
use onecopy_sim::Fault::*;
use onecopy_sim::Promise::Progress;
use onecopy_sim::{Config, Done, Op, Sim, Verdict, ensure, ms};
use onecopy_wire::map::ShardEntry;
use onecopy_wire::session::Placement;
use onecopy_wire::snapshot::Snapshot;
use onecopy_wire::{BlockAddr, ServerId, VolumeId};

use crate::guards::needs;
use crate::script::*;

const BLOCKS: u64 = 1500;
const WRITE: Op = Op::Write(Placement::Uncached);

/// How many writes a server has taken in all.
fn taken(sim: &mut Sim, server: usize) -> u64 {
    let shards = sim.status(server).expect("it runs").shards;
    shards.iter().map(|it| it.position.expect("it is complete").0).sum()
}

/// Server 0 leads every shard, and server 1 has one lane.
fn pair(nodes: usize, primary_lanes: usize) -> Verdict<Sim> {
    let (homes, volumes) = (vec![[ServerId(0), ServerId(1)]; 16], vec![true; 2]);
    let (volume_blocks, inspections) = (Snapshot::MAX_BLOCKS, 0.0);
    let config = Config { nodes, homes, volumes, volume_blocks, inspections, ..config() };
    let mut sim = Sim::boot(config)?;
    sim.inject(&[SetLanes(0, primary_lanes), SetLanes(1, 1)])?;
    sim.inject(&[Crash(S0), Crash(S1), Start(S0), Start(S1)])?;
    sim.await_health()?;
    let is_home = |it: &ShardEntry| it.primary.is_some_and(|it| it.server == ServerId(0));
    sim.run_to(|sim| sim.map().shards.iter().all(is_home))?;
    sim.run_for(ms(3000)).map(|()| sim)
}

fn all_are_written(sim: &mut Sim, calls: Vec<OpId>) -> Verdict {
    calls.into_iter().try_for_each(|call| {
        sim.wait(call).map(|done| assert!(matches!(done, Done::Written(_)), "{done:?}"))
    })
}

#[test]
fn discards_after_a_snapshot_keep_few_blocks_at_once_and_shut_no_writer_out() {
    needs(Guard::OwnWritesAreAdmitted, Progress, || {
        let mut sim = pair(2, 1)?;
        let blocks = || (0..BLOCKS).map(|number| block(number * 17));
        let calls = blocks().map(|addr| sim.call(0, addr, WRITE)).collect::<Verdict<_>>()?;
        all_are_written(&mut sim, calls)?;
        assert_eq!(sim.take_snapshots(&[VolumeId(1)])?.len(), 1);

        let before = taken(&mut sim, 0);
        sim.inject(&[StallSyncs(1)])?;
        let discards = blocks().map(|addr| sim.call(0, addr, Op::Discard));
        let mut calls: Vec<_> = discards.collect::<Verdict<_>>()?;
        sim.run_for(ms(1000))?;
        let kept = (taken(&mut sim, 0) - before) / 2;
        for number in 0..24 {
            calls.push(sim.call(1, BlockAddr::new(VolumeId(2), number * 17), WRITE)?);
        }
        sim.run_for(ms(200))?;
        let let_in = taken(&mut sim, 0) - before - 2 * kept;
        ensure(kept <= 512 && let_in == 24, Progress, || {
            format!("{kept} blocks are being kept, and {let_in} of 24 writes were let in")
        })?;
        sim.inject(&[ResumeDisk(1)])?;
        all_are_written(&mut sim, calls)?;
        sim.finish()
    });
}

#[test]
fn a_mirror_whose_disk_stalls_takes_no_more_blocks_from_many_lanes_than_from_two() {
    const NODES: usize = 8;
    needs(Guard::MirrorsShareOneLimit, Progress, || {
        let mut sim = pair(NODES, 8)?;
        let before = [0, 1].map(|server| taken(&mut sim, server));
        sim.inject(&[StallSyncs(1)])?;
        let writes =
            (0..3000).map(|number| sim.call(number as usize % NODES, block(number * 17), WRITE));
        let calls = writes.collect::<Verdict<_>>()?;
        sim.run_for(ms(1000))?;
        let [ordered, mirrored] = [0, 1].map(|server| taken(&mut sim, server) - before[server]);
        assert!(ordered > 2000, "only {ordered} writes were ordered");
        ensure(mirrored <= 1536 + 16, Progress, || format!("the mirror keeps {mirrored} blocks"))?;
        sim.inject(&[ResumeDisk(1)])?;
        sim.run_without_failover(ms(2000))?;
        all_are_written(&mut sim, calls)?;
        sim.finish()
    });
}
