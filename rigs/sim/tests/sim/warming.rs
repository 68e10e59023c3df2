//! Storage RAM is filled again after a change of primary.

use onecopy_node_rules::AttachmentState;
use onecopy_protocol::guard::Guard;
use onecopy_sim::Fault::*;
use onecopy_sim::Promise::OneCopy;
use onecopy_sim::{Config, Op, Sim, Verdict, ms};
use onecopy_wire::inspect::Duty;
use onecopy_wire::session::{Placement, Source};

use crate::guards::needs;
use crate::script::*;

/// Server 0 is frozen until its partner leads, with two blocks in its RAM.
fn deposed(engines: usize) -> Verdict<Sim> {
    let mut sim = Sim::healthy(Config { engines, ..config() })?;
    if engines > 0 {
        sim.attach(0)?;
        sim.run_to(|sim| matches!(sim.attachment_state(0), Some(AttachmentState::Started(_))))?;
    }
    sim.write(0, BLOCK, Placement::Evict)?;
    sim.write(0, block(1), Placement::Evict)?;
    sim.write(0, block(2), Placement::Keep)?;
    sim.run_for(ms(2000))?;
    sim.inject(&[Freeze(S0)])?;
    sim.run_to(|sim| sim.duty(1) == Duty::Serving).map(|()| sim)
}

fn lead_again(sim: &mut Sim) -> Verdict {
    sim.inject(&[Thaw(S0)])?;
    sim.run_to(|sim| sim.in_sync() == [S0, S1] && sim.duty(0) == Duty::Serving)
}

#[test]
fn a_server_that_leads_again_loads_the_newest_versions_of_what_it_held() -> Verdict {
    for engines in [0, 1] {
        let mut sim = deposed(engines)?;
        let newer = sim.write(0, BLOCK, Placement::Uncached)?;
        lead_again(&mut sim)?;
        sim.run_for(ms(500))?;
        assert_eq!(sim.read(0, BLOCK)?, (newer, Source::Ram));
        assert_eq!(sim.read(0, block(1))?.1, Source::Ram);
        if engines > 0 {
            sim.dismiss_engines()?;
        }
        sim.finish()?;
    }
    Ok(())
}

#[test]
fn a_shard_is_warmed_though_its_engine_holds_and_asks_for_nothing_there() -> Verdict {
    let mut sim = deposed(1)?;
    sim.run_for(ms(500))?;
    sim.evict(0, block(2))?;
    lead_again(&mut sim)?;
    sim.run_for(ms(500))?;
    assert_eq!(sim.holders(BLOCK)?, [S0]);
    sim.dismiss_engines()?;
    sim.finish()
}

#[test]
fn an_engine_clears_nothing_that_it_holds_without_a_grant() {
    needs(Guard::HintSkipsOwnBuffers, OneCopy, || {
        let mut sim = deposed(1)?;
        sim.read(0, BLOCK)?;
        // That ends the grant, and the engine keeps its buffer.
        sim.perform(0, BLOCK, Op::Scan)?;
        lead_again(&mut sim)?;
        sim.run_for(ms(500))?;
        sim.dismiss_engines()?;
        sim.finish()
    });
}

#[test]
fn a_block_that_it_takes_after_clearing_it_stays_out_of_ram() {
    needs(Guard::RequestEndsClearance, OneCopy, || {
        let mut sim = deposed(1)?;
        lead_again(&mut sim)?;
        let before = sim.counters(0).reloads;
        sim.inject(&[StallReads(0)])?;
        sim.run_to(|sim| sim.counters(0).reloads == before + 2)?;
        sim.perform(0, BLOCK, Op::Claim)?;
        sim.call(0, BLOCK, Op::Scan)?;
        sim.run_for(ms(50))?;
        sim.inject(&[ResumeDisk(0)])?;
        sim.run_for(ms(500))?;
        sim.dismiss_engines()?;
        sim.finish()
    });
}

#[test]
fn a_volume_is_warmed_however_many_buffers_have_lost_their_grants() -> Verdict {
    let mut sim = deposed(1)?;
    for addr in (10..4200).map(block) {
        sim.perform(0, addr, Op::Claim)?;
        sim.perform(0, addr, Op::Scan)?;
    }
    lead_again(&mut sim)?;
    sim.run_for(ms(500))?;
    assert_eq!(sim.holders(BLOCK)?, [S0]);
    sim.dismiss_engines()?;
    sim.finish()
}
