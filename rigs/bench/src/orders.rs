//! What a run and its node processes say to each other, over any byte stream.
//!
//! A node gets its [`Home`] if the run started it, a [`Setup`], and then [`Order`]s and news. It
//! answers each order with [`Reply::Done`], and ends when its input does.

use std::io::{self, Read, Write};
use std::path::PathBuf;
use std::time::Duration;

use onecopy_wire::frame::{self, PREFIX};
use onecopy_wire::{Version, VolumeId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::access::Access;
use crate::pages::Pages;
use crate::tally::Tally;
use crate::workload::{Shape, Workload};

/// How the name of a run's volume starts. A node writes to no other.
pub(crate) const VOLUME_PREFIX: &str = "bench-";

/// What a node on the run's own host shares with it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Home {
    /// The cluster file's text.
    pub cluster: String,
    /// See [`crate::shared`].
    pub shared: PathBuf,
}

/// A node's part in the run.
#[derive(Serialize, Deserialize)]
pub(crate) struct Setup {
    pub volume: VolumeId,
    pub shape: Shape,
    pub cache_blocks: u64,
    /// Its lanes, each with a thread. `None` is the library's default, with one thread.
    pub lanes: Option<u32>,
    /// A core for each of those threads alone, on the machine of the run.
    pub cores: Option<Vec<usize>>,
    pub script: Script,
    pub pages: Pages,
    /// For each shard, whether its RAM hits are also tallied as others'. Empty if none are.
    pub other_shards: Vec<bool>,
}

impl Setup {
    pub fn threads(&self) -> u32 {
        self.lanes.unwrap_or(1)
    }

    /// The threads of all nodes.
    pub fn drivers(&self) -> u32 {
        self.shape.nodes * self.threads()
    }
}

/// One node's part of the load.
#[derive(Serialize, Deserialize)]
pub(crate) enum Script {
    Generated(Workload),
    Replay {
        /// The block that each page stands for.
        blocks: Vec<u64>,
        /// This node's accesses, each with its position in the whole trace.
        accesses: Vec<(u64, Access)>,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) enum ToNode {
    Order(Order),
    /// What nodes have written. Those that share no ledger learn it this way.
    News(Vec<Written>),
}

/// An acknowledged write.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Written {
    pub page: u32,
    pub version: Version,
    pub write: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Order {
    /// Write this node's share of the pages, and cache none.
    Fill,
    Run(Phase),
    /// Run open loop for this long, at a share of the accesses a second made under the last order.
    RunAtShare(f64, Duration),
}

/// A stretch of load. It ends at either limit, or with the trace.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Phase {
    pub pace: Pace,
    pub accesses: u64,
    pub duration: Duration,
}

impl Phase {
    pub fn timed(pace: Pace, duration: Duration) -> Self {
        Self { pace, accesses: u64::MAX, duration }
    }

    /// The part of it that one of a node's threads takes.
    pub fn part(self, thread: u32, threads: u32) -> Self {
        let (thread, count) = (u64::from(thread), u64::from(threads));
        let part = |whole: u64| whole / count + u64::from(thread < whole % count);
        let pace = match self.pace {
            Pace::Depth(depth) => Pace::Depth(part(depth.into()) as u32),
            Pace::StorageReads(rate) => Pace::StorageReads(rate / f64::from(threads)),
            Pace::Accesses(rate) => Pace::Accesses(rate / f64::from(threads)),
        };
        Self { pace, accesses: part(self.accesses), ..self }
    }
}

/// When one node makes its accesses. In a replay, a rate is that of all nodes together.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Pace {
    /// Closed loop: whenever fewer than this many requests are in flight.
    Depth(u32),
    /// Open loop: so that this many reads a second leave the node.
    StorageReads(f64),
    /// Open loop: this many a second.
    Accesses(f64),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Reply {
    /// The accesses made so far under the current order.
    Progress(u64),
    /// Writes for the other nodes to learn of.
    News(Vec<Written>),
    /// Nothing is in flight any more.
    Done(Box<Tally>),
    /// Why the node gives up.
    Failed(String),
}

pub(crate) fn send(out: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    out.write_all(&frame::framed(message))?;
    out.flush()
}

pub(crate) fn receive<M: DeserializeOwned>(input: &mut impl Read) -> io::Result<M> {
    let mut prefix = [0; PREFIX];
    input.read_exact(&mut prefix)?;
    let mut body = Vec::new();
    input.take(u32::from_le_bytes(prefix).into()).read_to_end(&mut body)?;
    frame::decode(&body).map_err(io::Error::other)
}
