//! What a lane tells the leading coordinator while a partner seems unwell, and what it is told.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::lanes::ServerLane;
use crate::version::Since;
use crate::{LaneId, Member, NodeId, ServerId, Time};

/// The most nodes that observe a server.
pub const MAX_OBSERVERS: usize = 8;

/// One lane's evidence. A calm lane sends none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// Its process.
    pub author: Member,
    /// The lane.
    pub lane: LaneId,
    /// By the author's clock.
    pub sent: Time,
    /// The `made` of the last judgement that it got. That is the leader's probe.
    pub answers: Time,
    /// Only those with partners that share an in-sync set with it.
    pub disputes: Vec<Dispute>,
    /// The lag of a block to each of some nodes and back.
    pub observers: Vec<(NodeId, Duration)>,
    /// The best of the last few, of each one whose calls wait.
    pub least_lags: Vec<(NodeId, Duration)>,
    /// The partners that it goes on without, and what a leader held against each. A new one has
    /// no other way to name them.
    pub past_verdicts: Since<7, Vec<(Member, Evidence)>>,
}

/// The evidence on one link between partners.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dispute {
    /// The process at the far end.
    pub partner: Member,
    /// Its lane.
    pub lane: LaneId,
    /// When it began, by the author's clock, which tells it from an earlier one.
    pub began: Time,
    /// The age of the last answered probe, less the best round trip and the author's own stalls.
    pub lag: Duration,
    /// The link is silent, or answers too late for a lease.
    pub has_failed: bool,
    /// An answer has lately been late, though the lanes at both ends had time to spare.
    pub is_delayed: Since<7, bool>,
    /// The link had long been punctual, and now brings nothing to a lane that has time to spare.
    pub fell_silent: Since<7, bool>,
    /// How many nodes echo a block here and reach the partner by no way, if it hears fewer.
    pub missed_by: u32,
    /// The partner is saturated at a small part of its baseline, and the author is not.
    pub shortfall: Option<Shortfall>,
    /// The link has a standing queue, and the partner carries little. With it, the blocks a second
    /// that the author's link can carry at least.
    pub narrow: Option<(Traffic, u32)>,
}

impl Dispute {
    /// The far end.
    pub fn peer(&self) -> ServerLane {
        ServerLane { server: self.partner.server, lane: self.lane }
    }
}

/// What a server's network carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// Blocks a second, inbound and outbound.
    pub ways: [u32; 2],
    /// How long a message waits for its lane, which is no fault of the network.
    pub own_wait: Duration,
}

impl Traffic {
    /// That of the busier direction.
    pub fn rate(self) -> u32 {
        self.ways[0].max(self.ways[1])
    }
}

/// What can be saturated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Resource {
    /// Reads of flash.
    FlashReads,
    /// Reads of the disk behind it.
    DiskReads,
    /// The device that takes new writes.
    Writes,
}

impl Resource {
    /// Every one.
    pub const ALL: [Self; 3] = [Self::FlashReads, Self::DiskReads, Self::Writes];
}

/// How quickly a resource works, in blocks a second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rate {
    /// The most that it has lately kept up.
    pub baseline: u32,
    /// What it does now, if work has been queueing for it.
    pub saturated: Option<u32>,
}

/// One for each [`Resource`].
pub type Rates = [Rate; Resource::ALL.len()];

/// The rest of how quickly a server's devices write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteRates {
    /// The blocks that the disk behind flash commits.
    pub disk_blocks: Rate,
    /// Commits of any size in 1,000 seconds: on flash, and on the disk behind it.
    pub commits: [Rate; 2],
}

/// A saturated resource that is far slower than it should be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shortfall {
    /// Which.
    pub resource: Resource,
    /// Its blocks a second.
    pub rate: u32,
    /// What it or a partner's has done.
    pub baseline: u32,
}

/// The leader's answer to a [`Report`]. It only permits proposals.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Judgement {
    /// The report's.
    pub lane: LaneId,
    /// The report's `sent`.
    pub answers: Time,
    /// By the leader's clock.
    pub made: Time,
    /// On the disputes that are decided in the author's favour.
    pub verdicts: Vec<(ServerLane, Verdict)>,
    /// What decided each of those.
    pub evidence: Since<7, Vec<(ServerLane, Evidence)>>,
}

/// What a lane may do about a partner, for as long as their dispute lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// Nothing tells the two apart, so each drops the other from the shards that it leads.
    Tie,
    /// Go on without it, and do not take it back for this long.
    Out(Duration),
    /// The same, and after that only once its link carries the load.
    Narrow(Duration),
}

/// Where a server stands with the leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum State {
    /// Nothing is held against it.
    Up,
    /// It mirrors again, and gets no shard to lead yet.
    NotToLead,
    /// Its partners go on without it.
    Out,
    /// It may be resynced, once its links carry blocks.
    Rejoining,
}

/// Why a server was put out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Evidence {
    /// It answered neither its partner nor the leader.
    Silent,
    /// Its link with the partner failed, and so many observers lagged to it alone, by up to this much.
    Lags(u32, Duration),
    /// It was slow.
    Slow(Shortfall),
    /// Only its link with the partner failed.
    Cut,
    /// So many nodes reached its partner, and reached it by no way. It heard fewer.
    Unreached(u32),
    /// Blocks queued for its link at the first rate, while the partner's took them at the second.
    Narrow(u32, u32),
}

/// The last verdict on a server that is not up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    /// The server.
    pub server: ServerId,
    /// Where it stands now.
    pub state: State,
    /// Who reported it.
    pub partner: ServerId,
    /// What decided.
    pub evidence: Evidence,
    /// How much longer it stays out.
    pub back_off: Duration,
}

impl Finding {
    /// The name of its warning and its alert.
    pub fn code(&self) -> &'static str {
        match self.evidence {
            Evidence::Silent => "server-unheard",
            Evidence::Lags(..) | Evidence::Unreached(_) | Evidence::Narrow(..) => "link-sick",
            Evidence::Slow(_) => "disk-slow",
            Evidence::Cut => "partners-cut",
        }
    }
}
