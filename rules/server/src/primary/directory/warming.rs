//! Fills vacant RAM with the blocks that it held before this term, here or on the last primary.
//!
//! Only an attached node knows which buffers it holds without a grant. So its volume's blocks are
//! offered to it, and it clears those that it lacks.

use onecopy_protocol::guard::Guard;
use onecopy_wire::inspect::Task;
use onecopy_wire::session::ToNode;
use onecopy_wire::{BlockAddr, VolumeId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Directory;
use crate::ConnId;
use crate::cache::WarmList;
use crate::lane::host::Cx;
use crate::lane::purpose::Purpose;
use crate::lane::shards::Shards;
use crate::primary::log::Log;
use crate::sessions::Sender;

/// The most blocks that a lane has on offer. A node answers only for those that it clears, so the
/// others count until the next tick.
const MOST_OFFERED: usize = 512;

#[derive(Default)]
pub(super) struct Warming {
    list: WarmList,
    /// The attached node has cleared these, and has not asked for them since.
    cleared: FxHashSet<BlockAddr>,
    /// It has cleared these, and they wait for a turn.
    unloaded: Vec<BlockAddr>,
    /// Who has last said that it takes offers of each volume.
    takers: FxHashMap<VolumeId, Sender>,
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

/// The connection of the attached node's lane that has the shard.
fn taker(takers: &FxHashMap<VolumeId, Sender>, cx: &Cx<'_>, volume: VolumeId) -> Option<ConnId> {
    let (taker, holder) = (takers.get(&volume)?, cx.host.volumes.attachment(volume)?.node);
    (taker.node == holder && cx.host.nodes.is_open(taker.conn)).then_some(taker.conn)
}

impl Shards {
    /// Call it at each tick.
    pub(crate) fn count_cleared(&mut self, cx: &mut Cx<'_>) {
        let primaries = self.by_id.active().filter_map(|it| it.primary());
        cx.host.offered = primaries.map(|it| it.directory.warming.unloaded.len()).sum();
    }
}

impl Directory {
    pub fn note_taker(&mut self, volume: VolumeId, taker: Sender) {
        self.warming.takers.insert(volume, taker);
    }

    pub fn yet_to_warm(&self) -> &WarmList {
        &self.warming.list
    }

    /// Takes up to `most` of those, for the next primary to load instead.
    pub fn bequeath(&mut self, most: usize) -> Vec<(BlockAddr, u8)> {
        self.warming.list.take(most, |_| true)
    }

    pub fn blocks_to_warm(&self, cx: &Cx<'_>) -> usize {
        self.warming.list.len().min(cx.host.ram.vacant_frames()) + self.warming.unloaded.len()
    }

    /// A turn of up to `room` loads. Says whether it wants another at once.
    pub fn warm_up(&mut self, cx: &mut Cx<'_>, log: &Log, room: usize) -> bool {
        let unloaded = &mut self.warming.unloaded;
        if !unloaded.is_empty() {
            let addrs = Vec::from_iter(unloaded.drain(..room.min(unloaded.len())));
            cx.host.offered = cx.host.offered.saturating_sub(addrs.len());
            addrs.into_iter().for_each(|addr| self.reload(cx, log, addr, Purpose::Warm));
            return true;
        }
        let host = &*cx.host;
        let coming = host.offered + host.work.reloads_queued() + host.pacer.open_reads();
        let vacant = host.ram.vacant_frames().saturating_sub(coming);
        let most = room.min(vacant).min(MOST_OFFERED.saturating_sub(host.offered));
        most > 0 && log.may_cache(cx.now) && self.load_or_offer(cx, log, most)
    }

    /// Says whether the list has become shorter.
    fn load_or_offer(&mut self, cx: &mut Cx<'_>, log: &Log, most: usize) -> bool {
        let listed = self.warming.list.len();
        let holder = |cx: &Cx<'_>, id: VolumeId| cx.host.volumes.attachment(id).map(|it| it.node);
        let is_ready =
            |id| holder(cx, id).is_none() || taker(&self.warming.takers, cx, id).is_some();
        let blocks = self.warming.list.take(most, is_ready);
        for run in blocks.chunk_by(|(one, _), (other, _)| one.volume() == other.volume()) {
            if !cx.host.caches(run[0].0) {
                continue;
            }
            run.iter().for_each(|&(addr, reads)| cx.host.ram.inherit(addr, reads));
            let mut addrs = Vec::from_iter(run.iter().map(|&(addr, _)| addr));
            addrs.retain(|&addr| {
                cx.host.sharding.shard_of(addr) == self.shard && self.is_absent(cx, addr)
            });
            match holder(cx, run[0].0.volume())
                .map(|_| taker(&self.warming.takers, cx, run[0].0.volume()))
            {
                None => {
                    addrs.into_iter().for_each(|addr| self.reload(cx, log, addr, Purpose::Warm))
                }
                Some(Some(conn)) => {
                    cx.host.offered += addrs.len();
                    cx.net.to_node(conn, &ToNode::Offer(addrs));
                }
                Some(None) => self.warming.list.extend(run.iter().copied()),
            }
        }
        self.warming.list.len() < listed
    }

    /// The attached node does not hold a block that it was offered. It gets no reply.
    pub fn on_cleared(&mut self, cx: &mut Cx<'_>, addr: BlockAddr) {
        if cx.host.caches(addr) && self.warming.unloaded.len() < 4 * MOST_OFFERED {
            self.warming.cleared.insert(addr);
            self.warming.unloaded.push(addr);
            cx.host.pacer.enlist(Task::Warm, self.shard);
        }
    }
}
