//! Connections that behave like TCP: ordered within themselves, and in no order among each other.
//!
//! A cut path holds packets back until it heals. A connection may instead lose them for good, and
//! then stays silent until its owner gives up. Messages travel in the production encoding.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use onecopy_protocol::timing::DEAD_AFTER;
use onecopy_wire::block::mix;
use onecopy_wire::crc32c;
use onecopy_wire::frame::{self, Caller, Hello};
use onecopy_wire::version::{Build, ClusterVersion};
use onecopy_wire::{BLOCK_SIZE, ClusterId, Time};
use serde::{Deserialize, Serialize};

use super::card::{Card, LARGE};
use crate::dice::{ms, us};
use crate::timeline::{Event, Host, Process};
use crate::world::World;

const PROBE_GAP: Duration = ms(1000);

/// One end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct End(pub usize);

impl End {
    pub fn far(self) -> Self {
        Self(self.0 ^ 1)
    }
}

pub enum Packet {
    Frame(Vec<u8>),
    /// The far end has closed or reset the connection.
    Closed,
}

/// Reads the message in a [`Packet::Frame`].
pub fn decode<'a, M: Deserialize<'a>>(bytes: &'a [u8]) -> M {
    let body = frame::body(bytes, frame::MAX_FRAME).expect("a message fits a frame");
    ClusterVersion::NEWEST
        .decode(body.expect("frames travel whole"))
        .expect("both sides agree on the protocol")
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// Dialled, but no process has seen it yet.
    Unaccepted,
    Open,
    Closed,
}

struct Socket {
    host: Host,
    /// Whose bytes it sends, which for a relay's are not its own.
    origin: Host,
    state: State,
    /// What is on its way here, and when it is due.
    incoming: VecDeque<(Time, Packet)>,
    incoming_bytes: usize,
    /// Nothing more that is sent to it will arrive.
    deaf: bool,
}

#[derive(Default)]
pub struct Network {
    sockets: Vec<Socket>,
    open: BTreeSet<(Host, End)>,
    /// Packets from the first to the second wait.
    cuts: BTreeSet<(Host, Host)>,
    /// The same, but only for large packets and what is behind them.
    large_cuts: BTreeSet<(Host, Host)>,
    /// A packet from the first to the second resets its connection, for the sender alone.
    refusals: BTreeSet<(Host, Host)>,
    /// New connections to these wait.
    closed_gates: BTreeSet<Host>,
    /// What is on its way to these ends waits, and is not lost.
    detained: BTreeSet<End>,
    /// The lanes that have these ends are paused.
    unread: BTreeSet<End>,
    /// Ends whose next packet is due but cannot be delivered.
    stalled: Vec<End>,
    /// The ends whose kernels probe, and when each last had an answer.
    probed: BTreeMap<End, Time>,
    scratch: Vec<u8>,
    /// A hash of the start of every message, and of its time.
    pub fingerprint: u64,
}

impl Network {
    pub fn host_of(&self, end: End) -> Host {
        self.sockets[end.0].host
    }

    /// Who speaks to `end`, through any relay.
    pub fn caller_at(&self, end: End) -> Host {
        self.sockets[end.far().0].origin
    }

    /// The bytes that `end` has sent and that have not arrived.
    pub fn backlog(&self, end: End) -> usize {
        self.sockets[end.far().0].incoming_bytes
    }

    pub fn is_cut(&self, from: Host, to: Host) -> bool {
        self.cuts.contains(&(from, to))
    }

    pub fn cut(&mut self, from: Host, to: Host) {
        self.cuts.insert((from, to));
    }

    pub fn cut_large(&mut self, from: Host, to: Host) {
        self.large_cuts.insert((from, to));
    }

    pub fn refuse(&mut self, from: Host, to: Host) {
        self.refusals.insert((from, to));
    }

    pub fn close_gate(&mut self, host: Host) {
        self.closed_gates.insert(host);
    }

    pub fn has_closed_gate(&self, host: Host) -> bool {
        self.closed_gates.contains(&host)
    }

    pub fn detain(&mut self, host: Host) {
        self.detained.extend(self.ends_of(host).into_iter().map(End::far));
    }

    /// Packets for these ends wait until [`World::read_again`].
    pub fn leave_unread(&mut self, ends: impl IntoIterator<Item = End>) {
        self.unread.extend(ends);
    }

    /// Ends the cuts that `chosen` picks. Call [`World::retransmit`] next.
    pub fn mend(&mut self, chosen: impl Fn(Host, Host) -> bool) {
        self.closed_gates.retain(|&host| !chosen(host, host));
        for cuts in [&mut self.cuts, &mut self.large_cuts, &mut self.refusals] {
            cuts.retain(|&(from, to)| !chosen(from, to));
        }
    }

    /// The ends that a host's process has open.
    pub fn ends_of(&self, host: Host) -> Vec<End> {
        self.open.range((host, End(0))..=(host, End(usize::MAX))).map(|&(_, end)| end).collect()
    }

    /// Whether a probe from `end` would get no answer. A frozen process's kernel gives one.
    fn is_dead(&self, end: End) -> bool {
        let [near, far] = [end, end.far()].map(|it| &self.sockets[it.0]);
        let is_cut = self.is_cut(near.host, far.host) || self.is_cut(far.host, near.host);
        near.deaf || far.deaf || far.state == State::Closed || is_cut
    }

    fn is_at_closed_gate(&self, end: End) -> bool {
        let Socket { state, host, .. } = self.sockets[end.0];
        state == State::Unaccepted && self.closed_gates.contains(&host)
    }

    /// Loses all that is on its way to `end`, and all that will be.
    fn deafen(&mut self, end: End) {
        let socket = &mut self.sockets[end.0];
        socket.deaf = true;
        socket.incoming.clear();
        socket.incoming_bytes = 0;
    }

    /// Closes `end` without telling the far one.
    pub fn abandon(&mut self, end: End) {
        self.sockets[end.0].state = State::Closed;
        self.open.remove(&(self.host_of(end), end));
        self.unread.remove(&end);
    }

    fn accept(&mut self, end: End) {
        self.sockets[end.0].state = State::Open;
        self.open.insert((self.host_of(end), end));
    }
}

impl World {
    /// Opens a connection and sends its first message.
    pub fn dial(&mut self, from: Host, to: Host, caller: Caller) -> End {
        let end = self.open(from, to);
        self.say_hello(self.config.network_delay * 2, end, caller);
        end
    }

    /// A probe's ballast travels in the same packet.
    pub fn say_hello(&mut self, hold: Duration, from: End, caller: Caller) {
        let epoch = Some(self.machine(self.network.host_of(from)).epoch);
        let hello = Hello { build: Build::THIS, cluster: ClusterId(0), epoch, caller };
        let Caller::Probe(_) = hello.caller else { return self.send_after(hold, from, &hello) };
        let bytes = [frame::framed(&hello), vec![0; BLOCK_SIZE]].concat();
        self.transmit(hold, from.far(), Packet::Frame(bytes));
    }

    /// Gives a connection that ends at once.
    pub fn fail_to_dial(&mut self, from: Host) -> End {
        let end = self.open(from, from);
        self.network.deafen(end.far());
        self.reset(end, Duration::ZERO);
        end
    }

    /// Opens a relay's connection for the caller at one of its ends.
    pub fn dial_for(&mut self, caller: End, to: Host) -> End {
        let end = self.open(self.network.host_of(caller), to);
        self.network.sockets[end.0].origin = self.network.caller_at(caller);
        end
    }

    /// Sends what a relay has received. It cannot change a bit unnoticed.
    pub fn pass_on(&mut self, from: End, bytes: Vec<u8>) {
        self.transmit(Duration::ZERO, from.far(), Packet::Frame(bytes));
    }

    fn open(&mut self, from: Host, to: Host) -> End {
        let end = End(self.network.sockets.len());
        self.network.sockets.extend([from, to].map(|host| Socket {
            host,
            origin: host,
            state: State::Unaccepted,
            incoming: VecDeque::new(),
            incoming_bytes: 0,
            deaf: false,
        }));
        self.network.accept(end);
        end
    }

    pub fn send(&mut self, from: End, message: &impl Serialize) {
        self.send_after(Duration::ZERO, from, message);
    }

    pub fn send_after(&mut self, hold: Duration, from: End, message: &impl Serialize) {
        self.network.scratch.clear();
        ClusterVersion::NEWEST.encode(message, &mut self.network.scratch);
        let mut bytes = self.network.scratch.clone();
        let garbling = self.machine(self.network.host_of(from)).garbling;
        // A message that has a block ends with it.
        if let [.., last] = &mut bytes[..]
            && self.network.scratch.len() > BLOCK_SIZE
            && self.dice.chance(garbling)
        {
            *last ^= 1;
        }
        let start = u64::from(crc32c(&bytes[..bytes.len().min(64)]));
        self.network.fingerprint = mix(self.network.fingerprint ^ self.timeline.now().0 ^ start);
        self.machine_mut(self.network.host_of(from)).sent += 1;
        self.transmit(hold, from.far(), Packet::Frame(bytes));
    }

    /// Closes a connection. What was sent may or may not arrive first.
    pub fn close(&mut self, end: End) {
        self.network.abandon(end);
        if self.dice.chance(0.5) {
            self.reset(end.far(), Duration::ZERO);
        } else {
            self.transmit(Duration::ZERO, end.far(), Packet::Closed);
        }
    }

    /// Closes a connection on which nothing is left unread, so that all that was sent arrives.
    pub fn close_after_sending(&mut self, end: End) {
        self.network.abandon(end);
        self.transmit(Duration::ZERO, end.far(), Packet::Closed);
    }

    pub fn read_again(&mut self, ends: impl IntoIterator<Item = End>) {
        for end in ends {
            self.network.unread.remove(&end);
            if self.network.stalled.extract_if(.., |it| *it == end).count() > 0 {
                self.timeline.after(self.dice.up_to(us(500)), Event::Arrive(end));
            }
        }
    }

    /// Loses a tail of what is on its way to `end`, which sees the connection end after `hold`.
    fn reset(&mut self, end: End, hold: Duration) {
        self.lose_tail(end);
        self.transmit(hold, end, Packet::Closed);
    }

    /// Only for a connection on which nothing more will be sent to `end`.
    pub fn lose_tail(&mut self, end: End) {
        let socket = &mut self.network.sockets[end.0];
        if !socket.deaf && !self.network.detained.contains(&end) {
            socket.incoming.truncate(self.dice.below(socket.incoming.len() + 1));
            socket.incoming_bytes = socket.incoming.iter().map(|(_, packet)| size(packet)).sum();
        }
    }

    pub fn isolate(&mut self, host: Host) {
        for other in self.config.hosts().chain([Host::Coordinators, Host::Clone]) {
            self.network.cuts.extend([(host, other), (other, host)]);
        }
    }

    pub fn rejoin(&mut self, host: Host) {
        self.network.mend(|from, to| from == host || to == host);
        self.retransmit();
    }

    pub fn deliver(&mut self, host: Host) {
        let Network { detained, sockets, .. } = &mut self.network;
        if detained.extract_if(.., |end| sockets[end.far().0].host == host).count() > 0 {
            self.retransmit();
        }
    }

    pub fn widen(&mut self, host: Host) {
        self.machine_mut(host).card = Card::default();
        let now = self.timeline.now();
        for end in (0..self.network.sockets.len()).map(End) {
            let is_its = [end, end.far()].iter().any(|&it| self.network.host_of(it) == host);
            let incoming = &mut self.network.sockets[end.0].incoming;
            if is_its && incoming.back().is_some_and(|(due, _)| *due > now) {
                incoming.iter_mut().for_each(|(due, _)| *due = now.min(*due));
                self.network.stalled.push(end);
            }
        }
        self.retransmit();
    }

    pub fn reset_one(&mut self, host: Host) {
        for end in self.pick_end(host).into_iter().flat_map(|end| [end, end.far()]) {
            let hold = self.dice.any_scale(us(10)..=ms(2000));
            self.reset(end, hold);
        }
    }

    /// Has the kernel probe a connection from this end, for as long as it is open.
    pub fn end_when_dead(&mut self, end: End) {
        if self.network.probed.is_empty() {
            self.timeline.after(PROBE_GAP, Event::Keepalive);
        }
        self.network.probed.entry(end).or_insert(self.timeline.now());
    }

    pub fn probe_connections(&mut self) {
        let now = self.timeline.now();
        for (end, answered) in std::mem::take(&mut self.network.probed) {
            let answered = if self.network.is_dead(end) { answered } else { now };
            if self.network.sockets[end.0].state == State::Closed {
            } else if now - answered < DEAD_AFTER {
                self.network.probed.insert(end, answered);
            } else {
                self.network.deafen(end);
                self.network.sockets[end.0].deaf = false;
                self.transmit(Duration::ZERO, end, Packet::Closed);
            }
        }
        if !self.network.probed.is_empty() {
            self.timeline.after(PROBE_GAP, Event::Keepalive);
        }
    }

    pub fn hang_up(&mut self, from: Host, at: Host) {
        for end in self.network.ends_of(at) {
            if self.network.host_of(end.far()) == from {
                self.network.deafen(end.far());
                self.reset(end, Duration::ZERO);
            }
        }
    }

    pub fn silence_one(&mut self, host: Host) {
        if let Some(end) = self.pick_end(host) {
            self.network.deafen(self.dice.pick(&[end, end.far()]));
            self.network.deafen(self.dice.pick(&[end, end.far()]));
        }
    }

    pub fn deafen_all(&mut self, host: Host) {
        self.network.ends_of(host).into_iter().for_each(|end| self.network.deafen(end));
    }

    fn pick_end(&mut self, host: Host) -> Option<End> {
        let ends = self.network.ends_of(host);
        (!ends.is_empty()).then(|| self.dice.pick(&ends))
    }

    fn transmit(&mut self, hold: Duration, to: End, packet: Packet) {
        let now = self.timeline.now();
        let [receiver, sender] = [to, to.far()].map(|end| self.network.host_of(end));
        let leaving = self.machine_mut(sender).card.outbound.pass(now, size(&packet));
        let entering = self.machine_mut(receiver).card.inbound.pass(now, size(&packet));
        let cards = [receiver, sender].map(|host| &self.machine(host).card);
        let held = hold + cards[0].delay + cards[1].delay;
        let flight = held + leaving.max(entering) + self.dice.around(self.config.network_delay);
        let socket = &mut self.network.sockets[to.0];
        if socket.deaf {
            return;
        }
        let ahead = socket.incoming.back().map(|&(due, _)| due);
        let due = (now + flight).max(ahead.unwrap_or(now));
        socket.deaf = matches!(packet, Packet::Closed);
        socket.incoming_bytes += size(&packet);
        socket.incoming.push_back((due, packet));
        if ahead.is_none() {
            self.timeline.after(due - now, Event::Arrive(to));
        }
    }

    /// Takes the packet that is due at `end`, if it can reach a process there.
    pub fn receive(&mut self, end: End) -> Option<(Process, Packet)> {
        let now = self.timeline.now();
        let (from, to) = (self.network.host_of(end.far()), self.network.host_of(end));
        let (_, next) = self.network.sockets[end.0].incoming.front().filter(|it| it.0 <= now)?;
        let is_dropped = [from, to].iter().any(|&host| self.machine(host).card.drops(size(next)))
            || size(next) > LARGE && self.network.large_cuts.contains(&(from, to));
        if self.network.refusals.contains(&(from, to)) {
            self.network.deafen(end);
            self.reset(end.far(), Duration::ZERO);
            return None;
        }
        let machine = self.machine(to);
        let is_held = is_dropped
            || self.network.is_cut(from, to)
            || self.network.is_at_closed_gate(end)
            || self.network.detained.contains(&end);
        if machine.frozen || !machine.powered || is_held || self.network.unread.contains(&end) {
            self.network.stalled.push(end);
            return None;
        }
        let process = self.process(to);
        let socket = &mut self.network.sockets[end.0];
        let (_, packet) = socket.incoming.pop_front()?;
        socket.incoming_bytes -= size(&packet);
        if let Some(&(due, _)) = socket.incoming.front() {
            self.timeline.after(due - now, Event::Arrive(end));
        }
        match (socket.state, process) {
            (State::Open, Some(process)) => Some((process, packet)),
            (State::Unaccepted, Some(process)) => {
                self.network.accept(end);
                Some((process, packet))
            }
            _ => {
                self.network.abandon(end);
                self.reset(end.far(), Duration::ZERO);
                None
            }
        }
    }

    /// Tries the stalled packets again, each connection on its own timer.
    pub fn retransmit(&mut self) {
        let longest = self.dice.pick(&[us(100), ms(5), ms(200)]);
        for end in std::mem::take(&mut self.network.stalled) {
            self.timeline.after(self.dice.up_to(longest), Event::Arrive(end));
        }
    }
}

fn size(packet: &Packet) -> usize {
    match packet {
        Packet::Frame(bytes) => bytes.len(),
        Packet::Closed => 0,
    }
}
