//! What a server knows of each partner, and when it takes one for failed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use onecopy_protocol::timing::{SUSPECT, Stalls};
use onecopy_wire::peer::{Beat, DiskSpeed, ReportedRole};
use onecopy_wire::{Member, NodeId, ServerId, ShardId, Time, Version};
use rustc_hash::FxHashMap;

use crate::host::Host;
use crate::pace::Pace;

/// How much longer a server waits that is likely the one cut off.
const DEFERENCE: Duration = Duration::from_millis(500);
/// After this much silence, both sides start to find out which of them is cut off.
const DOUBT: Duration = Duration::from_millis(250);
/// How long a node's complaint counts. It must lapse before the node ceases to count as heard
/// lately, or one that has got through and gone quiet would still depose the server.
const COMPLAINT_LIFE: Duration = Duration::from_millis(500);

/// What each peer last said of a shard on the present link, knowing the present entry.
pub(crate) type ReportedRoles = BTreeMap<ServerId, ReportedRole>;

#[derive(Default)]
pub(crate) struct Partner {
    /// Who is at the other end, while the link is up.
    pub link: Option<Member>,
    /// When this process first had need of it.
    met: Time,
    /// When the link last came up or went down.
    pub link_changed: Time,
    /// When its last message arrived.
    pub heard: Time,
    pub beat_sent: Time,
    pub beat_due: bool,
    /// The revision of this server's roster that the link has carried.
    pub roster_sent: Option<u64>,
    /// The nodes that it could answer.
    pub roster: Arc<[NodeId]>,
    pub nodes_heard: u32,
    /// Since when it has said that it does not hear this server.
    pub missed_since: Option<Time>,
    pub disk_full: bool,
    pub fails_reads: bool,
    disk_speed: DiskSpeed,
    pub fit_to_lead: bool,
    /// Since when it has said that it is stopping.
    pub leaving_since: Option<Time>,
    pub pace: Pace,
    /// How far its disk has got in the shards that it has led with no mirror.
    pub positions: BTreeMap<ShardId, Version>,
    /// The nodes that cannot reach it, and when each last said so.
    complaints: FxHashMap<NodeId, Time>,
}

impl Partner {
    pub fn met_at(met: Time) -> Self {
        Self { met, ..Self::default() }
    }

    pub fn note_beat(&mut self, now: Time, beat: &mut Beat) {
        self.missed_since = beat.misses_you.then(|| self.missed_since.unwrap_or(now));
        (self.nodes_heard, self.disk_full) = (beat.nodes_heard, beat.disk_full);
        (self.fit_to_lead, self.disk_speed) = (beat.fit_to_lead, beat.disk_speed);
        self.fails_reads = beat.fails_reads;
        self.leaving_since = beat.is_leaving.then(|| self.leaving_since.unwrap_or(now));
        if let Some(roster) = beat.roster.take() {
            self.roster = roster.into();
        }
    }

    pub fn is_leaving(&self) -> bool {
        self.leaving_since.is_some()
    }

    pub fn can_take_resync(&self) -> bool {
        self.disk_speed == DiskSpeed::Normal && !self.is_leaving()
    }

    pub fn note_complaint(&mut self, now: Time, node: NodeId) {
        self.complaints.insert(node, now);
    }

    pub fn expire_complaints(&mut self, now: Time) {
        self.complaints.retain(|_, made| now - *made < COMPLAINT_LIFE);
    }

    /// How long the present link has brought nothing.
    pub fn silence(&self, stalls: &Stalls) -> Duration {
        self.link.map_or(Duration::ZERO, |_| stalls.waited(self.heard.max(self.link_changed)))
    }

    pub fn is_missed(&self, stalls: &Stalls) -> bool {
        self.silence(stalls) > DOUBT
    }

    /// Whether it has fallen silent, as opposed to hanging up, however long ago.
    fn has_faded(&self, stalls: &Stalls) -> bool {
        self.is_missed(stalls) || self.link.is_none() && self.link_changed - self.heard > SUSPECT
    }

    /// Whether it hears neither this server nor any node.
    fn is_deaf(&self, stalls: &Stalls) -> bool {
        self.nodes_heard == 0
            && self.missed_since.is_some_and(|since| DOUBT + stalls.waited(since) > SUSPECT)
    }

    /// Whether most of the nodes that want it cannot reach it.
    pub fn is_shunned(&self) -> bool {
        self.complaints.len() > self.nodes_heard as usize
    }
}

impl Host {
    /// The partner's process, if it is linked and speaks.
    pub fn live_partner(&self, id: ServerId) -> Option<Member> {
        let partner = &self.partners[&id];
        partner.link.filter(|_| self.stalls.waited(partner.heard) <= SUSPECT)
    }

    /// Whether it has been silent for so long that nothing waits for it any more.
    pub fn has_stayed_away(&self, id: ServerId, now: Time) -> bool {
        let Partner { met, heard, .. } = self.partners[&id];
        self.live_partner(id).is_none() && now - met.max(heard) > self.settings.remirror_after
    }

    fn misses_several_partners(&self) -> bool {
        self.partners.values().filter(|partner| partner.is_missed(&self.stalls)).count() > 1
    }

    /// Whether every node and all of several partners are silent. Then this server is likely the
    /// deaf one, and has nobody to serve if it is not.
    fn hears_nobody(&self) -> bool {
        self.nodes.heard_lately == 0
            && self.partners.len() > 1
            && self.partners.values().all(|partner| partner.has_faded(&self.stalls))
    }

    /// Whether to carry on without this process. A wrong yes costs a resync, and nothing else.
    pub fn has_failed(&self, member: Member) -> bool {
        let partner = &self.partners[&member.server];
        // A server that hears a link end is not deaf, but silence may be its own fault.
        let hears_no_node = self.nodes.heard_lately == 0;
        let defers = match partner.link {
            Some(_) => hears_no_node || self.misses_several_partners(),
            None => hears_no_node && partner.nodes_heard > 0,
        };
        let grace = if defers { DEFERENCE } else { Duration::ZERO };
        match partner.link {
            Some(linked) if linked != member => true,
            _ if self.hears_nobody() => false,
            Some(_) if partner.disk_speed == DiskSpeed::Crawling && self.device.is_prompt() => true,
            Some(_) if !defers && partner.is_deaf(&self.stalls) => true,
            Some(_) => self.stalls.waited(partner.heard) > SUSPECT + grace,
            None => self.stalls.waited(partner.link_changed) >= grace,
        }
    }
}
