//! The process around a production [`Server`]: its event loop, and the timing of its disk.

use std::collections::BTreeMap;
use std::time::Duration;

use onecopy_protocol::runs::{Reach, Run};
use onecopy_server_rules::disk::Loaded;
use onecopy_server_rules::{Ruling, Server, ServerIo};
use onecopy_wire::frame::{Caller, Greeting, Hello};
use onecopy_wire::inspect::{Answer, Query};
use onecopy_wire::lanes::ServerLane;
use onecopy_wire::{BLOCK_SIZE, BlockAddr, Content, Incarnation, Member, ServerId};

use super::disk::SimDisk;
use super::image::{Harm, Image};
use super::links::{Links, Role, ServerWires};
use super::network::{End, Packet, decode};
use crate::check::Verdict;
use crate::timeline::{Host, Input};
use crate::trace::Short;
use crate::world::World;

const CRAWL: Duration = Duration::from_millis(900);

pub struct ServerHost {
    id: ServerId,
    host: Host,
    /// What its own cluster file calls it.
    address: String,
    running: Option<(Run, Server)>,
    links: Links,
    held_hellos: BTreeMap<End, Caller>,
    pub disk: SimDisk,
    /// The runs that have used this very disk.
    pub disk_users: Vec<Incarnation>,
    /// An older state of the disk, to put back later.
    pub backup: Image,
    pub is_leaving: bool,
    /// Its disk ends with its process.
    pub is_fileless: bool,
    pub reads_stall: bool,
    pub syncs_stall: bool,
    /// It syncs one record at a time, slowly.
    pub crawls: bool,
    /// What the disk would have finished, but for a stall.
    stalled: Vec<Input>,
    syncing: bool,
}

impl ServerHost {
    pub fn new(index: usize) -> Self {
        Self {
            id: ServerId(index as u32),
            host: Host::Server(index),
            address: index.to_string(),
            running: None,
            links: Links::default(),
            held_hellos: BTreeMap::new(),
            disk: SimDisk::default(),
            disk_users: Vec::new(),
            backup: Image::default(),
            is_leaving: false,
            is_fileless: false,
            reads_stall: false,
            syncs_stall: false,
            crawls: false,
            stalled: Vec::new(),
            syncing: false,
        }
    }

    pub fn member(&self) -> Option<Member> {
        self.running.as_ref().map(|(run, _)| run.member)
    }

    pub fn id(&self) -> ServerId {
        self.id
    }

    pub fn run(&self) -> &Run {
        &self.running.as_ref().expect("it runs").0
    }

    /// The same server on the spare machine, with what is durable on this one's disk.
    pub fn clone_disk(&self, has_same_address: bool) -> Self {
        let address = if has_same_address { self.address.clone() } else { "elsewhere".into() };
        let disk = SimDisk::holding(self.disk.durable.clone());
        Self { host: Host::Clone, address, disk, ..Self::new(self.id.0 as usize) }
    }

    /// Goes on running on `host`, where every connection that it had is reset.
    pub fn resume_on(&mut self, world: &mut World, host: Host) {
        (self.host, self.syncing) = (host, false);
        for (end, role) in self.links.lose_all() {
            self.on_closed(world, end, Some(role));
        }
    }

    pub fn start(&mut self, world: &mut World) {
        let me = Member { server: self.id, incarnation: Incarnation(world.dice.any()) };
        let (map, settings) = (world.coordinators.map().clone(), world.config.server);
        let arena = Box::new(vec![0; world.config.ram_blocks * BLOCK_SIZE]);
        let (host, now) = (self.host, world.clock(self.host));
        world.trace(host, format_args!("runs as {:?}", Short(Some(me))));
        let net = &mut ServerWires { host, world, links: &mut self.links };
        let io = &mut ServerIo { now, net, disk: &mut self.disk };
        let server = Server::new(io, me, Default::default(), &map, settings, arena);
        self.disk_users.push(me.incarnation);
        let since = Some(world.timeline.now().0);
        self.running = Some((Run { since, ..Run::starting(me, self.address.clone()) }, server));
    }

    pub fn leave(&mut self, world: &mut World) {
        self.is_leaving = self.drive(world, Server::leave).is_some();
    }

    pub fn lose_files(&mut self, world: &mut World) {
        self.is_fileless = self.drive(world, Server::evacuate).is_some();
    }

    pub fn jump_clock(&mut self, world: &mut World) {
        self.drive(world, Server::on_clock_jump);
    }

    pub fn has_left(&self, world: &World) -> bool {
        self.running.as_ref().is_some_and(|(_, it)| it.has_left(world.clock(self.host)))
    }

    /// Loses the process, and any tail of what it had not synced.
    pub fn stop(&mut self, world: &mut World) {
        (self.running, self.links, self.syncing) = (None, Links::default(), false);
        self.is_leaving = false;
        self.stalled.clear();
        self.held_hellos.clear();
        self.disk.crash(world.dice.below(self.disk.unsynced() + 1));
    }

    pub fn replace_disk(&mut self, image: Image) {
        self.disk = SimDisk::holding(image);
        self.disk_users.clear();
    }

    /// Ends the stalls. What they held back finishes in the order in which it began.
    pub fn resume_disk(&mut self, world: &mut World) {
        (self.reads_stall, self.syncs_stall, self.crawls) = (false, false, false);
        for input in self.stalled.drain(..) {
            world.wake(self.host, Duration::ZERO, input);
        }
    }

    pub fn ask(&mut self, world: &mut World, query: &Query) -> Option<Answer> {
        self.note_reach(Reach::Others);
        self.drive(world, |server, io| server.inspect(io, query))
    }

    /// Returns the blocks that changed on the medium.
    pub fn on_input(&mut self, world: &mut World, input: Input) -> Vec<BlockAddr> {
        match input {
            Input::Synced(_) if self.syncs_stall => self.stalled.push(input),
            Input::Loaded(_) if self.reads_stall => self.stalled.push(input),
            Input::Synced(ticket) => {
                world.trace(self.host, format_args!("synced {ticket:?}"));
                let changed = self.disk.sync(ticket);
                self.syncing = false;
                self.drive(world, |server, io| server.on_durable(io, ticket));
                return changed;
            }
            Input::Loaded(tag) => self.finish_read(world, tag),
            Input::Map(update) => {
                self.drive(world, |server, io| server.on_map(io, (*update).clone()));
            }
            Input::Tick => {
                self.drive(world, |server, io| server.tick(io));
                if let Some(me) = self.member() {
                    self.links.redial(world, self.host, me);
                }
            }
            Input::Call => unreachable!("only nodes have callers"),
        }
        Vec::new()
    }

    pub fn on_packet(&mut self, world: &mut World, end: End, packet: Packet) {
        let (host, from) = (self.host, world.network.host_of(end.far()));
        let role = self.links.role(end);
        let Packet::Frame(bytes) = packet else {
            world.trace(host, format_args!("<- {from:?} closed"));
            self.links.close(world, end);
            self.held_hellos.remove(&end);
            return self.on_closed(world, end, role);
        };
        match role {
            None => self.greet(world, end, decode::<Hello>(&bytes).caller),
            Some(Role::Dialling(_)) => match decode(&bytes) {
                Greeting::Welcome(peer) => self.link_up(world, end, peer),
                Greeting::Refused(_) | Greeting::Copy | Greeting::Lanes(_) => {
                    self.links.close(world, end)
                }
            },
            Some(Role::Node) => {
                let message = decode(&bytes);
                world.trace(host, format_args!("<- {from:?} {message:?}"));
                self.drive(world, |server, io| server.on_node_message(io, end.into(), message));
            }
            Some(Role::Peer(peer)) => {
                let message = decode(&bytes);
                world.trace(host, format_args!("<- {from:?} {:?}", Short(&message)));
                self.drive(world, |server, io| server.on_peer_message(io, peer, message));
            }
        }
    }

    /// Starts the disk work that the last step asked for, and tells whether it misused the disk.
    pub fn start_disk_work(&mut self, world: &mut World) -> Verdict {
        for tag in self.disk.new_reads.drain(..) {
            let delay = world.dice.around(world.config.read_delay);
            world.wake(self.host, delay, Input::Loaded(tag));
        }
        if !self.syncing && self.disk.unsynced() > 0 {
            self.syncing = true;
            let records = 1 + world.dice.most_of(self.disk.unsynced() - 1);
            let delay = world.dice.around(world.config.sync_delay);
            let (records, delay) = if self.crawls { (1, CRAWL) } else { (records, delay) };
            world.wake(self.host, delay, Input::Synced(self.disk.ticket_after(records)));
        }
        self.disk.verdict.take().unwrap_or(Ok(()))
    }

    fn note_reach(&mut self, reach: Reach) {
        if let Some((run, server)) = &mut self.running {
            run.reach = run.reach.max(reach);
            server.note_dialled();
        }
    }

    fn on_closed(&mut self, world: &mut World, end: End, role: Option<Role>) {
        self.drive(world, |server, io| match role {
            Some(Role::Node) => server.on_node_down(io, end.into()),
            Some(Role::Peer(peer)) => server.on_peer_down(io, peer),
            Some(Role::Dialling(_)) | None => {}
        });
    }

    pub fn answer_held_hellos(&mut self, world: &mut World) {
        while let Some((conn, ruling)) = self.running.as_mut().and_then(|it| it.1.next_ruling()) {
            match (self.held_hellos.remove(&conn.into()), ruling) {
                (None, _) => {}
                (Some(caller), Ruling::Reconsider) => self.greet(world, conn.into(), caller),
                (Some(caller), Ruling::Late) => self.admit(world, conn.into(), caller),
                (Some(_), Ruling::Copy) => {
                    world.send(conn.into(), &Greeting::Copy);
                    self.links.close(world, conn.into());
                }
            }
        }
    }

    fn greet(&mut self, world: &mut World, end: End, caller: Caller) {
        if let Caller::Node { node, dial, .. } = caller
            && self.drive(world, |it, io| it.holds_hello(io, end.into(), node, dial)) == Some(true)
        {
            self.held_hellos.insert(end, caller);
        } else {
            self.admit(world, end, caller);
        }
    }

    fn admit(&mut self, world: &mut World, end: End, caller: Caller) {
        let (_, server) = self.running.as_ref().expect("it runs");
        if let Caller::Server(peer) = &caller
            && !(self.links.expects(peer.origin()) && server.may_link(peer.member, peer.lane))
        {
            return self.links.close(world, end);
        }
        let is_node = matches!(caller, Caller::Node { .. });
        self.note_reach(if is_node { Reach::Nodes } else { Reach::Others });
        world.send(end, &Greeting::Welcome(self.member().expect("it runs")));
        match caller {
            Caller::Server(peer) => self.link_up(world, end, peer.member),
            Caller::Node { node, dial, label, .. } => {
                self.links.assign(world, end, Role::Node);
                let up =
                    self.drive(world, |it, io| it.on_node_up(io, end.into(), node, dial, &label));
                if up == Some(false) {
                    self.links.close(world, end);
                }
            }
            Caller::Admin => unreachable!("tools ask the machine directly"),
        }
    }

    fn link_up(&mut self, world: &mut World, end: End, peer: Member) {
        world.trace(self.host, format_args!("linked to {:?}", Short(Some(peer))));
        self.links.assign(world, end, Role::Peer(ServerLane::first_of(peer.server)));
        self.drive(world, |server, io| server.on_peer_up(io, peer, Default::default()));
    }

    fn finish_read(&mut self, world: &mut World, tag: u64) {
        let (addr, cell) = self.disk.finish_read(tag);
        let has_slot = cell.stamp.is_some() && !cell.is_barred();
        let fails = has_slot && world.dice.chance(self.disk.unreliability.fails_reads);
        self.disk.failed_reads.extend(fails.then_some((addr, cell.version)));
        let bytes = cell.checked_bytes();
        let loaded = match &bytes {
            _ if fails || has_slot && cell.harm == Some(Harm::BadSector) => Loaded::Unreadable,
            Some(bytes) => Loaded::Data(Content::of(bytes)),
            None if cell.is_discarded() => Loaded::Zeros,
            None => Loaded::Damaged,
        };
        world.trace(self.id.into(), format_args!("loaded {addr:?} {cell:?}: {loaded:?}"));
        self.drive(world, |server, io| server.on_loaded(io, tag, loaded));
    }

    fn drive<T>(
        &mut self,
        world: &mut World,
        event: impl FnOnce(&mut Server, &mut ServerIo<'_>) -> T,
    ) -> Option<T> {
        let (_, server) = self.running.as_mut()?;
        let (host, now) = (self.host, world.clock(self.host));
        let net = &mut ServerWires { host, world, links: &mut self.links };
        Some(event(server, &mut ServerIo { now, net, disk: &mut self.disk }))
    }
}
