//! Blocks as the store and its tiers handle them, with their whole places.

use std::mem;
use std::sync::Arc;

use onecopy_server_rules::disk::{Commits, Flaw, Intact, RecordId};
use onecopy_wire::receipts::WriteId;
use onecopy_wire::{BlockAddr, Checksum, Content, ShardId, Version};

use super::Store;
use crate::catalog::Staged;
use crate::device::Buffer;
use crate::format::{Body, Entry, Location, Place, Sum};
use crate::index::Index;
use crate::reads::{Owner, Request};

/// What a block is set to.
pub enum Filling {
    Nothing,
    /// See [`Body::Erased`].
    Erased,
    Missing {
        is_lost: bool,
    },
    Bytes(Arc<Buffer>, Sum),
    /// Bytes that are on the device already.
    Spare(Location),
}

/// A change to what is noted of a block's version.
#[derive(Clone, Copy)]
pub enum Amendment {
    Flaw(Option<Flaw>),
    Confirm(Checksum),
}

impl Amendment {
    /// `None` if it does not apply.
    fn to(self, place: Place) -> Option<Place> {
        match self {
            Self::Flaw(flaw) => {
                let new = Place { flaw, ..place };
                // The bytes under a missing version are another version's, so only a new block ends it.
                let applies =
                    if place.is_missing() { new.is_missing() } else { place.slot().is_some() };
                applies.then_some(new)
            }
            Self::Confirm(Checksum(sum)) => {
                let slot = place.slot().filter(|_| place.condition().is_unconfirmed)?;
                Some(Place { body: Body::At(Location { slot, sum: Sum::Checksum(sum) }), ..place })
            }
        }
    }
}

impl Store {
    pub(crate) fn index(&self) -> &Index {
        &self.catalog.index
    }

    /// How many blocks the device has committed, and in what time. It takes the shared lock.
    pub(crate) fn commit_totals(&self) -> Commits {
        self.shared.with(|it| Commits { is_open: it.journal.is_committing(), ..it.journal.commits })
    }

    /// Whether the device has yet to give back a page of the journal. It takes the shared lock.
    pub(crate) fn loses_writes(&self) -> bool {
        self.shared.with(|state| state.journal.read_back.is_missing_pages())
    }

    /// Whether a commit has found no space, and waits for some. It takes the shared lock.
    pub(crate) fn awaits_space(&self) -> bool {
        self.shared.with(|state| state.commit_retry_at.is_some())
    }

    /// How many reads of heads and pages have failed since any lane asked. It takes the shared lock.
    pub(crate) fn take_failed_checks(&self) -> u64 {
        self.shared.with(|state| {
            let total = state.scrub.failed_reads + state.journal.read_back.failed_reads;
            total - mem::replace(&mut state.failures_taken, total)
        })
    }

    /// How many of those that follow commits have failed since the start.
    pub(crate) fn failed_read_backs(&self) -> u64 {
        self.shared.with(|state| state.journal.read_back.failed_reads)
    }

    /// The block's published place.
    pub(crate) fn place(&self, shard: ShardId, addr: BlockAddr) -> Place {
        self.catalog.index.get(shard, addr)
    }

    pub(crate) fn take_in(&mut self, content: Content<'_>) -> Option<Intact> {
        self.taken_in = Intact::copy_of(content, self.buffers.take());
        self.taken_in.clone()
    }

    /// What a record of the server's sets its block to.
    pub(super) fn filling(&mut self, version: Version, content: Option<Content<'_>>) -> Filling {
        let Some(content) = content.filter(|_| version != Version::ZERO) else {
            return Filling::Nothing;
        };
        let checked = self.taken_in.take().filter(|it| it.is_source_of(content));
        match checked.or_else(|| Intact::copy_of(content, self.buffers.take())) {
            Some(intact) => Filling::Bytes(intact.into_buffer(), Sum::Checksum(content.checksum.0)),
            // If it were stored, recovery would take its whole commit for torn.
            None => Filling::Missing { is_lost: false },
        }
    }

    /// Whether what a record of the server's replaces may be needed again.
    pub(super) fn may_be_undone(&self, shard: ShardId, addr: BlockAddr, version: Version) -> bool {
        // A repair says nothing of whether its version will stay.
        let is_repair = || {
            let old = self.last_place(shard, addr);
            version != Version::ZERO && old.version == version && !old.is_missing()
        };
        !self.releases.is_committed(shard, version) || is_repair()
    }

    pub(super) fn last_place(&self, shard: ShardId, addr: BlockAddr) -> Place {
        self.catalog.staged_place(shard, addr).unwrap_or_else(|| self.place(shard, addr))
    }

    pub(crate) fn stage_block(
        &mut self,
        shard: ShardId,
        (addr, version): (BlockAddr, Version),
        filling: Filling,
        id: Option<WriteId>,
        may_be_undone: bool,
    ) -> RecordId {
        let is_missing = matches!(filling, Filling::Missing { .. });
        let replaced = (may_be_undone && !is_missing).then(|| {
            let old = self.last_place(shard, addr);
            // Nobody asks for what a repair replaces, as the block still has that version.
            if old.version == version && !old.is_missing() { Place::default() } else { old }
        });
        let (mut place, bytes) = self.prepare(shard, (addr, version), filling);
        let to_read = bytes.as_ref().filter(|_| self.read_backs.is_wanted);
        let to_read = to_read.map(|(buffer, _)| self.new_block((shard, version), buffer.clone()));
        let commit = self.change(|state, lane| {
            if let Some((buffer, sum)) = &bytes {
                let slot = state.space.take();
                state.journal.add_block(slot, Arc::clone(buffer));
                to_read.into_iter().for_each(|at| state.journal.read_block_back(at(slot)));
                place.body = Body::At(Location { slot, sum: *sum });
            }
            let (shard, write) = (shard.into(), id.map(Into::into));
            state.add_entry(lane, &Entry::Block { shard, addr: addr.0, place, write, replaced })
        });
        let own_slot = place.slot().filter(|_| !is_missing);
        if let Some((slot, (buffer, _))) = own_slot.zip(bytes) {
            self.slots.note_staged(slot, commit, buffer);
        }
        let is_published = self.catalog.staged_place(shard, addr).is_none();
        let free = |slot| {
            assert!(is_published, "a copy does not undo a write that is still to be published");
            self.slots.retire(slot, commit);
        };
        self.catalog.replaced.note_block((shard, addr), place, replaced, free);
        let (record_id, kept_slot) = (self.next_record_id(commit), replaced.and_then(Place::slot));
        self.catalog.stage(record_id, Staged { shard, addr, place, own_slot, kept_slot, commit });
        record_id
    }

    /// A block's new place, which still lacks a slot if it comes with bytes.
    fn prepare(
        &self,
        shard: ShardId,
        (addr, version): (BlockAddr, Version),
        filling: Filling,
    ) -> (Place, Option<(Arc<Buffer>, Sum)>) {
        let empty = Place::sound(version, Body::Empty);
        match filling {
            Filling::Nothing => (empty, None),
            Filling::Erased => (Place::ERASED, None),
            Filling::Missing { is_lost } => {
                let missing = Place::missing(version, self.last_place(shard, addr).location());
                (Place { flaw: missing.flaw.map(|flaw| Flaw { is_lost, ..flaw }), ..missing }, None)
            }
            Filling::Spare(location) => (Place::sound(version, Body::At(location)), None),
            Filling::Bytes(buffer, sum) => (empty, Some((buffer, sum))),
        }
    }

    /// Sets a block at once.
    pub(crate) fn put(&mut self, shard: ShardId, block: (BlockAddr, Version), filling: Filling) {
        let record_id = self.stage_block(shard, block, filling, None, false);
        self.publish(record_id);
    }

    /// Without room in the journal it lasts only until a restart, unless a compaction comes first.
    pub(crate) fn amend(&mut self, shard: ShardId, addr: BlockAddr, amendment: Amendment) {
        let old = self.place(shard, addr);
        let Some(place) = amendment.to(old).filter(|&place| place != old) else { return };
        self.catalog.index.replace(shard, addr, place);
        let has_room = match amendment {
            Amendment::Flaw(_) => self.shared.with(|state| state.space.has_room_for_upkeep()),
            // There is one for every block of a migrated store, which would use the reserve up.
            Amendment::Confirm(_) => self.has_room(),
        };
        self.has_unstored_flaw |= !has_room && old.flaw.is_none() && place.flaw.is_some();
        if has_room && self.catalog.staged_place(shard, addr).is_none() {
            self.add_entry(&Entry::Stripe {
                shard: shard.into(),
                first: addr.0,
                places: vec![place],
            });
        }
    }

    pub(crate) fn read_for(&mut self, owner: Owner, shard: ShardId, addr: BlockAddr, tag: u64) {
        self.start_read(Request { owner, shard, addr, place: self.place(shard, addr) }, tag);
    }

    /// Whether the block's version may still be undone, or it is missing over such a one.
    pub(crate) fn is_undecided(&self, shard: ShardId, addr: BlockAddr) -> bool {
        self.catalog.replaced.has_block(shard, addr)
    }

    /// No more blocks than this are undecided.
    pub(crate) fn replaced_count(&self) -> usize {
        self.catalog.replaced.len()
    }

    pub(super) fn start_read(&mut self, request: Request, tag: u64) {
        let Request { owner, place, .. } = request;
        let slot = place.slot().filter(|_| owner == Owner::Operator || !place.is_barred());
        match (slot, slot.and_then(|slot| self.slots.unwritten(slot))) {
            (Some(slot), None) => {
                self.slots.pin(slot);
                self.reads.add_stored(tag, request, slot);
            }
            (_, bytes) => self.reads.add_known(tag, request, bytes),
        }
    }
}
