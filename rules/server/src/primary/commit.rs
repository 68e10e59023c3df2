//! Where the log and the directory meet: a write commits once the log has made it safe, and the
//! directory has no old copy left. Each event that may bring either about comes through here.

use onecopy_wire::map::ShardEntry;
use onecopy_wire::peer::ToPrimary;
use onecopy_wire::receipts::WriteId;
use onecopy_wire::session::Notice;
use onecopy_wire::{BlockAddr, Member, NodeId, NodeLane, ServerId, SessionId, Time, Version};

use super::Primary;
use crate::disk::Intact;
use crate::lane::host::Cx;

impl Primary {
    /// Orders a write for any owner, who has asked the log for room. Returns its version.
    pub(super) fn append(
        &mut self,
        cx: &mut Cx<'_>,
        addr: BlockAddr,
        id: WriteId,
        block: Option<Intact>,
        is_lost: bool,
    ) -> Version {
        self.log.append(cx, addr, id, block, is_lost);
        self.directory.expect_write(cx, addr);
        self.log.end()
    }

    /// Commits whatever has become safe.
    pub(super) fn commit_safe(&mut self, cx: &mut Cx<'_>) {
        if let Some(position) = self.log.witness_stored(cx) {
            self.time_stored(cx, position);
        }
        if self.log.open(cx) {
            self.writes.note_opening(cx.host.nodes.advance_time());
            cx.resume(self.shard);
        }
        while let Some(addr) = self.log.next_safe(cx) {
            self.commit_block(cx, addr);
        }
        self.log.note_committed(cx);
        self.forget_committed_keeps();
    }

    /// Commits the block's writes in order, as far as they can.
    pub(super) fn commit_block(&mut self, cx: &mut Cx<'_>, addr: BlockAddr) {
        while self.log.can_commit(cx, addr)
            && !self.awaits_keep(addr)
            && self.directory.clear_for_commit(cx, addr)
        {
            let readers = self.directory.drop_old_copy(cx, addr);
            let write = self.log.commit(cx, addr);
            self.snapshots.note_commit(write.version);
            cx.host.review_due |= !self.hand_over.allows_writes();
            self.acknowledge(cx, &write, readers);
            self.free_copy_in_base(cx, addr);
            self.note_write_ended(cx, addr);
        }
    }

    /// More of its disk's records are durable.
    pub fn on_durable(&mut self, cx: &mut Cx<'_>) {
        self.log.on_durable(cx);
        self.commit_safe(cx);
    }

    pub fn on_mirror_message(&mut self, cx: &mut Cx<'_>, sender: Member, message: ToPrimary) {
        if let ToPrimary::Compared(addr, version, sample, comparison) = message {
            self.on_compared(cx, (addr, version), sample, comparison);
        } else if self.log.on_message(cx, sender.server, message) {
            self.commit_safe(cx);
            if self.log.transfers().any(|(to, _)| to == sender.server) {
                self.log.advance_resyncs(cx);
            }
        }
    }

    /// Says whether the answer to a note is news.
    pub fn on_witnessed(&mut self, cx: &mut Cx<'_>, position: Version, floor: Version) -> bool {
        self.log.on_witnessed(cx, position, floor).then(|| self.commit_safe(cx)).is_some()
    }

    pub fn on_floor(&mut self, cx: &mut Cx<'_>, entry: &ShardEntry) {
        if self.log.on_floor(entry) {
            self.commit_safe(cx);
        }
    }

    /// The entry has a new revision in the same term.
    pub fn on_entry(&mut self, cx: &mut Cx<'_>, old: &ShardEntry, entry: &ShardEntry) {
        self.call_off_hand_over(cx, entry);
        self.check.on_entry(entry, self.log.end());
        self.log.on_entry(cx, old, entry);
        self.commit_safe(cx);
    }

    pub fn on_link_changed(&mut self, cx: &mut Cx<'_>, peer: ServerId) {
        self.check.repeat_batch();
        if self.log.on_link_changed(cx, peer) {
            self.commit_safe(cx);
        }
    }

    pub fn on_leased(&mut self, cx: &mut Cx<'_>, giver: Member, asked: Time, roster_revision: u64) {
        if self.log.on_leased(cx, giver, asked, roster_revision) {
            self.serve_on(cx);
        }
    }

    pub fn on_majority_lease(&mut self, cx: &mut Cx<'_>, until: Time) {
        if self.log.on_majority_lease(cx, until) {
            self.serve_on(cx);
        }
    }

    fn serve_on(&mut self, cx: &mut Cx<'_>) {
        if self.log.is_leased(cx.now) {
            if !self.log.is_empty() || !self.log.is_open() {
                self.commit_safe(cx);
            }
            cx.resume(self.shard);
        }
    }

    pub fn on_notice(&mut self, cx: &mut Cx<'_>, node: NodeId, notice: Notice<'_>) {
        if let Some(returned) = self.directory.take_back(cx, &self.log, node, notice) {
            self.commit_block(cx, notice.addr);
            self.directory.land(cx, &self.log, returned, notice);
        }
    }

    pub fn on_left(&mut self, cx: &mut Cx<'_>, node: NodeId, id: SessionId) {
        if self.directory.is_session(node, id) {
            self.end_session(cx, node);
        }
    }

    /// One of a node's lanes has dialled or said goodbye, and it hides its frames before it does.
    pub fn on_hello(&mut self, cx: &mut Cx<'_>, node: NodeId, lane: NodeLane) {
        if self.directory.is_of_lane(node, lane) {
            self.end_session(cx, node);
        }
    }

    pub(super) fn end_session(&mut self, cx: &mut Cx<'_>, node: NodeId) {
        for addr in self.directory.end_session(cx, node) {
            self.commit_block(cx, addr);
        }
    }
}
