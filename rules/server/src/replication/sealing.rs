//! Decides whether a shard's writes wait for their seal, which is a second flush.
//!
//! A disk may drop all of an unsealed commit over one spoiled block. In a pair, the other disk then
//! has it. So only a server that is alone waits, or one that the map may already show as alone.

use onecopy_protocol::guard::Guard;
use onecopy_wire::map::Change;

use crate::lane::host::Cx;
use crate::shard::Shard;

impl Shard {
    /// The entry has a new revision, so no earlier proposal can take effect.
    pub(crate) fn end_parting(&mut self, cx: &mut Cx<'_>) {
        self.parting = None;
        cx.set_paired(self.entry.shard, self.is_in_pair(cx) || !Guard::LoneServerSeals.holds());
    }

    /// Whether `change` must wait until all that this server has acknowledged is sealed.
    pub(crate) fn awaits_seal(&mut self, cx: &mut Cx<'_>, change: Option<Change>) -> bool {
        if !(matches!(change, Some(Change::Members { mirror: None, .. })) && self.is_in_pair(cx)) {
            if self.parting.is_some() && !self.has_proposed() {
                self.end_parting(cx);
            }
            return false;
        }
        let flushed = *self.parting.get_or_insert_with(|| cx.seal(self.entry.shard));
        let guard = match self.primary() {
            Some(_) => Guard::PartingPrimaryNotesSealed,
            None => Guard::PartingMirrorReportsSealed,
        };
        cx.set_paired(self.entry.shard, !guard.holds());
        !cx.is_durable(flushed) && Guard::SealsBeforeParting.holds()
    }

    pub(crate) fn is_in_pair(&self, cx: &Cx<'_>) -> bool {
        self.entry.mirror.is_some() && self.entry.in_sync().any(|it| it == cx.host.me)
    }
}
