//! What a lane knows of the far end of one of its links.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use onecopy_protocol::timing::{LEASE, REDIAL, SUSPECT, Stalls, after_drift};
use onecopy_wire::history::Epoch;
use onecopy_wire::peer::{Beat, DiskSpeed, ReadTimes, ReportedRole, WriteTimes};
use onecopy_wire::{Member, NodeId, ServerId, ShardId, Time};
use rustc_hash::FxHashMap;

use crate::health::LinkLag;
use crate::lane::siblings::LinkHearing;
use crate::replication::copy_window::CopyWindow;

/// After this much silence, both sides start to find out which of them is cut off.
const DOUBT: Duration = Duration::from_millis(250);
/// How long a node's complaint counts. It must lapse before the node ceases to count as heard
/// lately, or one that has got through and gone quiet would still depose the server.
const COMPLAINT_LIFE: Duration = Duration::from_millis(500);
/// A link is slow once the last heartbeat that it has answered is this old, and for a while after.
const SLOW: Duration = Duration::from_millis(500);
const SLOW_MEMORY: Duration = Duration::from_secs(2);
/// How long a partner gets no resync after it was too late, and no shard after a node has missed it.
const PROBATION: Duration = Duration::from_secs(5);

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
    /// When the last heartbeat on the present link left it, by its clock.
    pub last_beat: Time,
    /// When the last heartbeat that it has answered was sent.
    pub answered: Time,
    pub lag: LinkLag,
    /// That of its last heartbeat, on any link.
    pub epoch: Option<Epoch>,
    /// The shards for which it then awaited a nominee.
    pub in_doubt: Vec<ShardId>,
    pub is_slow: bool,
    slow_until: Time,
    /// Until when it gets no resync.
    late_until: Time,
    pub beat_sent: Time,
    pub beat_due: bool,
    /// The revision of this server's roster that the link has carried.
    pub roster_sent: Option<u64>,
    /// The nodes that it could answer.
    pub roster: Arc<[NodeId]>,
    pub nodes_heard: u32,
    /// Since when it has said that it does not hear this server.
    pub missed_since: Option<Time>,
    /// Its last word, on any link, was that it misses this server and no other.
    blames_me: bool,
    /// A majority of the coordinators does not hear it either.
    pub is_silent_to_majority: bool,
    /// It hears from a node that cannot reach this server.
    pub passes_on_complaint: bool,
    pub disk_full: bool,
    pub fails_reads: bool,
    pub may_hide_damage: bool,
    pub disk_speed: DiskSpeed,
    pub read_times: ReadTimes,
    pub reads_queue: bool,
    pub write_times: Option<WriteTimes>,
    pub quickest_echo: Option<Duration>,
    pub fit_to_lead: bool,
    /// Since when it has said that it is stopping.
    pub leaving_since: Option<Time>,
    pub pace: CopyWindow,
    /// The nodes that cannot reach it, and when each last said so.
    complaints: FxHashMap<NodeId, Time>,
    /// Until when it is handed no shard, as a node has missed it while it ran.
    avoided_until: Time,
}

impl Partner {
    pub fn met_at(met: Time) -> Self {
        Self { met, ..Self::default() }
    }

    /// The link has come up, with this process at its other end, or gone down.
    pub fn set_link(&mut self, now: Time, link: Option<Member>) {
        (self.link, self.link_changed, self.beat_due) = (link, now, true);
        (self.last_beat, self.passes_on_complaint) = (Time::ZERO, false);
        (self.roster_sent, self.missed_since, self.fit_to_lead) = (None, None, false);
        (self.leaving_since, self.quickest_echo) = (None, None);
    }

    /// Its process, if it is linked and speaks.
    pub fn live(&self, stalls: &Stalls) -> Option<Member> {
        self.link.filter(|_| stalls.waited(self.heard) <= SUSPECT)
    }

    /// The same, if it has spoken on the present link.
    pub fn speaker(&self, stalls: &Stalls) -> Option<Member> {
        self.live(stalls).filter(|_| self.heard > self.link_changed)
    }

    pub fn away_since(&self) -> Time {
        self.met.max(self.heard)
    }

    pub fn note_beat(&mut self, now: Time, beat: &mut Beat) {
        let has_confessed = beat.misses_several || self.missed_since.is_some() && !self.blames_me;
        self.blames_me = beat.misses_you && !has_confessed;
        self.missed_since = beat.misses_you.then(|| self.missed_since.unwrap_or(now));
        (self.nodes_heard, self.disk_full) = (beat.nodes_heard, beat.disk_full);
        (self.fit_to_lead, self.disk_speed) = (beat.fit_to_lead, beat.disk_speed);
        (self.read_times, self.reads_queue) = (beat.read_times, beat.reads_queue);
        (self.write_times, self.quickest_echo) = (beat.write_times, beat.quickest_echo);
        self.may_hide_damage = beat.may_hide_damage;
        (self.fails_reads, self.passes_on_complaint) = (beat.fails_reads, beat.node_misses_you);
        (self.last_beat, self.answered) = (beat.sent, self.answered.max(beat.answers));
        (self.epoch, self.in_doubt) = (Some(beat.epoch), std::mem::take(&mut beat.in_doubt));
        self.leaving_since = beat.is_leaving.then(|| self.leaving_since.unwrap_or(now));
        if let Some(roster) = beat.roster.take() {
            self.roster = roster.into();
        }
    }

    pub fn is_leaving(&self) -> bool {
        self.leaving_since.is_some()
    }

    pub fn can_take_resync(&self, now: Time) -> bool {
        self.disk_speed == DiskSpeed::Normal && !self.is_leaving() && now >= self.late_until
    }

    pub fn note_complaint(&mut self, now: Time, node: NodeId) {
        self.complaints.insert(node, now);
        if self.is_established() {
            self.avoided_until = now + PROBATION;
        }
    }

    /// Whether it has been linked for as long as a node may take to find a server that has come back.
    pub fn is_established(&self) -> bool {
        self.link.is_some() && self.heard - self.link_changed > REDIAL + SUSPECT
    }

    pub fn has_complaints(&self) -> bool {
        !self.complaints.is_empty()
    }

    /// Whether every node reaches it, and has for a while.
    pub fn is_reached(&self, now: Time) -> bool {
        !self.has_complaints() && !self.is_avoided(now)
    }

    /// One that none of this server's nodes has found may be a copy, at another address.
    pub fn is_found(&self, own_nodes_heard: impl FnOnce() -> u32) -> bool {
        !self.roster.is_empty() || self.nodes_heard > 0 || own_nodes_heard() == 0
    }

    /// Whether a node has lately missed it, although it has been running for a while.
    pub fn is_avoided(&self, now: Time) -> bool {
        now < self.avoided_until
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

    /// The age of the last heartbeat that it has answered on the present link.
    fn lag(&self, stalls: &Stalls) -> Duration {
        self.link.map_or(Duration::ZERO, |_| stalls.waited(self.answered.max(self.link_changed)))
    }

    /// Whether it speaks, but answers so late that no primary on this link has a lease.
    pub fn is_too_late(&self, stalls: &Stalls) -> bool {
        self.live(stalls).is_some() && self.lag(stalls) > after_drift(LEASE)
    }

    /// `is_blamed`: it is too late, and its own link is the cause.
    pub fn measure_lag(&mut self, now: Time, stalls: &Stalls, is_blamed: bool) {
        if self.lag(stalls) > SLOW && !self.is_missed(stalls) {
            self.slow_until = now + SLOW_MEMORY;
        }
        if is_blamed || now < self.late_until && self.is_too_late(stalls) {
            self.late_until = now + PROBATION;
        }
        self.is_slow = now < self.slow_until;
    }

    pub fn hearing(&self, server: ServerId, stalls: &Stalls) -> LinkHearing {
        let is_missed = self.is_missed(stalls);
        let has_just_gone = self.link.is_none() && stalls.waited(self.link_changed) < SUSPECT;
        let had_faded = self.blames_me || self.link_changed - self.heard > SUSPECT;
        LinkHearing {
            server,
            speaker: self.speaker(stalls),
            is_missed: is_missed || self.is_slow,
            has_faded: is_missed || had_faded && self.heard <= self.link_changed,
            is_in_doubt: is_missed || self.is_slow || has_just_gone || self.missed_since.is_some(),
        }
    }

    /// Whether it hears neither this server nor any node.
    pub fn is_deaf(&self, stalls: &Stalls) -> bool {
        self.nodes_heard == 0
            && self.missed_since.is_some_and(|since| DOUBT + stalls.waited(since) > SUSPECT)
    }

    /// Whether most of the nodes that want it cannot reach it.
    pub fn is_shunned(&self) -> bool {
        self.complaints.len() > self.nodes_heard as usize
    }
}
