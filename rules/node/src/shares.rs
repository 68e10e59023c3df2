//! A node's lanes: which shards each has, and what is true only of all of them together.
//!
//! A lane is a whole [`Node`] over a fixed share of the shards, with connections of its own. Only
//! it speaks of those shards, so each still has one ordered stream. The servers never learn the shares.

use std::collections::BTreeMap;
use std::sync::Arc;

use onecopy_wire::inspect::{FramePage, Scope};
use onecopy_wire::lanes::{KnownLanes, ServerLane};
use onecopy_wire::map::ShardEntry;
use onecopy_wire::{BlockAddr, NodeLane, ShardId, Time};

use super::{AttachmentState, Frames, Node};
use onecopy_protocol::guard::Guard;
use onecopy_protocol::sharding::Sharding;

/// The most lanes that a node has.
pub const MAX_NODE_LANES: usize = 32;
/// So many are dialled at once.
const FEW_LINKS: usize = 64;
/// A cursor over a node's frames has the lane above this many bits.
const SLOT_BITS: u32 = 40;

/// Which of a node's lanes has each shard.
#[derive(Clone, Debug)]
pub struct Shares {
    lanes: Arc<[NodeLane]>,
    count: usize,
    /// Which shard has each block. The lanes share it.
    pub sharding: Sharding,
}

impl Shares {
    /// From each shard's lane. Any will do, but every lane up to the highest needs a shard.
    pub fn new(lanes: impl IntoIterator<Item = usize>) -> Self {
        let lanes = Vec::from_iter(lanes);
        let count = lanes.iter().max().map_or(1, |highest| highest + 1);
        assert!(count <= MAX_NODE_LANES && (1..count).all(|lane| lanes.contains(&lane)));
        let sharding = Sharding::new(lanes.len());
        Self { lanes: lanes.into_iter().map(|it| NodeLane(it as u8)).collect(), count, sharding }
    }

    /// Deals the servers' lanes round `most` lanes or fewer, each with the shards that it should
    /// lead. So lanes add no connection, and split no batch, while every shard is at home.
    pub fn deal(entries: &[ShardEntry], known: &KnownLanes, most: usize) -> Self {
        let home = |entry: &ShardEntry| known.locate(entry.home[0], entry.shard);
        let mut turns = BTreeMap::from_iter(entries.iter().map(|entry| (home(entry), 0)));
        turns.values_mut().enumerate().for_each(|(turn, lane)| *lane = turn % most);
        Self::new(entries.iter().map(|entry| turns[&home(entry)]))
    }

    /// How many lanes there are.
    pub fn count(&self) -> usize {
        self.count
    }

    /// The lane that has a shard.
    #[inline]
    pub fn of_shard(&self, shard: ShardId) -> NodeLane {
        self.lanes[shard.0 as usize]
    }

    /// The index of the lane that has a block.
    #[inline]
    pub fn index_of(&self, addr: BlockAddr) -> usize {
        if self.count == 1 { 0 } else { self.of_shard(self.sharding.shard_of(addr)).0.into() }
    }

    /// What the whole node holds. `inspect` is [`Node::inspect`] of the lane with an index.
    pub fn inspect(
        &self,
        scope: &Scope,
        mut inspect: impl FnMut(usize, Scope) -> FramePage,
    ) -> FramePage {
        let mut whole = FramePage::default();
        for lane in 0..self.count {
            let page = match *scope {
                Scope::Blocks(_) => inspect(lane, scope.clone()),
                Scope::Page(from) if from >> SLOT_BITS == lane as u64 => {
                    let page = inspect(lane, Scope::Page(from & ((1 << SLOT_BITS) - 1)));
                    let [this, next] = [lane, lane + 1].map(|lane| (lane as u64) << SLOT_BITS);
                    let next = (lane + 1 < self.count).then_some(next);
                    whole.next = page.next.map(|slot| this | slot).or(next);
                    page
                }
                Scope::Page(_) => inspect(lane, Scope::Blocks(Vec::new())),
            };
            whole.rows.extend(page.rows);
            whole.counted += page.counted;
        }
        whole
    }
}

/// Orders the connections of all a node's lanes, in the same way in a copy of the node. Those that
/// every copy comes to dial are first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    is_on_demand: bool,
    server: ServerLane,
    lane: NodeLane,
}

impl AttachmentState {
    /// That of a node, from its lanes'. It has got only as far as the last of them, but any
    /// primary renews its lease.
    pub fn of_lanes(lanes: impl IntoIterator<Item = Option<Self>>) -> Option<Self> {
        use AttachmentState::{Clearing, Looking, Occupied, Started, Superseded, Vacant, Waiting};
        let both = |one: Option<Self>, other: Option<Self>| match (one, other) {
            (Some(Superseded), _) | (_, Some(Superseded)) => Some(Superseded),
            (Some(Started(one)), Some(Started(other))) => Some(Started(one.max(other))),
            (started @ Some(Started(_)), _) | (_, started @ Some(Started(_)))
                if !Guard::AttachmentAwaitsEveryLane.holds() =>
            {
                started
            }
            (Some(Waiting(one)), Some(Waiting(other))) => Some(Waiting(one.max(other))),
            _ => [one?, other?].into_iter().min_by_key(|state| match state {
                Occupied => 0,
                Looking => 1,
                Vacant => 2,
                Clearing => 3,
                Waiting(_) => 4,
                Started(_) | Superseded => 5,
            }),
        };
        lanes.into_iter().reduce(both).flatten()
    }

    /// Until when the buffers may be trusted, or `None` if they never may again.
    pub fn trusted_until(state: Option<Self>) -> Option<Time> {
        match state {
            Some(Self::Superseded) => None,
            Some(Self::Started(until)) => Some(until),
            _ => Some(Time::ZERO),
        }
    }
}

impl<F: Frames + ?Sized> Node<F> {
    /// Which of its node's lanes it is.
    pub fn lane(&self) -> NodeLane {
        self.lane
    }

    pub(super) fn has_shard(&self, shard: ShardId) -> bool {
        self.shares.of_shard(shard) == self.lane
    }

    /// Whether it dials a server's lane before it needs to. Of a node's lanes, those do that it
    /// should lead shards for, or if there is none, those that it mirrors for.
    pub(super) fn keeps_in_touch(&self, server: ServerLane) -> bool {
        let Some(link) = self.links.get(&server) else { return false };
        let is_first = |id: &ShardId| self.shards[id.0 as usize].entry.home[0] == server.server;
        let leads_none = !self.leaders.is_empty() && !self.leaders.contains(&server);
        self.shares.count() == 1 || leads_none || link.shards.iter().any(is_first)
    }

    /// Whether it may dial a server that it does not need in this tick. In a large cluster the lanes
    /// take turns, so that a node's start costs the servers no more than with one.
    pub(super) fn may_get_in_touch(&mut self) -> bool {
        if self.leaders.is_empty() && self.shares.count() > 1 {
            let homes = self.shards.iter().map(|it| (it.entry.home[0], it.entry.shard));
            self.leaders.extend(homes.map(|(server, shard)| self.lanes.locate(server, shard)));
        }
        self.leaders.len() <= FEW_LINKS || self.ticks % self.shares.count() == self.lane.0.into()
    }

    /// It may then have other servers to keep in touch with.
    pub(super) fn forget_leaders(&mut self) {
        self.leaders.clear();
        self.links.wake();
    }

    pub(super) fn rank_of(&self, server: ServerLane) -> Rank {
        Rank { is_on_demand: !self.keeps_in_touch(server), server, lane: self.lane }
    }
}
