//! What a node knows of each shard, and its leased session with the primary.

use std::collections::VecDeque;
use std::time::Duration;

use onecopy_wire::lanes::ServerLane;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::proof::Proof;
use onecopy_wire::receipts::Receipts;
use onecopy_wire::session::{Lease, ToServer};
use onecopy_wire::{SessionId, ShardId, Time, Version};

use super::reclaim::Hidden;
use super::{Frames, Io, Node};
use onecopy_protocol::copies::{CopyEvent, LeaseKey};
use onecopy_protocol::guard::Guard;

/// The receipts that only a write may take which holds a numbered one up, and the last of them,
/// which are for the one that holds up the oldest.
const SPARE_RECEIPTS: usize = 16;
const LAST_RECEIPTS: usize = 4;

#[derive(Clone, Copy)]
pub(super) struct Session {
    pub server: ServerLane,
    pub id: SessionId,
    /// Past this its frames are suspended. A renewal makes them readable again.
    pub until: Time,
}

pub(super) struct Shard {
    pub entry: ShardEntry,
    /// The lane that leads it.
    pub primary: Option<ServerLane>,
    /// It has had a new term since the node started.
    pub has_changed_term: bool,
    pub session: Option<Session>,
    /// The last session that ended. Grants for it may still be on their way, and are void.
    ended: Option<SessionId>,
    /// Rises when a session ends, which hides all its frames at once.
    epoch: u32,
    /// Frames of the present epoch.
    pub held: usize,
    pub hidden: Hidden,
    /// The highest committed version that an answer has shown.
    pub seen: Version,
    /// Of that version, if the node's credential is limited.
    proof: Option<Proof>,
    /// The numbers of the writes that may yet be sent again, ascending.
    pub unconfirmed: VecDeque<u64>,
    /// The numbers of all writes from the oldest of those on. The primary keeps a receipt of each.
    pub receipted: VecDeque<u64>,
    /// Writes wait for room among those, and later ones must not pass them.
    pub awaits_receipts: bool,
    /// It has turned a write away since its waiters were last sent.
    pub refuses_writes: bool,
}

impl Shard {
    pub fn new(entry: ShardEntry) -> Self {
        Self {
            entry,
            primary: entry.primary.map(|it| ServerLane::first_of(it.server)),
            has_changed_term: false,
            session: None,
            ended: None,
            epoch: 1,
            held: 0,
            hidden: Hidden::default(),
            seen: Version::ZERO,
            proof: None,
            unconfirmed: VecDeque::new(),
            receipted: VecDeque::new(),
            awaits_receipts: false,
            refuses_writes: false,
        }
    }

    pub fn primary(&self) -> Option<ServerLane> {
        self.primary
    }

    pub fn lease_key(&self) -> LeaseKey {
        LeaseKey { shard: self.entry.shard, epoch: self.epoch }
    }

    pub fn report(&self) -> ToServer<'static> {
        let ShardEntry { shard, term, .. } = self.entry;
        ToServer::Report { shard, term, seen: self.seen, proof: self.proof.clone() }
    }

    pub fn keep_proof(&mut self, proof: Proof) {
        if self.proof.as_ref().is_none_or(|kept| kept.version < proof.version) {
            self.proof = Some(proof);
        }
    }

    pub fn confirm(&mut self, write: u64) {
        if let Ok(index) = self.unconfirmed.binary_search(&write) {
            self.unconfirmed.remove(index);
        }
        let oldest = self.unconfirmed.front().copied().unwrap_or(u64::MAX);
        while self.receipted.pop_front_if(|it| *it < oldest).is_some() {}
    }

    /// That write has no receipt, and is never sent again under this number.
    pub fn withdraw(&mut self, number: u64) {
        if let Ok(index) = self.receipted.binary_search(&number) {
            self.receipted.remove(index);
        }
        self.confirm(number);
    }

    /// Whether another write leaves the primary every receipt that a retry may need.
    pub fn has_receipt_left(&self) -> bool {
        !self.awaits_receipts && self.free_receipts() > SPARE_RECEIPTS
            || !Guard::WritesFitReceipts.holds()
    }

    /// The same for one that must end before write `number` can, and so before any receipt is freed.
    pub fn has_receipt_ahead_of(&self, number: u64) -> bool {
        let is_oldest = self.unconfirmed.front() == Some(&number);
        self.free_receipts() > if is_oldest { 0 } else { LAST_RECEIPTS }
    }

    fn free_receipts(&self) -> usize {
        Receipts::MAX_UNCONFIRMED.saturating_sub(self.receipted.len())
    }

    /// Whether many later writes have ended, whose receipts this one keeps in use.
    pub fn has_been_passed(&self, number: u64) -> bool {
        let later = |all: &VecDeque<u64>| all.len() - all.partition_point(|&it| it <= number);
        later(&self.receipted) >= later(&self.unconfirmed) + Receipts::MAX_UNCONFIRMED / 4
    }

    /// Whether it is worth looking for the writes that wait for receipts.
    pub fn has_regained_receipts(&self) -> bool {
        self.awaits_receipts && self.receipted.len() <= Receipts::MAX_UNCONFIRMED / 2
    }
}

impl<F: Frames + ?Sized> Node<F> {
    pub(super) fn has_session(&self, shard: ShardId, server: ServerLane, id: SessionId) -> bool {
        let session = self.shards.get(shard.0 as usize).and_then(|shard| shard.session);
        session.is_some_and(|session| (session.server, session.id) == (server, id))
    }

    /// Takes up the lease that came with a grant. Says whether the grant may be used.
    pub(super) fn join_session(
        &mut self,
        io: &mut Io<'_, F>,
        (server, shard): (ServerLane, ShardId),
        asked: Time,
        lease: Lease,
    ) -> bool {
        if self.shard(shard).ended == Some(lease.session) {
            return false;
        }
        if !self.has_session(shard, server, lease.session) {
            self.end_session(io, shard);
            self.shard(shard).session =
                Some(Session { server, id: lease.session, until: Time::ZERO });
        }
        self.extend_lease(io, shard, asked, lease);
        true
    }

    pub(super) fn extend_lease(
        &mut self,
        io: &mut Io<'_, F>,
        shard: ShardId,
        asked: Time,
        lease: Lease,
    ) {
        // Smaller steps are not worth disturbing the threads that read the lease.
        const STEP: Duration = Duration::from_millis(10);

        let until = match Guard::NodeLeaseExpires.holds() {
            true => asked + Duration::from_micros(lease.micros.into()),
            false => Time::NEVER,
        };
        let shard = &mut self.shards[shard.0 as usize];
        let key = shard.lease_key();
        if let Some(session) = &mut shard.session
            && until > session.until + STEP
            && asked > self.clock_jumped
        {
            session.until = until;
            io.net.observe(CopyEvent::Lease(key, until));
            self.frames.set_lease(key, until);
        }
    }

    /// Hides every frame of the shard.
    pub(super) fn end_session(&mut self, io: &mut Io<'_, F>, shard: ShardId) -> Option<Session> {
        let shard = &mut self.shards[shard.0 as usize];
        let session = shard.session.take()?;
        let key = shard.lease_key();
        shard.ended = Some(session.id);
        // It comes round long after the frames that it hid were freed.
        shard.epoch = shard.epoch.wrapping_add(1);
        self.frames.set_lease(shard.lease_key(), Time::ZERO);
        io.net.observe(CopyEvent::Lease(key, Time::ZERO));
        self.reclaimer.hide(&mut shard.hidden, std::mem::take(&mut shard.held), io.now);
        self.void_fetched(io, key.shard);
        Some(session)
    }

    /// Ends the session, and lets the primary free its grants.
    pub(super) fn leave_session(&mut self, io: &mut Io<'_, F>, shard: ShardId) {
        if let Some(session) = self.end_session(io, shard) {
            io.net.send(session.server, &ToServer::Left(shard, session.id));
        }
    }

    /// Ends the shards' sessions and gives up their requests, whose answers then count for nothing.
    pub(super) fn forget_primary(&mut self, io: &mut Io<'_, F>, shards: &[ShardId]) {
        for &shard in shards {
            self.end_session(io, shard);
            self.shard(shard).ended = None;
        }
        self.abandon_requests(shards);
        self.lines.tell_losers(io, |addr| shards.contains(&self.shares.sharding.shard_of(addr)));
    }
}
