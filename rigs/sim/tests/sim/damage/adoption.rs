//! A write that only the old primary has, over a version that its successor cannot read.

use onecopy_protocol::guard::Guard;
use onecopy_protocol::node::OpId;
use onecopy_sim::Fault::*;
use onecopy_sim::Wear::*;
use onecopy_sim::{Config, Done, Host, Load, Op, Promise, Sim, Verdict, ms};
use onecopy_wire::session::{Failure, Placement};

use crate::guards::needs;
use crate::script::*;

const WRITER: Host = Host::Node(0);

/// The mirror takes over without the block's second write. Its writer can reach nobody.
fn after_a_takeover(config: Config) -> Verdict<(Sim, OpId)> {
    let mut sim = Sim::healthy(config)?;
    sim.write(0, BLOCK, Placement::Uncached)?;
    sim.inject(&[Cut(S0, S1)])?;
    let write = sim.call(0, BLOCK, Op::Write(Placement::Uncached))?;
    sim.run_for(ms(20))?;
    sim.inject(&[Isolate(WRITER), PowerCut(S0)])?;
    sim.run_to(|sim| sim.in_sync() == [S1])?;
    Ok((sim, write))
}

/// Starts the old primary, and waits until it is in sync.
fn resync(sim: &mut Sim) -> Verdict {
    sim.inject(&[Rejoin(S0), Cut(WRITER, S0), Start(S0)])?;
    sim.run_to(|sim| sim.in_sync().len() == 2)
}

#[test]
fn the_old_primarys_write_replaces_a_version_that_nobody_can_read() {
    for wear in [Rot(100), BadSectors(100)] {
        needs(Guard::LastWriteAdopted, Promise::Saved, || {
            let mut sim = Sim::healthy(config())?;
            sim.write(0, BLOCK, Placement::Uncached)?;
            sim.inject(&[Wear(1, wear), Cut(S0, S1)])?;
            sim.call(0, BLOCK, Op::Write(Placement::Uncached))?;
            sim.run_for(ms(20))?;
            sim.inject(&[Crash(WRITER), PowerCut(S0)])?;
            sim.run_to(|sim| sim.in_sync() == [S1])?;
            sim.finish()?;
            assert_eq!(sim.good_holders(BLOCK), [0, 1]);
            Ok(())
        });
    }
}

#[test]
fn a_block_that_was_read_after_the_takeover_stays_lost() {
    needs(Guard::AdoptsOnlyUnanswered, Promise::NotLate, || {
        let (mut sim, _) = after_a_takeover(config())?;
        sim.inject(&[Crash(WRITER)])?;
        sim.perform(1, block(1), Op::Settle)?;
        assert!(matches!(sim.perform(1, BLOCK, Op::Scan)?, Done::Read(..)));
        sim.inject(&[Wear(1, Rot(100))])?;
        sim.excuse(&[Failure::Corrupt]);
        resync(&mut sim)?;
        sim.perform(1, BLOCK, Op::Scan)?;
        assert_eq!(sim.lost_blocks(), [BLOCK]);
        sim.finish()
    });
}

#[test]
fn a_version_that_becomes_readable_again_is_not_read_under_an_adopted_write() {
    needs(Guard::AdoptionHoldsRequests, Promise::NotLate, || {
        let (mut sim, _) = after_a_takeover(config())?;
        sim.inject(&[Crash(WRITER)])?;
        sim.perform(1, block(1), Op::Settle)?;
        sim.run_for(ms(2000))?;
        sim.inject(&[Wear(1, FailReads(100)), StallSyncs(1), Rejoin(S0), Start(S0)])?;
        sim.run_for(ms(1000))?;
        sim.inject(&[Wear(1, FailReads(0))])?;
        let scan = sim.call(1, BLOCK, Op::Scan)?;
        sim.run_for(ms(50))?;
        sim.inject(&[ResumeDisk(1)])?;
        sim.wait(scan)?;
        sim.finish()
    });
}

#[test]
fn a_retry_of_an_adopted_write_does_not_apply_again() -> Verdict {
    let mut config = config();
    config.node.timeout = ms(20_000);
    let (mut sim, write) = after_a_takeover(config)?;
    sim.excuse(&[Failure::OutcomeUnknown]);
    sim.inject(&[Wear(1, Rot(100))])?;
    resync(&mut sim)?;
    sim.read(1, BLOCK)?;
    sim.inject(&[Rejoin(WRITER)])?;
    assert_eq!(sim.wait(write)?, Done::Failed(Failure::OutcomeUnknown));
    sim.finish()
}

#[test]
fn no_reader_goes_back_when_reads_fail_only_at_times_under_load() -> Verdict {
    for_each_timing(200, |config| {
        let mut sim = busy(config, Load::default())?;
        sim.excuse(&[Failure::Unavailable, Failure::OutcomeUnknown, Failure::Corrupt]);
        sim.inject(&[Cut(S0, S1)])?;
        sim.run_for(ms(20))?;
        sim.inject(&[Crash(WRITER), PowerCut(S0), Wear(1, FailReads(90))])?;
        sim.inject(&[Rejoin(S0), Start(S0)])?;
        sim.run_for(ms(3000))?;
        sim.finish()
    })
}
