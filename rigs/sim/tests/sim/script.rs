//! The words that scenarios are written in.
//!
//! A broken promise is an `Err`. A scenario that did not get to the state that it meant to test
//! panics instead, so that it cannot pass for a guard's absence being caught.

use std::time::Duration;

use onecopy_protocol::settings::{Population, ServerSettings, Sharing};
use onecopy_protocol::timing::LEASE;
use onecopy_sim::{Config, Done, Fault, Host, Load, Op, Promise, Sim, Verdict, ensure, ms};
use onecopy_wire::inspect::{Counters, Duty};
use onecopy_wire::session::{Failure, Placement, Source};
use onecopy_wire::{BlockAddr, Version, VolumeId};

/// The home primary of the default cluster's one shard.
pub const S0: Host = Host::Server(0);
/// Its mirror.
pub const S1: Host = Host::Server(1);
/// The spare server of [`config_with_spare`].
pub const S2: Host = Host::Server(2);
pub const BLOCK: BlockAddr = block(0);
/// What callers may be told when more than one thing has failed.
pub const OUTAGE: [Failure; 2] = [Failure::Unavailable, Failure::OutcomeUnknown];

pub const fn block(number: u64) -> BlockAddr {
    BlockAddr::new(VolumeId(1), number)
}

/// The default cluster. `TRACE=1` prints every step, and `SEED=7` gives it other timings.
pub fn config() -> Config {
    let seed = std::env::var("SEED").map_or(0, |it| it.parse().expect("SEED takes a number"));
    Config { seed, trace: std::env::var_os("TRACE").is_some(), ..Config::default() }
}

pub fn config_with_spare() -> Config {
    Config { servers: 3, ..config() }
}

/// For scenarios that time writes: the witness takes about as long as a disk and the way to it.
pub fn with_near_witness(config: Config) -> Config {
    Config { map_delay: config.sync_delay / 2 + config.network_delay, ..config }
}

/// A near witness and the default one, each with the longest that a call may wait. The default one
/// now and then takes 40 ms each way, which is still less than a lost report or a fence would cost.
pub fn at_both_distances(config: Config, near_limit: Duration) -> [(Config, Duration); 2] {
    [(with_near_witness(config.clone()), near_limit), (config, ms(150))]
}

pub fn config_with(sharing: Sharing, population: Population) -> Config {
    let mut config = config();
    config.server = ServerSettings { sharing, population, ..config.server };
    config.node.population = population;
    config
}

/// A healthy cluster that has been under `load` for a moment, and still is.
pub fn busy(config: Config, load: Load) -> Verdict<Sim> {
    let mut sim = Sim::healthy(config)?;
    sim.set_load(Some(load));
    sim.run_for(ms(300)).map(|()| sim)
}

/// Runs `scenario` once for each of `count` seeds, which it may also use as a number of steps.
pub fn for_each_timing(count: u64, scenario: impl Fn(Config) -> Verdict) -> Verdict {
    (0..count).try_for_each(|seed| {
        scenario(Config { seed, ..config() }).inspect_err(|_| println!("in timing {seed}"))
    })
}

pub trait Script {
    fn write(&mut self, node: usize, addr: BlockAddr, placement: Placement) -> Verdict<Version>;
    fn read(&mut self, node: usize, addr: BlockAddr) -> Verdict<(Version, Source)>;
    /// With the coordinators down, sees a read and a write wait. Then starts them, and sees both end
    /// within 5 s.
    fn outlast_outage(&mut self, addr: BlockAddr) -> Verdict;
    fn run_steps(&mut self, steps: u64) -> Verdict;
    /// Runs until `reached`, which must happen within 30 s.
    fn run_to(&mut self, reached: impl FnMut(&mut Sim) -> bool) -> Verdict;
    /// The hosts that have a readable copy.
    fn holders(&mut self, addr: BlockAddr) -> Verdict<Vec<Host>>;
    /// The servers in the first shard's in-sync set, primary first.
    fn in_sync(&self) -> Vec<Host>;
    fn duty(&mut self, server: usize) -> Duty;
    fn counters(&mut self, server: usize) -> Counters;
}

impl Script for Sim {
    fn write(&mut self, node: usize, addr: BlockAddr, placement: Placement) -> Verdict<Version> {
        match self.perform(node, addr, Op::Write(placement))? {
            Done::Written(version) => Ok(version),
            done => panic!("the write ended with {done:?}"),
        }
    }

    fn read(&mut self, node: usize, addr: BlockAddr) -> Verdict<(Version, Source)> {
        match self.perform(node, addr, Op::Read)? {
            Done::Read(version, source) => Ok((version, source)),
            done => panic!("the read ended with {done:?}"),
        }
    }

    fn outlast_outage(&mut self, addr: BlockAddr) -> Verdict {
        self.excuse(&OUTAGE);
        self.run_for(LEASE)?;
        let write = Op::Write(Placement::Uncached);
        let calls = [self.call(0, addr, Op::Read)?, self.call(1, addr, write)?];
        self.run_for(ms(2500))?;
        let have_waited = calls.iter().all(|&call| self.result(call).is_none());
        ensure(have_waited, Promise::Fresh, || "a call ended with no majority".into())?;
        self.inject(&[Fault::Start(Host::Coordinators)])?;
        let have_ended = self.run_until(ms(5000), |sim| {
            matches!(calls.map(|it| sim.result(it)), [Some(Done::Read(..)), Some(Done::Written(_))])
        })?;
        ensure(have_ended, Promise::Progress, || "calls wait on after the outage".into())
    }

    fn run_steps(&mut self, steps: u64) -> Verdict {
        let last = self.totals().steps + steps;
        self.run_to(|sim| sim.totals().steps == last)
    }

    fn run_to(&mut self, reached: impl FnMut(&mut Sim) -> bool) -> Verdict {
        assert!(self.run_until(ms(30_000), reached)?, "the scenario never got there");
        Ok(())
    }

    fn holders(&mut self, addr: BlockAddr) -> Verdict<Vec<Host>> {
        let mut holders = Vec::new();
        for host in self.hosts() {
            if self.frames_of(host)?.iter().any(|row| row.addr == addr && row.readable) {
                holders.push(host);
            }
        }
        Ok(holders)
    }

    fn in_sync(&self) -> Vec<Host> {
        self.map().shards[0].in_sync().map(|member| member.server.into()).collect()
    }

    fn duty(&mut self, server: usize) -> Duty {
        self.status(server).expect("it runs").shards[0].duty
    }

    fn counters(&mut self, server: usize) -> Counters {
        self.status(server).expect("it runs").counters
    }
}
