//! A node goes on reading a hot block from its frame while it writes the block.

use onecopy_node_rules::OpId;
use onecopy_protocol::guard::Guard;
use onecopy_sim::Fault::*;
use onecopy_sim::Promise::*;
use onecopy_sim::{Config, Done, Fault, GATEWAY, Host, Op, Sim, Verdict, ms};
use onecopy_wire::Version;
use onecopy_wire::session::Placement::{Evict, Keep};
use onecopy_wire::session::{Failure, Source};
use onecopy_wire::version::ClusterVersion;

use crate::guards::needs;
use crate::script::*;

const WRITER: Host = Host::Node(0);
const OTHER: usize = 1;
const WRITE: Op = Op::Write(Keep);

/// Disks are slow, and `node` holds the block, for which a read has waited behind a write.
fn hot_at(node: usize, config: Config) -> Verdict<(Sim, Version)> {
    let mut sim = Sim::healthy(with_near_witness(Config { sync_delay: ms(100), ..config }))?;
    sim.run_for(ms(2000))?;
    sim.excuse(&OUTAGE);
    sim.call(node, BLOCK, WRITE)?;
    let (version, _) = sim.read(node, BLOCK)?;
    assert_eq!(sim.holders(BLOCK)?, [Host::Node(node)]);
    Ok((sim, version))
}

/// Node 0's write of the hot block has just been ordered.
fn under_write(config: Config) -> Verdict<(Sim, Version, OpId)> {
    let (mut sim, old) = hot_at(0, config)?;
    let write = sim.call(0, BLOCK, WRITE)?;
    sim.run_for(ms(2))?;
    assert_eq!(hit(&mut sim, 0)?, Some(old));
    Ok((sim, old, write))
}

/// Calls a read, and gives its version if it ends at once.
fn hit(sim: &mut Sim, node: usize) -> Verdict<Option<Version>> {
    let read = sim.call(node, BLOCK, Op::Read)?;
    Ok(if let Some(Done::Read(version, _)) = sim.result(read) { Some(version) } else { None })
}

/// Sees what the node reads now, and what everyone does once all writes have ended.
fn read_now_and_later(mut sim: Sim, node: usize) -> Verdict {
    sim.read(node, BLOCK)?;
    sim.run_for(ms(3000))?;
    sim.read(OTHER, BLOCK)?;
    sim.finish()
}

#[test]
fn a_write_commits_only_once_its_own_node_has_given_the_old_frame_up() {
    needs(Guard::CommitAfterRecall, Fresh, || {
        let (mut sim, old, write) = under_write(config())?;
        sim.inject(&[Cut(S0, WRITER)])?;
        sim.run_for(ms(450))?;
        sim.perform(OTHER, BLOCK, Op::Scan)?;
        assert_eq!(hit(&mut sim, 0)?, Some(old));
        sim.inject(&[Rejoin(WRITER)])?;
        let Done::Written(new) = sim.wait(write)? else { panic!("the write failed") };
        assert_eq!(hit(&mut sim, 0)?, Some(new));
        sim.finish()
    });
}

#[test]
fn reads_wait_for_no_disk_while_a_blocks_writes_overlap() -> Verdict {
    for_each_timing(8, |config| {
        let (mut sim, _, _) = under_write(config)?;
        let before = sim.counters(0).writes;
        while sim.counters(0).writes < before + 50 {
            sim.call(0, BLOCK, WRITE)?;
            sim.run_for(ms(30))?;
            let began = sim.now();
            assert_eq!(sim.read(0, BLOCK)?.1, Source::Local);
            assert!(sim.now() - began < ms(5), "it waited {:?}", sim.now() - began);
        }
        sim.finish()
    })
}

#[test]
fn other_nodes_borrow_the_old_frame_meanwhile() -> Verdict {
    let (mut sim, old, _) = under_write(config())?;
    sim.inject(&[StallReads(0)])?;
    assert_eq!(sim.read(OTHER, BLOCK)?, (old, Source::Peer));
    sim.finish()
}

#[test]
fn a_block_that_is_no_longer_read_under_its_writes_costs_them_no_recall() -> Verdict {
    let (mut sim, _) = hot_at(0, config())?;
    let recalls_of_ten_writes = |sim: &mut Sim| {
        let before = sim.counters(0).recalls;
        for _ in 0..10 {
            sim.write(0, BLOCK, Keep)?;
            sim.read(0, BLOCK)?;
        }
        Ok(sim.counters(0).recalls - before)
    };
    assert!(recalls_of_ten_writes(&mut sim)? > 0);
    assert_eq!(recalls_of_ten_writes(&mut sim)?, 0);
    sim.finish()
}

#[test]
fn only_a_plain_write_that_stays_in_the_cache_keeps_the_frame() -> Verdict {
    let ops: [fn(Version) -> Op; 3] = [Op::WriteIf, |_| Op::Write(Evict), |_| Op::Discard];
    ops.into_iter().try_for_each(|op| {
        let (mut sim, version) = hot_at(0, config())?;
        sim.call(0, BLOCK, op(version))?;
        assert_eq!(hit(&mut sim, 0)?, None);
        sim.finish()
    })
}

#[test]
fn the_frame_goes_when_the_writes_caller_leaves() {
    needs(Guard::OrphanHidesFrame, NotLate, || {
        let (mut sim, ..) = under_write(config())?;
        sim.inject(&[Abandon(0)])?;
        read_now_and_later(sim, 0)
    });
}

#[test]
fn the_frame_goes_before_the_caller_is_told_that_time_has_run_out() {
    needs(Guard::OrphanHidesFrame, NotLate, || {
        let (mut sim, _) = hot_at(0, config())?;
        let write = sim.call_within(0, BLOCK, WRITE, Some(ms(20)))?;
        assert_eq!(sim.wait(write)?, Done::Failed(Failure::OutcomeUnknown));
        read_now_and_later(sim, 0)
    });
}

/// Two writes are under way, and the second's caller leaves. The node reads when the first ends.
fn orphan_behind_a_write(faults: &[Fault]) -> Verdict {
    for_each_timing(8, |config| {
        let (mut sim, _, first) = under_write(config)?;
        let second = sim.call(0, BLOCK, WRITE)?;
        sim.run_for(ms(2))?;
        sim.abandon(0, second);
        sim.inject(&[StallSyncs(1)])?;
        sim.inject(faults)?;
        sim.run_for(ms(700))?;
        sim.inject(&[ResumeDisk(1)])?;
        sim.wait(first)?;
        read_now_and_later(sim, 0)
    })
}

#[test]
fn no_new_frame_is_made_under_a_write_whose_caller_has_left() {
    needs(Guard::OrphanHidesFrame, NotLate, || orphan_behind_a_write(&[]));
}

#[test]
fn nor_under_one_that_was_sent_on_an_earlier_connection() {
    needs(Guard::RetryIsNotRegranted, NotLate, || orphan_behind_a_write(&[HangUp(WRITER, S0)]));
}

#[test]
fn a_gateway_keeps_no_frame_as_it_is_not_told_when_its_clients_leave() {
    needs(Guard::TiedWriterHidesFrame, NotLate, || {
        let (mut sim, _) = hot_at(GATEWAY, config())?;
        sim.call(GATEWAY, BLOCK, WRITE)?;
        sim.run_for(ms(2))?;
        sim.inject(&[Abandon(GATEWAY)])?;
        read_now_and_later(sim, GATEWAY)
    });
}

#[test]
fn no_frame_is_kept_from_a_server_that_would_not_recall_it() {
    needs(Guard::KeptFrameNeedsVersion, Fresh, || {
        let (mut sim, _) = hot_at(0, Config { version: ClusterVersion(6), ..config() })?;
        sim.call(0, BLOCK, WRITE)?;
        sim.inject(&[Cut(S0, WRITER)])?;
        sim.run_for(ms(450))?;
        sim.perform(OTHER, BLOCK, Op::Scan)?;
        sim.finish()
    });
}

#[test]
fn a_write_that_is_refused_leaves_no_grant_behind() -> Verdict {
    let (mut sim, _) = hot_at(0, config())?;
    sim.excuse(&[Failure::DiskFull]);
    sim.inject(&[DiskFull(0, true)])?;
    assert_eq!(sim.perform(0, BLOCK, WRITE)?, Done::Failed(Failure::DiskFull));
    assert_eq!(sim.holders(BLOCK)?, []);
    sim.await_clean_audit()
}

#[test]
fn the_writer_or_its_primary_may_fail_at_any_step() -> Verdict {
    let faults = [Freeze(WRITER), PowerCut(WRITER), Isolate(WRITER), PowerCut(S0), Freeze(S0)];
    for_each_timing(200, |config| {
        let (fault, steps) = (faults[config.seed as usize % 5], config.seed / 5 * 2);
        let (mut sim, ..) = under_write(config)?;
        sim.call(0, BLOCK, WRITE)?;
        sim.run_steps(steps)?;
        sim.inject(&[fault])?;
        sim.read(OTHER, BLOCK)?;
        sim.write(OTHER, BLOCK, Keep)?;
        sim.finish()
    })
}
