//! Gaining a volume's exclusive attachment, and keeping its lease.
//!
//! The node looks for a living holder, its owner has the coordinators name it in the map, every
//! shard shuts the others out, and one more lease passes. From then on any primary renews it.

use std::time::Duration;

use onecopy_wire::attachment::{Attend, Attended};
use onecopy_wire::lanes::ServerLane;
use onecopy_wire::map::ClusterMap;
use onecopy_wire::session::ToServer;
use onecopy_wire::version::Since;
use onecopy_wire::{ShardId, Time, VolumeId};

use super::{Frames, Io, Node};
use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::{LEASE, after_drift};

const ASK_GAP: Duration = Duration::from_millis(100);
/// One server is asked at a time, and all of them once less than this is left of the lease.
const ASK_ALL_BELOW: Duration = Duration::from_millis(700);

/// How far a node has got with its attachment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AttachmentState {
    /// It asks every primary whether the volume's holder is alive.
    Looking,
    /// One of them has lately heard from the holder.
    Occupied,
    /// None has.
    Vacant,
    /// The map names it, and it waits for every shard to shut the others out.
    Clearing,
    /// An older attachment may trust its buffers until then.
    Waiting(Time),
    /// It may read and write, and trust its buffers until then.
    Started(Time),
    /// A newer attachment has been made.
    Superseded,
}

pub(super) struct Attaching {
    volume: VolumeId,
    state: AttachmentState,
    /// The revision of the volumes that it acts on. Answers from an older one say nothing.
    revision: u64,
    /// The shards whose answer it waits for, while it looks or clears.
    awaited: Vec<ShardId>,
    /// A sharer has no lease, but counts any answer as one, so that it too asks all when none comes.
    leased_until: Time,
    asked: Time,
    turn: usize,
    /// See [`Attend::shares`].
    shares: bool,
    has_met_sharer: bool,
}

impl Attaching {
    fn is_in_map(&self) -> bool {
        matches!(
            self.state,
            AttachmentState::Clearing | AttachmentState::Waiting(_) | AttachmentState::Started(_)
        )
    }

    /// Whether one answer now and then is enough.
    fn asks_in_turn(&self, now: Time) -> bool {
        // A node that looks asks every primary, so it meets a sharer that any of them has heard.
        let is_known = self.shares && self.state != AttachmentState::Looking;
        (is_known || self.awaited.is_empty()) && self.leased_until - now > ASK_ALL_BELOW
    }
}

impl<F: Frames + ?Sized> Node<F> {
    /// Starts finding out whether `volume` has a living holder. That also makes the servers hear
    /// this node before the map names it, so that it is not itself taken for gone. One that
    /// `takes_over` needs no more than that, so any answer will do.
    pub fn look_at(&mut self, io: &mut Io<'_, F>, volume: VolumeId, takes_over: bool) {
        let revision = if takes_over { Attended::UNSURE } else { self.volumes.revision };
        self.await_every_shard(volume, AttachmentState::Looking, revision);
        self.tend_attachment(io);
    }

    /// Tells the primaries that it serves `volume` without an attachment. It is `Looking` until
    /// each has answered, and from then on tells them in turn.
    pub fn share(&mut self, io: &mut Io<'_, F>, volume: VolumeId) {
        self.await_every_shard(volume, AttachmentState::Looking, Attended::UNSURE).shares = true;
        self.tend_attachment(io);
    }

    /// Whether its look has shown that another node shares the volume.
    pub fn has_met_sharer(&self) -> bool {
        self.attaching.as_ref().is_some_and(|it| it.has_met_sharer)
    }

    /// The coordinators have named this node at `generation`. `map` was read after that, so each
    /// shard's primary is either the one in it, which will be asked, or knows of the attachment.
    pub fn attach(
        &mut self,
        io: &mut Io<'_, F>,
        volume: VolumeId,
        generation: u64,
        map: ClusterMap,
    ) {
        self.await_every_shard(volume, AttachmentState::Clearing, generation);
        self.tend_attachment(io);
        self.on_map(io, map.into());
    }

    /// `None` unless it has looked at a volume.
    pub fn attachment_state(&self) -> Option<AttachmentState> {
        self.attaching.as_ref().map(|it| it.state)
    }

    /// Whether its owner keeps buffers whatever becomes of their grants.
    pub(super) fn is_attached(&self) -> bool {
        matches!(self.attachment_state(), Some(AttachmentState::Started(_)))
    }

    /// Whether it wants an attachment that has yet to start, or has ended.
    pub(super) fn lacks_attachment(&self) -> bool {
        self.attaching.as_ref().is_some_and(|it| !it.shares) && !self.is_attached()
    }

    /// What its requests carry. An attachment that was superseded keeps it, and is refused for it.
    pub(super) fn generation(&self) -> Option<u64> {
        let it = self.attaching.as_ref()?;
        (it.is_in_map() || it.state == AttachmentState::Superseded).then_some(it.revision)
    }

    pub(super) fn note_superseded(&mut self) {
        if let Some(it) = &mut self.attaching {
            it.state = AttachmentState::Superseded;
        }
    }

    pub(super) fn lapse_attachment(&mut self, now: Time) {
        let Some(it) = &mut self.attaching else { return };
        (it.leased_until, it.asked) = (it.leased_until.min(now), Time::ZERO);
        if let AttachmentState::Started(until) = &mut it.state {
            *until = it.leased_until;
        }
    }

    pub(super) fn tend_attachment(&mut self, io: &mut Io<'_, F>) {
        let Some(it) = &mut self.attaching else { return };
        let generation = self.volumes.attachment(it.volume).map(|it| it.generation);
        if it.is_in_map() && self.volumes.revision >= it.revision && generation != Some(it.revision)
        {
            it.state = AttachmentState::Superseded;
        }
        if matches!(it.state, AttachmentState::Waiting(until) if io.now >= until) {
            it.state = AttachmentState::Started(it.leased_until);
        }
        if it.state == AttachmentState::Superseded || io.now - it.asked < ASK_GAP {
            return;
        }
        (it.asked, it.turn) = (io.now, it.turn + 1);
        let mut servers: Vec<_> = self.shards.iter().filter_map(|shard| shard.primary()).collect();
        servers.sort_unstable();
        servers.dedup();
        if it.asks_in_turn(io.now) && servers.len() > 1 {
            servers = vec![servers[it.turn % servers.len()]];
        }
        for server in servers {
            self.attend(io, server);
        }
    }

    pub(super) fn on_attended(&mut self, io: &mut Io<'_, F>, server: ServerLane, answer: Attended) {
        let shards = &self.shards;
        let Some(it) = self.attaching.as_mut().filter(|it| answer.revision >= it.revision) else {
            return;
        };
        if it.state == AttachmentState::Looking {
            it.has_met_sharer |= answer.is_shared.0;
            it.awaited.retain(|shard| shards[shard.0 as usize].primary() != Some(server));
            if answer.is_alive {
                it.state = AttachmentState::Occupied;
            } else if it.awaited.is_empty() {
                it.state = AttachmentState::Vacant;
            }
        }
        if it.shares {
            it.leased_until = it.leased_until.max(answer.asked + LEASE);
        }
        if !it.is_in_map() {
            return;
        }
        if answer.attachment.is_none_or(|attachment| attachment.generation != it.revision) {
            it.state = AttachmentState::Superseded;
            return;
        }
        if answer.is_renewed && answer.asked > self.clock_jumped {
            it.leased_until = match Guard::AttachmentLeaseExpires.holds() {
                true => it.leased_until.max(answer.asked + after_drift(LEASE)),
                false => Time::NEVER,
            };
        }
        it.awaited.retain(|&shard| {
            !answer.cleared.contains(&(shard, shards[shard.0 as usize].entry.term))
        });
        it.state = match it.state {
            AttachmentState::Clearing if !it.awaited.is_empty() => AttachmentState::Clearing,
            AttachmentState::Clearing if Guard::AttachmentWaitsALease.holds() => {
                AttachmentState::Waiting(io.now + LEASE)
            }
            AttachmentState::Waiting(until) => AttachmentState::Waiting(until),
            _ => AttachmentState::Started(it.leased_until),
        };
    }

    fn await_every_shard(
        &mut self,
        volume: VolumeId,
        state: AttachmentState,
        revision: u64,
    ) -> &mut Attaching {
        let shards = self.shards.iter().map(|shard| shard.entry.shard);
        let awaited = shards.filter(|&shard| self.has_shard(shard)).collect();
        let (leased_until, asked) = (Time::ZERO, Time::ZERO);
        self.attaching.insert(Attaching {
            volume,
            state,
            revision,
            awaited,
            leased_until,
            asked,
            turn: 0,
            shares: false,
            has_met_sharer: false,
        })
    }

    fn attend(&mut self, io: &mut Io<'_, F>, server: ServerLane) {
        if self.reach(io, server)
            && let Some(it) = &self.attaching
        {
            let awaited = it.awaited.iter().copied();
            let led =
                awaited.filter(|shard| self.shards[shard.0 as usize].primary() == Some(server));
            let uncleared = if it.is_in_map() { led.collect() } else { Vec::new() };
            let takes_offers = if self.is_attached() { self.led_by(server) } else { Vec::new() };
            let takes_offers = Since(Some(takes_offers));
            let attend = Attend {
                volume: it.volume,
                asked: io.now,
                uncleared,
                takes_offers,
                shares: Since(it.shares),
            };
            io.net.send(server, &ToServer::Attend(attend));
            self.link(server).asked(io.now);
        }
    }
}
