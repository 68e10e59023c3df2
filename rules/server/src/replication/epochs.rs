//! Keeps a server from going on without its partner under coordinators that may be a backup.
//!
//! The partner may have dropped it and written on. The coordinators would know, unless they have all
//! been put back since, which begins an epoch. A partner that has seen more refuses their map, so its
//! heartbeat in that epoch shows that it has not.

use onecopy_protocol::guard::Guard;
use onecopy_wire::ServerId;
use onecopy_wire::map::{Change, membership};
use onecopy_wire::nominees::Nominees;

use crate::lane::host::Cx;
use crate::shard::Shard;

impl Cx<'_> {
    /// Call it at each tick.
    pub fn follow_epoch(&mut self) {
        let epoch = self.net.epoch();
        if std::mem::replace(&mut self.host.epoch, epoch) != epoch {
            self.host.beat_all_now();
        }
    }
}

impl Shard {
    /// Whether `change` must wait, as it drops a server that has not been heard in this epoch.
    pub(crate) fn awaits_partner(&self, cx: &mut Cx<'_>, change: Change) -> bool {
        let (shard, epoch) = (self.entry.shard, Some(cx.host.epoch));
        let is_unheard = |&id: &ServerId| cx.host.partners.of(shard, id).epoch != epoch;
        let unheard = self.may_have_led(cx).filter(|&id| change.leaves_out(id)).find(is_unheard);
        let Some(id) = unheard.filter(|_| Guard::DroppedPartnerKnewEpoch.holds()) else {
            return false;
        };
        if std::mem::replace(&mut cx.host.partners.of_mut(shard, id).awaited_in, epoch) != epoch {
            tracing::warn!(
                "server {id} has not answered since the coordinators all restarted or changed, and \
                 they may be from a backup; its shards wait for it, or for `onecopy declare-lost {id}`"
            );
        }
        true
    }

    /// The members, and those that this server proposed as such to coordinators of another epoch.
    fn may_have_led(&self, cx: &Cx<'_>) -> impl Iterator<Item = ServerId> {
        let in_doubt = self.nominees(cx).filter(|it| it.epoch != cx.host.epoch.id);
        let proposed = in_doubt.into_iter().flat_map(|it| it.servers.iter().copied());
        self.entry.in_sync().map(|it| it.server).chain(proposed.filter(|&id| self.entry.names(id)))
    }

    /// Whether `change` must wait, as it names a new mirror that a restart would not yet remember.
    pub(crate) fn awaits_nomination(&mut self, cx: &mut Cx<'_>, change: Change) -> bool {
        let Change::Members { mirror: Some(mirror), .. } = change else { return false };
        if self.entry.has_in_sync(mirror.server) {
            return false;
        }
        let (shard, revision, epoch) = (self.entry.shard, self.entry.revision, cx.host.epoch.id);
        let none = Nominees { revision, epoch, servers: Vec::new() };
        let mut nominees = self.nominees(cx).cloned().unwrap_or(none);
        if !nominees.servers.contains(&mirror.server) {
            nominees.servers.push(mirror.server);
            let state = cx.disk.state(shard);
            let mut receipts = state.receipts.clone();
            receipts.nominees = nominees;
            self.nomination = Some(cx.stage(shard, &state.mark_with(receipts)));
        }
        self.nomination.is_some() && Guard::NomineeIsDurable.holds()
    }

    fn nominees<'a>(&self, cx: &'a Cx<'_>) -> Option<&'a Nominees> {
        let nominees = &cx.disk.state(self.entry.shard).receipts.nominees;
        Some(nominees).filter(|it| membership(it.revision) == self.entry.membership())
    }
}
