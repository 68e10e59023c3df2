//! When a write is safe: stored on every disk that it must be on, witnessed, and under a lease.

use onecopy_protocol::guard::Guard;
use onecopy_wire::{BlockAddr, Version};

use super::follower::Follower;
use super::{Log, Pending, Phase};
use crate::disk::RecordId;
use crate::lane::host::Cx;

impl Log {
    /// Has the last record that waits for no disk witnessed, and returns its version.
    pub fn witness_stored(&mut self, cx: &mut Cx<'_>) -> Option<Version> {
        self.last_stored(cx).inspect(|&position| self.note_stored(cx, position))
    }

    /// Opens the term if its opening record has become safe. Says whether it did.
    pub fn open(&mut self, cx: &mut Cx<'_>) -> bool {
        let opens = matches!(self.phase, Phase::Opening(it) if self.is_safe(cx, it, self.start));
        if opens {
            self.phase = Phase::Open;
            cx.host.beat_now(self.shard, self.partner);
        }
        opens
    }

    /// The block of the next write that has become safe. Each is given once between two ticks.
    pub fn next_safe(&mut self, cx: &Cx<'_>) -> Option<BlockAddr> {
        let write =
            self.pending.unexamined().filter(|it| self.is_safe(cx, it.record_id, it.version));
        let &Pending { addr, version, .. } = write?;
        self.pending.note_examined(version);
        Some(addr)
    }

    /// Whether the block's first write is safe.
    pub fn can_commit(&self, cx: &Cx<'_>, addr: BlockAddr) -> bool {
        let first = self.pending.of(addr).first().and_then(|&version| self.pending.get(version));
        first.is_some_and(|it| self.is_safe(cx, it.record_id, it.version))
    }

    /// Shows the block's first write to the disk's readers.
    pub fn commit(&mut self, cx: &mut Cx<'_>, addr: BlockAddr) -> Pending {
        assert!(self.is_open() && self.can_commit(cx, addr), "an open term commits what is safe");
        let write = self.pending.take_first(addr);
        cx.publish(write.record_id, addr);
        self.may_relieve |= write.block.is_none();
        write
    }

    /// Tells the disk how far the shard has committed.
    pub fn note_committed(&self, cx: &mut Cx<'_>) {
        if self.is_open() {
            cx.disk.note_committed(self.shard, Version::ZERO..=self.committed());
        }
    }

    fn is_safe(&self, cx: &Cx<'_>, record_id: RecordId, version: Version) -> bool {
        !matches!(self.phase, Phase::Behind(_))
            && self.is_stored(cx, record_id, version)
            && self.is_witnessed(version)
            && self.is_leased(cx.now)
    }

    /// The last record that waits for no disk.
    fn last_stored(&self, cx: &Cx<'_>) -> Option<Version> {
        let opening = match self.phase {
            Phase::Opening(record_id) => Some((record_id, self.start)),
            _ => None,
        };
        let records =
            opening.into_iter().chain(self.pending.iter().map(|it| (it.record_id, it.version)));
        let stored =
            records.take_while(|&(record_id, version)| self.is_stored(cx, record_id, version));
        stored.last().map(|(_, version)| version)
    }

    fn is_stored(&self, cx: &Cx<'_>, record_id: RecordId, version: Version) -> bool {
        let is_excused =
            |it: &Follower| it.member.server != self.partner && !Guard::CommitAfterNewcomer.holds();
        let is_mirrored = self
            .followers
            .iter()
            .all(|it| it.durable >= version || !it.is_awaited() || is_excused(it));
        let is_here = cx.is_durable(record_id)
            && self.pending.get(version).is_none_or(|write| self.has_good_copy(cx, write));
        (is_here || !Guard::CommitAfterOwnDisk.holds())
            && (is_mirrored || !Guard::CommitAfterMirror.holds())
    }
}
