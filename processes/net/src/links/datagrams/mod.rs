//! Carries open links' bytes as UDP datagrams, which cost the kernel less than TCP.
//!
//! A link keeps its TCP connection for the handshake, for its close, and for a path that passes no
//! datagrams. Its owner sees the same ordered stream either way.

mod flow;
mod incoming;
mod offers;
mod outgoing;
mod packet;
mod port;
mod stream;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

pub(super) use flow::Flow;
use onecopy_auth::Holder;
use onecopy_os::clock;
use onecopy_wire::Time;
use packet::Packet;
use port::Port;

use super::{LinkId, Links};

const ROUND_TRAINS: usize = 64;

#[derive(Default)]
pub(super) struct Datagrams {
    ports: Vec<Port>,
    /// The ports that this round reads, and how many more trains each may give.
    reported: VecDeque<(usize, usize)>,
    /// No later than each stream's deadline. An entry counts if it is its link's `alarm`.
    alarms: BinaryHeap<Reverse<(Time, LinkId)>>,
}

impl Datagrams {
    pub fn deadline(&self) -> Time {
        self.alarms.peek().map_or(Time::NEVER, |first| first.0.0)
    }

    pub fn note_ready(&mut self, key: u64) {
        let port = self.ports.iter().position(|it| it.key == key);
        self.reported.extend(port.map(|it| (it, ROUND_TRAINS)));
    }

    pub fn send(&mut self) {
        self.ports.iter_mut().for_each(Port::send);
    }
}

impl<T: Copy> Links<T> {
    /// Whether the poller reports nodes' datagrams under `key`.
    pub fn is_callers_port(&self, key: u64) -> bool {
        self.datagrams.ports.iter().any(|port| port.key == key && port.is_for_callers)
    }

    fn asks(&self) -> bool {
        !matches!(self.holder, Holder::Server(_)) && !offers::TRIAL.ends_with("lazy")
    }

    /// Hands one train of a port that was reported to its link, which then has the next turn.
    /// `None` once the round has read enough.
    pub(super) fn read_train(&mut self, room: &mut [u8]) -> Option<()> {
        let (index, allowed) = self.datagrams.reported.front_mut()?;
        let port = &self.datagrams.ports[*index];
        *allowed -= 1;
        let Some(packets) = port.receive(room) else {
            return self.datagrams.reported.pop_front().map(drop);
        };
        if *allowed == 0 {
            port.rewatch(&self.waker);
            self.datagrams.reported.pop_front();
        }
        let (now, mut last) = (clock::now(), None);
        for packet in packets.filter_map(Packet::parse) {
            let id = LinkId(packet.header.link.get());
            let Some(flow) = self.table.live(id).and_then(|it| it.flow.as_mut()) else { continue };
            flow.stream.take(now, &packet, &mut self.spares);
            last.replace(id).filter(|&it| it != id).inspect(|&it| self.after_packets(it));
        }
        last.inspect(|&it| self.after_packets(it));
        Some(())
    }

    fn after_packets(&mut self, id: LinkId) {
        let Some(link) = self.table.live(id) else { return };
        if !link.queued && link.has_frames_left() {
            link.queued = true;
            self.turns.push_back(id);
        }
        if link.blocked || link.flow.as_ref().is_some_and(|it| it.stream.may_send()) {
            self.transmit(id);
        } else {
            self.set_alarm(id);
        }
    }

    /// Adds a link's due trains to its port's next send.
    pub(super) fn make_trains(&mut self, id: LinkId) {
        let asks = self.asks();
        let Some(link) = self.table.live(id) else { return };
        let Some(flow) = &mut link.flow else { return };
        let (port, now) = (&mut self.datagrams.ports[flow.port], clock::now());
        while {
            flow.take_from(&mut link.outbox, &mut self.spares);
            flow.stream.next_train(now, asks, &mut port.wire)
        } {
            port.end_train(flow.to, flow.stream.packet_bytes());
        }
        if flow.stream.has_given_up() {
            flow.return_to_tcp(&mut link.outbox);
        }
        self.set_alarm(id);
    }

    fn set_alarm(&mut self, id: LinkId) {
        let Some(link) = self.table.live(id) else { return };
        let due = link.flow.as_ref().map_or(Time::NEVER, |it| it.stream.deadline());
        if due < link.alarm {
            link.alarm = due;
            self.datagrams.alarms.push(Reverse((due, id)));
        }
    }

    /// Serves the streams that are due. Held messages go along with their acknowledgements.
    pub(super) fn heed_alarms(&mut self) {
        let mut now = None;
        while let Some(&Reverse((alarm, id))) = self.datagrams.alarms.peek() {
            let now = *now.get_or_insert_with(clock::now);
            let link = self.table.live(id).filter(|link| link.alarm == alarm);
            let due = link.as_ref().and_then(|it| Some(it.flow.as_ref()?.stream.deadline()));
            if due == Some(alarm) && now < alarm {
                break;
            }
            self.datagrams.alarms.pop();
            link.into_iter().for_each(|link| link.alarm = Time::NEVER);
            match due {
                Some(due) if due <= now => self.stage(id),
                _ => self.set_alarm(id),
            }
        }
    }

    /// Has the rest of what a link sends go by TCP, ahead of its close.
    pub(super) fn transmit_last(&mut self, id: LinkId) {
        if let Some(link) = self.table.live(id) {
            link.packet_keys = None;
            link.flow.iter_mut().for_each(|flow| flow.return_to_tcp(&mut link.outbox));
        }
        self.transmit(id);
    }
}
