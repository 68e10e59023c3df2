//! A server's running process. Its lanes get their inputs at different times, and may pause.

use std::collections::BTreeMap;
use std::convert::Infallible;

use onecopy_map_rules::runs::{Reach, Run};
use onecopy_map_rules::witness::{Groups, Outbox};
use onecopy_protocol::timing::TICK;
use onecopy_server_rules::{Arena, RamPool, Server, lane_for};
use onecopy_wire::frame::{Caller, Greeting, Hello, PartnerHello};
use onecopy_wire::inspect::{Answer, Query, lanes};
use onecopy_wire::lanes::{LaneTable, Route};
use onecopy_wire::snapshot::Fold;
use onecopy_wire::{BLOCK_SIZE, LaneId};

use super::disk::SimDisk;
use super::gatherer::{Gathered, Gatherer};
use super::lane::{Lane, Shared, Surroundings};
use super::network::{End, Packet, decode};
use super::tunnels::Tunnels;
use crate::coverage::Path;
use crate::dice::us;
use crate::timeline::{Host, Input, LaneInput};
use crate::trace::Short;
use crate::world::World;

pub struct ServerProcess {
    run: Run,
    pub shared: Shared,
    ram_pool: RamPool,
    lanes: Vec<Lane>,
    tunnels: Tunnels,
    gatherer: Gatherer,
}

impl ServerProcess {
    pub fn start(
        world: &mut World,
        disk: &mut SimDisk,
        (host, run): (Host, Run),
        count: usize,
    ) -> Self {
        let (me, reach) = (run.member, run.reach);
        let table = LaneTable::deal(me.server, &world.coordinators.first_map(host).shards, count);
        world.trace(host, format_args!("runs as {:?} with {table:?}", Short(Some(me))));
        disk.open_for(table.clone());
        let allocate = |bytes| Ok::<Arena, Infallible>(Box::new(vec![0; bytes]));
        let Ok((mut ram_pool, arenas)) = RamPool::new(world.config.ram_blocks, count, allocate);
        let (ids, reports) = (table.lanes(), BTreeMap::new());
        let (outbox, groups) = (Outbox::default(), Groups::new(me.server, world.config.gathering));
        let mut shared =
            Shared { host, me, table, reach, reports, is_muted: false, outbox, groups };
        shared.learn_ways(world, &world.coordinators.first_map(host).clone().into());
        let at = &mut Surroundings { world, disk, shared: &mut shared };
        let mut lanes = Vec::from_iter(ids.zip(arenas).map(|(id, it)| Lane::start(at, id, it)));
        lanes.iter().for_each(|lane| lane.server.claim_ram(&mut ram_pool));
        for lane in &mut lanes {
            lane.drive(at, |server, io| server.take_first_ram(io, &mut ram_pool));
        }
        Self {
            run,
            shared,
            ram_pool,
            lanes,
            tunnels: Tunnels::default(),
            gatherer: Gatherer::default(),
        }
    }

    pub fn gather(&mut self, world: &mut World, input: Gathered) {
        let Shared { host, me, ref groups, .. } = self.shared;
        self.gatherer.on_input(world, (host, me.server), groups.count(), input);
    }

    pub fn run(&self) -> Run {
        Run { reach: self.shared.reach, ..self.run.clone() }
    }

    pub fn has_left(&self, world: &World) -> bool {
        self.lanes.iter().all(|lane| lane.server.has_left(world.clock(self.shared.host)))
    }

    /// Goes on running on `host`, where every connection that it had is reset.
    pub fn resume_on(&mut self, world: &mut World, disk: &mut SimDisk, host: Host) {
        (self.shared.host, self.tunnels) = (host, Tunnels::default());
        self.gatherer = Gatherer::default();
        let at = &mut Surroundings { world, disk, shared: &mut self.shared };
        for lane in &mut self.lanes {
            for (end, role) in lane.links.lose_all() {
                lane.on_closed(at, end, Some(role));
            }
        }
    }

    /// Gives every lane an input. The first gets it now, and each other one a little later.
    pub fn tell_all(&mut self, world: &mut World, disk: &mut SimDisk, input: &LaneInput) {
        for lane in self.shared.table.lanes().skip(1) {
            let delay = match input {
                LaneInput::Tick => TICK / 5 * lane.0.into() + world.dice.up_to(TICK / 10),
                _ => world.dice.around(world.config.lane_delay),
            };
            world.wake(self.shared.host, delay, Input::Lane(lane, input.clone()));
        }
        self.tell(world, disk, LaneId(0), input.clone());
    }

    pub fn tell(&mut self, world: &mut World, disk: &mut SimDisk, id: LaneId, input: LaneInput) {
        let lane = &mut self.lanes[usize::from(id.0)];
        if let Some(backlog) = &mut lane.backlog {
            return backlog.extend(Some(input).filter(|it| !matches!(it, LaneInput::Tick)));
        }
        let at = &mut Surroundings { world, disk, shared: &mut self.shared };
        match input {
            LaneInput::Tick => {
                lane.tick(at);
                lane.server.share_ram(&mut self.ram_pool);
            }
            LaneInput::Map(update) => lane.drive(at, |it, io| it.on_map(io, (*update).clone())),
            LaneInput::Durable(synced) => lane.drive(at, |it, io| it.on_durable(io, synced)),
            LaneInput::Loaded(tag) => {
                let read =
                    at.disk.finish_read(at.world.timeline.now(), &mut at.world.dice, (id, tag));
                at.world.trace(at.shared.host, format_args!("lane {id} loaded {read:?}"));
                lane.drive(at, |it, io| it.on_loaded(io, tag, read.loaded()));
            }
            LaneInput::Promise(promise) => {
                lane.drive(at, |it, io| it.on_promise(io, &promise));
            }
            LaneInput::Judgement(judgement) => {
                lane.drive(at, |it, io| it.on_judgement(io, &judgement))
            }
            LaneInput::Hello(end, caller) => {
                lane.on_hello(at, end, *caller);
                at.world.read_again([end]);
            }
            LaneInput::Deadline => lane.on_deadline(at),
            LaneInput::Leave => lane.drive(at, Server::leave),
            LaneInput::Evacuate => lane.drive(at, Server::evacuate),
        }
    }

    /// A lane notices before its next event, so even a paused one can show nothing of its RAM.
    pub fn jump_clock(&mut self, world: &mut World, disk: &mut SimDisk) {
        let at = &mut Surroundings { world, disk, shared: &mut self.shared };
        self.lanes.iter_mut().for_each(|lane| lane.drive(at, Server::on_clock_jump));
    }

    /// Stops the thread of the `turn`th lane, counted round.
    pub fn pause(&mut self, world: &mut World, turn: usize) {
        let index = turn % self.lanes.len();
        let lane = &mut self.lanes[index];
        lane.backlog.get_or_insert_default();
        let ends = world.network.ends_of(self.shared.host).into_iter();
        world.network.leave_unread(ends.filter(|&end| lane.has_end(end)));
    }

    pub fn resume_lanes(&mut self, world: &mut World) {
        self.shared.is_muted = false;
        for (id, lane) in self.shared.table.lanes().zip(&mut self.lanes) {
            let Some(backlog) = lane.backlog.take() else { continue };
            for input in backlog {
                let delay = world.dice.up_to(us(500));
                world.wake(self.shared.host, delay, Input::Lane(id, input));
            }
            let ends = world.network.ends_of(self.shared.host).into_iter();
            world.read_again(ends.filter(|&end| lane.has_end(end)));
        }
    }

    pub fn on_packet(&mut self, world: &mut World, disk: &mut SimDisk, end: End, packet: Packet) {
        match (self.lanes.iter_mut().find(|lane| lane.has_end(end)), packet) {
            (Some(lane), packet) => {
                let at = &mut Surroundings { world, disk, shared: &mut self.shared };
                lane.on_packet(at, end, packet);
            }
            (None, packet) if self.tunnels.has_end(end) => {
                self.tunnels.on_packet(world, end, packet)
            }
            (None, Packet::Frame(bytes)) => {
                self.on_hello(world, disk, end, decode(&bytes));
            }
            (None, Packet::Closed) => world.close(end),
        }
    }

    pub fn answer_held_hellos(&mut self, world: &mut World, disk: &mut SimDisk) {
        let at = &mut Surroundings { world, disk, shared: &mut self.shared };
        for lane in self.lanes.iter_mut().filter(|lane| lane.backlog.is_none()) {
            lane.answer_held_hellos(at);
        }
    }

    pub fn has_paused_lane(&self) -> bool {
        self.lanes.iter().any(|lane| lane.backlog.is_some())
    }

    pub fn light_callers(&self, now: onecopy_wire::Time) -> usize {
        self.lanes.iter().map(|lane| lane.server.light_callers(now).count()).sum()
    }

    /// The checks see even into a lane that is paused.
    pub fn ask(&mut self, world: &mut World, disk: &mut SimDisk, query: &Query) -> Answer {
        self.lanes[0].note_reach(&mut self.shared, Reach::Others);
        let only = match *query {
            Query::Digests(shard)
            | Query::Damaged { shard, .. }
            | Query::Changed { shard, .. }
            | Query::Fold(Fold { shard, .. }) => Some(self.shared.table.lane_of(shard)),
            _ => None,
        };
        let (ids, mut answers) = (self.shared.table.lanes(), BTreeMap::new());
        let at = &mut Surroundings { world, disk, shared: &mut self.shared };
        for (id, lane) in ids.zip(&mut self.lanes).filter(|it| only.is_none_or(|id| id == it.0)) {
            let part = lanes::part_of(query, id.0.into());
            let answer = at.io(id, &mut lane.links, |io| lane.server.on_query(io, &part));
            answers.insert(id.0.into(), answer);
        }
        lanes::merge(query, answers, self.lanes.len())
    }

    fn answer_probe(&self, world: &mut World, end: End, route: Route) {
        let lane = self.shared.table.admit(route).map(|it| &self.lanes[usize::from(it.0)]);
        match lane.is_some_and(|it| it.backlog.is_some()) {
            true => world.close(end),
            false => world.send(end, &Greeting::Echo(self.shared.me, vec![0; BLOCK_SIZE])),
        }
    }

    fn on_hello(&mut self, world: &mut World, disk: &mut SimDisk, end: End, hello: Hello) {
        let Hello { epoch, caller, .. } = hello;
        match caller {
            Caller::Relay(to) => return self.tunnels.open(world, self.shared.me, end, to),
            Caller::Probe(route) => return self.answer_probe(world, end, route),
            _ => {}
        }
        let is_foreign = epoch != Some(world.machine(self.shared.host).epoch);
        if world.coverage.note(Path::PeerOfOtherEpoch, is_foreign) {
            world.send(end, &Greeting::OtherEpoch);
            return world.close_after_sending(end);
        }
        let (Caller::Node { route, .. } | Caller::Server(PartnerHello { route, .. })) = caller
        else {
            unreachable!("tools ask the machine directly")
        };
        if let Some(lane) = lane_for(&self.shared.table, route) {
            world.network.leave_unread([end]);
            self.tell(world, disk, lane, LaneInput::Hello(end, caller.into()));
        } else {
            world.send(end, &Greeting::Lanes(self.shared.table.clone()));
            world.close_after_sending(end);
        }
    }
}
