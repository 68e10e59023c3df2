//! Servers that answer a tool's questions over real sockets, from a state that a test makes up.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self};
use std::net::{Ipv4Addr, TcpListener};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use onecopy_auth::Stream;
use onecopy_cluster::messages::{self, Reply, Welcome};
use onecopy_cluster::{Address, ClusterFile, CoordinatorState, Role, VoterSet};
use onecopy_wire::frame::{self, Caller, Greeting, Hello};
use onecopy_wire::inspect::*;
use onecopy_wire::map::{ClusterMap, ShardEntry};
use onecopy_wire::version::{Build, ClusterVersion};
use onecopy_wire::*;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

pub const COMMITTED: Version = Version(7);
/// Small, so that small caches take several pages.
const PAGE_ROWS: usize = 50;

/// The server whose RAM, or the database node whose frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    Ram(ServerId),
    Node(NodeId),
}

#[derive(Default)]
pub struct World {
    pub map: ClusterMap,
    pub caches: BTreeMap<Place, BTreeMap<BlockAddr, FrameRow>>,
    pub directories: BTreeMap<ServerId, BTreeMap<BlockAddr, DirectoryRow>>,
    pub frozen: BTreeSet<Place>,
    /// Primaries give no version.
    pub is_fenced: bool,
    pub overcounting: Option<Place>,
    /// Of each copy of each shard.
    pub unconfirmed: u64,
    pub outdated_disk: Option<(ServerId, ShardId)>,
    /// That disk leaves its shard as soon as it is compared.
    pub drops_outdated_disk: bool,
    /// It gives no status once that disk has been compared.
    pub gives_one_status: Option<ServerId>,
    has_compared: bool,
    /// So many of server 0's next statuses are from before it was given its shards.
    pub early_statuses: usize,
    /// So many are from an earlier term, in which it only mirrored.
    pub mirrors_statuses: usize,
    /// In so many, its first shard has both copies and does not serve.
    pub stopped_statuses: usize,
    /// The blocks that each server cannot read, and whether they are lost.
    pub damaged: BTreeMap<(ServerId, BlockAddr), bool>,
    /// Blocks that move to their other place, under a new token, after every question.
    pub restless: Vec<BlockAddr>,
    /// How many connections the servers have accepted.
    pub dials: usize,
    nodes: u64,
    tokens: u64,
}

pub struct Fake {
    _dir: tempfile::TempDir,
    pub file: ClusterFile,
    pub world: Arc<Mutex<World>>,
}

pub fn block(number: u64) -> BlockAddr {
    BlockAddr::new(VolumeId(1), number)
}

fn member(server: ServerId) -> Member {
    Member { server, incarnation: Incarnation(1) }
}

impl Fake {
    /// A sound cluster, in which even blocks are in storage RAM and odd ones in database nodes.
    pub fn start(servers: usize, nodes: u64, blocks: u64) -> Self {
        Self::start_under(None, servers, nodes, blocks)
    }

    /// An empty one, with a coordinator that gives the map.
    pub fn with_coordinator(servers: usize) -> Self {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let fake = Self::start_under(Some(listener.local_addr().unwrap().into()), servers, 1, 0);
        let credential = fake.file.credential_of(Role::Coordinator(0)).unwrap();
        let world = fake.world.clone();
        thread::spawn(move || {
            for socket in listener.incoming().flatten() {
                let (stream, world) = (Stream::accept(socket, &credential).unwrap(), world.clone());
                thread::spawn(move || give_maps(&stream, &world));
            }
        });
        fake
    }

    fn start_under(coordinator: Option<Address>, servers: usize, nodes: u64, blocks: u64) -> Self {
        let most = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();
        let listen = |_| TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let listeners = Vec::from_iter((0..servers).map(listen));
        let addresses = listeners.iter().map(|it| Address::from(it.local_addr().unwrap()));
        let dir = tempfile::tempdir().unwrap();
        let file = ClusterFile::new(coordinator, addresses).at(dir.path().join("cluster.toml"));
        file.create_credentials().unwrap();
        let mut world = World { map: file.initial_map().unwrap(), nodes, ..World::default() };
        for entry in &mut world.map.shards {
            let [primary, mirror] = entry.home.map(|server| Some(member(server)));
            *entry = ShardEntry { revision: 1, term: Term(1), primary, mirror, ..*entry };
        }
        (0..blocks).for_each(|number| world.put(block(number), number % 2 == 0));
        let world = Arc::new(Mutex::new(world));
        for (server, listener) in (0..).map(ServerId).zip(listeners) {
            let (world, credential) = (world.clone(), file.credential_of(Role::Server(server)));
            thread::spawn(move || {
                for socket in listener.incoming().flatten() {
                    let stream = Stream::accept(socket, credential.as_ref().unwrap()).unwrap();
                    let world = world.clone();
                    world.lock().unwrap().dials += 1;
                    thread::spawn(move || serve(stream, server, &world));
                }
            });
        }
        Self { file, world, _dir: dir }
    }

    pub fn change<T>(&self, change: impl FnOnce(&mut World) -> T) -> T {
        change(&mut self.world.lock().unwrap())
    }
}

fn serve(stream: Stream, server: ServerId, world: &Mutex<World>) -> io::Result<()> {
    let (mut reply, mut probe) = (Vec::new(), Vec::new());
    let hello: Hello = frame::decode(&next_frame(&stream, &mut probe)?).unwrap();
    let Caller::Probe(_) = hello.caller else { return Ok(()) };
    let ballast = next_frame(&stream, &mut probe)?;
    if world.lock().unwrap().frozen.contains(&Place::Ram(server)) {
        return read_frame(&stream).map(drop);
    }
    frame::encode(&Greeting::Echo(member(server), ballast), &mut reply);
    next_frame(&stream, &mut probe)?;
    frame::encode(&Greeting::Welcome(member(server), Build::THIS), &mut reply);
    loop {
        stream.send(&std::mem::take(&mut reply))?;
        let query = frame::decode(&read_frame(&stream)?).unwrap();
        let mut world = world.lock().unwrap();
        ClusterVersion::NEWEST.encode(&world.answer(server, query), &mut reply);
        for addr in world.restless.clone() {
            let from = world.place_of(addr);
            world.caches.get_mut(&from).unwrap().remove(&addr);
            world.put(addr, matches!(from, Place::Node(_)));
        }
    }
}

fn give_maps(stream: &Stream, world: &Mutex<World>) -> io::Result<()> {
    let voter_set = VoterSet { generation: 0, members: Vec::new() };
    let mut reply = Vec::new();
    let welcome = Welcome { build: Build::THIS, voter_set, epoch: Default::default(), leads: true };
    frame::encode(&Reply::Message(welcome), &mut reply);
    read_frame(stream)?;
    loop {
        stream.send(&std::mem::take(&mut reply))?;
        let answer = match ClusterVersion::NEWEST.decode(&read_frame(stream)?).unwrap() {
            messages::Call::Status => messages::Answer::Status {
                pid: 1,
                state: CoordinatorState::Leader,
                problem: None,
                refusers: Vec::new(),
                awaited: Default::default(),
                expiring: Default::default(),
                findings: Vec::new(),
                outlook: Default::default(),
                lags: Default::default(),
            },
            _ => messages::Answer::Map(world.lock().unwrap().map.clone()),
        };
        ClusterVersion::NEWEST.encode(&Reply::Message(answer), &mut reply);
    }
}

/// A tool sends one frame at a time.
fn read_frame(stream: &Stream) -> io::Result<Vec<u8>> {
    next_frame(stream, &mut Vec::new())
}

fn next_frame(stream: &Stream, bytes: &mut Vec<u8>) -> io::Result<Vec<u8>> {
    while frame::body(bytes, frame::MAX_FRAME).unwrap().is_none() {
        stream.receive(bytes, Instant::now() + Duration::from_secs(60))?;
    }
    let body = frame::body(bytes, frame::MAX_FRAME).unwrap().unwrap().to_vec();
    bytes.drain(..frame::PREFIX + body.len());
    Ok(body)
}

impl World {
    pub fn primary(&self, addr: BlockAddr) -> ServerId {
        self.map.locate(addr).home[0]
    }

    /// Where the directory has the block.
    pub fn place_of(&self, addr: BlockAddr) -> Place {
        let primary = self.primary(addr);
        self.directories[&primary][&addr].holder.map_or(Place::Ram(primary), Place::Node)
    }

    /// The copy that the directory lists.
    pub fn frame(&mut self, addr: BlockAddr) -> &mut FrameRow {
        let place = self.place_of(addr);
        self.caches.get_mut(&place).unwrap().get_mut(&addr).unwrap()
    }

    /// Makes and lists a copy, and leaves any earlier one where it is.
    pub fn put(&mut self, addr: BlockAddr, in_ram: bool) {
        self.tokens += 1;
        let (primary, token) = (self.primary(addr), Token(self.tokens));
        let holder = (!in_ram).then_some(NodeId(addr.block() / 2 % self.nodes));
        let directory = self.directories.entry(primary).or_default();
        directory.insert(addr, DirectoryRow { addr, token, holder });
        let row = FrameRow { addr, token, version: COMMITTED, readable: true, intact: true };
        let place = self.place_of(addr);
        self.caches.entry(place).or_default().insert(addr, row);
    }

    fn answer(&mut self, server: ServerId, query: Query) -> Answer {
        match query {
            Query::Status if self.has_compared && self.gives_one_status == Some(server) => {
                Answer::Unavailable("a lane is silent".into())
            }
            Query::Status if server == ServerId(0) && self.early_statuses > 0 => {
                self.early_statuses -= 1;
                Answer::Status(Box::new(ServerStatus { shards: Vec::new(), ..self.status(server) }))
            }
            Query::Status if server == ServerId(0) && self.mirrors_statuses > 0 => {
                self.mirrors_statuses -= 1;
                let mut status = self.status(server);
                for shard in status.shards.iter_mut().filter(|it| it.duty == Duty::Serving) {
                    let entry = &mut shard.entry;
                    (entry.primary, entry.mirror) = (Some(member(entry.home[1])), entry.primary);
                    (entry.term.0, entry.revision) = (entry.term.0 - 1, entry.revision - 1);
                    shard.duty = Duty::Mirroring;
                }
                Answer::Status(Box::new(status))
            }
            Query::Status if server == ServerId(0) && self.stopped_statuses > 0 => {
                self.stopped_statuses -= 1;
                let mut status = self.status(server);
                let led = status.shards.iter_mut().find(|it| it.duty == Duty::Serving);
                led.unwrap().duty = Duty::Starting;
                Answer::Status(Box::new(status))
            }
            Query::Status => Answer::Status(Box::new(self.status(server))),
            Query::Ram(scope) => self.frames(Place::Ram(server), scope),
            Query::Frames(node, scope) => self.frames(Place::Node(node), scope),
            Query::Directory(scope) => {
                let (rows, next) = page(self.directories.get(&server), scope);
                Answer::Directory { rows, next }
            }
            Query::Versions(blocks) => {
                Answer::Versions(vec![(!self.is_fenced).then_some(COMMITTED); blocks.len()])
            }
            Query::Digests(shard) => {
                let is_outdated = self.outdated_disk == Some((server, shard));
                self.has_compared |= is_outdated;
                if is_outdated && self.drops_outdated_disk {
                    let entry = &mut self.map.shards[shard.0 as usize];
                    (entry.mirror, entry.revision) = (None, entry.revision + 1);
                }
                Answer::Digests(vec![1, u64::from(is_outdated)])
            }
            Query::Damaged { shard, after } => {
                let rest = self.damaged_by(server, shard).filter(|it| Some(it.addr) > after);
                Answer::Damaged(rest.take(PAGE).collect())
            }
            Query::LastHeard { .. } => Answer::LastHeard(None),
            Query::Checksums(..) => Answer::Checksums(Default::default()),
            Query::Revoke(..) => Answer::Revoked,
            Query::Tunnel(_) => unreachable!("only a node asks for one"),
            Query::ClearSuspect => Answer::Cleared { was_suspect: false },
            Query::PastEnd { .. } | Query::Stored { .. } | Query::Changed { .. } => {
                unreachable!("a scan lists no volume")
            }
            Query::Kept(..)
            | Query::Cut(..)
            | Query::Fold(_)
            | Query::Aside(_)
            | Query::Waits(_)
            | Query::Replaced(..) => {
                unreachable!("a scan reads no block")
            }
        }
    }

    fn damaged_by(&self, server: ServerId, shard: ShardId) -> impl Iterator<Item = DamagedBlock> {
        let is_its = move |&(by, addr): &_| by == server && self.map.locate(addr).shard == shard;
        let damaged = self.damaged.iter().filter(move |(key, _)| is_its(key));
        damaged.map(|(&(_, addr), &is_lost)| DamagedBlock { addr, version: COMMITTED, is_lost })
    }

    fn frames(&self, place: Place, scope: Scope) -> Answer {
        if self.frozen.contains(&place) {
            return Answer::Unavailable("the node is silent".into());
        }
        let (rows, next) = page(self.caches.get(&place), scope);
        let held = self.caches.get(&place).map_or(0, BTreeMap::len) as u64;
        let counted = held + u64::from(self.overcounting == Some(place));
        Answer::Frames(FramePage { rows, next, counted })
    }

    fn status(&self, server: ServerId) -> ServerStatus {
        let stored = self.map.shards.iter().filter(|entry| entry.involves(server));
        let shard = |&entry: &ShardEntry| {
            let duty = match Some(member(server)) {
                _ if entry.newcomer == Some(server) => Duty::Waiting,
                me if me == entry.primary => Duty::Serving,
                _ => Duty::Mirroring,
            };
            ShardStatus {
                entry,
                duty,
                position: Some(COMMITTED),
                is_blank: false,
                resync: None,
                damage: Damage {
                    damaged: self.damaged_by(server, entry.shard).count() as u64,
                    lost: self.damaged_by(server, entry.shard).filter(|it| it.is_lost).count()
                        as u64,
                    unconfirmed: self.unconfirmed,
                },
            }
        };
        let node = |id| NodeStatus {
            node: NodeId(id),
            label: "db\x1b[2J".into(),
            connected: true,
            has_asked: true,
            relay: None,
        };
        ServerStatus {
            builds: Default::default(),
            space: Default::default(),
            volumes: Default::default(),
            member: member(server),
            shard_count: self.map.shards.len() as u32,
            pid: 1,
            volumes_revision: 0,
            refused_copy: None,
            files_gone: None,
            revoked: Default::default(),
            set_aside: Default::default(),
            refused_map: None,
            cpu_micros: 0,
            work_micros: 0,
            device: "none".into(),
            disk_full: false,
            disk_hung: false,
            fails_reads: false,
            misses_coordinators: false,
            has_long_queue: false,
            has_timeouts: Default::default(),
            parents_without_cut: Default::default(),
            unreached_partners: Vec::new(),
            is_suspect: false,
            is_rereading: false,
            background: Default::default(),
            ram_capacity: 1 << 20,
            ram_used: 0,
            ram_blocks: 0,
            counters: Counters::default(),
            activity: Default::default(),
            lanes: vec![Default::default()],
            shards: stored.map(shard).collect(),
            nodes: (0..self.nodes).map(node).collect(),
        }
    }
}

fn page<Row: Copy>(
    all: Option<&BTreeMap<BlockAddr, Row>>,
    scope: Scope,
) -> (Vec<Row>, Option<u64>) {
    let Some(all) = all else { return Default::default() };
    match scope {
        Scope::Blocks(addrs) => {
            (addrs.iter().filter_map(|it| all.get(it).copied()).collect(), None)
        }
        Scope::Page(cursor) => {
            let mut rest = all.range(BlockAddr(cursor)..);
            let rows = rest.by_ref().take(PAGE_ROWS).map(|(_, &row)| row).collect();
            (rows, rest.next().map(|(addr, _)| addr.0))
        }
    }
}
