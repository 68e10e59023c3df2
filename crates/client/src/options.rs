//! What an application chooses when it connects.

use std::num::NonZero;
use std::thread;
use std::time::Duration;

use onecopy_node_rules::{MAX_NODE_LANES, NodeSettings};
use onecopy_protocol::settings::{Population, ReadAhead};
use onecopy_wire::BLOCK_SIZE;

use crate::{Error, Result};

const DAY: Duration = Duration::from_hours(24);
const MAX_LABEL_BYTES: usize = 256;
/// A node looks at each operation in flight in every tick.
const MAX_IN_FLIGHT: usize = 16_384;

/// By default a node has a lane for so many cores, and for so many frames unless it has none.
const CORES_A_LANE: usize = 2;
const FRAMES_A_LANE: usize = 16;
const USUAL_MOST_LANES: usize = 16;

/// Which thread reads and writes the sockets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Driver {
    /// A caller that waits does it, and the background thread only when none does.
    #[default]
    Caller,
    /// Always the background thread.
    // Keeps socket work off the callers; no steady gain was measured. Off, as a blocking hit took
    // 20 µs against 17, and 39 µs of CPU against 16. Use it if callers must do no I/O. See
    // journal/caller-driven-io.md.
    Background,
}

/// A node's settings. Start from the default: `Options { cache: 1 << 30, ..Options::default() }`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Options {
    /// The size of the buffer cache in bytes. Zero caches nothing.
    pub cache: u64,
    /// What operators see this node as. At most 256 bytes.
    pub label: String,
    /// How long an operation may wait its turn and be retried before it fails.
    pub timeout: Duration,
    /// How long to wait for the coordinators, when connecting or looking a volume up.
    pub connect_timeout: Duration,
    /// How evicted blocks reach storage RAM. `None` follows the cluster file.
    pub population: Option<Population>,
    /// Whether, and where to, runs of blocks are read ahead. `None` follows the cluster file.
    pub read_ahead: Option<ReadAhead>,
    /// How long a waiting thread polls before it sleeps. `None` follows the cluster file.
    pub poll: Option<Duration>,
    /// How many blocking and async operations may be in flight. Further ones wait their turn.
    pub max_in_flight: usize,
    /// The most lanes, each of which one thread can drive at a time. `None` suits the machine.
    pub lanes: Option<usize>,
    /// See [`Driver`].
    pub driver: Driver,
    /// Whether the node closes when an operator accepts a loss, before any call reaches a shard that
    /// has gone back. Set it if blocks refer to each other, or you keep what you have read.
    // Off, as a program whose blocks each stand alone can go on, and earlier releases let it.
    // See journal/handles-and-histories.md.
    pub ends_at_loss: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            cache: 64 << 20,
            label: format!("pid {}", std::process::id()),
            timeout: NodeSettings::default().timeout,
            connect_timeout: Duration::from_secs(10),
            population: None,
            read_ahead: None,
            poll: None,
            max_in_flight: 1024,
            lanes: None,
            driver: Driver::default(),
            ends_at_loss: false,
        }
    }
}

impl Options {
    pub(crate) fn frames(&self) -> usize {
        usize::try_from(self.cache / BLOCK_SIZE as u64).unwrap_or(usize::MAX)
    }

    pub(crate) fn most_lanes(&self) -> usize {
        let by_frames = if self.frames() == 0 { usize::MAX } else { self.frames() / FRAMES_A_LANE };
        self.lanes
            .unwrap_or_else(|| by_frames.min(cores() / CORES_A_LANE).clamp(1, USUAL_MOST_LANES))
    }

    pub(crate) fn validate(&self) -> Result<()> {
        require(self.label.len() <= MAX_LABEL_BYTES, "label", "at most 256 bytes")?;
        require(!self.timeout.is_zero(), "timeout", "more than zero")?;
        require(!self.connect_timeout.is_zero(), "connect_timeout", "more than zero")?;
        require(self.connect_timeout <= DAY, "connect_timeout", "at most a day")?;
        let lanes = self.lanes.unwrap_or(1);
        require((1..=MAX_NODE_LANES).contains(&lanes), "lanes", "from 1 to 32")?;
        validate_depth("max_in_flight", self.max_in_flight)
    }
}

/// Those that this thread may use.
pub(crate) fn cores() -> usize {
    thread::available_parallelism().map_or(1, NonZero::get)
}

pub(crate) fn validate_depth(name: &'static str, depth: usize) -> Result<()> {
    require((1..=MAX_IN_FLIGHT).contains(&depth), name, "from 1 to 16384")
}

fn require(holds: bool, name: &'static str, allowed: &'static str) -> Result<()> {
    if holds { Ok(()) } else { Err(Error::InvalidOption { name, allowed }) }
}
