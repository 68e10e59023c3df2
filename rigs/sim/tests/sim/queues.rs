//! More calls than a link's window takes, which wait at their node.

use std::collections::VecDeque;

use onecopy_sim::Fault::*;
use onecopy_sim::{Config, Host, Op, Sim, Verdict};
use onecopy_wire::session::Placement;

use crate::script::*;

const DEPTH: u64 = 2000;
const WRITE: Op = Op::Write(Placement::Uncached);

/// Calls `ops` on one block amid a deep queue of writes. Tells how many later writes ended first.
fn overtaken_by(ops: &[Op]) -> Verdict<u64> {
    let mut sim = Sim::healthy(Config { inspections: 0.0, ..config() })?;
    sim.inject(&[Narrow(Host::Node(0), Some(10_000_000))])?;
    let writes = (1..=DEPTH).map(|number| sim.call(0, block(number), WRITE));
    let mut writes = writes.collect::<Verdict<VecDeque<_>>>()?;
    let calls = ops.iter().map(|&op| sim.call(0, BLOCK, op)).collect::<Verdict<Vec<_>>>()?;
    let mut ended = 0;
    while calls.iter().any(|&call| sim.result(call).is_none()) {
        sim.wait(writes.pop_front().expect("each is replaced"))?;
        writes.push_back(sim.call(0, block(1 + ended % DEPTH), WRITE)?);
        ended += 1;
    }
    sim.finish().map(|()| ended.saturating_sub(DEPTH))
}

#[test]
fn the_writes_of_one_block_go_through_a_deep_queue_together() {
    let later = overtaken_by(&[WRITE; 50]).unwrap();
    assert!(later < DEPTH / 4, "{later} later writes ended first");
}

#[test]
fn a_call_keeps_its_place_in_a_deep_queue_while_it_waits_for_its_blocks_earlier_calls() {
    let later = overtaken_by(&[WRITE, Op::Read].repeat(4)).unwrap();
    assert!(later < DEPTH / 2, "{later} later writes ended first");
}
