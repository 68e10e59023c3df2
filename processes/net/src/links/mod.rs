//! All the connections of one event loop, from dial or accept to close.
//!
//! Work goes in rounds. Each link that has something to say gets one bounded turn in a round, and
//! what the round produced for a link leaves in one send. A link reports its end once, and reports
//! nothing after that or after its owner closed it.

mod budget;
mod buffers;
mod handshake_turns;
mod light;
mod link;
mod moves;
mod open;
mod probes;
mod receive;
mod resolver;
mod revocations;
mod send;
mod shares;
mod tcp;
mod versions;
mod windows;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use budget::Accounts;
pub use budget::FRAME_PATIENCE;
pub use buffers::Inbox;
use buffers::Spares;
use handshake_turns::HandshakeTurns;
pub use light::Turns;
use link::{Link, Phase};
pub use moves::Released;
use onecopy_auth::{Credential, Holder, Pass};
use onecopy_wire::frame::Caller;
use onecopy_wire::{Member, Time};
use resolver::Resolver;
use shares::Shares;
use slab::Slab;

use crate::{NetError, Poller, Waker};

/// How long a link may take from its dial or accept to the end of its handshake.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);

/// The top bits of a link's id, which are zero unless its [`Links`] is in a group.
pub(crate) const GROUP_BITS: u32 = 5;

/// Names a link. Never reused in a process, and a later link has a higher one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

impl LinkId {
    const SLOT_BITS: u32 = 20;

    fn next_serial(group: u64) -> u64 {
        static OPENED: AtomicU64 = AtomicU64::new(1);
        OPENED.fetch_add(1, Ordering::Relaxed) | group << (u64::BITS - GROUP_BITS - Self::SLOT_BITS)
    }

    fn new(serial: u64, slot: usize) -> Self {
        assert!(slot < 1 << Self::SLOT_BITS, "owners keep the number of links far lower");
        Self(serial << Self::SLOT_BITS | slot as u64)
    }

    fn serial(self) -> u64 {
        self.0 >> Self::SLOT_BITS
    }

    fn slot(self) -> usize {
        (self.0 & ((1 << Self::SLOT_BITS) - 1)) as usize
    }
}

/// What happened on a link.
#[derive(Debug)]
pub enum LinkEvent<'a> {
    /// The server that was dialled let us in. Messages may be sent from now.
    Connected(Member),
    /// An accepted link said a hello that its credential allows. Answer with
    /// [`Links::welcome`] or [`Links::refuse`].
    Hello(Caller),
    /// The body of a frame, in the link's [`Links::version`].
    Frame(&'a [u8]),
    /// The link is gone, whether or not it was ever open.
    Closed(NetError),
}

/// The links of one loop, each with a tag that tells its owner what it is for.
pub struct Links<T> {
    table: Table<T>,
    credential: Credential,
    /// Whose that was, and what it allowed, at the last check.
    holder: Holder,
    /// When the open links' credentials are next checked.
    next_check: Time,
    /// The links that wait for a turn in their handshake, in the order in which they came.
    handshake_turns: HandshakeTurns,
    waker: Waker,
    group: u64,
    resolver: Resolver,
    /// For what links send, and for what their turns leave, which is far less.
    spares: Spares,
    leftovers: Spares,
    accounts: Accounts,
    shares: Shares,
    received_bytes: u64,
    queued_bytes: u64,
    light: Vec<LinkId>,
    /// Those of them that wait for a turn.
    light_turns: VecDeque<LinkId>,
    /// The other links that get a turn in this round.
    turns: VecDeque<LinkId>,
    /// The links that get one in the next, without waiting for their sockets.
    next_turns: Vec<LinkId>,
    /// Those that have missed one, as their credential had had its share.
    missed_turns: Vec<LinkId>,
    failed: VecDeque<LinkId>,
    /// See [`Self::last_closed_peer`].
    closed_peer: Option<Pass>,
    /// The links to send on at the next flush.
    unsent: Vec<LinkId>,
    /// When the messages that wait for company are due.
    held: BinaryHeap<Reverse<(Time, LinkId)>>,
    /// When handshakes run out, in order of time.
    handshakes: VecDeque<(Time, LinkId)>,
}

struct Table<T>(Slab<Link<T>>);

impl<T> Table<T> {
    fn get(&self, id: LinkId) -> Option<&Link<T>> {
        self.0.get(id.slot()).filter(|link| link.id == id)
    }

    /// The link, unless it has failed or is closed.
    fn live(&mut self, id: LinkId) -> Option<&mut Link<T>> {
        let link = self.0.get_mut(id.slot())?;
        (link.id == id && !matches!(link.phase, Phase::Failed(_))).then_some(link)
    }

    fn remove(&mut self, id: LinkId) -> Option<Link<T>> {
        self.get(id)?;
        Some(self.0.remove(id.slot()))
    }
}

impl<T: Copy> Links<T> {
    /// No links yet. `poller` will wait for them, and each will show `credential`.
    pub fn new(poller: &Poller, credential: Credential) -> Self {
        Self {
            table: Table(Slab::new()),
            holder: credential.holder(),
            credential,
            next_check: Time::ZERO,
            handshake_turns: HandshakeTurns::default(),
            waker: poller.waker(),
            group: 0,
            resolver: Resolver::new(),
            spares: Spares::up_to(2 << 20),
            leftovers: Spares::up_to(1 << 20),
            accounts: Accounts::default(),
            received_bytes: 0,
            queued_bytes: 0,
            light: Vec::new(),
            light_turns: VecDeque::new(),
            turns: VecDeque::new(),
            next_turns: Vec::new(),
            missed_turns: Vec::new(),
            shares: Shares::default(),
            failed: VecDeque::new(),
            closed_peer: None,
            unsent: Vec::new(),
            held: BinaryHeap::new(),
            handshakes: VecDeque::new(),
        }
    }

    /// For one of several that share a poller, which then tells whose each ready socket is.
    #[must_use]
    pub fn in_group(self, group: usize) -> Self {
        assert!(group < 1 << GROUP_BITS && self.table.0.is_empty());
        Self { group: group as u64, ..self }
    }

    /// The links that have `tag`, in any phase.
    pub fn tagged(&self, tag: T) -> impl Iterator<Item = LinkId> + use<'_, T>
    where
        T: PartialEq,
    {
        self.table.0.iter().filter(move |(_, link)| link.tag == tag).map(|(_, link)| link.id)
    }

    /// A link's tag, until it is gone.
    pub fn tag(&self, id: LinkId) -> Option<T> {
        self.table.get(id).map(|link| link.tag)
    }

    /// Whether a link has had a turn, which a silent one never has.
    pub fn was_served(&self, id: LinkId) -> bool {
        self.table.get(id).is_some_and(|link| link.was_served)
    }

    /// The address of a link's other end.
    pub fn remote_address(&self, id: LinkId) -> Option<SocketAddr> {
        self.table.get(id)?.socket.as_ref()?.remote_address().ok()
    }

    /// What its links show.
    pub fn credential(&self) -> &Credential {
        &self.credential
    }

    /// Who is at an open link's other end.
    pub fn peer(&self, id: LinkId) -> Option<&Pass> {
        self.table.get(id)?.peer.as_deref()
    }

    /// What the link of the last [`LinkEvent::Closed`] had proved of its other end.
    pub fn last_closed_peer(&self) -> Option<&Pass> {
        self.closed_peer.as_ref()
    }

    /// The size of all frames that it has received, and of all that it was given to send.
    pub fn bytes_carried(&self) -> [u64; 2] {
        [self.received_bytes, self.queued_bytes]
    }

    /// When the loop last found nothing to do.
    pub fn last_idle(&self) -> Time {
        self.waker.last_idle()
    }

    /// When the next round must start even if no socket is ready.
    pub fn deadline(&self) -> Time {
        let no_turns = self.light_turns.is_empty()
            && self.next_turns.is_empty()
            && self.missed_turns.is_empty()
            && self.handshake_turns.is_empty();
        if !(no_turns && self.failed.is_empty() && self.unsent.is_empty()) {
            return Time::ZERO;
        }
        let firsts = [self.held.peek().map(|first| &first.0), self.handshakes.front()];
        firsts.into_iter().flatten().fold(Time::NEVER, |soonest, &(due, _)| soonest.min(due))
    }

    /// Takes no more frames from a link, or takes them again.
    pub fn set_deferred(&mut self, id: LinkId, is_deferred: bool) {
        if let Some(link) = self.table.live(id) {
            link.is_deferred = is_deferred;
            self.transmit(id);
        }
    }

    /// Sends what the socket takes at once, and closes the link. It reports nothing more.
    pub fn close(&mut self, id: LinkId) {
        self.transmit(id);
        if let Some(mut link) = self.table.remove(id) {
            link.detach(&self.waker, &mut self.accounts);
        }
    }

    /// Sends what the socket takes at once, and then the end of the stream. The link goes on
    /// receiving until the other side has read it all and hung up, so no reset loses those bytes.
    pub fn finish(&mut self, id: LinkId) {
        self.transmit(id);
        let socket = self.table.live(id).and_then(|link| link.socket.as_ref());
        if let Some(Err(error)) = socket.map(tcp::Tcp::finish) {
            self.fail(id, error.into());
        }
    }

    /// Has the kernel probe a link that is about to fall silent, and end it if nobody is there.
    pub fn end_when_dead(&mut self, id: LinkId) {
        let socket = self.table.live(id).and_then(|link| link.socket.as_ref());
        if let Some(Err(error)) = socket.map(tcp::Tcp::end_when_dead) {
            self.fail(id, error.into());
        }
    }

    /// Closes a link's socket, and queues the news for its owner.
    fn fail(&mut self, id: LinkId, error: NetError) {
        if let Some(link) = self.table.live(id) {
            link.detach(&self.waker, &mut self.accounts);
            link.phase = Phase::Failed(error);
            self.failed.push_back(id);
        }
    }
}
