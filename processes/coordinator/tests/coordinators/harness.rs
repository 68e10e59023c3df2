//! Starts, kills and freezes coordinators, and watches the map as a server would.

use std::net::TcpStream;
use std::net::{Ipv4Addr, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs, io, thread};

use onecopy_auth::{Credential, Holder, Stream};
use onecopy_cluster::messages::{Caller, FromLink, MAX_REPLY, Purpose, Reply, ToLink, Welcome};
use onecopy_cluster::{
    Address, ClusterFile, Control, CoordinatorEntry, CoordinatorState, Interest, MapLink, Role,
};
use onecopy_launch::{Process, spawn_tied};
use onecopy_net::Connection;
use onecopy_net::handshake::plain_hello;
use onecopy_wire::map::{Change, ClusterMap, MapUpdate, Proposal, ShardEntry};
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{Incarnation, Member, ServerId, ShardId, Version, frame};
use parking_lot::{Condvar, Mutex};
use rustix::process::{
    Pid, Resource, Rlimit, Signal, WaitId, WaitIdOptions, kill_process, setrlimit, waitid,
};
use serde::de::DeserializeOwned;
use tempfile::TempDir;

/// Far more than anything takes, even on a loaded machine.
pub const EVENTUALLY: Duration = Duration::from_secs(60);

/// Not a test: the harness runs this binary again with this name, to have a process to signal.
#[test]
#[ignore = "the entry point of the coordinators that the other tests start"]
fn coordinator_process() {
    let Ok(id) = env::var("COORDINATOR_ID") else { return };
    let filter = env::var("ONECOPY_LOG").unwrap_or("error,openraft=off".into());
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(false)
        .with_writer(io::stderr)
        .init();
    if let Ok(limit) = env::var("OPEN_FILES").unwrap().parse() {
        setrlimit(Resource::Nofile, Rlimit { current: Some(limit), maximum: Some(limit) }).unwrap();
    }
    let file = ClusterFile::load(env::var("CLUSTER_FILE").unwrap()).unwrap();
    onecopy_os::flush::slow_down(Duration::from_micros(
        env::var("FLUSH_US").unwrap().parse().unwrap(),
    ));
    let run = || onecopy_coordinator::run(&file, id.parse().unwrap(), Path::new(&id)).unwrap();
    #[cfg(debug_assertions)]
    if env::var("TRUST_DISK").is_ok_and(|value| value == "true") {
        return onecopy_protocol::guard::Guard::CoordinatorRecovers.without(run);
    }
    run();
}

/// A coordinator's next message.
pub fn receive<T: DeserializeOwned>(connection: &Connection) -> T {
    loop {
        let body = connection.receive(MAX_REPLY, Instant::now() + EVENTUALLY).unwrap();
        if let Reply::Message(message) = connection.version().decode(&body).unwrap() {
            return message;
        }
    }
}

pub struct Cluster {
    pub file: ClusterFile,
    pub control: Control,
    /// Switches the recovery guard off in the coordinators started from now on.
    pub trust_disk: bool,
    /// Limits the descriptors of the coordinators started from now on.
    pub open_files: Option<u64>,
    /// The least time of a flush, in those too.
    pub flush: Duration,
    /// Before `dir`, so that they are killed before it is removed.
    children: Vec<Option<Process>>,
    dir: TempDir,
    _claim: UdpSocket,
}

/// A loopback address that no other test takes while the socket is open.
fn claim_host() -> (Ipv4Addr, UdpSocket) {
    let hosts = (1..255).flat_map(|b| (0..=255).map(move |c| Ipv4Addr::new(127, b, c, 1)));
    // From anywhere, so that what an ended test left in the kernel is seldom met.
    let mut hosts = hosts.skip(rand::random_range(0..60_000));
    hosts.find_map(|host| Some((host, UdpSocket::bind((host, 7400)).ok()?))).unwrap()
}

impl Cluster {
    /// Starts nothing yet. The servers exist only in the file.
    pub fn new(coordinators: usize, servers: u16) -> Self {
        // A loopback address of its own keeps other tests off the ports of killed coordinators.
        let (host, _claim) = claim_host();
        // Fixed ports, as a socket that probed for one could live on in another test's fork.
        let address = |port| format!("{host}:{port}").parse::<Address>().unwrap();
        let file =
            ClusterFile::new((7400..).take(coordinators).map(address), (1..=servers).map(address));
        let dir = TempDir::new().unwrap();
        let file = file.at(dir.path().join("cluster.toml"));
        file.save(dir.path().join("cluster.toml")).unwrap();
        file.create_credentials().unwrap();
        let control = Control::new(&file).with_timeout(EVENTUALLY);
        let children = (0..coordinators).map(|_| None).collect();
        Self {
            file,
            control,
            trust_disk: false,
            open_files: None,
            flush: Duration::ZERO,
            dir,
            children,
            _claim,
        }
    }

    pub fn running(coordinators: usize, servers: u16) -> Self {
        let mut cluster = Self::new(coordinators, servers);
        cluster.ids().for_each(|id| cluster.start(id));
        cluster.settle();
        cluster
    }

    pub fn ids(&self) -> std::ops::Range<u32> {
        0..self.children.len() as u32
    }

    pub fn start(&mut self, id: u32) {
        self.start_with(id, "cluster.toml");
    }

    /// Saves a cluster file with other coordinators, and gives the new ones credentials.
    pub fn draft(&mut self, name: &str, ids: &[u32]) -> Vec<CoordinatorEntry> {
        let (host, _) = self.file.coordinators[0].address.as_str().split_once(':').unwrap();
        let address = |id| format!("{host}:{}", 7400 + id).parse().unwrap();
        let entry = |&id| CoordinatorEntry { id, address: address(id), metrics: None };
        let coordinators = ids.iter().map(entry).collect();
        let file = ClusterFile { coordinators, ..self.file.clone() };
        file.save(self.dir.path().join(name)).unwrap();
        for id in self.ids().end..=*ids.iter().max().unwrap() {
            file.authority().unwrap().issue(Role::Coordinator(id).into(), None).unwrap();
            self.children.push(None);
        }
        file.coordinators
    }

    pub fn start_with(&mut self, id: u32, file_name: &str) {
        let mut command = Command::new(env::current_exe().unwrap());
        command
            .args(["--ignored", "--nocapture", "--exact", "harness::coordinator_process"])
            .env("COORDINATOR_ID", id.to_string())
            .env("CLUSTER_FILE", file_name)
            .env("TRUST_DISK", self.trust_disk.to_string())
            .env("OPEN_FILES", self.open_files.map(|limit| limit.to_string()).unwrap_or_default())
            .env("FLUSH_US", self.flush.as_micros().to_string())
            .current_dir(self.dir.path())
            .stdout(Stdio::null());
        let child = Process(spawn_tied(command).unwrap());
        assert!(self.children[id as usize].replace(child).is_none());
    }

    /// A connection to coordinator 0 that has been welcomed.
    pub fn connect(&self, credential: &Credential, purpose: Purpose) -> Connection {
        let to = (self.file.coordinators[0].address.resolve().unwrap(), Holder::Coordinator(0));
        let connection =
            Connection::dial(to, credential, EVENTUALLY, Instant::now() + EVENTUALLY).unwrap();
        connection.send(&plain_hello(credential, Caller { coordinator: 0, purpose })).unwrap();
        connection.agree_with(receive::<Welcome>(&connection).build).unwrap();
        connection
    }

    pub fn pid(&self, id: u32) -> Pid {
        Pid::from_child(&self.children[id as usize].as_ref().unwrap().0)
    }

    /// Returns once every thread has stopped. They run on until one of them takes the signal.
    pub fn freeze(&self, id: u32) {
        kill_process(self.pid(id), Signal::STOP).unwrap();
        let until = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        waitid(WaitId::Pid(self.pid(id)), until).unwrap();
    }

    pub fn thaw(&self, id: u32) {
        kill_process(self.pid(id), Signal::CONT).unwrap();
    }

    pub fn stop(&mut self, id: u32, signal: Signal) -> ExitStatus {
        kill_process(self.pid(id), signal).unwrap();
        self.children[id as usize].take().unwrap().0.wait().unwrap()
    }

    pub fn kill(&mut self, id: u32) {
        let status = self.stop(id, Signal::KILL);
        assert_eq!(status.code(), None, "coordinator {id} had exited by itself");
    }

    pub fn data(&self, id: u32) -> PathBuf {
        self.dir.path().join(id.to_string())
    }

    pub fn log(&self, id: u32) -> PathBuf {
        self.data(id).join("map.log")
    }

    pub fn wipe(&self, id: u32) {
        fs::remove_dir_all(self.data(id)).unwrap();
    }

    /// Waits until one leads and all the others follow. Returns the leader, then the rest.
    pub fn settle(&self) -> Vec<u32> {
        eventually("one leader, and followers", || {
            let all = self.control.coordinators();
            let having = |state| all.iter().filter(move |it| it.state == state).map(|it| it.id);
            let leader = having(CoordinatorState::Leader).take(1);
            let ids: Vec<_> = leader.chain(having(CoordinatorState::Follower)).collect();
            (ids.len() == all.len() && all.iter().any(|it| it.leader)).then_some(ids)
        })
    }

    pub fn volume_names(&self) -> Vec<String> {
        self.control.volumes().unwrap().by_id.into_values().map(|volume| volume.name).collect()
    }
}

pub fn eventually<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(started.elapsed() < EVENTUALLY, "gave up waiting for {what}");
        thread::sleep(Duration::from_millis(10));
    }
}

/// All that coordinator 0 says, as text, until it hangs up on this caller.
pub fn hear_out(
    cluster: &Cluster,
    credential: &Credential,
    purpose: Purpose,
    say: &[FromLink],
) -> String {
    let socket = TcpStream::connect(&cluster.file.coordinators[0].address).unwrap();
    let (mut bytes, deadline) = (Vec::new(), Instant::now() + EVENTUALLY);
    let stream = Stream::dial(socket, credential, Holder::Coordinator(0), deadline).unwrap();
    let hello = plain_hello(credential, Caller { coordinator: 0, purpose });
    frame::encode(&hello, &mut bytes);
    say.iter().for_each(|message| frame::encode(message, &mut bytes));
    stream.send(&std::mem::take(&mut bytes)).unwrap();
    while stream.receive(&mut bytes, deadline).is_ok() {}
    String::from_utf8_lossy(&bytes).into()
}

/// A node's link to coordinator 0, of a library that speaks no later version than this.
pub struct Wire {
    stream: Stream,
    version: ClusterVersion,
    unread: Vec<u8>,
}

impl Wire {
    /// Returns once it has the first map.
    pub fn watch(cluster: &Cluster, version: ClusterVersion) -> Self {
        let socket = TcpStream::connect(&cluster.file.coordinators[0].address).unwrap();
        let (own, deadline) =
            (cluster.file.client_credential().unwrap(), Instant::now() + EVENTUALLY);
        let stream = Stream::dial(socket, &own, Holder::Coordinator(0), deadline).unwrap();
        let mut hello = plain_hello(&own, Caller { coordinator: 0, purpose: Purpose::Link });
        hello.build.newest = version;
        stream.send(&frame::framed(&hello)).unwrap();
        let mut wire = Self { stream, version, unread: Vec::new() };
        let _welcome = wire.next_frame();
        wire.next_update();
        wire
    }

    /// With its length in bytes.
    pub fn next_update(&mut self) -> (MapUpdate, usize) {
        let (interest, began) = (Interest::Everything, Instant::now());
        loop {
            assert!(began.elapsed() < EVENTUALLY, "no update has come");
            let body = self.next_frame();
            match self.version.decode(&body).unwrap() {
                Reply::Message(ToLink::Leading(_)) => {
                    let watch =
                        FromLink::Watch { interest, seen: None, told: None, has_map: false };
                    self.stream.send(&frame::framed(&watch)).unwrap();
                }
                Reply::Message(ToLink::Update(_, it) | ToLink::Edit(_, it, _)) => {
                    return (it, body.len());
                }
                _ => {}
            }
        }
    }

    fn next_frame(&mut self) -> Vec<u8> {
        loop {
            if let Some(body) = frame::body(&self.unread, usize::MAX).unwrap().map(Vec::from) {
                self.unread.drain(..frame::PREFIX + body.len());
                return body;
            }
            self.stream.receive(&mut self.unread, Instant::now() + EVENTUALLY).unwrap();
        }
    }
}

/// A link with the credential of the server of interest, or else of the first.
pub fn start_link(
    file: &ClusterFile,
    interest: Interest,
    on_update: impl FnMut(MapUpdate) + Send + 'static,
) -> MapLink {
    MapLink::start(file, credential_of(file, server_of(interest)), interest, on_update)
}

fn server_of(interest: Interest) -> ServerId {
    if let Interest::Server(id) = interest { id } else { ServerId(0) }
}

fn credential_of(file: &ClusterFile, server: ServerId) -> Credential {
    file.credential_of(Role::Server(server)).unwrap()
}

/// A link, with a record of all that it has delivered.
pub struct Watcher {
    pub link: MapLink,
    first: ClusterMap,
    heard: Arc<(Mutex<Vec<MapUpdate>>, Condvar)>,
}

impl Watcher {
    pub fn new(file: &ClusterFile, interest: Interest) -> Self {
        Self::of(server_of(interest), file, interest)
    }

    /// One that may propose as `server`.
    pub fn of(server: ServerId, file: &ClusterFile, interest: Interest) -> Self {
        let heard = Arc::new((Mutex::new(Vec::new()), Condvar::new()));
        let record = Arc::clone(&heard);
        let link = MapLink::start(file, credential_of(file, server), interest, move |update| {
            record.0.lock().push(update);
            record.1.notify_all();
        });
        Self { first: link.first_map(EVENTUALLY).unwrap(), link, heard }
    }

    pub fn updates(&self) -> Vec<MapUpdate> {
        self.heard.0.lock().clone()
    }

    /// The newest of everything that it has heard.
    pub fn map(&self) -> ClusterMap {
        let mut map = self.first.clone();
        for update in self.updates() {
            for entry in update.shards {
                let known = &mut map.shards[entry.shard.0 as usize];
                if entry.revision > known.revision {
                    *known = entry;
                }
            }
            if let Some(volumes) = update.volumes.filter(|it| it.revision > map.volumes.revision) {
                map.volumes = volumes;
            }
        }
        map
    }

    pub fn first_entry(&self, shard: ShardId) -> ShardEntry {
        self.first.shards[shard.0 as usize]
    }

    pub fn propose(&self, proposals: &[Proposal]) {
        self.link.propose(self.link.mark().epoch, proposals);
    }

    /// Repeats a proposal until the shard's revision has moved, and returns its entry.
    pub fn swap(&self, proposal: Proposal) -> ShardEntry {
        let moved =
            |it: &&ShardEntry| it.shard == proposal.shard && it.revision > proposal.revision;
        let (started, mut repeat) = (Instant::now(), Instant::now());
        let mut heard = self.heard.0.lock();
        loop {
            if let Some(entry) = heard.iter().rev().take(4096).flat_map(|it| &it.shards).find(moved)
            {
                return *entry;
            }
            assert!(started.elapsed() < EVENTUALLY, "no answer to {proposal:?}");
            if repeat <= Instant::now() {
                self.propose(&[proposal]);
                repeat = Instant::now() + Duration::from_millis(100);
            }
            self.heard.1.wait_until(&mut heard, repeat);
        }
    }
}

/// Proposes that a run of the shard's first server lead it alone.
pub fn takeover(entry: &ShardEntry, incarnation: u64) -> Proposal {
    let primary = Member { server: entry.home[0], incarnation: Incarnation(incarnation) };
    let change = Change::Members { primary, mirror: None, position: Version::ZERO };
    Proposal { shard: entry.shard, revision: entry.revision, change }
}
