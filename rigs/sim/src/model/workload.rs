//! What the coordinators' traffic costs them. Each has the threads that a real one has, on a core
//! each, and a message queues at the thread of its sender's connection.

use std::collections::BTreeMap;
use std::time::Duration;

use onecopy_map_rules::link::SERVERS_PER_LANE;
use onecopy_map_rules::witness::NoteKind;
use onecopy_wire::Time;
use onecopy_wire::frame::framed;
use serde::Serialize;

use crate::timeline::Host;
use crate::world::World;

/// To take or to send one, with its system call.
const PER_MESSAGE: Duration = Duration::from_micros(25);
/// A link of 1 Gbit/s.
const PER_BYTE: Duration = Duration::from_nanos(8);
/// Each second, a server's heartbeats, its note line's ping, and their answers.
const SERVERS_KEEPALIVES: usize = 7;
const NODES_KEEPALIVES: usize = 1;

/// The work of one of a coordinator's threads.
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

/// By coordinator, the notes that it takes, and its number.
pub type Cores = BTreeMap<(usize, NoteKind, usize), Core>;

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
    /// Has a coordinator take or send a host's message, and tells how soon it has. All but writes'
    /// notes go the way of heartbeats.
    pub fn work_at(
        &mut self,
        at: usize,
        (host, kind): (Host, NoteKind),
        message: &impl Serialize,
    ) -> Duration {
        let queue = self.witnesses.0[at].link.pass(self.timeline.now(), 0);
        if !self.config.busy_coordinators {
            return queue;
        }
        let (now, lanes) = (self.timeline.now(), self.config.servers.div_ceil(SERVERS_PER_LANE));
        let (Host::Server(number) | Host::Node(number)) = host else { return Duration::ZERO };
        let core = self.coordinators.cores.entry((at, kind, number % lanes)).or_default();
        let rate = self.config.servers * SERVERS_KEEPALIVES + self.config.nodes * NODES_KEEPALIVES;
        while kind == NoteKind::Lease && core.keepalives_paid < now {
            core.work(core.keepalives_paid, 0);
            core.keepalives_paid =
                core.keepalives_paid + Duration::from_secs(lanes as u64) / rate as u32;
        }
        queue + core.work(now, framed(message).len())
    }

    pub fn work_at_leader(&mut self, host: Host, message: &impl Serialize) -> Duration {
        self.work_at(self.witnesses.leader(), (host, NoteKind::Lease), message)
    }

    /// What the leader has done since the last call: its traffic in all, and its busiest thread.
    pub fn take_workload(&mut self) -> Workload {
        let own =
            self.coordinators.cores.iter_mut().filter(|(key, _)| key.0 == self.witnesses.leader());
        own.map(|(_, core)| std::mem::take(&mut core.workload)).fold(
            Workload::default(),
            |sum, it| Workload {
                messages: sum.messages + it.messages,
                bytes: sum.bytes + it.bytes,
                busy: sum.busy.max(it.busy),
                longest_queue: sum.longest_queue.max(it.longest_queue),
            },
        )
    }
}
