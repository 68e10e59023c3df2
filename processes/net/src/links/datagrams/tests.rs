//! Two streams on a simulated path that loses, doubles and reorders packets.

use std::collections::BTreeMap;
use std::time::Duration;

use onecopy_auth::PacketKeys;
use onecopy_wire::Time;
use rand::prelude::*;

use super::incoming::WINDOW;
use super::packet::{OVERHEAD, Packet};
use super::stream::Stream;
use crate::links::buffers::Spares;

const PACKET: usize = 1472;
const STEP: Duration = Duration::from_micros(10);

struct Path {
    ends: [Stream; 2],
    read: [Vec<u8>; 2],
    is_read: bool,
    now: Time,
    /// By arrival, with the end that each is for.
    packets: BTreeMap<(Time, usize), (usize, Vec<u8>)>,
    sent: usize,
    /// The share of packets that is lost, and that is doubled.
    faults: f64,
    jitter_steps: u32,
    rng: StdRng,
    spares: Spares,
}

impl Path {
    fn new(seed: u64) -> Self {
        let end = |(own, other)| Stream::new(PacketKeys::derive(own, other).into(), 0, PACKET);
        let mut path = Self {
            ends: [(&b"a"[..], &b"b"[..]), (b"b", b"a")].map(end),
            read: Default::default(),
            is_read: true,
            now: Time::ZERO,
            packets: BTreeMap::new(),
            sent: 0,
            faults: 0.0,
            jitter_steps: 0,
            rng: StdRng::seed_from_u64(seed),
            spares: Spares::default(),
        };
        path.run_until(Self::is_quiet);
        assert!(path.ends.iter().all(Stream::is_heard));
        path
    }

    fn is_quiet(&self) -> bool {
        self.packets.is_empty() && self.ends.iter().all(|it| it.deadline() == Time::NEVER)
    }

    fn write(&mut self, end: usize, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.rng.fill(&mut bytes[..]);
        self.ends[end].outgoing.write(&mut bytes.clone(), &mut self.spares);
        bytes
    }

    fn step(&mut self) {
        self.now = self.now + STEP;
        while let Some(first) = self.packets.first_entry().filter(|it| it.key().0 <= self.now) {
            let (end, packet) = first.remove();
            self.ends[end].take(self.now, &Packet::parse(&packet).unwrap(), &mut self.spares);
        }
        for (end, stream) in self.ends.iter_mut().enumerate() {
            if self.is_read {
                self.read[end].extend_from_slice(stream.incoming.readable());
                stream.incoming.consume(stream.incoming.readable().len(), &mut self.spares);
            }
            let mut wire = Vec::new();
            while stream.next_train(self.now, end == 0, &mut wire) {
                for packet in std::mem::take(&mut wire).chunks(PACKET) {
                    let [lost, doubled] = [(); 2].map(|()| self.rng.random_bool(self.faults));
                    for _ in u8::from(lost)..=u8::from(doubled) {
                        let delay = STEP * (2 + self.rng.random_range(0..=self.jitter_steps));
                        self.sent += 1;
                        self.packets
                            .insert((self.now + delay, self.sent), (1 - end, packet.into()));
                    }
                }
            }
        }
    }

    fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) -> Duration {
        let began = self.now;
        self.step();
        while !is_done(self) {
            assert!(self.now - began < Duration::from_secs(20), "it is stuck");
            self.step();
        }
        self.now - began
    }

    /// A request, and a block in reply.
    fn call(&mut self) -> Duration {
        let legs = [(0, 60), (1, 8250)].map(|(end, length)| {
            self.read[1 - end].clear();
            let bytes = self.write(end, length);
            self.run_until(|it| it.read[1 - end] == bytes)
        });
        legs.iter().sum()
    }
}

#[test]
fn bytes_arrive_once_and_in_order_whatever_befalls_their_packets() {
    for seed in 0..150 {
        let (mut path, mut written) = (Path::new(seed), [Vec::new(), Vec::new()]);
        path.faults = [0.0, 0.01, 0.1][seed as usize % 3];
        path.jitter_steps = [0, 3, 30, 300, 1000][seed as usize % 5];
        for _ in 0..60 {
            let end = path.rng.random_range(0..2);
            let lengths = [1, 60, PACKET - OVERHEAD, 8250, 8250, 100_000];
            let length = *lengths.choose(&mut path.rng).unwrap();
            written[1 - end].extend(path.write(end, length));
            (0..path.rng.random_range(0..200)).for_each(|_| path.step());
        }
        path.run_until(Path::is_quiet);
        assert!(path.read == written, "seed {seed}");
        assert!(path.ends.iter().all(|it| it.outgoing.unacked().is_empty()), "seed {seed}");
    }
}

#[test]
fn requests_and_replies_acknowledge_each_other() {
    let mut path = Path::new(0);
    (0..3).for_each(|_| _ = path.call());
    let before = path.sent;
    (0..1000).for_each(|_| _ = path.call());
    assert_eq!(path.sent - before, 1000 * (1 + 6));
}

#[test]
fn a_lost_packet_costs_a_few_round_trips() {
    let mut path = Path::new(0);
    path.faults = 0.01;
    let mut waits = Vec::from_iter((0..10_000).map(|_| path.call().as_micros()));
    waits.sort();
    assert!(waits[9_700] < 250 && waits[9_950] < 1_500, "{:?}", [waits[9_700], waits[9_950]]);
}

#[test]
fn a_reader_that_stops_holds_one_window_and_later_gets_the_rest() {
    let mut path = Path::new(0);
    path.is_read = false;
    let bytes = path.write(0, 3 << 20);
    path.run_until(|it| it.now > Time(10_000_000_000));
    assert_eq!([path.ends[0].outgoing.sent(), path.ends[1].incoming.received()], [WINDOW; 2]);
    assert!(!path.ends[0].has_given_up());
    path.is_read = true;
    path.run_until(Path::is_quiet);
    assert!(path.read[1] == bytes);
}

#[test]
fn a_dead_path_gets_one_congestion_window_and_is_given_up() {
    let mut path = Path::new(0);
    path.write(0, 1 << 20);
    while !path.ends[0].has_given_up() {
        assert!(path.now < Time(5_000_000_000));
        path.step();
        path.packets.clear();
    }
    assert_eq!(path.ends[0].outgoing.sent() as usize, 10 * (PACKET - OVERHEAD));
}

#[test]
fn a_changed_header_or_a_replay_has_no_effect() {
    let (mut path, mut wire) = (Path::new(0), Vec::new());
    let bytes = path.write(0, 100);
    assert!(path.ends[0].next_train(path.now, true, &mut wire));
    let has_effect = |path: &mut Path, wire: &[u8]| {
        Packet::parse(wire).inspect(|it| path.ends[1].take(path.now, it, &mut path.spares));
        path.ends[1].deadline() != Time::NEVER || !path.ends[1].incoming.readable().is_empty()
    };
    for bit in 0..8 * (OVERHEAD - size_of::<u16>()) {
        let mut changed = wire.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        assert!(!has_effect(&mut path, &changed), "bit {bit}");
    }
    assert!(has_effect(&mut path, &wire));
    path.run_until(Path::is_quiet);
    assert!(!has_effect(&mut path, &wire));
    assert_eq!(path.read[1], bytes);
}
