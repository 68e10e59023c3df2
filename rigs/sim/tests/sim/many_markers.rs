//! A cut in more shards and volumes than a lane orders markers for at once.

use onecopy_protocol::settings::ServerSettings;
use onecopy_sim::{Config, Done, Sim, Verdict, ms};
use onecopy_wire::inspect::{Answer, Query};
use onecopy_wire::session::Placement;
use onecopy_wire::snapshot::{CutState, CutStep, Snapshot};
use onecopy_wire::{BlockAddr, ShardId, Version, VolumeId};

use crate::script::*;

const SHARDS: usize = 8;
const AT_ONCE: usize = 3;
const VOLUMES: [VolumeId; 2] = [VolumeId(1), VolumeId(2)];

/// Stops the tool as soon as it has cut.
fn cut(config: Config) -> Verdict<(Sim, Vec<VolumeId>)> {
    let server = ServerSettings { markers_at_once: AT_ONCE, ..config.server };
    let (homes, volumes) = (vec![config.homes[0]; SHARDS], vec![true; VOLUMES.len()]);
    let volume_blocks = Snapshot::MAX_BLOCKS;
    let mut sim = Sim::healthy(Config { server, homes, volumes, volume_blocks, ..config })?;
    blocks().try_for_each(|addr| sim.write(0, addr, Placement::Uncached).map(drop))?;
    let ids = sim.begin_snapshots(&VOLUMES)?;
    for is_cutting in [false, true] {
        while matches!(sim.cut_step().expect("it runs"), CutStep::Cut(_)) == is_cutting {
            sim.run_for(ms(1))?;
            sim.take_step()?;
        }
    }
    sim.run_for(ms(500)).map(|()| (sim, ids))
}

/// One of each volume in each shard.
fn blocks() -> impl Iterator<Item = BlockAddr> {
    let first_in = |volume, shard| {
        (0..).map(|it| BlockAddr::new(volume, it)).find(|it| it.shard(SHARDS) == ShardId(shard))
    };
    VOLUMES
        .into_iter()
        .flat_map(move |it| (0..SHARDS as u32).filter_map(move |at| first_in(it, at)))
}

fn markers(sim: &mut Sim, ids: &[VolumeId]) -> usize {
    let all = ids
        .iter()
        .flat_map(|&id| (0..SHARDS as u32).map(move |it| Snapshot::marker(id, ShardId(it))));
    let Some(Answer::Versions(versions)) = sim.ask(0, &Query::Versions(all.collect())) else {
        panic!("the primary does not answer")
    };
    versions.into_iter().filter(|&it| it != Some(Version::ZERO)).count()
}

fn finish_taking(sim: &mut Sim) -> Verdict {
    while sim.cut_step().is_some() {
        sim.take_step()?;
        sim.run_for(ms(1))?;
    }
    Ok(())
}

#[test]
fn a_question_orders_only_so_many_markers_and_the_next_ones_order_the_rest() -> Verdict {
    let (mut sim, ids) = cut(config())?;
    assert_eq!(markers(&mut sim, &ids), AT_ONCE);
    finish_taking(&mut sim)?;
    assert_eq!(markers(&mut sim, &ids), SHARDS * VOLUMES.len());
    assert!(ids.iter().all(|&id| sim.map().volumes.blocks_of(id).is_some()));
    sim.finish()
}

#[test]
fn a_write_does_not_wait_for_the_tool_and_follows_the_marker_that_was_owed() -> Verdict {
    for_each_timing(10, |config| {
        let (mut sim, ids) = cut(config)?;
        blocks().try_for_each(|addr| sim.write(1, addr, Placement::Uncached).map(drop))?;
        assert_eq!(markers(&mut sim, &ids), SHARDS * VOLUMES.len());
        finish_taking(&mut sim)?;
        for addr in blocks() {
            let done = sim.read_snapshot(2, ids[addr.volume().0 as usize - 1], addr.block())?;
            assert!(matches!(done, Done::Read(..)), "{done:?}");
        }
        sim.finish()
    })
}

#[test]
fn a_hold_lasts_while_it_is_prolonged_and_not_once_it_has_run_out() -> Verdict {
    for (gaps, outcome) in [([150, 150], CutState::Ordered), ([201, 10], CutState::Ready)] {
        let mut sim = Sim::healthy(Config { volume_blocks: Snapshot::MAX_BLOCKS, ..config() })?;
        let ids = sim.begin_snapshots(&[VolumeId(1)])?;
        sim.run_for(ms(500))?;
        let ask = |sim: &mut Sim, step| match sim.ask(0, &Query::Cut(ids.clone(), step)) {
            Some(Answer::Cuts(rows)) => rows.first().map(|it| it.2),
            other => panic!("{other:?}"),
        };
        assert_eq!(ask(&mut sim, CutStep::Hold(7)), Some(CutState::Held));
        for gap in gaps {
            sim.run_for(ms(gap))?;
            assert_eq!(ask(&mut sim, CutStep::Prolong(7)), None);
        }
        sim.run_for(ms(100))?;
        assert_eq!(ask(&mut sim, CutStep::Cut(7)), Some(outcome));
    }
    Ok(())
}
