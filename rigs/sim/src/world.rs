//! All that the processes share: time, chance, the network, the map and the checkers' records.

use std::fmt;
use std::time::Duration;

use onecopy_map_rules::link::ReportPace;
use onecopy_protocol::copies::CopyEvent;
use onecopy_protocol::sharding::Sharding;
use onecopy_server_rules::Lies;
use onecopy_wire::Time;
use onecopy_wire::health::Report;
use onecopy_wire::history::Epoch;

use crate::check::Verdict;
use crate::check::copies::Ledger;
use crate::check::history::History;
use crate::config::Config;
use crate::coverage::Coverage;
use crate::dice::{Dice, us};
use crate::model::card::Card;
use crate::model::clock::Clock;
use crate::model::coordinators::Coordinators;
use crate::model::network::Network;
use crate::model::witnesses::Witnesses;
use crate::timeline::{Event, Host, Input, Process, Timeline};

/// The hardware under one process.
#[derive(Default)]
pub struct Machine {
    pub powered: bool,
    pub running: bool,
    pub frozen: bool,
    pub card: Card,
    /// It changes a bit in each block that it sends, with this chance.
    pub garbling: f64,
    /// Those of its server's failure detectors.
    pub lies: Lies,
    /// That of its server's reports to the leader.
    pub reports: ReportPace,
    /// Those that wait for a cut to end.
    pub held_reports: Vec<Report>,
    /// Messages sent, over all its lives.
    pub sent: u64,
    /// That of the latest map that its process has had.
    pub epoch: Epoch,
    /// The epoch on its disk, while it can store no other.
    pub stalled_bookmark: Option<Epoch>,
    life: u32,
    clock: Clock,
    frozen_since: Time,
    /// What came due while it was frozen.
    waiting: Vec<Input>,
}

pub struct World {
    pub config: Config,
    pub dice: Dice,
    pub timeline: Timeline,
    pub network: Network,
    pub coordinators: Coordinators,
    pub witnesses: Witnesses,
    pub history: History,
    pub ledger: Ledger,
    /// It knows every clone that there has been.
    pub sharding: Sharding,
    pub coverage: Coverage,
    /// The first failed check of the current step.
    pub verdict: Verdict,
    machines: Vec<Machine>,
}

impl World {
    pub fn new(config: Config) -> Self {
        Self {
            dice: Dice::new(config.seed),
            timeline: Timeline::default(),
            network: Network::default(),
            coordinators: Coordinators::new(&config),
            witnesses: Witnesses::default(),
            history: History::default(),
            ledger: Ledger::new(config.server.fence),
            sharding: Sharding::new(config.homes.len()),
            coverage: Coverage::default(),
            verdict: Ok(()),
            machines: config
                .hosts()
                .chain([Host::Coordinators, Host::Clone])
                .map(|_| <_>::default())
                .collect(),
            config,
        }
    }

    pub fn machine(&self, host: Host) -> &Machine {
        &self.machines[self.index(host)]
    }

    pub fn machine_mut(&mut self, host: Host) -> &mut Machine {
        let index = self.index(host);
        &mut self.machines[index]
    }

    fn index(&self, host: Host) -> usize {
        match host {
            Host::Server(index) => index,
            Host::Node(index) => self.config.servers + index,
            Host::Coordinators => self.config.servers + self.config.nodes,
            Host::Clone => self.config.servers + self.config.nodes + 1,
        }
    }

    pub fn process(&self, host: Host) -> Option<Process> {
        let machine = self.machine(host);
        machine.running.then_some(Process { host, life: machine.life })
    }

    pub fn is_awake(&self, host: Host) -> bool {
        self.machine(host).running && !self.machine(host).frozen
    }

    /// What the host's own clock shows.
    pub fn clock(&self, host: Host) -> Time {
        self.machine(host).clock.read(self.timeline.now())
    }

    /// Begins a new life, with a new clock.
    pub fn boot(&mut self, host: Host) {
        let clock = Clock::draw(&mut self.dice, self.timeline.now(), self.config.drift_ppm);
        let epoch = self.coordinators.epoch();
        let machine = self.machine_mut(host);
        (machine.powered, machine.running, machine.clock) = (true, true, clock);
        (machine.epoch, machine.reports) = (epoch, ReportPace::default());
        machine.life += 1;
        self.ledger.started(host, clock);
        self.retransmit();
    }

    pub fn share_clock(&mut self, from: Host, to: Host) {
        self.machine_mut(to).clock = self.machine(from).clock;
    }

    /// Ends the process. Only a machine that keeps its power tells the far ends.
    pub fn halt(&mut self, host: Host, powered: bool) {
        let machine = self.machine_mut(host);
        (machine.running, machine.frozen) = (false, false);
        machine.powered &= powered;
        machine.waiting.clear();
        self.ledger.died(host);
        self.coordinators.unbar(host);
        for end in self.network.ends_of(host) {
            if powered {
                self.close(end);
            } else {
                self.network.abandon(end);
                self.lose_tail(end.far());
            }
        }
        self.retransmit();
    }

    pub fn freeze(&mut self, host: Host) {
        let (now, is_awake) = (self.timeline.now(), self.is_awake(host));
        let machine = self.machine_mut(host);
        if is_awake {
            (machine.frozen, machine.frozen_since) = (true, now);
        }
    }

    /// Ends a pause as if the clock had stood still in it. Says whether there was one.
    pub fn thaw_behind(&mut self, host: Host) -> bool {
        let now = self.timeline.now();
        let machine = self.machine_mut(host);
        let was_frozen = machine.frozen;
        if was_frozen {
            machine.clock.stood_still(now - machine.frozen_since);
        }
        self.thaw(host);
        was_frozen
    }

    pub fn thaw(&mut self, host: Host) {
        if !std::mem::take(&mut self.machine_mut(host).frozen) {
            return;
        }
        self.ledger.woke(host, self.machine(host).clock, self.timeline.now());
        for input in std::mem::take(&mut self.machine_mut(host).waiting) {
            let delay = self.dice.up_to(us(500));
            self.wake(host, delay, input);
        }
        self.retransmit();
    }

    /// Gives `input` to the process that runs on `host` now, if it lives that long.
    pub fn wake(&mut self, host: Host, delay: Duration, input: Input) {
        if let Some(process) = self.process(host) {
            self.timeline.after(delay, Event::Input(process, input));
        }
    }

    /// Passes `input` on if its process can take it now.
    pub fn admit(&mut self, process: Process, input: Input) -> Option<Input> {
        self.process(process.host).filter(|running| *running == process)?;
        let machine = self.machine_mut(process.host);
        if machine.frozen {
            machine.waiting.push(input);
            return None;
        }
        if let Input::Map(epoch, _) = input {
            machine.epoch = machine.epoch.max(epoch);
        }
        Some(input)
    }

    pub fn observe(&mut self, host: Host, event: CopyEvent) {
        self.trace(host, format_args!("{event:?}"));
        // No caller can read what a clone holds.
        if host == Host::Clone {
            return;
        }
        let verdict = self.ledger.observe(host, event, self.timeline.now(), &self.history);
        if self.verdict.is_ok() {
            self.verdict = verdict;
        }
    }

    pub fn trace(&self, host: Host, what: fmt::Arguments<'_>) {
        if self.config.trace {
            println!("{:11.6} {host:?} {what}", (self.timeline.now() - Time::ZERO).as_secs_f64());
        }
    }
}
