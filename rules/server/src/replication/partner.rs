//! What a lane knows of the far end of one of its links.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use onecopy_protocol::timing::{REDIAL, SUSPECT, Stalls};
use onecopy_wire::health::{Rates, Traffic, WriteRates};
use onecopy_wire::history::Epoch;
use onecopy_wire::map::Volumes;
use onecopy_wire::peer::{Beat, ReportedRole};
use onecopy_wire::{Member, NodeId, ServerId, ShardId, Time};

use crate::health::LinkHealth;
use crate::pacer::Beginnings;
use crate::replication::heartbeats::StandingLeases;

/// What each peer last said of a shard on the present link, knowing the present entry.
pub(crate) type ReportedRoles = BTreeMap<ServerId, ReportedRole>;

#[derive(Clone, Default)]
pub(crate) struct Partner {
    /// Who is at the other end, while the link is up.
    pub link: Option<Member>,
    /// When this process first had need of it.
    met: Time,
    /// When the link last came up or went down.
    pub link_changed: Time,
    /// When its last message arrived.
    pub heard: Time,
    /// The process that was last at the other end.
    last_linked: Option<Member>,
    pub health: LinkHealth,
    /// That of its last heartbeat, on any link.
    pub epoch: Option<Epoch>,
    /// The shards for which it then awaited a nominee.
    pub in_doubt: Vec<ShardId>,
    pub beat_sent: Time,
    pub beat_due: bool,
    pub leases: StandingLeases,
    /// The revision of this server's roster that the link has carried.
    pub roster_sent: Option<u64>,
    /// That of the volumes that it has been sent, while it asks for them.
    pub volumes_sent: Option<u64>,
    /// That of the volumes that the link has carried for the ends of resyncs.
    pub sync_volumes_sent: Option<u64>,
    /// Those that it has sent for that, until a resync ends.
    pub sync_volumes: Option<Volumes>,
    pub beginnings: Beginnings,
    /// The nodes that it could answer.
    pub roster: Arc<[NodeId]>,
    /// The most that it has had on the present link, and since when.
    most_nodes: (usize, Time),
    pub nodes_heard: u32,
    /// When it last said that a node finds no way to this lane.
    pub told_of_miss: Option<Time>,
    pub disk_full: bool,
    pub is_nearly_full: bool,
    pub fails_reads: bool,
    pub may_hide_damage: bool,
    pub rates: Rates,
    pub write_rates: WriteRates,
    pub is_disk_overdue: bool,
    pub traffic: Option<Traffic>,
    pub fit_to_lead: bool,
    /// Since when it has said that it is stopping.
    pub leaving_since: Option<Time>,
}

impl Partner {
    pub fn met_at(met: Time) -> Self {
        Self { met, ..Self::default() }
    }

    /// The link has come up, with this process at its other end, or gone down.
    pub fn set_link(&mut self, now: Time, link: Option<Member>) {
        if link.is_some() && std::mem::replace(&mut self.last_linked, link) != link {
            self.health = LinkHealth::new(now);
        }
        (self.link, self.link_changed, self.beat_due) = (link, now, true);
        (self.roster_sent, self.volumes_sent, self.leaving_since) = (None, None, None);
        (self.fit_to_lead, self.rates, self.traffic, self.leases) = Default::default();
        (self.write_rates, self.is_disk_overdue) = Default::default();
        (self.sync_volumes_sent, self.sync_volumes, self.beginnings) = Default::default();
        self.most_nodes = (0, now);
        self.health.note_connection();
    }

    /// Its process, if it is linked and speaks.
    pub fn live(&self, stalls: &Stalls) -> Option<Member> {
        self.link.filter(|_| stalls.waited(self.heard) <= SUSPECT)
    }

    /// The same, if it has spoken on the present link.
    pub fn speaker(&self, stalls: &Stalls) -> Option<Member> {
        self.live(stalls).filter(|_| self.heard > self.link_changed)
    }

    pub fn last_linked(&self) -> Option<Member> {
        self.last_linked
    }

    pub fn away_since(&self) -> Time {
        self.met.max(self.heard)
    }

    pub fn note_beat(&mut self, now: Time, beat: &mut Beat) {
        (self.nodes_heard, self.disk_full) = (beat.nodes_heard, beat.disk_full);
        self.is_nearly_full = beat.is_nearly_full;
        (self.fit_to_lead, self.rates) = (beat.fit_to_lead, beat.rates);
        (self.write_rates, self.is_disk_overdue) = (beat.write_rates.0, beat.is_disk_overdue.0);
        (self.traffic, self.told_of_miss) = (beat.traffic, beat.is_missed.0.then_some(now));
        if beat.is_disk_late {
            self.health.prolong_probation(now);
        }
        self.may_hide_damage = beat.may_hide_damage;
        self.fails_reads = beat.fails_reads;
        (self.epoch, self.in_doubt) = (Some(beat.epoch), std::mem::take(&mut beat.in_doubt));
        self.leaving_since = beat.is_leaving.then(|| self.leaving_since.unwrap_or(now));
        if let Some(roster) = beat.roster.take() {
            if roster.len() > self.most_nodes.0 {
                self.most_nodes = (roster.len(), now);
            }
            self.roster = roster.into();
        }
    }

    /// Whether nothing that it has said or done calls for a change in a settled shard.
    pub fn is_calm(&self, stalls: &Stalls, epoch: Epoch) -> bool {
        let asks_for_change = self.is_leaving() || self.disk_full || self.fails_reads;
        !asks_for_change
            && !self.has_failed(stalls)
            && self.health.verdict().is_none()
            && self.epoch == Some(epoch)
            && self.in_doubt.is_empty()
    }

    pub fn is_leaving(&self) -> bool {
        self.leaving_since.is_some()
    }

    pub fn can_take_resync(&self, now: Time) -> bool {
        !self.is_leaving() && self.is_proven() && !self.health.is_out(now)
    }

    /// Whether it has been linked for as long as a node may take to find a server that has come back.
    pub fn is_established(&self) -> bool {
        self.link.is_some() && self.heard - self.link_changed > REDIAL + SUSPECT
    }

    /// One that none of this server's nodes has found may be a copy, at another address.
    pub fn is_found(&self, own_nodes_heard: impl FnOnce() -> u32) -> bool {
        !self.roster.is_empty() || self.nodes_heard > 0 || own_nodes_heard() == 0
    }

    /// Whether nodes are still arriving at it. Their calls would wait behind the others' handshakes.
    pub fn is_filling(&self, now: Time, own_nodes: usize) -> bool {
        self.most_nodes.0 < own_nodes && now - self.most_nodes.1 < REDIAL
    }

    /// How long the present link has brought nothing.
    pub fn silence(&self, stalls: &Stalls) -> Duration {
        self.link.map_or(Duration::ZERO, |_| stalls.waited(self.heard.max(self.link_changed)))
    }

    /// Whether the present connection has carried a block each way.
    pub fn is_proven(&self) -> bool {
        self.health.has_answered_since(self.link_changed)
    }

    /// Whether the link is down, silent or too late for a lease. Either end may be at fault.
    pub fn has_failed(&self, stalls: &Stalls) -> bool {
        self.live(stalls).is_none() || self.health.is_too_late(stalls)
    }

    /// Whether another process has taken its place.
    pub fn has_replaced(&self, member: Member) -> bool {
        self.last_linked.is_some_and(|linked| linked != member)
    }
}
