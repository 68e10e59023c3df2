//! Reads that a node has queued between its writes of a block.

use onecopy_node_rules::OpId;
use onecopy_protocol::guard::Guard;
use onecopy_sim::Fault::*;
use onecopy_sim::Promise::*;
use onecopy_sim::{Config, Done, Ending, Fault, Function, Host, Load, Op, Sim, Verdict, ms};
use onecopy_wire::session::Failure;
use onecopy_wire::session::Placement::Keep;

use crate::guards::needs;
use crate::script::*;

const NODE: Host = Host::Node(0);
const WRITE: Op = Op::Write(Keep);

/// Node 0 has just sent two writes, which have a read between them. Gives the three calls.
fn with_rider(config: Config, faults: &[Fault]) -> Verdict<(Sim, [OpId; 3])> {
    let mut sim = Sim::healthy(Config { sync_delay: ms(100), ..config })?;
    sim.run_for(ms(2000))?;
    sim.excuse(&OUTAGE);
    // They queue behind these.
    sim.call(0, BLOCK, Op::Settle)?;
    let last = sim.call(0, BLOCK, Op::Settle)?;
    let calls = [WRITE, Op::Read, WRITE].map(|op| sim.call(0, BLOCK, op).unwrap());
    sim.run_to(|sim| sim.result(last).is_some())?;
    sim.inject(faults)?;
    Ok((sim, calls))
}

#[test]
fn a_read_between_writes_finds_the_first_whenever_the_primary_dies() -> Verdict {
    for_each_timing(40, |config| {
        let steps = config.seed * 2;
        let (mut sim, [first, read, _]) = with_rider(config, &[])?;
        sim.run_steps(steps)?;
        sim.inject(&[PowerCut(S0)])?;
        let Done::Written(version) = sim.wait(first)? else { panic!("the write failed") };
        assert!(matches!(sim.wait(read)?, Done::Read(it, _) if it == version));
        sim.finish()
    })
}

#[test]
fn a_read_does_not_ride_on_a_write_that_was_sent_before_it_was_called() {
    needs(Guard::RiderPrecedesFirstSend, Fresh, || {
        let mut sim = Sim::healthy(config())?;
        sim.run_for(ms(2000))?;
        sim.inject(&[Deafen(NODE), Cut(S0, NODE), Cut(S1, NODE)])?;
        sim.call(0, BLOCK, WRITE)?;
        sim.run_for(ms(100))?;
        sim.write(1, BLOCK, Keep)?;
        sim.inject(&[Rejoin(NODE)])?;
        let read = sim.call(0, BLOCK, Op::Read)?;
        sim.call(0, BLOCK, WRITE)?;
        sim.wait(read).map(drop)
    });
}

/// The writes' callers leave while the node does not know what has become of them.
fn give_up_behind(fault: Fault) -> Verdict<(Sim, Done)> {
    let (mut sim, [first, read, _]) = with_rider(config(), &[fault, Abandon(0)])?;
    assert_eq!(sim.wait(first)?, Done::Failed(Failure::OutcomeUnknown));
    let done = sim.wait(read)?;
    Ok((sim, done))
}

#[test]
fn a_read_whose_write_is_given_up_neither_fails_nor_finds_a_later_one() {
    needs(Guard::RidersKeepTheirWrite, InOrder, || {
        let (mut sim, done) = give_up_behind(Deafen(NODE))?;
        assert!(matches!(done, Done::Read(..)), "{done:?}");
        sim.finish()
    });
}

#[test]
fn a_write_that_is_given_up_is_not_ordered_for_its_riders() {
    needs(Guard::GivenUpWriteOnlyAsks, NotLate, || {
        let (mut sim, [_, read, _]) =
            with_rider(config(), &[PowerCut(S0), Isolate(NODE), Abandon(0)])?;
        sim.write(1, BLOCK, Keep)?;
        sim.inject(&[Rejoin(NODE)])?;
        assert!(matches!(sim.wait(read)?, Done::Read(..)));
        sim.finish()
    });
}

#[test]
fn patient_reads_ride_on_hasty_writes_through_resets() {
    needs(Guard::RidersKeepTheirWrite, InOrder, || {
        for_each_timing(20, |config| {
            let config = Config { short_deadlines: 0.3, sync_delay: ms(5), ..config };
            let (mix, callers, burst) = ([5, 1, 12, 1, 1, 0], 24, 48);
            let load = Load { blocks: 1, mix, callers, burst, updates: 0.02, ..Load::default() };
            let mut sim = busy(config, load)?;
            for round in 0..30 {
                sim.inject(&[Reset(Host::Node(round % 3))])?;
                sim.run_for(ms(23))?;
            }
            sim.finish()
        })
    });
}

#[test]
fn discards_share_commits_with_reads_behind_them() {
    let mut sim = Sim::healthy(Config { sync_delay: ms(100), ..config() }).unwrap();
    let ops = [WRITE, Op::Discard, Op::Read].repeat(80);
    for call in Vec::from_iter(ops.into_iter().map(|op| sim.call(0, BLOCK, op).unwrap())) {
        sim.wait(call).unwrap();
    }
}

#[test]
fn writes_share_commits_with_conditional_writes_and_reads_between_them() -> Verdict {
    let mut sim = Sim::healthy(Config { sync_delay: ms(100), ..config() })?;
    let old = Op::WriteIf(sim.write(0, BLOCK, Keep)?);
    let calls = Vec::from_iter(
        (0..80).map(|_| [WRITE, old, Op::Read].map(|op| sim.call(0, BLOCK, op).unwrap())),
    );
    for [write, conditional, read] in calls {
        let Done::Written(version) = sim.wait(write)? else { panic!("the write failed") };
        assert_eq!(sim.wait(conditional)?, Done::Conflict(version));
        assert!(matches!(sim.wait(read)?, Done::Read(it, _) if it == version));
    }
    sim.finish()
}

#[test]
fn an_engines_writes_share_commits_with_reads_between_them() -> Verdict {
    let mut sim = Sim::healthy(Config { engines: 1, sync_delay: ms(100), ..config() })?;
    let ops = [WRITE, Op::Read].repeat(80);
    for call in Vec::from_iter(ops.into_iter().map(|op| sim.call(0, BLOCK, op).unwrap())) {
        assert!(matches!(sim.wait(call)?, Done::Written(_) | Done::Read(..)));
    }
    sim.finish()
}

#[test]
fn a_read_that_rides_on_a_discard_fails_past_an_end_that_its_node_has_not_heard_of() {
    let scenario = || {
        let mut sim = Sim::healthy(config())?;
        sim.run_for(ms(2000))?;
        let ops = [Op::Settle, Op::Discard, Op::Read, Op::Discard];
        let calls = ops.map(|op| sim.call(0, block(1), op).unwrap());
        sim.run_to(|sim| sim.result(calls[0]).is_some())?;
        sim.inject(&[Detain(NODE), Cut(Host::Coordinators, NODE), Shrink(1)])?;
        sim.inject_after(ms(100), Deliver(NODE));
        sim.wait(calls[2])
    };
    let fails = || matches!(scenario(), Ok(Done::Failed(Failure::OutOfRange { blocks: 1 })));
    assert!(fails() && !Guard::DeletionPrecedesLease.without(fails));
}

#[test]
fn so_it_does_if_the_servers_have_started_since_the_shrink() {
    let scenario = || {
        let mut sim = Sim::healthy(config())?;
        sim.inject(&[Cut(Host::Coordinators, NODE), Crash(S0), Crash(S1), Shrink(1)])?;
        sim.inject(&[Start(S0), Start(S1)])?;
        sim.run_for(ms(5000))?;
        sim.read(0, BLOCK)?;
        let ops = [Op::Settle, Op::Discard, Op::Read, Op::Discard];
        let calls = ops.map(|op| sim.call(0, block(1), op).unwrap());
        sim.wait(calls[2])
    };
    let fails = || matches!(scenario(), Ok(Done::Failed(Failure::OutOfRange { blocks: 1 })));
    assert!(fails() && !Guard::DeletionPrecedesLease.without(fails));
}

#[test]
fn a_read_does_not_pass_an_update_whose_caller_has_left() {
    needs(Guard::GlancePassesOnlyAwaited, NotLate, || {
        let mut sim = Sim::healthy(Config { sync_delay: ms(100), ..config() })?;
        sim.run_for(ms(2000))?;
        sim.excuse(&OUTAGE);
        sim.call(0, BLOCK, Op::Update(Function { time: ms(1), ending: Ending::Write }))?;
        sim.run_for(ms(20))?;
        sim.inject(&[Abandon(0)])?;
        sim.read(0, BLOCK)?;
        sim.finish()
    });
}

#[test]
fn conditional_riders_of_writes_that_are_given_up_do_not_wait_for_the_receipts_behind_them()
-> Verdict {
    for rows in [1, 8] {
        let mut sim = Sim::healthy(Config { inspections: 0.0, ..config() })?;
        let old = Op::WriteIf(sim.write(0, block(100), Keep)?);
        sim.run_for(ms(2000))?;
        sim.excuse(&OUTAGE);
        sim.inject(&[CutLarge(NODE, S0)])?;
        let mut patient = Vec::new();
        for row in (0..rows).map(block) {
            patient.push(sim.call(0, row, Op::Read)?);
            sim.call_within(0, row, WRITE, Some(ms(80)))?;
            patient.extend([Op::Read, old, WRITE].map(|op| sim.call(0, row, op).unwrap()));
        }
        sim.run_for(ms(40))?;
        patient.extend((0..2048).map(|it| sim.call(0, block(200 + it % 64), Op::Discard).unwrap()));
        sim.run_for(ms(100))?;
        sim.inject(&[PowerCut(S0)])?;
        sim.run_for(ms(3000))?;
        let waits = |&&it: &&OpId| matches!(sim.result(it), None | Some(Done::Failed(_)));
        assert_eq!(patient.iter().filter(waits).count(), 0, "with {rows} rows");
        sim.finish()?;
    }
    Ok(())
}
