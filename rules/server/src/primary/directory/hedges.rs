//! A read of a block that another node holds goes to flash only if that node is slow to answer.

use std::collections::VecDeque;
use std::time::Duration;

use onecopy_wire::session::Demand;
use onecopy_wire::{BlockAddr, Time, Version};

use super::Directory;
use crate::lane::host::Cx;
use crate::lane::shards::Shards;
use crate::primary::log::Log;
use crate::repair::search::LoadFailure;

/// A node with time to spare answers a recall in half of this. A frozen one delays a read no more.
const HEDGE_AFTER: Duration = Duration::from_micros(100);

/// When to load which version of a block, unless its readers have their answer by then.
#[derive(Default)]
pub(crate) struct Hedges(VecDeque<(Time, BlockAddr, Version)>);

impl Hedges {
    pub fn deadline(&self) -> Time {
        self.0.front().map_or(Time::NEVER, |hedge| hedge.0)
    }
}

impl Shards {
    pub(crate) fn run_hedges(&mut self, cx: &mut Cx<'_>) {
        let now = cx.now;
        while let Some((_, addr, version)) = cx.host.hedges.0.pop_front_if(|it| it.0 <= now) {
            if let Some(primary) = self.primary_of(addr) {
                primary.directory.hedge(cx, &primary.log, addr, version);
            }
        }
    }
}

impl Directory {
    /// Loads `version` for a reader that has just come: now, or later if its bytes are on their way.
    pub(super) fn load_or_hedge(&mut self, cx: &mut Cx<'_>, addr: BlockAddr, version: Version) {
        match self.transits.begin(addr).recall {
            Some(it) if it.demand != Demand::Drop && cx.now < it.sent + HEDGE_AFTER => {
                cx.host.hedges.0.push_back((cx.now + HEDGE_AFTER, addr, version));
            }
            _ => self.load_for_readers(cx, addr, version),
        }
    }

    fn hedge(&mut self, cx: &mut Cx<'_>, log: &Log, addr: BlockAddr, version: Version) {
        if !self.transits.has_readers(addr, version) {
            return;
        }
        // The readers were admitted to that version. A deleted volume's blocks read as zeros.
        match cx.version(self.shard, addr) == version {
            true => self.load_for_readers(cx, addr, version),
            false => self.fail_readers(cx, log, addr, version, LoadFailure::NoAnswer),
        }
    }
}
