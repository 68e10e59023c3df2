//! Commits a write that only the last primary had, where undoing it would leave the block with no
//! readable version.
//!
//! To callers that must look as if the write had reached this server before it took over. So it is
//! done only by the mirror that took over, in that term, for a block of which it has told nobody.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::versions;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::peer::{PeerMessage, Supply};
use onecopy_wire::receipts::WriteId;
use onecopy_wire::session::{Placement, Reply};
use onecopy_wire::{BlockAddr, Content, LogicalTime, ServerId, Time, Version};
use rustc_hash::FxHashSet;

use super::log::Pending;
use super::{Phase, Primary};
use crate::ConnId;
use crate::device::Load;
use crate::disk::Ticket;
use crate::host::Cx;
use crate::nodes::{Caller, Sender};
use crate::repair::{LoadFailure, Wanted};

/// Once it has answered for this many blocks, the primary stops counting and adopts nothing.
const MAX_ANSWERED: usize = 14_000;
/// How often the write's bytes are asked for, and how far apart.
const TRIES: u8 = 8;
const TRY_GAP: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Adoptions {
    /// The last primary, and the versions that it may have ordered without this server.
    source: Option<(ServerId, Range<Version>)>,
    /// The blocks whose bytes or version a caller may have learnt in this term.
    answered: FxHashSet<BlockAddr>,
    /// What the last primary has listed of those versions.
    listed: BTreeMap<BlockAddr, Version>,
    fetches: BTreeMap<Wanted, Fetch>,
    /// The blocks whose adopted write has yet to commit.
    uncommitted: Vec<BlockAddr>,
}

/// A resync's failed load, which waits for the newcomer's later version.
struct Fetch {
    attempt: u64,
    load: Load,
    tries: u8,
    next_try: Time,
}

impl Adoptions {
    pub fn note_answer(&mut self, addr: BlockAddr) {
        if self.answered.len() >= MAX_ANSWERED {
            self.end();
        } else if self.source.is_some() && Guard::AdoptsOnlyUnanswered.holds() {
            self.answered.insert(addr);
        }
    }

    pub fn note_listed(&mut self, by: ServerId, addr: BlockAddr, version: Version) {
        if self.source.as_ref().is_some_and(|(id, range)| *id == by && range.contains(&version)) {
            self.listed.insert(addr, version);
        }
    }

    pub fn note_commit(&mut self, addr: BlockAddr) {
        self.uncommitted.retain(|&it| it != addr);
    }

    /// Whether the block's requests must wait, as its old version may have become readable again.
    #[inline]
    pub fn is_uncommitted(&self, addr: BlockAddr) -> bool {
        self.uncommitted.contains(&addr) && Guard::AdoptionHoldsRequests.holds()
    }

    pub fn end(&mut self) {
        (self.source, self.answered, self.listed) = Default::default();
    }

    /// Who to ask for the block, while it may still be adopted.
    fn source_of(&self, addr: BlockAddr) -> Option<ServerId> {
        self.source.as_ref().map(|it| it.0).filter(|_| !self.answered.contains(&addr))
    }
}

impl Primary {
    /// This process was the in-sync mirror under `old`, until it became primary under `entry`.
    pub fn note_takeover(&mut self, old: &ShardEntry, entry: &ShardEntry) {
        let may_adopt = entry.term.0 == old.term.0 + 1
            && entry.mirror.is_none()
            && entry.loss_accepted_below == old.loss_accepted_below
            && self.inherited >= old.start
            && Guard::LastWriteAdopted.holds();
        let unmirrored = self.inherited.next()..entry.start;
        self.adoptions.source = old.primary.filter(|_| may_adopt).map(|it| (it.server, unmirrored));
    }

    /// Takes over a resync's failed load, if the newcomer has a write to adopt. Says whether it did.
    pub(super) fn begin_adoption(
        &mut self,
        cx: &mut Cx<'_>,
        (attempt, newcomer): (u64, ServerId),
        load: Load,
    ) -> bool {
        let adoptions = &mut self.adoptions;
        if adoptions.source_of(load.addr) != Some(newcomer) {
            return false;
        }
        let Some(version) = adoptions.listed.remove(&load.addr) else { return false };
        let fetch = Fetch { attempt, load, tries: 1, next_try: cx.now + TRY_GAP };
        adoptions.fetches.insert((load.addr, version), fetch);
        cx.tell_partner(newcomer, &PeerMessage::Want(load.addr, version));
        true
    }

    /// Asks again for the bytes that have not come, or lets their resync send its hole.
    pub(super) fn tend_adoptions(&mut self, cx: &mut Cx<'_>) {
        let due = self.adoptions.fetches.extract_if(.., |_, it| it.next_try <= cx.now);
        for ((addr, version), fetch) in Vec::from_iter(due) {
            if let Some(source) = self.adoptions.source_of(addr).filter(|_| fetch.tries < TRIES) {
                cx.tell_partner(source, &PeerMessage::Want(addr, version));
                let fetch = Fetch { tries: fetch.tries + 1, next_try: cx.now + TRY_GAP, ..fetch };
                self.adoptions.fetches.insert((addr, version), fetch);
            } else {
                self.on_copy_loaded(cx, fetch.attempt, fetch.load, Err(LoadFailure::NoCopy));
            }
        }
    }

    /// Takes in an answer to a [`PeerMessage::Want`].
    pub fn on_supply(&mut self, cx: &mut Cx<'_>, wanted: Wanted, supply: Supply<'_>) {
        let Some(&Fetch { attempt, load, .. }) = self.adoptions.fetches.get(&wanted) else {
            return;
        };
        if let Supply::Confirmed(content) = supply
            && content.is_none_or(|content| content.is_intact())
            && self.adoptions.source_of(load.addr).is_some()
            && self.is_current(cx, load.addr, load.version)
            && self.may_order_own(cx, load.addr)
        {
            self.adoptions.fetches.remove(&wanted);
            self.adopt(cx, load, wanted.1, content);
            self.on_copy_loaded(cx, attempt, load, Err(LoadFailure::NoCopy));
        }
    }

    fn may_order_own(&self, cx: &Cx<'_>, addr: BlockAddr) -> bool {
        let volume = cx.host.volumes.by_id.get(&addr.volume());
        volume.is_some_and(|volume| addr.block() < volume.blocks)
            && self.phase == Phase::Open
            && self.hand_over.allows_writes()
            && !cx.host.is_fileless
            && !self.is_out_of_space(cx)
            && cx.disk.has_room()
            && !self.log.is_full()
            && self.log.next_version() <= versions::LAST
    }

    /// A new version moves the disk's position, so a disk that is set back past it is recognised.
    fn adopt(&mut self, cx: &mut Cx<'_>, old: Load, had: Version, content: Option<Content<'_>>) {
        let Load { addr, version, .. } = old;
        tracing::warn!(block = ?addr, "an unreadable block takes the last primary's later write");
        for reader in self.transits.take_readers(addr, version) {
            cx.turn_away(reader.caller, Reply::Busy);
        }
        self.adoptions.uncommitted.push(addr);
        let (id, arrival) = (WriteId::adopting(had), cx.host.nodes.advance_time());
        let connected = LogicalTime::default();
        // No reply goes to it.
        let sender = Sender { node: id.node, conn: ConnId(u64::MAX), listed: 0, connected };
        let pending = Pending {
            version: self.log.next_version(),
            id,
            arrival,
            ticket: Ticket::default(),
            block: content.map(|content| (content.checksum, Box::new(*content.bytes.0))),
            placement: Placement::Uncached,
            caller: Caller { sender, id: 0, addr, arrived: cx.now },
            conflicts: Vec::new(),
        };
        self.start_write(cx, pending);
    }
}
