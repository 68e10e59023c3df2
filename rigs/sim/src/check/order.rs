//! A node's writes of a block take effect in the order that they were called, and after its
//! earlier reads.

use std::collections::BTreeMap;

use onecopy_node_rules::OpId;
use onecopy_wire::{BlockAddr, Version};
use rustc_hash::FxHashMap;

use super::{Promise, Verdict, ensure};
use crate::stamp::Stamp;

/// The versions that each node's writes were answered with.
#[derive(Default)]
pub struct Order {
    written: BTreeMap<(usize, BlockAddr), BTreeMap<OpId, Version>>,
    /// The earlier calls for these blocks may have been lost with a disk.
    excused: BTreeMap<BlockAddr, OpId>,
    /// The node and the call that each write's bytes came from.
    callers: FxHashMap<Stamp, (usize, OpId)>,
}

impl Order {
    pub fn write_called(&mut self, caller: (usize, OpId), stamp: Stamp) {
        self.callers.extend((stamp != Stamp::ZEROS).then_some((stamp, caller)));
    }

    pub fn read(&self, (node, call): (usize, OpId), stamp: Option<Stamp>) -> Verdict {
        let later =
            stamp.and_then(|it| self.callers.get(&it)).filter(|it| it.0 == node && it.1 > call);
        ensure(later.is_none(), Promise::InOrder, || {
            format!("n{node}'s {call:?} read what was written by {later:?}")
        })
    }

    /// An update comes after the writes that were called before it. Later ones may pass it.
    pub fn written(
        &mut self,
        (node, call): (usize, OpId),
        addr: BlockAddr,
        version: Version,
        is_update: bool,
    ) -> Verdict {
        if self.excused.get(&addr).is_some_and(|&first| call < first) {
            return Ok(());
        }
        let written = self.written.entry((node, addr)).or_default();
        let earlier = written.range(..call).next_back().filter(|(_, it)| **it > version);
        let later = written.range(call..).next().filter(|(_, it)| **it < version && !is_update);
        let passed = earlier.or(later);
        ensure(passed.is_none(), Promise::InOrder, || {
            format!("n{node}'s {call:?} made {version:?} of {addr:?}, and another made {passed:?}")
        })?;
        written.extend((!is_update).then_some((call, version)));
        Ok(())
    }

    /// An operator has accepted a loss of these blocks' writes. `next` is the next call.
    pub fn excuse(&mut self, blocks: impl Iterator<Item = BlockAddr>, next: OpId) {
        for addr in blocks {
            self.excused.insert(addr, next);
            self.written.retain(|&(_, of), _| of != addr);
        }
    }
}
