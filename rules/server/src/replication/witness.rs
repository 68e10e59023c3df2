//! Carries a lane's floors to the coordinators.
//!
//! One report is on its way at a time, with every shard that is due. So however many writes there
//! are, a lane puts one proposal for each shard ahead of a failover's. A late one also goes
//! by way of each shard's partner, which may still reach the coordinators.

use std::collections::BTreeMap;
use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_wire::map::{Change, Proposal, ShardEntry};
use onecopy_wire::peer::PeerMessage;
use onecopy_wire::{Member, ShardId, Time, Version};

use crate::lane::host::Cx;
use crate::lane::shards::Shards;
use crate::shard::Shard;

/// How soon a report that has no answer is made again.
const REPEAT: Duration = Duration::from_millis(200);
/// The first is also followed up this soon, so that a slow commit takes a whole burst of writes along.
const FOLLOW_UP: Duration = Duration::from_millis(30);
/// For how long after a late answer the partners pass reports on.
const RELAY_SPAN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct FloorReports {
    /// A shard may have something to report.
    pub is_due: bool,
    sent: Time,
    is_followed_up: bool,
    /// Until when the partners pass them on too.
    relayed_until: Time,
    /// The floors that it has passed on for partners, and not yet seen in the map.
    relaying: BTreeMap<ShardId, Version>,
    /// Since when they have had no answer.
    owed_since: Option<Time>,
}

impl FloorReports {
    pub fn note_answer(&mut self) {
        (self.is_due, self.owed_since) = (true, None);
    }
}

impl Shards {
    pub(crate) fn report_floors(&mut self, cx: &mut Cx<'_>) {
        if !std::mem::take(&mut cx.host.floor_reports.is_due) {
            return;
        }
        let FloorReports { sent, owed_since, is_followed_up, .. } = cx.host.floor_reports;
        let is_early = cx.now - sent < REPEAT && self.primaries().any(|it| it.awaits_floor());
        if is_early && (is_followed_up || owed_since != Some(sent) || cx.now - sent < FOLLOW_UP) {
            return;
        }
        let proposals = Vec::from_iter(self.all().filter_map(Shard::report_floor));
        if proposals.is_empty() {
            cx.host.floor_reports.owed_since = None;
            return;
        }
        cx.net.propose(cx.host.epoch, &proposals);
        cx.host.floor_reports.is_followed_up = is_early;
        if is_early {
            return;
        }
        cx.host.floor_reports.sent = cx.now;
        let owed_since = *cx.host.floor_reports.owed_since.get_or_insert(cx.now);
        if cx.host.stalls.waited(owed_since) >= REPEAT {
            cx.host.floor_reports.relayed_until = cx.now + RELAY_SPAN;
        }
        if cx.now < cx.host.floor_reports.relayed_until && Guard::PartnerRelaysFloor.holds() {
            for proposal in proposals {
                let partner = self.by_id[&proposal.shard].partner();
                cx.tell_partner(proposal.shard, partner, &PeerMessage::Relay(proposal));
            }
        }
    }

    /// Proposes a floor for the shard's primary.
    pub(crate) fn relay_floor(&self, cx: &mut Cx<'_>, sender: Member, proposal: Proposal) {
        if let Change::Floor(floor) = proposal.change
            && let Some(Shard { entry, .. }) = self.by_id.get(&proposal.shard)
            && entry.primary == Some(sender)
        {
            cx.host.floor_reports.relaying.insert(entry.shard, floor);
            cx.net.propose(cx.host.epoch, &[proposal]);
        }
    }
}

impl Shard {
    fn report_floor(&mut self) -> Option<Proposal> {
        let change = Change::Floor(self.primary_mut()?.report_floor()?);
        Some(Proposal { shard: self.entry.shard, revision: self.entry.revision, change })
    }
}

impl Cx<'_> {
    /// A heartbeat carries the entry, and so tells the primary that the map has its floor.
    pub fn answer_relay(&mut self, entry: &ShardEntry) {
        let relaying = &mut self.host.floor_reports.relaying;
        if relaying.get(&entry.shard).is_some_and(|&floor| floor <= entry.floor) {
            relaying.remove(&entry.shard);
            self.host.beat_now(entry.shard, entry.partner_of(self.host.me.server));
        }
    }
}
