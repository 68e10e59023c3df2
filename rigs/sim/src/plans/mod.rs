//! What a seed does: it draws a cluster, a load and a plan of faults, and ends with a full audit.

mod attachments;
mod clones;
mod deleted_files;
mod failing_disks;
mod late_writes;
mod lies;
mod lost_disks;
mod relays;
pub mod scale;
mod single;
mod storm;
mod upkeep;
mod wear;

use std::ops::Add;
use std::panic::{self, AssertUnwindSafe};
use std::time::Duration;

use onecopy_protocol::settings::Gathering;
use onecopy_wire::session::Placement;
use onecopy_wire::snapshot::Snapshot;
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{BlockAddr, Time, Version};

use crate::check::{Promise, Verdict, ensure};
use crate::dice::{Dice, ms};
use crate::model::coordinators::Coordinators;
use crate::{Config, Coverage, Fault, Load, Op, Sim};

/// Where release 0.2.0 ran out of terms.
const LAST_TERM_OF_FORMAT_1: Version = Version(1_048_575 << 44);

/// The kinds of run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Plan {
    /// No faults. No call may fail, and the map may not change.
    Quiet,
    /// A clone of a server runs beside it. No call may fail, and the map may not change.
    Cloned,
    /// One server fails at a time. No call may fail or wait for over 5 s.
    Single,
    /// Any faults at once, but every shard keeps a current disk.
    Storm,
    /// Shards lose their last current disk, and an operator accepts that.
    LostDisks,
    /// A storm in which engines attach a volume, supersede each other and detach.
    Attachments,
    /// Servers drain, join and restart in good order. No call may fail, and no drain cost a mirror.
    Upkeep,
    /// A storm in which shards also move, servers leave or stay away, and the scrub runs.
    MovingStorm,
    /// A storm in which running servers also lose their files. In half of them, shards move.
    DeletedFiles,
    /// A storm in which a volume also shrinks and grows, and servers start on outdated maps.
    WideStorm,
    /// The failure detectors answer at random, alone or in a storm.
    LyingDetectors,
    /// Each node is cut from a server, and relays fail. No call may fail, until a storm follows.
    Relays,
    /// A disk fails its reads, in bursts or for long, while other servers slow down and come and go.
    FailingDisks,
}

impl Plan {
    /// Seeds from here on have engines.
    pub const FIRST_WITH_ENGINES: u64 = 1_000_000_000;
    /// Seeds from here on change the set of servers instead.
    pub const FIRST_WITH_MOVES: u64 = 2_000_000_000;
    /// Seeds from here on have both.
    pub const FIRST_WITH_BOTH: u64 = 3_000_000_000;
    /// Seeds from here on delete running servers' files instead.
    pub const FIRST_WITH_DELETIONS: u64 = 4_000_000_000;
    /// Seeds from here on are wide storms.
    pub const FIRST_WIDE: u64 = 5_000_000_000;
    /// Seeds from here on have detectors that lie.
    pub const FIRST_WITH_LIES: u64 = 6_000_000_000;
    /// Seeds from here on have nodes that are cut from a server.
    pub const FIRST_WITH_RELAYS: u64 = 9_000_000_000;
    /// Seeds from here on have a disk that fails its reads.
    pub const FIRST_WITH_FAILING_DISKS: u64 = 10_000_000_000;

    /// Added to any of those, it gives the same plan with gatherers for small groups.
    pub const WITH_GATHERERS: u64 = 100_000_000_000;

    /// Added to any of all those, it gives the same plan, in which operators also take, read and delete snapshots.
    pub const WITH_SNAPSHOTS: u64 = 2 * Self::WITH_GATHERERS;

    /// In place of that, it also has them make, flatten and delete clones, which get half the load.
    pub const WITH_CLONES: u64 = 2 * Self::WITH_SNAPSHOTS;

    /// Added to any of all those, it begins in the last release's version, and may finalize on the way.
    pub const IN_UPGRADE: u64 = 2 * Self::WITH_CLONES;

    /// The `index`th seed of a search through every plan. One in seven has snapshots, and half of
    /// those have clones.
    pub fn seed_of_any(index: u64) -> u64 {
        match (index / 7, index % 7) {
            (round, 6) => {
                let kind = [Self::WITH_SNAPSHOTS, Self::WITH_CLONES][round as usize % 2];
                kind + Self::seed_without_snapshots(round / 2)
            }
            (round, place) => Self::seed_without_snapshots(6 * round + place),
        }
    }

    /// The same of those that have none. The first series has four times its share.
    pub fn seed_without_snapshots(index: u64) -> u64 {
        const LATER: [u64; 8] = [
            Plan::FIRST_WITH_ENGINES,
            Plan::FIRST_WITH_MOVES,
            Plan::FIRST_WITH_BOTH,
            Plan::FIRST_WITH_DELETIONS,
            Plan::FIRST_WIDE,
            Plan::FIRST_WITH_LIES,
            Plan::FIRST_WITH_RELAYS,
            Plan::FIRST_WITH_FAILING_DISKS,
        ];
        let places = 4 + LATER.len() as u64;
        let gathered = Self::WITH_GATHERERS * u64::from(index / places % 3 == 2);
        gathered
            + match (index / places, index % places) {
                (round, place @ ..4) => 4 * round + place,
                (round, place) => LATER[place as usize - 4] + round,
            }
    }

    /// The plan that a seed follows.
    pub fn of(seed: u64) -> Self {
        let seed = seed % Self::WITH_GATHERERS;
        match seed % 10 {
            _ if seed >= Self::FIRST_WITH_FAILING_DISKS => Self::FailingDisks,
            _ if seed >= Self::FIRST_WITH_RELAYS => Self::Relays,
            _ if seed >= Self::FIRST_WITH_LIES => Self::LyingDetectors,
            _ if seed >= Self::FIRST_WIDE => Self::WideStorm,
            _ if seed >= Self::FIRST_WITH_DELETIONS => Self::DeletedFiles,
            _ if seed >= Self::FIRST_WITH_BOTH => Self::Attachments,
            0 | 1 if seed >= Self::FIRST_WITH_MOVES => Self::Upkeep,
            _ if seed >= Self::FIRST_WITH_MOVES => Self::MovingStorm,
            _ if seed >= Self::FIRST_WITH_ENGINES => Self::Attachments,
            0 if seed % 20 == 10 => Self::Cloned,
            0 => Self::Quiet,
            1 | 2 => Self::Single,
            3 => Self::LostDisks,
            _ => Self::Storm,
        }
    }
}

/// What some runs came to.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    /// Simulated time.
    pub time: Duration,
    /// Events handled.
    pub steps: u64,
    /// Reads and writes.
    pub calls: u64,
    /// Faults injected.
    pub faults: u64,
    /// Changes to in-sync sets.
    pub map_changes: u64,
    /// How many changes of an in-sync set were proposed.
    pub proposals: u64,
    /// The longest wait for a call while P6 applied.
    pub longest_wait: Duration,
    /// A hash of every message and its time.
    pub fingerprint: u64,
    /// The rare paths taken.
    pub coverage: Coverage,
}

impl Add for Totals {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            time: self.time + other.time,
            steps: self.steps + other.steps,
            calls: self.calls + other.calls,
            faults: self.faults + other.faults,
            map_changes: self.map_changes + other.map_changes,
            proposals: self.proposals + other.proposals,
            longest_wait: self.longest_wait.max(other.longest_wait),
            fingerprint: self.fingerprint ^ other.fingerprint,
            coverage: self.coverage + other.coverage,
        }
    }
}

/// Runs one seed. With `trace` it prints every step.
pub fn run_seed(seed: u64, trace: bool) -> Verdict<Totals> {
    run_in_lanes(seed, trace, |config| config)
}

/// The same in no upgrade, and with lanes that take one message in each round.
pub fn run_seed_unbatched(seed: u64, trace: bool) -> Verdict<Totals> {
    let version = ClusterVersion::NEWEST;
    run_in_lanes(seed, trace, |config| Config { has_long_rounds: false, version, ..config })
}

fn run_in_lanes(seed: u64, trace: bool, adjust: impl FnOnce(Config) -> Config) -> Verdict<Totals> {
    run(
        seed,
        trace,
        |config| {
            adjust(config)
                .with_lanes(&mut Dice::new(!seed))
                .with_compression(&mut Dice::new(seed ^ 1 << 59))
                .with_limits(&mut Dice::new(seed ^ 1 << 57))
        },
        |load| {
            let load = load.with_contenders(&mut Dice::new(seed ^ 1 << 63));
            load.with_runs(&mut Dice::new(seed ^ 1 << 61))
        },
    )
}

/// As [`run_seed`], with one lane in every server, no shards added for more, no contenders and no
/// read-ahead.
pub fn run_seed_in_one_lane(seed: u64, trace: bool) -> Verdict<Totals> {
    run(seed, trace, |config| config, |load| load)
}

fn run(
    seed: u64,
    trace: bool,
    adjust: impl FnOnce(Config) -> Config,
    add_load: impl FnOnce(Load) -> Load,
) -> Verdict<Totals> {
    let (is_in_upgrade, seed) = (seed >= Plan::IN_UPGRADE, seed % Plan::IN_UPGRADE);
    let has_clones = seed >= Plan::WITH_CLONES;
    let (has_snapshots, seed) = (seed >= Plan::WITH_SNAPSHOTS, seed % Plan::WITH_SNAPSHOTS);
    let (has_gatherers, seed) = (seed >= Plan::WITH_GATHERERS, seed % Plan::WITH_GATHERERS);
    let dice = &mut Dice::new(seed);
    // A fifth of the others are in an upgrade from the oldest version.
    let version = match (seed / 20) % 5 {
        _ if is_in_upgrade => ClusterVersion(ClusterVersion::NEWEST.0 - 1),
        4 => ClusterVersion::OLDEST,
        _ => ClusterVersion::NEWEST,
    };
    let mut config = adjust(Config { trace, version, ..Config::draw(dice) });
    config.seal_delay = config.sync_delay;
    if config.version > ClusterVersion::OLDEST {
        config.commits_in_flight = Dice::new(seed ^ 1 << 47).pick(&[1, 1, 1, 4]);
    }
    if has_gatherers {
        config.gathering = Gathering { above: 0, group: Dice::new(!seed).pick(&[1, 2, 3, 8]) };
    }
    if Plan::of(seed) == Plan::Attachments {
        config.engines = dice.pick(&[1, 2, 2, 3]);
        config.nodes = config.nodes.max(config.engines);
    }
    if seed >= Plan::FIRST_WITH_MOVES {
        config = config.with_upkeep(dice);
    }
    if (seed / 20) % 4 == 3 {
        config.first_version = LAST_TERM_OF_FORMAT_1;
    }
    if has_snapshots {
        config.volume_blocks = Snapshot::MAX_BLOCKS;
    }
    let upgrade = (config.version < ClusterVersion::NEWEST)
        .then(|| Dice::new(seed ^ 1 << 55).up_to(ms(30_000)));
    let load = add_load(Load::draw(dice, &config));
    if trace {
        println!("{:?}\n{config:?}\n{load:?}", Plan::of(seed));
    }
    let run = || {
        let mut sim = Sim::boot(config.clone())?;
        if let Some(delay) = upgrade {
            sim.inject_after(delay, Fault::Finalize);
        }
        if has_snapshots {
            sim.work_on_snapshots(dice.any_scale(ms(5)..=ms(100)));
        }
        if has_clones {
            sim.work_on_clones();
        }
        match Plan::of(seed) {
            Plan::Quiet => quiet(&mut sim, &load)?,
            Plan::Cloned => clones::run(&mut sim, dice, config, &load)?,
            Plan::Single => {
                single::run(&mut sim, dice, &load)?;
                wear::run(&mut sim, dice)?;
            }
            Plan::Attachments => {
                let moves: &[_] = if seed >= Plan::FIRST_WITH_BOTH { &storm::MOVES } else { &[] };
                storm::run(&mut sim, dice, &load, moves)?;
                sim.dismiss_engines()?;
            }
            Plan::Storm => {
                storm::run(&mut sim, dice, &load, &[])?;
                if dice.chance(0.1) {
                    late_writes::strand_before_a_settle(&mut sim, dice, &load)?;
                }
            }
            Plan::MovingStorm => storm::run(&mut sim, dice, &load, &storm::MOVES)?,
            Plan::DeletedFiles => {
                let moves: &[_] = if seed % 2 == 1 { &storm::MOVES } else { &[] };
                storm::run(&mut sim, dice, &load, &[&[storm::UNLINK], moves].concat())?;
                deleted_files::write_off(&mut sim)?;
                sim.set_load(Some(load.clone()));
            }
            Plan::WideStorm => {
                let moves: &[_] = if seed % 2 == 1 { &storm::MOVES } else { &[] };
                storm::run(&mut sim, dice, &load, &[&storm::WIDE, moves].concat())?;
            }
            Plan::Upkeep => {
                upkeep::run(&mut sim, dice, &load)?;
                wear::run(&mut sim, dice)?;
            }
            Plan::LyingDetectors => lies::run(&mut sim, dice, &load)?,
            Plan::Relays => relays::run(&mut sim, dice, &load)?,
            Plan::FailingDisks => failing_disks::run(&mut sim, dice, &load)?,
            Plan::LostDisks => lost_disks::run(&mut sim, dice, &load)?,
        }
        sim.finish().map(|()| sim.totals())
    };
    panic::catch_unwind(AssertUnwindSafe(run)).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
        Err(Promise::Contract.broken(format!("panic: {text}")))
    })
}

fn quiet(sim: &mut Sim, load: &Load) -> Verdict {
    sim.await_health()?;
    sim.set_load(Some(load.clone()));
    sim.run_without_failover(ms(8000))
}

impl Sim {
    /// Runs for a while, in which no in-sync set may change.
    pub fn run_without_failover(&mut self, span: Duration) -> Verdict {
        let before = self.world.coordinators.applied;
        let changed = self.run_until(span, |sim| sim.world.coordinators.applied != before)?;
        ensure(!changed, Promise::Progress, || "a healthy server was thrown out".into())
    }

    /// Ends the faults and the load. The cluster must heal, give back every block and pass an audit.
    pub fn finish(&mut self) -> Verdict {
        self.repair()?;
        // Partners hear of freed space with the next heartbeat.
        self.run_for(ms(500))?;
        self.await_lasting_health()?;
        self.set_load(None);
        self.operators.stop();
        self.await_idle()?;
        self.await_health()?;
        self.excuse(&[]);
        ensure(self.ruined.is_empty(), Promise::Saved, || {
            format!("shards {:?} went on from a lost disk without an operator", self.ruined)
        })?;
        self.finish_snapshots()?;
        // All are judged at one moment, as a repair may end while another is rewritten.
        let lost = self.lost_blocks();
        for &addr in &lost {
            ensure(self.is_doomed(addr), Promise::Saved, || {
                format!("{addr:?} is lost, though no fault took its last good copy")
            })?;
        }
        for addr in lost {
            self.perform(0, addr, Op::Write(Placement::Keep))?;
        }
        let live = |addr: &BlockAddr| !self.map().volumes.is_deleted(addr.volume());
        let blocks: Vec<_> = self.world.history.blocks().filter(live).collect();
        for (index, addr) in blocks.into_iter().enumerate() {
            self.call(index % self.nodes.len(), addr, Op::Read)?;
        }
        self.await_clean_audit()
    }

    /// What this run has come to.
    pub fn totals(&self) -> Totals {
        Totals {
            time: self.now() - Time::ZERO,
            steps: self.steps,
            calls: self.callers.calls(),
            faults: self.faults,
            map_changes: self.world.coordinators.applied,
            proposals: self.world.coordinators.proposed,
            longest_wait: self.callers.longest_wait,
            fingerprint: self.world.network.fingerprint,
            coverage: self.world.coverage.clone(),
        }
    }

    /// Runs to a moment when something is likely to be half done.
    fn await_tender_moment(&mut self, dice: &mut Dice, limit: Duration) -> Verdict {
        let Coordinators { proposed, applied, .. } = self.world.coordinators;
        match dice.below(4) {
            0 => self.run_until(limit, |sim| sim.world.coordinators.proposed != proposed)?,
            1 => self.run_until(limit, |sim| sim.world.coordinators.applied != applied)?,
            2 => {
                self.run_until(limit, |sim| sim.servers.iter().any(|it| it.disk.is_resyncing()))?
            }
            _ => self.run_until(dice.any_scale(ms(1)..=limit), |_| false)?,
        };
        self.burst();
        let last = self.steps + dice.below(60) as u64;
        self.run_until(limit, |sim| sim.steps >= last).map(drop)
    }
}
