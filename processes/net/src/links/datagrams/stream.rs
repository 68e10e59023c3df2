//! An ordered stream of bytes each way over packets that may be lost, doubled or reordered. It has
//! no clock or socket.
//!
//! Every train acknowledges the other direction, so a reply does that for its request, and the
//! next request for the reply. The receiver names what is missing. A sender that hears nothing
//! asks with an empty train, and so never resends what was only slow.

use std::ops::Range;
use std::time::Duration;

use onecopy_auth::PacketKeys;
use onecopy_wire::Time;
use zerocopy::IntoBytes;

use super::incoming::{Incoming, WINDOW};
use super::outgoing::Outgoing;
use super::packet::{Gap, Gaps, Header, OVERHEAD, Packet, Urgency};
use crate::links::buffers::Spares;

/// By [`Urgency`]. A read from flash is answered within the second.
const ACK_DELAYS: [Duration; 3] =
    [Duration::from_millis(5), Duration::from_micros(600), Duration::ZERO];
/// The least time for which a missing packet may be only late.
const REORDERING: Duration = Duration::from_micros(60);
/// After so many probes and resends with no progress, the path passes no datagrams.
const MAX_TRIES: u32 = 12;
const MAX_DOUBLINGS: u32 = 8;
/// The kernel's limits for one send.
pub const TRAIN_BYTES: usize = 65_000;
const TRAIN_PACKETS: usize = 64;

static UNSIGNED: std::sync::LazyLock<bool> =
    std::sync::LazyLock::new(|| super::offers::TRIAL.contains("unsigned"));

pub struct Stream {
    pub incoming: Incoming,
    pub outgoing: Outgoing,
    /// How many bytes TCP carried before each direction's first.
    pub own_base: u64,
    pub peer_base: Option<u64>,
    keys: Box<PacketKeys>,
    peer_link: u64,
    packet_bytes: usize,
    /// The last train that was sent.
    number: u64,
    /// A train whose round trip is being timed.
    timed: Option<(u64, Time)>,
    /// The mean round trip and its deviation, as in RFC 6298.
    round_trip: Option<(Duration, Duration)>,
    is_heard: bool,
    tries: u32,
    /// The highest train that has come, and when.
    seen: (u64, Time),
    verified: Option<Header>,
    limit_told: u64,
    ack_due: Time,
    gaps_due: Time,
    probe_due: Time,
}

impl Stream {
    /// It begins by probing the path.
    pub fn new(keys: Box<PacketKeys>, peer_link: u64, packet_bytes: usize) -> Self {
        Self {
            incoming: Incoming::default(),
            outgoing: Outgoing::new(packet_bytes - OVERHEAD),
            own_base: 0,
            peer_base: None,
            keys,
            peer_link,
            packet_bytes,
            number: 0,
            timed: None,
            round_trip: None,
            is_heard: false,
            tries: 0,
            seen: (0, Time::ZERO),
            verified: None,
            limit_told: WINDOW,
            ack_due: Time::NEVER,
            gaps_due: Time::NEVER,
            probe_due: Time::ZERO,
        }
    }

    pub fn packet_bytes(&self) -> usize {
        self.packet_bytes
    }

    /// Whether packets have passed both ways.
    pub fn is_heard(&self) -> bool {
        self.is_heard
    }

    pub fn has_given_up(&self) -> bool {
        self.tries > MAX_TRIES
    }

    /// Forgets what it has yet to deliver. It goes on receiving.
    pub fn stop_sending(&mut self) {
        (self.outgoing, self.probe_due, self.tries) = (Outgoing::default(), Time::NEVER, 0);
    }

    /// When [`Self::next_train`] has something to say, if nothing is written or arrives.
    pub fn deadline(&self) -> Time {
        self.ack_due.min(self.gaps_due).min(self.probe_due)
    }

    /// Drops a packet that the other end did not sign. A replayed one sets no timer.
    pub fn take(&mut self, now: Time, packet: &Packet<'_>, spares: &mut Spares) {
        let (header, number) = (packet.header, packet.header.number.get());
        if self.verified.as_ref().is_none_or(|it| it.as_bytes() != packet.signed) {
            if !*UNSIGNED && !self.keys.verify(number, packet.signed, packet.seal.tag) {
                return;
            }
            self.verified = (header.gaps == 0).then_some(*header);
        }
        let (is_new, before) = (number > self.seen.0, self.incoming.received());
        if is_new {
            self.seen = (number, now);
            self.take_header(now, packet, spares);
        }
        if !packet.bytes.is_empty() {
            self.peer_base.get_or_insert(header.base.get());
            let start = header.start.get() + u64::from(packet.seal.place.get());
            self.incoming.take(start, packet.bytes, spares);
        }
        let has_grown = self.incoming.received() > before;
        if has_grown || is_new && header.urgency == Urgency::AtOnce as u8 {
            let delay = ACK_DELAYS.get(usize::from(header.urgency)).copied().unwrap_or_default();
            // The rest of its train is acknowledged with it.
            let is_partial = has_grown && self.incoming.has_gaps();
            self.ack_due = self.ack_due.min(now + if is_partial { ACK_DELAYS[1] } else { delay });
        }
        if !self.incoming.has_gaps() {
            self.gaps_due = Time::NEVER;
        } else if is_new || has_grown {
            let due = now + REORDERING.max(self.round_trip.unwrap_or_default().0 / 4);
            let is_arriving = has_grown && !self.incoming.is_overtaken();
            self.gaps_due = if is_arriving { due } else { self.gaps_due.min(due) };
        }
    }

    fn take_header(&mut self, now: Time, packet: &Packet<'_>, spares: &mut Spares) {
        let (header, seen) = (packet.header, packet.header.seen.get());
        self.incoming.announce(header.start.get() + u64::from(header.sent.get()));
        if let Some((number, sent)) = self.timed.take_if(|it| it.0 <= seen)
            && number == seen
        {
            let held = Duration::from_micros(header.seen_ago.get().into());
            let took = (now - sent).saturating_sub(held);
            let (mean, deviation) = self.round_trip.unwrap_or((took, took / 2));
            let deviation = (3 * deviation + mean.abs_diff(took)) / 4;
            self.round_trip = Some(((7 * mean + took) / 8, deviation));
        }
        self.is_heard |= seen > 0;
        let is_news =
            self.outgoing.acknowledge(header.received.get(), header.room.get().into(), spares);
        if is_news || self.is_heard && self.outgoing.acked() == self.outgoing.sent() {
            let is_done = self.outgoing.unacked().is_empty();
            self.tries = 0;
            self.probe_due = if is_done { Time::NEVER } else { now + self.patience(Urgency::Lazy) };
        }
        if header.gaps > 0 {
            self.outgoing.note_gaps(seen, packet.gaps());
        }
    }

    /// How long an acknowledgement may take.
    fn patience(&self, urgency: Urgency) -> Duration {
        let (mean, deviation) = self.round_trip.unwrap_or((ACK_DELAYS[0], Duration::ZERO));
        mean + 4 * deviation.max(REORDERING) + ACK_DELAYS[urgency as usize] * 5 / 4
    }

    /// Appends a train to `wire`, if one is due. It is to be cut into [`Self::packet_bytes`].
    /// An end that `asks` expects a quick reply to a short message.
    pub fn next_train(&mut self, now: Time, asks: bool, wire: &mut Vec<u8>) -> bool {
        let payload = self.packet_bytes - OVERHEAD;
        let most = payload * TRAIN_PACKETS.min(TRAIN_BYTES / self.packet_bytes);
        let nothing = self.outgoing.sent()..self.outgoing.sent();
        if now >= self.gaps_due {
            self.gaps_due = Time::NEVER;
            self.write(now, nothing, Urgency::Lazy, self.incoming.gaps(), wire);
        } else if let Some((range, is_resend)) =
            self.outgoing.next_train(self.number + 1, most as u64)
        {
            // Of a longer train, some packet is likely to arrive and tell of the others.
            let is_short = range.end - range.start <= payload as u64;
            let urgency = match is_resend || self.outgoing.is_half_full() {
                true => Urgency::AtOnce,
                false if asks && is_short => Urgency::Prompt,
                false => Urgency::Lazy,
            };
            self.tries += u32::from(is_resend && range.start == self.outgoing.acked());
            self.probe_due = self.probe_due.min(now + self.patience(urgency));
            self.timed.get_or_insert((self.number + 1, now));
            self.write(now, range, urgency, Gaps::new(), wire);
        } else if now >= self.probe_due {
            self.tries += 1;
            self.timed.get_or_insert((self.number + 1, now));
            let wait = self.patience(Urgency::AtOnce) * (1 << self.tries.min(MAX_DOUBLINGS));
            self.probe_due = if self.has_given_up() { Time::NEVER } else { now + wait };
            self.write(now, nothing, Urgency::AtOnce, Gaps::new(), wire);
        } else if now >= self.ack_due || self.has_room_to_tell() {
            self.write(now, nothing, Urgency::Lazy, Gaps::new(), wire);
        } else {
            return false;
        }
        true
    }

    pub fn has_room_to_tell(&self) -> bool {
        self.incoming.limit() >= self.limit_told + WINDOW / 2
    }

    /// Whether what has arrived, or has been read, may let a train leave before the deadline.
    pub fn may_send(&self) -> bool {
        self.outgoing.has_waiting() || self.has_room_to_tell()
    }

    fn write(
        &mut self,
        now: Time,
        range: Range<u64>,
        urgency: Urgency,
        gaps: Gaps,
        wire: &mut Vec<u8>,
    ) {
        let received = self.incoming.received();
        self.number += 1;
        (self.ack_due, self.limit_told) = (Time::NEVER, self.incoming.limit());
        let header = Header {
            link: self.peer_link.into(),
            number: self.number.into(),
            base: self.own_base.into(),
            start: range.start.into(),
            sent: ((self.outgoing.sent() - range.start) as u32).into(),
            received: received.into(),
            room: ((self.limit_told - received) as u32).into(),
            seen: self.seen.0.into(),
            seen_ago: u16::try_from((now - self.seen.1).as_micros()).unwrap_or(u16::MAX).into(),
            urgency: urgency as u8,
            gaps: gaps.len() as u8,
        };
        let first = wire.len();
        wire.extend_from_slice(header.as_bytes());
        for gap in gaps {
            let gap: Gap = [gap.start, gap.end].map(|it| ((it - received) as u32).into());
            wire.extend_from_slice(gap.as_bytes());
        }
        let tag = if *UNSIGNED { [0; 16] } else { self.keys.sign(self.number, &wire[first..]) };
        wire.extend_from_slice(&tag);
        let (repeated, payload) = (first..wire.len(), self.packet_bytes - OVERHEAD);
        let (mut place, mut room) = (0u16, payload);
        wire.extend_from_slice(&place.to_le_bytes());
        for mut piece in self.outgoing.pieces(range) {
            while let Some(part) = piece.split_off(..room.min(piece.len())) {
                wire.extend_from_slice(part);
                room -= part.len();
                if piece.is_empty() {
                    break;
                }
                (place, room) = (place + payload as u16, payload);
                wire.extend_from_within(repeated.clone());
                wire.extend_from_slice(&place.to_le_bytes());
            }
        }
    }
}
