//! When a write is safe: stored on every disk that it must be on, witnessed, and under a lease.
//!
//! The disks seal it while the coordinators witness it, so it waits for two flushes in a row.

use onecopy_protocol::guard::Guard;
use onecopy_wire::peer::ToMirror;
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{BlockAddr, Version};

use super::follower::Follower;
use super::{Log, Pending, Phase};
use crate::disk::{RecordId, Stage};
use crate::lane::host::Cx;

/// A mirror keeps a write's bytes until all before it have committed, or it hears that they are sealed.
/// For so many of a lane's writes, that is not worth a message.
const MOST_OVERTAKERS: usize = 512;

impl Log {
    /// Has all witnessed that may be. Returns the version of the last record that waits for no disk.
    pub fn witness_stored(&mut self, cx: &mut Cx<'_>) -> Option<Version> {
        let stored = self.last_at(cx, Stage::Sealed);
        // A start keeps a commit only for its writes, so a term's opening waits for its seal.
        let is_early = self.is_open() && cx.notes_early();
        if let Some(position) = if is_early { self.last_at(cx, Stage::Flushed) } else { stored } {
            self.note_stored(cx, position);
        }
        stored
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
        let share = MOST_OVERTAKERS.div_ceil(cx.host.stored_shards.max(1));
        if self.pending.take_overtakers(share) && cx.host.version >= ClusterVersion(8) {
            // A disk seals its records in order, and this one has committed.
            self.tell_all(cx, &ToMirror::Sealed(write.version));
        }
        write
    }

    /// Tells the disk how far the shard has committed.
    pub fn note_committed(&self, cx: &mut Cx<'_>) {
        if self.is_open() {
            cx.disk.note_committed(self.shard, Version::ZERO..=self.committed());
        }
    }

    fn is_safe(&self, cx: &Cx<'_>, record_id: RecordId, version: Version) -> bool {
        let stage =
            if Guard::CommitAfterEverySeal.holds() { Stage::Sealed } else { Stage::Flushed };
        !matches!(self.phase, Phase::Behind(_))
            && self.is_witnessed(version)
            && self.is_at(cx, stage, record_id, version)
            && self.is_leased(cx.now)
    }

    /// The last record that every disk has brought so far, with all before it.
    fn last_at(&self, cx: &Cx<'_>, stage: Stage) -> Option<Version> {
        let opening = match self.phase {
            Phase::Opening(record_id) => Some((record_id, self.start)),
            _ => None,
        };
        let records =
            opening.into_iter().chain(self.pending.iter().map(|it| (it.record_id, it.version)));
        let there = records.take_while(|&(id, version)| self.is_at(cx, stage, id, version));
        there.last().map(|(_, version)| version)
    }

    fn is_at(&self, cx: &Cx<'_>, stage: Stage, record_id: RecordId, version: Version) -> bool {
        let is_excused =
            |it: &Follower| it.member.server != self.partner && !Guard::CommitAfterNewcomer.holds();
        let is_mirrored = self
            .followers
            .iter()
            .all(|it| it.reached(stage) >= version || !it.is_awaited() || is_excused(it));
        let is_here = cx.has_reached(stage, record_id)
            && self.pending.get(version).is_none_or(|write| self.has_good_copy(cx, stage, write));
        if stage == Stage::Flushed && !Guard::NoteAfterEveryFlush.holds() {
            return is_here || is_mirrored;
        }
        (is_here || !Guard::CommitAfterOwnDisk.holds())
            && (is_mirrored || !Guard::CommitAfterMirror.holds())
    }
}
