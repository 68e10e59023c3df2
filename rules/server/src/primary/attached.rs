//! Volumes that one node has attached exclusively.
//!
//! That node keeps every block that it reads, granted or not, and keeps it when its session ends.
//! So nothing reaches storage RAM except from its hands, and it waits rather than borrow.

use onecopy_protocol::guard::Guard;
use onecopy_wire::session::{Action, Failure, Placement, Reply, Request, Write};
use onecopy_wire::{BlockAddr, NodeId, Term, VolumeId};

use crate::lane::host::Cx;
use crate::primary::Primary;
use crate::sessions::Caller;

impl Primary {
    /// What to answer instead, if the request's volume is attached and that stands in its way.
    pub(super) fn admit_attached(
        &self,
        cx: &mut Cx<'_>,
        Caller { sender, addr, .. }: Caller,
        request: &Request<'_>,
    ) -> Option<Reply<'static>> {
        let volumes = &cx.host.volumes;
        // No volume shrinks while it is attached, so its engine has never had such a block.
        let is_past_end =
            || volumes.by_id.get(&addr.volume()).is_some_and(|it| addr.block() >= it.blocks);
        if request.generation.is_none() && is_sweep(request.action) && is_past_end() {
            return None;
        }
        let holder = volumes.attachment(addr.volume()).map(|it| (it.node, it.generation));
        // An engine that slept through its successor's whole life is no ordinary node either.
        if holder != request.generation.map(|it| (sender.node, it)) {
            let is_behind = volumes.revision < request.volumes_revision;
            let refusal = if is_behind { Reply::Busy } else { Reply::Failed(Failure::Attached) };
            return Guard::AttachedRefusesOthers.holds().then_some(refusal);
        }
        holder?;
        // Other nodes' votes must not keep the block in RAM.
        if let Some((slot, _)) = cx.host.ram.find(addr).filter(|(_, it)| it.readership.is_some()) {
            cx.host.ram.touch(slot, None);
        }
        // The fast fence is not enough, as the old primary's RAM may still hold the block.
        let is_ready = match request.action {
            Action::Read => self.directory.may_grant_now(cx, &self.log, sender.node, addr),
            Action::Write(_) => self.log.may_cache(cx.now),
            Action::Scan
            | Action::Borrow { .. }
            | Action::Glance
            | Action::ReadAt(_)
            | Action::Check
            | Action::Claim
            | Action::Settle => true,
            Action::Fetch { .. } | Action::Stage { .. } | Action::Warm => true,
            Action::Reclaim { .. } | Action::Turn { .. } | Action::Confirm(_) => true,
        };
        (!is_ready && Guard::AttachedNeverBorrows.holds()).then_some(Reply::Busy)
    }

    /// Ends the sessions of other nodes that hold blocks of `holder`'s volume. Gives the term once
    /// nothing of theirs is left.
    pub fn clear_for(&mut self, cx: &mut Cx<'_>, holder: NodeId, volume: VolumeId) -> Option<Term> {
        if !Guard::AttachmentClearsShards.holds() {
            return Some(self.log.term());
        }
        let concerns = |addr: BlockAddr| addr.volume() == volume;
        // One that waits for a snapshot's old bytes has no time limit, and might outlast the attachment.
        self.drop_writes_but_of(cx, holder, volume);
        let is_clear = self.log.may_cache(cx.now)
            && !self.log.is_writing_any(concerns)
            && !self.directory.readers().chain(self.writes.in_line()).any(|it| concerns(it.addr))
            && self.directory.clear_for(cx, holder, volume);
        is_clear.then_some(self.log.term())
    }
}

/// Whether it is such a discard as a shrink sends.
fn is_sweep(action: Action<'_>) -> bool {
    matches!(
        action,
        Action::Write(Write {
            content: None,
            if_version: Some(_),
            placement: Placement::Uncached,
            ..
        })
    )
}
