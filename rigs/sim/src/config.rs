//! The shape of a simulated cluster and of its load.

use std::time::Duration;

use onecopy_node_rules::{NodeSettings, Resting};
use onecopy_protocol::settings::{Fence, Gathering, Population, ServerSettings, Sharing};
use onecopy_wire::block::STRIPE_BLOCKS;
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{BlockAddr, ServerId, Version, VolumeId};

use crate::dice::{Dice, ms, us};
use crate::timeline::Host;

/// How nodes are cut into lanes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeLanes {
    /// Not at all.
    One,
    /// Each shard has its own.
    ByShard,
    /// Each run of a node has 1 to 4, whatever the servers' lanes.
    Any,
}

/// A cluster. The default is small, quick and free of chance faults, for scripted scenarios.
#[derive(Clone, Debug)]
pub struct Config {
    /// Decides every delay and identifier.
    pub seed: u64,
    /// Storage servers.
    pub servers: usize,
    /// Those that share a failure domain. Each of the others is its own.
    pub same_domain: Vec<usize>,
    /// Each run of a server draws its number of lanes, from one to this many.
    pub most_lanes: usize,
    /// The typical time that anything takes to reach a lane from elsewhere in its process.
    pub lane_delay: Duration,
    /// Database nodes.
    pub nodes: usize,
    /// See [`NodeLanes`].
    pub node_lanes: NodeLanes,
    /// The chance that a call has a short deadline of its own.
    pub short_deadlines: f64,
    /// How many of the first nodes are engines that attach the first volume.
    pub engines: usize,
    /// Each shard's two servers.
    pub homes: Vec<[ServerId; 2]>,
    /// Every shard's versions are past this.
    pub first_version: Version,
    /// For each volume, whether its victim cache is on.
    pub volumes: Vec<bool>,
    /// The size of each. The default is too large for snapshots.
    pub volume_blocks: u64,
    /// Frames in each node.
    pub cache_blocks: usize,
    /// Slots in each server.
    pub ram_blocks: usize,
    /// For every server.
    pub server: ServerSettings,
    /// For every node.
    pub node: NodeSettings,
    /// A message's typical time in flight.
    pub network_delay: Duration,
    /// A disk read's typical time.
    pub read_delay: Duration,
    /// A sync's typical time.
    pub sync_delay: Duration,
    /// What each of its records adds to that.
    pub record_delay: Duration,
    /// How many commits a disk has at its device at once. They end in any order.
    pub commits_in_flight: usize,
    /// A broken store, which takes a commit's end for that of the earlier ones. The checks must see that.
    pub reports_commits_early: bool,
    /// The time of a commit that only seals the one before.
    pub seal_delay: Duration,
    /// Whether a pair must have sealed all that callers have seen. In release 0.4.0 only a lone server had.
    pub checks_seals_of_pairs: bool,
    /// Whether a lone disk must hold each write that it commits. Release 0.2.0 did not read them back.
    pub checks_lone_commits: bool,
    /// Whether a lone primary waits for its possible heirs in a new epoch, as it does from version 6 on.
    pub awaits_heirs: bool,
    /// That of the map. Until an upgrade is finalized, new builds run under the old one.
    pub version: ClusterVersion,
    /// The typical time to or from the coordinators.
    pub map_delay: Duration,
    /// How many flushes a coordinator has at its device at once. They end in any order.
    pub witness_flushes: usize,
    /// See [`Gathering`].
    pub gathering: Gathering,
    /// Each message costs a coordinator time, and the others wait for it.
    pub busy_coordinators: bool,
    /// Servers space their reports to the leader as if the cluster had so many more of them.
    pub unseen_servers: usize,
    /// Reports to the leader wait out a cut, as on a connection that survives it, and are not lost.
    pub holds_reports: bool,
    /// The chance that a proposal or its answer is lost, or that it or an update is seconds late.
    pub map_mishaps: f64,
    /// The chance that the bytes of a shipped eviction differ from those granted.
    pub dirty_evictions: f64,
    /// The chance, after an event, that a lane has the time to compress one more block.
    pub spare_time: f64,
    /// Whether messages that reach a lane within microseconds share a round. If not, each has its own.
    pub has_long_rounds: bool,
    /// The chance, each time, that a bit of some compressed block flips.
    pub ram_damage: f64,
    /// A connection with this many bytes waiting is backed up.
    pub backed_up_bytes: usize,
    /// The same, for a link between servers: what a process queues, and what TCP keeps in flight.
    pub backed_up_peer_bytes: usize,
    /// The chance that a server's lane has no idle moment from one tick to the next.
    pub saturation: f64,
    /// How many of the first nodes share a limited credential. Each of the others has a full one.
    pub limited_nodes: usize,
    /// Whether the servers' disks have a flash cache in front.
    pub has_flash_cache: bool,
    /// How far each clock's rate may be from true, in millionths.
    pub drift_ppm: u64,
    /// The chance, after a step, that the process's frames are compared with its copy events.
    pub inspections: f64,
    /// Prints every step.
    pub trace: bool,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            seed: 0,
            servers: 2,
            same_domain: Vec::new(),
            most_lanes: 1,
            lane_delay: us(20),
            nodes: 3,
            node_lanes: NodeLanes::One,
            short_deadlines: 0.0,
            engines: 0,
            homes: vec![[ServerId(0), ServerId(1)]],
            first_version: Version::ZERO,
            volumes: vec![true],
            volume_blocks: BlockAddr::MAX_BLOCKS,
            cache_blocks: 4,
            ram_blocks: 8,
            server: ServerSettings::default(),
            node: NodeSettings::default(),
            network_delay: us(50),
            read_delay: us(250),
            sync_delay: us(500),
            record_delay: Duration::ZERO,
            commits_in_flight: 1,
            reports_commits_early: false,
            seal_delay: Duration::ZERO,
            checks_seals_of_pairs: true,
            checks_lone_commits: true,
            awaits_heirs: true,
            version: ClusterVersion::NEWEST,
            map_delay: ms(2),
            witness_flushes: 1,
            gathering: Gathering::default(),
            busy_coordinators: false,
            unseen_servers: 0,
            holds_reports: false,
            map_mishaps: 0.0,
            dirty_evictions: 0.0,
            spare_time: 0.0,
            has_long_rounds: true,
            ram_damage: 0.0,
            backed_up_bytes: 1 << 18,
            backed_up_peer_bytes: (512 << 10) + (4 << 20),
            saturation: 0.0,
            limited_nodes: 0,
            has_flash_cache: false,
            drift_ppm: 0,
            inspections: 1.0,
            trace: false,
        }
    }
}

impl Config {
    /// The servers and the nodes.
    pub(crate) fn hosts(&self) -> impl Iterator<Item = Host> + use<> {
        (0..self.servers).map(Host::Server).chain((0..self.nodes).map(Host::Node))
    }

    /// Adds spare servers, and makes the slow background work quick.
    pub(crate) fn with_upkeep(mut self, dice: &mut Dice) -> Self {
        self.servers += dice.pick(&[1, 1, 2]);
        self.server.remirror_after = dice.pick(&[ms(2000), ms(2000), ms(600_000)]);
        self.server.scrub_period = dice.pick(&[ms(100), ms(2000), self.server.scrub_period]);
        self
    }

    /// Gives the servers up to four lanes, and often more shards to fill them.
    pub(crate) fn with_lanes(mut self, dice: &mut Dice) -> Self {
        (self.most_lanes, self.lane_delay) = (4, dice.any_scale(us(5)..=ms(5)));
        let more = dice.pick(&[0, 1, 2, 4]);
        self.homes.extend((0..more).map(|_| draw_home(dice, self.servers)));
        (self.node_lanes, self.short_deadlines) = (NodeLanes::Any, dice.pick(&[0.0, 0.0, 0.1]));
        self
    }

    /// Lets the servers compress their RAM, sooner or later, and sometimes damages it.
    pub(crate) fn with_compression(mut self, dice: &mut Dice) -> Self {
        self.spare_time = dice.pick(&[0.02, 0.3, 1.0, 1.0]);
        self.ram_damage = dice.pick(&[0.0, 0.0, 0.2]);
        self
    }

    /// Sometimes makes links, cores or flash scarce, or limits some nodes' credential.
    pub(crate) fn with_limits(mut self, dice: &mut Dice) -> Self {
        self.backed_up_peer_bytes = dice.pick(&[self.backed_up_peer_bytes, 512 << 10, 32 << 10]);
        self.saturation = dice.pick(&[0.0, 0.0, 0.1, 0.9]);
        self.limited_nodes = dice.pick(&[0, 0, 1, self.nodes]);
        self.has_flash_cache = dice.chance(0.25);
        self.witness_flushes = dice.pick(&[1, 4]);
        self
    }

    /// Draws a small cluster in which any setting may be at an extreme.
    pub(crate) fn draw(dice: &mut Dice) -> Self {
        use Sharing::{Adaptive, Borrow, Flash, Move, Ram};
        let servers = dice.pick(&[2, 2, 2, 3, 3, 4]);
        let population = dice.pick(&[Population::ByLoad, Population::Ship, Population::Reload]);
        let seed = dice.any();
        let resting = Resting { above_links: (seed >> 8 & 1) as usize * 100, after: ms(0) };
        Self {
            seed,
            servers,
            same_domain: Vec::new(),
            most_lanes: 1,
            lane_delay: us(20),
            nodes: dice.pick(&[1, 2, 2, 3, 3, 4, 5]),
            node_lanes: NodeLanes::One,
            short_deadlines: 0.0,
            engines: 0,
            homes: (0..dice.pick(&[1, 1, 2, 3, 4])).map(|_| draw_home(dice, servers)).collect(),
            first_version: Version::ZERO,
            volumes: dice.pick(&[&[true][..], &[true], &[true, false], &[false]]).to_vec(),
            cache_blocks: dice.pick(&[0, 1, 1, 2, 2, 4, 16, 64]),
            ram_blocks: dice.pick(&[0, 1, 2, 4, 4, 16, 64]),
            server: ServerSettings {
                sharing: dice.pick(&[Adaptive, Adaptive, Move, Borrow, Flash, Ram]),
                population,
                fence: dice.pick(&[Fence::Timed, Fence::Fast]),
                resync_blocks_per_s: dice.pick(&[100, 8192, u32::MAX]),
                scrub_period: dice.pick(&[ms(2000), ms(0), ms(0), ms(0)]),
                // So void copies linger for over a second, as they do in a large RAM.
                swept_slots: 1,
                hot_loans: (seed % 3) as u32,
                // So a cut leaves markers for later, as it does with thousands of shards.
                markers_at_once: if seed % 4 == 3 { 1 } else { usize::MAX },
                ..ServerSettings::default()
            },
            node: NodeSettings {
                population,
                timeout: dice.pick(&[ms(6000), ms(30_000)]),
                resting,
                ends_at_loss: false,
            },
            network_delay: dice.any_scale(us(20)..=ms(4)),
            read_delay: dice.any_scale(us(20)..=ms(10)),
            sync_delay: dice.any_scale(us(20)..=ms(10)),
            map_delay: dice.any_scale(us(200)..=ms(10)),
            busy_coordinators: false,
            unseen_servers: 0,
            holds_reports: false,
            map_mishaps: 0.0,
            dirty_evictions: dice.pick(&[0.0, 0.0, 0.1]),
            spare_time: 0.0,
            ram_damage: 0.0,
            backed_up_bytes: dice.pick(&[0, 1 << 13, 1 << 18, 1 << 18]),
            drift_ppm: dice.pick(&[0, 100_000]),
            inspections: 0.02,
            ..Self::default()
        }
    }
}

fn draw_home(dice: &mut Dice, servers: usize) -> [ServerId; 2] {
    let first = dice.below(servers);
    [first, (first + 1 + dice.below(servers - 1)) % servers].map(|id| ServerId(id as u32))
}

/// Random operations, in bursts so that they race.
#[derive(Clone, Debug)]
pub struct Load {
    /// How many blocks it touches.
    pub blocks: usize,
    /// Neighbours are this far apart. One stripe or more spreads them over shards and regions.
    pub stride: u64,
    /// One is uniform; higher favours the first blocks.
    pub skew: i32,
    /// The weights of reads, scans, writes, conditional writes, discards and evictions.
    pub mix: [u32; 6],
    /// The chance that an earlier notice is sent again in place of an eviction.
    pub repeated_notices: f64,
    /// The chance that an operation is a settle instead.
    pub settles: f64,
    /// The chance that it is an update.
    pub updates: f64,
    /// The chance that it is several writes of its block at once.
    pub pipelines: f64,
    /// The chance that a conditional write which has lost is tried again.
    pub retries: f64,
    /// The chance that it is a hint for a block that no run leads to.
    pub hints: f64,
    /// The chance that it is the next read of its node's run.
    pub runs: f64,
    /// The most operations that one node has outstanding.
    pub callers: usize,
    /// Operations in a burst.
    pub burst: usize,
    /// The time over which a burst is spread.
    pub burst_time: Duration,
    /// The mean time between the starts of bursts.
    pub burst_gap: Duration,
}

impl Default for Load {
    fn default() -> Self {
        Self {
            blocks: 8,
            stride: STRIPE_BLOCKS,
            skew: 2,
            mix: [10, 2, 4, 2, 1, 4],
            repeated_notices: 0.0,
            settles: 0.0,
            updates: 0.0,
            pipelines: 0.0,
            retries: 0.0,
            hints: 0.0,
            runs: 0.0,
            callers: 8,
            burst: 12,
            burst_time: ms(2),
            burst_gap: ms(30),
        }
    }
}

impl Load {
    /// Draws a load in which any kind of operation may be absent or dominant.
    pub(crate) fn draw(dice: &mut Dice, config: &Config) -> Self {
        let mut mix = [(); 6].map(|()| dice.pick(&[0, 1, 3, 10]));
        mix[0] += 2;
        mix[2] += 1;
        let burst = dice.pick(&[2, 8, 16, 48]);
        let step = config.network_delay.max(config.read_delay);
        Self {
            blocks: dice.pick(&[1, 2, 3, 4, 8, 8, 24, 200]),
            stride: dice.pick(&[1, STRIPE_BLOCKS, STRIPE_BLOCKS]),
            skew: dice.pick(&[1, 1, 3]),
            mix,
            repeated_notices: dice.pick(&[0.0, 0.3]),
            settles: dice.pick(&[0.0, 0.0, 0.02, 0.2]),
            updates: 0.0,
            pipelines: 0.0,
            retries: 0.0,
            hints: 0.0,
            runs: 0.0,
            callers: dice.pick(&[1, 2, 4, 16]),
            burst,
            burst_time: dice.any_scale(step / 8..=step * 4) * burst as u32,
            burst_gap: dice.any_scale(ms(5)..=ms(50)) * burst as u32,
        }
    }

    /// Adds callers who contend for a block.
    pub(crate) fn with_contenders(self, dice: &mut Dice) -> Self {
        Self {
            updates: dice.pick(&[0.0, 0.05, 0.3, 0.8]),
            pipelines: dice.pick(&[0.0, 0.0, 0.05, 0.2]),
            retries: dice.pick(&[0.0, 0.5, 0.8]),
            ..self
        }
    }

    /// Adds read-ahead.
    pub(crate) fn with_runs(self, dice: &mut Dice) -> Self {
        Self { hints: dice.pick(&[0.0, 0.1, 0.3]), runs: dice.pick(&[0.0, 0.1, 0.4]), ..self }
    }

    /// Its `index`th block in a cluster with this many volumes.
    pub(crate) fn addr(&self, index: usize, volumes: usize) -> BlockAddr {
        let volume = VolumeId((index % volumes) as u32 + 1);
        BlockAddr::new(volume, (index / volumes) as u64 * self.stride)
    }
}
