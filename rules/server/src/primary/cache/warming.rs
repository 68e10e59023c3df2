//! Fills vacant RAM with the blocks that it held before this term, here or on the last primary.
//!
//! Only an attached node knows which buffers it holds without a grant. So its volume's blocks are
//! offered to it, and it clears those that it lacks.

use onecopy_protocol::guard::Guard;
use onecopy_wire::session::ToNode;
use onecopy_wire::{BlockAddr, VolumeId};
use rustc_hash::FxHashSet;

use crate::cache::WarmList;
use crate::lane::host::{Cx, Host};
use crate::lane::shards::Shards;
use crate::primary::Primary;

#[derive(Default)]
pub(in crate::primary) struct Warming {
    pub list: WarmList,
    /// The attached node has cleared these, and has not asked for them since.
    cleared: FxHashSet<BlockAddr>,
}

impl Warming {
    pub fn of(list: WarmList) -> Self {
        Self { list, ..Self::default() }
    }

    pub fn is_cleared(&self, addr: BlockAddr) -> bool {
        self.cleared.contains(&addr)
    }

    pub fn end_clearance(&mut self, addr: BlockAddr) {
        if !self.cleared.is_empty() {
            self.cleared.remove(&addr);
        }
    }

    /// The answer may leave a buffer that outlasts its grant.
    pub fn note_request(&mut self, addr: BlockAddr) {
        if Guard::RequestEndsClearance.holds() {
            self.end_clearance(addr);
        }
    }
}

impl Shards {
    /// Call it at each tick. Half of the population queue is left for evictions.
    pub(crate) fn warm_up(&mut self, cx: &mut Cx<'_>) {
        let Host { ram, work, .. } = &*cx.host;
        let room =
            ram.vacant_frames().saturating_sub(work.reloads_queued()).min(work.reload_room() / 2);
        let now = cx.now;
        let is_warming = |it: &&mut Primary| it.warming.list.len() > 0 && it.may_cache(now);
        let share = room.div_ceil(self.primaries().filter(is_warming).count().max(1));
        self.primaries().filter(is_warming).for_each(|it| it.warm_up(cx, share));
    }
}

impl Primary {
    pub fn yet_to_warm(&self) -> &WarmList {
        &self.warming.list
    }

    fn warm_up(&mut self, cx: &mut Cx<'_>, most: usize) {
        let holder = |cx: &Cx<'_>, id: VolumeId| cx.host.volumes.attachment(id).map(|it| it.node);
        // A holder that has a session here has started, and knows this term.
        let is_ready = |id| holder(cx, id).is_none_or(|node| self.sessions.contains_key(&node));
        let blocks = self.warming.list.take(most, is_ready);
        for run in blocks.chunk_by(|(one, _), (other, _)| one.volume() == other.volume()) {
            if !cx.host.caches(run[0].0) {
                continue;
            }
            run.iter().for_each(|&(addr, reads)| cx.host.ram.inherit(addr, reads));
            let mut addrs = Vec::from_iter(run.iter().map(|&(addr, _)| addr));
            addrs.retain(|&addr| {
                addr.shard(cx.host.shard_count) == self.shard && self.is_absent(cx, addr)
            });
            match holder(cx, run[0].0.volume()).map(|node| cx.host.nodes.connection_of(node)) {
                None => addrs.into_iter().for_each(|addr| _ = cx.host.work.queue_reload(addr)),
                Some(Some(conn)) => cx.net.to_node(conn, &ToNode::Offer(addrs)),
                Some(None) => self.warming.list.extend(run.iter().copied()),
            }
        }
    }

    /// The attached node does not hold a block that it was offered. It gets no reply.
    pub(in crate::primary) fn on_cleared(&mut self, cx: &mut Cx<'_>, addr: BlockAddr) {
        if cx.host.caches(addr) && cx.host.work.queue_reload(addr) {
            self.warming.cleared.insert(addr);
        }
    }
}
