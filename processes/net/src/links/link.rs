//! One connection's state.

use std::time::Duration;

use onecopy_auth::{Channel, Pass};
use onecopy_wire::frame::{self, MAX_FRAME};
use onecopy_wire::lanes::Route;
use onecopy_wire::version::{Build, ClusterVersion};
use onecopy_wire::{ServerId, Time};
use rustix::io::Errno;
use serde::Serialize;

use super::LinkId;
use super::budget::{Account, Accounts};
use super::buffers::{Outbox, RECEIVE_BYTES, Spares};
use super::handshake_turns::Queue;
use super::tcp::Tcp;
use crate::{NetError, Waker, handshake};

/// The most frames that a link delivers in one turn.
const TURN_FRAMES: usize = 128;
/// A caller with this much unsent is not read from until it has taken some.
const PAUSE_BYTES: usize = 256 << 10;
/// The same while its credential is throttled, which is one block.
pub(super) const THROTTLED_PAUSE_BYTES: usize = 8 << 10;
/// The most that one turn then reads.
const THROTTLED_READ_BYTES: usize = 16 << 10;
/// A tool with this much unsent has stalled. No answer is longer.
const CALLER_STALL_BYTES: usize = 32 << 20;
/// The same for links that are always read from.
const STALL_BYTES: usize = 256 << 20;

pub(super) enum Phase {
    /// Dialled, by this host name.
    Resolving(String, ServerId),
    /// Dialled, with the hello queued or sent.
    AwaitingGreeting(ServerId),
    /// Accepted by a server.
    AwaitingHello,
    /// The same, and it has said that it probes this lane.
    AwaitingBallast(Route),
    Open,
    /// Ended, and its owner has yet to hear of it.
    Failed(NetError),
}

pub(super) struct Link<T> {
    pub id: LinkId,
    pub tag: T,
    pub phase: Phase,
    pub socket: Option<Tcp>,
    /// Its TLS. A link that goes on in the clear drops it once it is open.
    pub channel: Option<Box<Channel>>,
    /// Who is at the other end, once it is open.
    pub peer: Option<Box<Pass>>,
    /// What that runs.
    pub build: Option<Build>,
    /// What the two speak after the greeting.
    pub version: ClusterVersion,
    /// What it is to probe, while it shakes hands with a relay.
    pub onward: Option<(ServerId, Route)>,
    /// It was dialled through a relay.
    pub is_relayed: bool,
    /// The other side is a node or a tool that dialled us. Only such a link is ever paused. Its
    /// other end never is, so two processes cannot wait for each other.
    pub is_caller: bool,
    /// A caller's buffers count towards its credential's, until the link ends.
    pub account: Option<Account>,
    pub charged: usize,
    /// It is an administrator's tool, of which there are few, and whose answers may be long.
    pub has_long_answers: bool,
    /// Its account was over its first limit when its last turn began.
    pub is_throttled: bool,
    /// How long its present frame has been unfinished.
    pub frame_wait: Duration,
    /// How long its socket has taken nothing.
    pub reader_wait: Duration,
    /// It was accepted, and has had no greeting yet.
    pub awaits_greeting: bool,
    /// How many revocations the other end has been told of, if it is a server's partner or node.
    pub revocations_told: Option<usize>,
    /// Its owner takes no more frames from it for now.
    pub is_deferred: bool,
    pub turn_frames: usize,
    pub is_light: bool,
    pub outbox: Outbox,
    /// Received, and left over from its last turn.
    pub left: Vec<u8>,
    /// When its outbox must be sent.
    pub send_by: Time,
    /// The socket did not take all of the outbox.
    pub blocked: bool,
    /// The bytes that its socket has taken, halved at each check of the links.
    pub sent_lately: usize,
    /// It is in the queue for a turn.
    pub queued: bool,
    /// It has had a turn.
    pub was_served: bool,
}

impl<T> Link<T> {
    pub fn new(id: LinkId, tag: T, phase: Phase) -> Self {
        Self {
            id,
            tag,
            awaits_greeting: matches!(phase, Phase::AwaitingHello),
            revocations_told: None,
            is_deferred: false,
            turn_frames: TURN_FRAMES,
            phase,
            socket: None,
            channel: None,
            peer: None,
            build: None,
            version: ClusterVersion::FIRST,
            onward: None,
            is_relayed: false,
            is_caller: false,
            account: None,
            charged: 0,
            has_long_answers: false,
            is_throttled: false,
            frame_wait: Duration::ZERO,
            reader_wait: Duration::ZERO,
            is_light: false,
            outbox: Outbox::default(),
            left: Vec::new(),
            send_by: Time::NEVER,
            blocked: false,
            sent_lately: 0,
            queued: false,
            was_served: false,
        }
    }

    pub fn attach(&mut self, socket: Tcp, poller: &Waker) -> Result<(), Errno> {
        socket.watch(poller, self.id)?;
        self.socket = Some(socket);
        Ok(())
    }

    /// Closes the socket, and frees the buffers.
    pub fn detach(&mut self, poller: &Waker, accounts: &mut Accounts) {
        (self.outbox, self.left) = Default::default();
        self.close_account(accounts);
        if let Some(socket) = self.socket.take() {
            socket.unwatch(poller);
        }
    }

    pub fn close_account(&mut self, accounts: &mut Accounts) {
        if let Some(account) = self.account.take() {
            accounts.close(account, &mut self.charged);
        }
    }

    pub fn is_open(&self) -> bool {
        matches!(self.phase, Phase::Open)
    }

    pub fn handshake_queue(&self) -> Queue {
        let is_fresh = !self.was_served && matches!(self.phase, Phase::AwaitingHello);
        match self.socket.as_ref().filter(|_| is_fresh) {
            None => Queue::Begun,
            Some(socket) if Channel::claims_urgency(socket.peek(&mut [0; 2048])) => Queue::Urgent,
            Some(_) => Queue::Fresh,
        }
    }

    pub fn push(&mut self, message: &impl Serialize, spares: &mut Spares) {
        let version = if self.awaits_greeting { ClusterVersion::FIRST } else { self.version };
        // One whose host is still being looked up has no channel either.
        let is_clear = self.channel.is_none() && self.is_open();
        self.outbox.push(message, version, !is_clear, spares);
    }

    pub fn frame_limit(&self) -> usize {
        match self.phase {
            Phase::Open => MAX_FRAME,
            Phase::AwaitingBallast(_) | Phase::AwaitingGreeting(_) => handshake::MAX_BALLAST_FRAME,
            _ => handshake::MAX_FRAME,
        }
    }

    pub fn read_limit(&self) -> usize {
        if self.is_throttled { THROTTLED_READ_BYTES } else { RECEIVE_BYTES }
    }

    /// What its buffers take of the loop's budget.
    pub fn counted_bytes(&self) -> usize {
        self.left.capacity() + if self.has_long_answers { 0 } else { self.outbox.capacity() }
    }

    pub fn shrink_buffers(&mut self) {
        self.outbox.shrink();
        self.left.shrink_to_fit();
    }

    pub fn is_paused(&self) -> bool {
        let most = if self.is_throttled { THROTTLED_PAUSE_BYTES } else { PAUSE_BYTES };
        self.is_deferred || self.is_caller && self.outbox.len() >= most
    }

    pub fn is_stalled(&self) -> bool {
        self.outbox.len() > if self.is_caller { CALLER_STALL_BYTES } else { STALL_BYTES }
    }

    /// Whether it needs a turn even if no more bytes arrive.
    pub fn has_frames_left(&self) -> bool {
        !self.is_paused() && !matches!(frame::body(&self.left, self.frame_limit()), Ok(None))
    }

    /// Tells the poller what the link now waits for.
    pub fn update_watch(&mut self, poller: &Waker) -> Result<(), Errno> {
        let reads = !self.is_paused();
        let Some(socket) = &mut self.socket else { return Ok(()) };
        socket.rewatch((poller, self.id), reads, self.blocked)
    }
}
