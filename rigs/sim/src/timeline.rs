//! True time, and what is due to happen in it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fmt;
use std::rc::Rc;
use std::time::Duration;

use onecopy_map_rules::witness::{NoteKind, Way};
use onecopy_node_rules::OpId;
use onecopy_server_rules::disk::{RecordId, Synced};
use onecopy_wire::BlockAddr;
use onecopy_wire::frame::Caller;
use onecopy_wire::health::{Judgement, Report};
use onecopy_wire::history::Epoch;
use onecopy_wire::map::{MapUpdate, Proposal};
use onecopy_wire::notes::Promise;
use onecopy_wire::{LaneId, ServerId, Time};
use slab::Slab;

use crate::faults::Fault;
use crate::model::gatherer::{Gathered, Parcel};
use crate::model::network::End;

/// A machine with one process on it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Host {
    /// A storage server.
    Server(usize),
    /// A database node.
    Node(usize),
    /// All the coordinators, as one.
    Coordinators,
    /// A spare machine, for a copy of another.
    Clone,
}

impl From<ServerId> for Host {
    fn from(server: ServerId) -> Self {
        Self::Server(server.0 as usize)
    }
}

impl fmt::Debug for Host {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Server(index) => write!(f, "s{index}"),
            Self::Node(index) => write!(f, "n{index}"),
            Self::Coordinators => f.write_str("map"),
            Self::Clone => f.write_str("clone"),
        }
    }
}

/// One run of a host's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Process {
    pub host: Host,
    pub life: u32,
}

/// What wakes a process. It waits while the process is frozen, and is lost if that has died.
pub enum Input {
    Tick,
    Synced(RecordId),
    /// An empty commit has followed the one that ends with this record.
    Sealed(RecordId),
    /// An update, from a leader of this epoch.
    Map(Epoch, Rc<MapUpdate>),
    Promise((Way, NoteKind), Rc<Promise>),
    Gathered(Gathered),
    /// The leader asks whether a server is alive.
    Probe,
    Lane(LaneId, LaneInput),
    /// A caller starts a random operation.
    Call,
    /// A caller who lost a conditional write tries again.
    Retry(BlockAddr),
    /// An update's caller goes on.
    Updater(OpId),
    /// A node's deadline has come.
    Alarm,
}

/// What wakes one lane of a server.
#[derive(Clone)]
pub enum LaneInput {
    Tick,
    Deadline,
    Map(Rc<MapUpdate>),
    Durable(Synced),
    Loaded(u64),
    Promise(Rc<Promise>),
    Judgement(Rc<Judgement>),
    Hello(End, Box<Caller>),
    Leave,
    Evacuate,
}

pub enum Event {
    /// The leader has told every watcher of the last changes.
    PushRound,
    Input(Process, Input),
    /// The next packet for this end of a connection is due.
    Arrive(End),
    /// The kernels probe the connections that they were asked to.
    Keepalive,
    /// Proposals reach the coordinators.
    Propose(Process, Vec<Proposal>),
    /// A lane's evidence reaches their leader.
    Report(Process, Box<Report>),
    /// So does a server's answer to its probe.
    ProbeAnswer(ServerId),
    /// Notes reach one of them, perhaps in the bundle that a gatherer sent at this time.
    Notes(usize, Option<(Process, Time)>, Vec<Parcel>),
    /// That one's flush with this number has ended.
    Flushed(usize, u64),
    /// A burst of calls begins, if the load with this number still runs.
    Burst(u32),
    /// The operators who work on snapshots take a step.
    Operator,
    Inject(Fault),
}

/// Events in the order of their times, and of their scheduling where those are equal.
#[derive(Default)]
pub struct Timeline {
    now: Time,
    scheduled: u64,
    due: BinaryHeap<Reverse<(Time, u64, usize)>>,
    /// Kept apart, so that the heap moves only small keys.
    events: Slab<Event>,
}

impl Timeline {
    pub fn now(&self) -> Time {
        self.now
    }

    pub fn after(&mut self, delay: Duration, event: Event) {
        let slot = self.events.insert(event);
        self.scheduled += 1;
        self.due.push(Reverse((self.now + delay, self.scheduled, slot)));
    }

    /// Whether far more is on its way than any sound run has, as when each message causes two.
    pub fn is_flooded(&self, connections: usize) -> bool {
        self.due.len() > (1 << 19) + 8 * connections
    }

    /// Drops the faults that have yet to happen.
    pub fn cancel_faults(&mut self) {
        self.events.retain(|_, event| !matches!(event, Event::Inject(_)));
        self.due.retain(|&Reverse((_, _, slot))| self.events.contains(slot));
    }

    /// Moves to the next event, or to `limit` if none is due by then.
    pub fn advance(&mut self, limit: Time) -> Option<Event> {
        match self.due.peek() {
            Some(&Reverse((at, _, slot))) if at <= limit => {
                self.due.pop();
                self.now = at;
                Some(self.events.remove(slot))
            }
            _ => {
                self.now = limit;
                None
            }
        }
    }
}
