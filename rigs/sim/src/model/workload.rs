//! What the coordinators' traffic costs them. Each has one core, at which all its messages queue.

use std::time::Duration;

use onecopy_wire::Time;
use onecopy_wire::frame::framed;
use serde::Serialize;

use crate::model::givers::GIVERS;
use crate::world::World;

/// To take or to send one, with its system call.
const PER_MESSAGE: Duration = Duration::from_micros(25);
/// A link of 1 Gbit/s.
const PER_BYTE: Duration = Duration::from_nanos(8);
/// Each second, a server's heartbeats, its note line's ping, and their answers.
const SERVERS_KEEPALIVES: usize = 7;
const NODES_KEEPALIVES: usize = 1;

/// One coordinator's work.
#[derive(Clone, Copy, Debug, Default)]
pub struct Workload {
    /// Those taken and those sent.
    pub messages: u64,
    /// Their size.
    pub bytes: u64,
    /// How long they took.
    pub busy: Duration,
    /// The longest that one waited.
    pub longest_queue: Duration,
}

#[derive(Clone, Copy, Default)]
pub struct Core {
    pub workload: Workload,
    busy_until: Time,
    keepalives_paid: Time,
}

pub type Cores = [Core; GIVERS];

impl Core {
    fn work(&mut self, now: Time, bytes: usize) -> Duration {
        let (took, total) = (PER_MESSAGE + PER_BYTE * bytes as u32, &mut self.workload);
        self.busy_until = self.busy_until.max(now) + took;
        total.messages += 1;
        total.bytes += bytes as u64;
        total.busy += took;
        total.longest_queue = total.longest_queue.max(self.busy_until - now);
        self.busy_until - now
    }
}

impl World {
    /// Has a coordinator take or send a message, and tells how soon it has.
    pub fn work_at(&mut self, at: usize, message: &impl Serialize) -> Duration {
        if !self.config.busy_coordinators {
            return Duration::ZERO;
        }
        let (now, core) = (self.timeline.now(), &mut self.coordinators.cores[at]);
        let rate = self.config.servers * SERVERS_KEEPALIVES + self.config.nodes * NODES_KEEPALIVES;
        while core.keepalives_paid < now {
            core.work(core.keepalives_paid, 0);
            core.keepalives_paid = core.keepalives_paid + Duration::from_secs(1) / rate as u32;
        }
        core.work(now, framed(message).len())
    }

    pub fn work_at_leader(&mut self, message: &impl Serialize) -> Duration {
        self.work_at(self.givers.leader(), message)
    }
}
