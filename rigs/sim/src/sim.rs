//! The event loop.

use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::TICK;
use onecopy_wire::health::Finding;
use onecopy_wire::inspect::{Answer, Query, ServerStatus};
use onecopy_wire::map::{ClusterMap, MapUpdate};
use onecopy_wire::{BlockAddr, ShardId, Time, Version};

use crate::callers::Callers;
use crate::check::good_copies::Harmed;
use crate::check::{Promise, Verdict, ensure};
use crate::clones::Cloned;
use crate::config::Config;
use crate::faults::Fault;
use crate::model::node::NodeHost;
use crate::model::server::ServerHost;
use crate::shrinks::Sweep;
use crate::snapshots::Operators;
use crate::timeline::{Event, Host, Input};
use crate::world::World;

/// A whole cluster. Whatever runs it returns the first broken promise.
pub struct Sim {
    pub(crate) world: World,
    pub(crate) servers: Vec<ServerHost>,
    pub(crate) nodes: Vec<NodeHost>,
    pub(crate) cloned: Option<Cloned>,
    pub(crate) callers: Callers,
    pub(crate) harmed: Harmed,
    pub(crate) dropped: crate::check::dropped::Dropped,
    /// Shards that have lost their last current disk, until an operator accepts that.
    pub(crate) ruined: Vec<ShardId>,
    /// Servers that were stopped when their deleted files may have been a last disk in sync.
    pub(crate) stopped_without_files: Vec<usize>,
    /// The newest generations that have started, and that have detached.
    pub(crate) last_started: Option<u64>,
    pub(crate) last_detached: Option<u64>,
    pub(crate) sweep: Sweep,
    pub(crate) operators: Operators,
    pub(crate) steps: u64,
    pub(crate) faults: u64,
}

impl Sim {
    /// Starts every process of a new cluster.
    pub fn boot(config: Config) -> Verdict<Self> {
        let mut sim = Self {
            servers: (0..config.servers).map(ServerHost::new).collect(),
            nodes: (0..config.nodes).map(NodeHost::new).collect(),
            world: World::new(config),
            cloned: None,
            callers: Callers::default(),
            harmed: Harmed::default(),
            dropped: Default::default(),
            ruined: Vec::new(),
            stopped_without_files: Vec::new(),
            last_started: None,
            last_detached: None,
            sweep: Sweep::default(),
            operators: Operators::default(),
            steps: 0,
            faults: 0,
        };
        sim.world.boot(Host::Coordinators);
        sim.hosts().try_for_each(|host| sim.apply(Fault::Start(host)))?;
        Ok(sim)
    }

    /// Starts a new cluster and waits until it is healthy.
    pub fn healthy(config: Config) -> Verdict<Self> {
        let mut sim = Self::boot(config)?;
        sim.await_health().map(|()| sim)
    }

    /// True time.
    pub fn now(&self) -> Time {
        self.world.timeline.now()
    }

    /// The committed map.
    pub fn map(&self) -> &ClusterMap {
        self.world.coordinators.map()
    }

    /// The servers that the leader holds something against.
    pub fn findings(&self) -> Vec<Finding> {
        self.world.coordinators.judge.findings(self.now(), self.map())
    }

    /// The floor of a block's shard, by a majority of the coordinators.
    pub fn floor(&self, addr: BlockAddr) -> Version {
        self.world.witnesses.floor(self.map().locate(addr))
    }

    /// The position with which members were last proposed.
    pub fn claimed(&self) -> Version {
        self.world.coordinators.claimed
    }

    /// The servers and the nodes.
    pub fn hosts(&self) -> impl Iterator<Item = Host> + use<> {
        self.world.config.hosts()
    }

    /// Whether the host has a process, awake or not.
    pub fn is_running(&self, host: Host) -> bool {
        self.world.machine(host).running
    }

    /// How many messages a host has sent.
    pub fn messages_of(&self, host: Host) -> u64 {
        self.world.machine(host).sent
    }

    /// How often a server has looked a shard's state up on its disk.
    pub fn states_read(&self, server: usize) -> u64 {
        self.servers[server].disk.states_read.get()
    }

    /// Asks a server as a tool would. `None` if it is not running.
    pub fn ask(&mut self, server: usize, query: &Query) -> Option<Answer> {
        self.servers[server].ask(&mut self.world, query)
    }

    /// How many of a node's dials await their welcome.
    pub fn open_dials(&self, node: usize) -> usize {
        self.nodes[node].open_dials()
    }

    /// How many of a node's probes have yet to end.
    pub fn open_probes(&self, node: usize) -> usize {
        self.nodes[node].open_probes()
    }

    /// How many connections a server would serve before the others.
    pub fn light_callers(&self, server: usize) -> usize {
        self.servers[server].light_callers(self.world.clock(Host::Server(server)))
    }

    /// A running server's status.
    pub fn status(&mut self, server: usize) -> Option<ServerStatus> {
        match self.ask(server, &Query::Status)? {
            Answer::Status(status) => Some(*status),
            _ => None,
        }
    }

    /// Lets time pass.
    pub fn run_for(&mut self, span: Duration) -> Verdict {
        self.run_until(span, |_| false).map(drop)
    }

    /// Runs until `done`, which is asked before each step, or for `limit`. Tells whether it was.
    pub fn run_until(
        &mut self,
        limit: Duration,
        mut done: impl FnMut(&mut Self) -> bool,
    ) -> Verdict<bool> {
        let deadline = self.now() + limit;
        while !done(self) {
            let Some(event) = self.world.timeline.advance(deadline) else { return Ok(false) };
            self.steps += 1;
            self.step(event)?;
        }
        Ok(true)
    }

    fn step(&mut self, event: Event) -> Verdict {
        // Without that guard, partners may swap two entries for ever, at the speed of their link.
        let may_go_on = self.steps < 1 << 19 || Guard::MapNeverGoesBack.holds();
        ensure(may_go_on, Promise::Progress, || "the partners never agree".into())?;
        ensure(
            !self.world.timeline.is_flooded(self.nodes.len() * self.servers.len()),
            Promise::Progress,
            || "messages multiply".into(),
        )?;
        match event {
            Event::Input(process, input) => match self.world.admit(process, input) {
                Some(input) => self.on_input(process.host, input),
                None => Ok(()),
            },
            Event::Arrive(end) => {
                let Some((process, packet)) = self.world.receive(end) else { return Ok(()) };
                match process.host {
                    Host::Server(at) => self.servers[at].on_packet(&mut self.world, end, packet),
                    Host::Node(at) => self.nodes[at].on_packet(&mut self.world, end, packet),
                    Host::Clone => self.on_clone_packet(end, packet),
                    Host::Coordinators => unreachable!("nobody dials them"),
                }
                self.after_step(process.host)
            }
            Event::Propose(from, proposals) => {
                let update = self.world.decide(from, &proposals);
                self.publish(update)
            }
            Event::Notes(giver, bundle, parcels) => {
                self.world.take_notes(giver, bundle, parcels);
                self.world.copy_positions();
                Ok(())
            }
            Event::Keepalive => {
                self.world.probe_connections();
                Ok(())
            }
            Event::PushRound => {
                self.world.push_round();
                Ok(())
            }
            Event::ProbeAnswer(server) => {
                self.world.coordinators.judge.note_answer(self.world.timeline.now(), server);
                Ok(())
            }
            Event::Report(from, report) => {
                self.world.judge(from, &report);
                Ok(())
            }
            Event::Flushed(at, number) => {
                self.world.finish_flush(at, number);
                Ok(())
            }
            Event::Burst(load_number) => {
                self.on_burst(load_number);
                Ok(())
            }
            Event::Operator => self.on_operator(),
            Event::Inject(fault) => self.apply(fault),
        }
    }

    fn on_input(&mut self, host: Host, input: Input) -> Verdict {
        if matches!(input, Input::Tick) {
            let delay = TICK + self.world.dice.up_to(TICK / 10);
            self.world.wake(host, delay, Input::Tick);
            if !self.seek_admission(host, false)? {
                return Ok(());
            }
        }
        match (host, input) {
            (Host::Server(server), input) => {
                let changed = self.servers[server].on_input(&mut self.world, input);
                self.check_good_copies(server)?;
                changed.iter().try_for_each(|&addr| self.check_saved(addr))?;
                self.spoil_writes(server)?;
            }
            (Host::Clone, input) => self.on_clone_input(input),
            (Host::Node(node), Input::Call) => return self.call_at_random(node),
            (Host::Node(node), Input::Retry(addr)) => return self.retry(node, addr),
            (Host::Node(node), Input::Updater(id)) => return self.wake_updater(node, id),
            (Host::Node(node), Input::Alarm) => {
                self.nodes[node].drive_all(&mut self.world, |node, io| node.expire(io));
            }
            (Host::Node(node), Input::Map(_, update)) => {
                self.nodes[node].on_map(&mut self.world, &update);
            }
            (Host::Node(node), Input::Tick) => {
                self.nodes[node].tick(&mut self.world);
                self.world.ledger.note_resting(host, self.nodes[node].resting_leases(), self.now());
                return self.after_step(host).and_then(|()| self.tend_engine(node));
            }
            _ => unreachable!("only servers have disks"),
        }
        self.after_step(host)
    }

    /// Takes what a process put out in its last step, and checks it.
    pub(crate) fn after_step(&mut self, host: Host) -> Verdict {
        self.world.verdict.clone()?;
        match host {
            Host::Server(server) if self.servers[server].has_left(&self.world) => {
                let may_exit =
                    self.servers[server].is_leaving || self.resting_on(server).is_empty();
                ensure(may_exit, Promise::Saved, || format!("s{server} exits with a last copy"))?;
                return self.apply(Fault::Crash(host));
            }
            Host::Server(server) => {
                self.servers[server].answer_held_hellos(&mut self.world);
                self.servers[server].start_disk_work(&mut self.world)?;
                // A message can commit a write too, and a fault may take the other disk next.
                self.check_lost_commits(server)?;
            }
            Host::Node(node) if self.nodes[node].is_copy => {
                let is_twin = |it: &&NodeHost| it.id() == self.nodes[node].id();
                let is_alone = self.nodes.iter().filter(is_twin).count() == 1;
                ensure(!is_alone, Promise::Progress, || format!("{host:?} is no copy"))?;
                return self.apply(Fault::Crash(host));
            }
            Host::Node(node) => {
                for (id, outcome) in self.nodes[node].take_completed() {
                    self.judge(node, id, outcome)?;
                }
                self.set_alarm(node);
            }
            Host::Clone => return self.after_clone_step(),
            Host::Coordinators => return Ok(()),
        }
        self.check_engines()?;
        if self.world.dice.chance(self.world.config.inspections) {
            self.check_ledger(host)?;
        }
        Ok(())
    }

    /// Tells the watchers of a change to the map, which must not have put any write at risk.
    pub(crate) fn publish(&mut self, update: MapUpdate) -> Verdict {
        if update == MapUpdate::default() {
            return Ok(());
        }
        let shards: Vec<_> = update.shards.iter().map(|entry| entry.shard).collect();
        self.world.broadcast(update);
        self.note_servers_given_up();
        let moved = |addr: &BlockAddr| shards.contains(&self.map().locate(*addr).shard);
        self.world.history.blocks().filter(moved).try_for_each(|addr| self.check_saved(addr))
    }
}
