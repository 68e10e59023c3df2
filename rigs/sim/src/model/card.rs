//! A network card, at which all of a machine's connections queue behind each other.

use std::time::Duration;

use onecopy_wire::Time;

pub const LARGE: usize = 1400;

/// The default has no limit.
#[derive(Default)]
pub struct Card {
    pub inbound: Lane,
    pub outbound: Lane,
    /// Added to every packet, each way.
    pub delay: Duration,
    /// A large packet waits, and so does all that is behind it on its connection.
    pub drops_large: bool,
}

#[derive(Clone, Copy, Default)]
pub struct Lane {
    time_per_byte: Duration,
    time_per_packet: Duration,
    busy_until: Time,
    /// All that it was given.
    pub bytes: u64,
}

impl Card {
    pub fn limited_to(bytes_per_s: u32) -> Self {
        let lane = Lane { time_per_byte: Duration::from_secs(1) / bytes_per_s, ..Lane::default() };
        Self { inbound: lane, outbound: lane, ..Self::default() }
    }

    pub fn drops(&self, bytes: usize) -> bool {
        self.drops_large && bytes > LARGE
    }
}

impl Lane {
    pub fn limit_packets(&mut self, per_s: Option<u32>) {
        self.time_per_packet = per_s.map_or(Duration::ZERO, |it| Duration::from_secs(1) / it);
    }

    /// Queues a packet, and tells how long it takes to get through.
    pub fn pass(&mut self, now: Time, bytes: usize) -> Duration {
        self.bytes += bytes as u64;
        let time = self.time_per_packet.max(self.time_per_byte * bytes as u32);
        self.busy_until = self.busy_until.max(now) + time;
        self.busy_until - now
    }
}
