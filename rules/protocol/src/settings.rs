//! The choices that an operator or a benchmark can make for a server. None affects a promise.

use std::time::Duration;

use onecopy_wire::session::Demand;
use serde::{Deserialize, Serialize};

/// What a read does when another node holds the block.
// The others are off, as they waited 205 to 228 ms for 1,000 accesses against 158. Only `Ram`
// gained anything: a mean miss of 203 µs against 226, but half as many misses again. Pick one to
// compare it on a workload of your own. See journal/sharing.md.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Sharing {
    /// A holder that uses the block lends it. Otherwise it moves, and stays in storage RAM once
    /// several nodes compete for it.
    #[default]
    Adaptive,
    /// The block moves to the reader.
    Move,
    /// The holder lends it.
    Borrow,
    /// It is lent from flash.
    Flash,
    /// It moves to storage RAM and is lent from there.
    Ram,
}

impl Sharing {
    /// What a read that wants no grant asks of the holder.
    pub fn demand_for_scan(self) -> Option<Demand> {
        (self != Self::Flash).then_some(Demand::Lend)
    }

    /// Whether a block that several nodes read stays in storage RAM.
    pub fn keeps_in_ram(self) -> bool {
        matches!(self, Self::Adaptive | Self::Ram)
    }
}

/// Where a node has the blocks put that its runs are about to read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ReadAhead {
    /// In the node while most of a thread's misses are in runs, and otherwise at their servers.
    #[default]
    Auto,
    /// In the node. An engine, or a node without a cache, has them staged.
    // A cold volume reads at 10.4 µs a block against 23 to 71 staged. Off, as a node with a full
    // core waited over twice as long. Use it if nodes mostly read in order. See
    // journal/read-ahead.md.
    Fetch,
    /// At their servers.
    // Spares the node: with a full core it waited under half as long as with `Fetch`. Off, as reads
    // in order are slower. Use it if nodes are short of CPU. See journal/read-ahead.md.
    Stage,
    /// Nothing is read ahead.
    // Saves up to 10% of the traces' flash reads. Not the default, as they then wait longer. Use it
    // if flash is the limit and runs are short. See journal/read-ahead.md.
    Off,
}

/// How an evicted block reaches storage RAM.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Population {
    /// The node ships the bytes unless they queue on the way. Then the server reloads them.
    #[default]
    ByLoad,
    /// The node ships the bytes, or the population is dropped.
    // Never reads flash to populate; its gain over the default was within the noise. Off, as on a
    // narrow network a miss took 34 to 38 ms against 1.2 at most. Use it to compare. See
    // journal/population.md.
    Ship,
    /// The server reads them from flash.
    // On a narrow network a miss took 0.16 to 0.31 ms against 0.39 to 1.2. Off, as with busy flash
    // it took 37 ms against 16. Use it if only the network is ever short. See
    // journal/population.md.
    Reload,
}

/// When a mirror that has taken over may commit writes. It caches nothing before the timed fence.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Fence {
    /// Once the last lease that it gave has run out.
    // Leaves the roster of nodes out of the decision; no gain was measured. Off, as 0.1.0 then
    // waited 1,208 ms after a kill, against 24 to 104 for 0.2.0 by default. Use it to compare, or
    // to rule the fast fence out as a cause. See journal/takeover.md and
    // journal/figures-of-0.2.0.md.
    Timed,
    /// Sooner, if every node that the old primary could answer refuses the old term.
    #[default]
    Fast,
}

/// When servers send their notes through gatherers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gathering {
    /// In a cluster of more servers than this.
    pub above: usize,
    /// The most servers for which one gathers.
    pub group: usize,
}

impl Gathering {
    /// The most that `group` may be.
    pub const LARGEST_GROUP: usize = 64;
}

impl Default for Gathering {
    fn default() -> Self {
        Self { above: 40, group: 32 }
    }
}

/// A server's settings.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ServerSettings {
    /// See [`Sharing`].
    pub sharing: Sharing,
    /// See [`Population`].
    pub population: Population,
    /// See [`Fence`].
    pub fence: Fence,
    /// The most blocks a second that it sends to resync its partners, and the most that it rereads.
    pub resync_blocks_per_s: u32,
    /// How long a partner may stay away before its shards are mirrored elsewhere.
    pub remirror_after: Duration,
    /// How often every stored block is read and compared. Zero is never.
    pub scrub_period: Duration,
    /// How many slots of RAM are searched in a tick for copies that have been given up.
    pub swept_slots: usize,
    /// With so many loans of a block in a tick, all lanes come to lend it.
    pub hot_loans: u32,
    /// About how many markers of a tool's snapshots a lane has uncommitted.
    pub markers_at_once: usize,
}

impl Default for ServerSettings {
    fn default() -> Self {
        Self {
            sharing: Sharing::default(),
            population: Population::default(),
            fence: Fence::default(),
            resync_blocks_per_s: u32::MAX,
            remirror_after: Duration::from_secs(600),
            scrub_period: Duration::from_secs(7 * 24 * 3600),
            swept_slots: 32_768,
            hot_loans: 64,
            markers_at_once: 4096,
        }
    }
}
