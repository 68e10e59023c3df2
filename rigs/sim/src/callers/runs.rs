//! Read-ahead: runs that the real detector follows, and hints that no detector would give.

use std::collections::BTreeMap;

use onecopy_protocol::ahead::{Detector, Hint};
use onecopy_protocol::settings::ReadAhead;
use onecopy_wire::BlockAddr;

use super::Op;
use crate::Sim;
use crate::check::Verdict;
use crate::model::engine::VOLUME;
use crate::timeline::Host;

/// How many blocks a node's runs may be ahead.
const ROOM: usize = 8;
/// The chance that a run ends at a block.
const ENDS: f64 = 0.1;

/// Each node's detector, the block that its run has reached, and its direction.
#[derive(Default)]
pub(super) struct Runs(BTreeMap<usize, (Detector, BlockAddr, i64)>);

impl Sim {
    /// Has a running node read ahead. An engine has the blocks staged, whatever the method.
    pub fn hint(&mut self, node: usize, hint: Hint, method: ReadAhead) -> Verdict {
        self.open_if_clone(node, hint.first.volume());
        self.world.trace(Host::Node(node), format_args!("hints {hint:?} {method:?}"));
        let is_engine = self.nodes[node].engine().is_some();
        self.nodes[node].drive(&mut self.world, hint.first, |node, io| match method {
            ReadAhead::Fetch if !is_engine => node.fetch(io, hint),
            ReadAhead::Auto | ReadAhead::Fetch | ReadAhead::Stage => node.stage(io, hint),
            ReadAhead::Off => {}
        });
        self.after_step(Host::Node(node))
    }

    /// Perhaps gives a hint or goes on with a run, in place of a call for `addr`. Says whether it did.
    pub(super) fn read_ahead_at_random(&mut self, node: usize, addr: BlockAddr) -> Verdict<bool> {
        let Some(load) = self.callers.load.as_ref().filter(|it| it.hints + it.runs > 0.0) else {
            return Ok(false);
        };
        let is_engine = self.nodes[node].engine().is_some();
        let addr = if is_engine { BlockAddr::new(VOLUME, addr.block()) } else { addr };
        let dice = &mut self.world.dice;
        let method = dice.pick(&[ReadAhead::Fetch, ReadAhead::Fetch, ReadAhead::Stage]);
        let is_scan = dice.chance(0.4);
        if dice.chance(load.hints) {
            let neighbours = if dice.chance(0.3) { dice.any() as u16 & 0x000f } else { 0 };
            let hint = Hint { first: addr, blocks: Hint::bit(addr) | neighbours, is_scan };
            self.hint(node, hint, method).map(|()| true)
        } else if dice.chance(load.runs) {
            self.go_on_with_run(node, addr, is_scan, method).map(|()| true)
        } else {
            Ok(false)
        }
    }

    fn go_on_with_run(
        &mut self,
        node: usize,
        start: BlockAddr,
        is_scan: bool,
        method: ReadAhead,
    ) -> Verdict {
        let size = |addr: BlockAddr| Some(self.map().volumes.by_id.get(&addr.volume())?.blocks);
        let last = self.callers.runs.0.get(&node).map_or(start, |it| it.1);
        let [last_size, start_size] = [last, start].map(|addr| size(addr).unwrap_or(0));
        let (dice, runs) = (&mut self.world.dice, &mut self.callers.runs.0);
        let (detector, addr, step) =
            runs.entry(node).or_insert_with(|| (Detector::new(ROOM), start, 1));
        let next = addr.block().checked_add_signed(*step).filter(|&next| next < last_size);
        let blocks = match next.filter(|_| !dice.chance(ENDS)) {
            Some(next) => {
                *addr = BlockAddr::new(addr.volume(), next);
                last_size
            }
            None => {
                (*addr, *step) = (start, dice.pick(&[1, 1, -1]));
                start_size
            }
        };
        let (addr, now, mut hints) = (*addr, self.world.clock(Host::Node(node)), Vec::new());
        detector.note_miss((addr, blocks), is_scan, || now, |hint| hints.push(hint));
        let op = if is_scan { Op::Scan } else { Op::Read };
        match self.nodes[node].engine() {
            Some(_) => self.call_as_engine(node, addr, Some(op))?,
            None => _ = self.call(node, addr, op)?,
        }
        hints.into_iter().try_for_each(|hint| self.hint(node, hint, method))
    }
}
