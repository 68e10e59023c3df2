//! A cluster of real processes, each with its own cluster file that leads through the switch.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output};
use std::sync::Arc;
use std::time::Duration;
use std::{env, thread};

use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit};
use serde_json::Value;
use tempfile::TempDir;

use crate::callers::{Caller, VOLUME};
use crate::nbd::Nbd;
use crate::switch::Switch;
use Process::{Coordinator, Doomed, Far, Gateway, Heir, Library, Server};

pub const SERVERS: usize = 4;
pub const GATEWAYS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Process {
    Server(usize),
    Coordinator(usize),
    Gateway(usize),
    /// A node inside this test.
    Library,
    /// Another, behind a slow network.
    Far,
    /// Writers that are killed, hang up or give up. Their own calls may fail.
    Doomed,
    /// Those that take over from them.
    Heir,
}

#[derive(Clone)]
pub struct Cli {
    pub file: Arc<Path>,
}

impl Cli {
    pub fn command(&self, line: &str) -> Command {
        let binary = env::var("PROMISES_BINARY").unwrap_or(env!("CARGO_BIN_EXE_onecopy").into());
        self.command_of(&binary, line)
    }

    fn command_of(&self, binary: &str, line: &str) -> Command {
        let mut command = Command::new(binary);
        command.args(line.split(' ')).env("ONECOPY_CLUSTER", &*self.file);
        command
    }

    pub fn run(&self, line: &str) -> Result<Vec<u8>, String> {
        let Output { status, stdout, stderr } = self.command(line).output().unwrap();
        let said = || String::from_utf8_lossy(&[&stderr[..], &stdout].concat()).into_owned();
        status.success().then(|| stdout.clone()).ok_or_else(|| format!("{line}: {}", said()))
    }

    pub fn ok(&self, line: &str) {
        self.run(line).unwrap();
    }

    /// What the command printed, even if it failed, or else null.
    pub fn json(&self, line: &str) -> Value {
        let output = self.command(line).arg("--json").output().unwrap();
        serde_json::from_slice(&output.stdout).unwrap_or_default()
    }

    pub fn settle(&self) -> Result<(), String> {
        self.settle_with(|| true)
    }

    fn settle_with(&self, is_tended: impl Fn() -> bool) -> Result<(), String> {
        let settled = within_a_minute(|| is_tended() && self.json("status")["settled"] == true);
        settled.then_some(()).ok_or_else(|| format!("unsettled: {}", self.json("status")))
    }

    /// An audit may miss a node that has just been killed, but may never find anything.
    pub fn audit(&self) -> Result<(), String> {
        let (mut audit, mut clean) = (Value::Null, false);
        let complete = within_a_minute(|| {
            audit = self.json("audit");
            clean = is_clean(&audit);
            !clean || audit["unreachable"].as_array().is_some_and(Vec::is_empty)
        });
        (clean && complete).then_some(()).ok_or_else(|| format!("audit: {audit}"))
    }
}

pub fn is_clean(audit: &Value) -> bool {
    ["duplicates", "stale", "miscounted", "diverged"].iter().all(|it| audit[it] == 0)
}

pub fn within_a_minute(mut condition: impl FnMut() -> bool) -> bool {
    let deadline = crate::judge::now() + Duration::from_secs(60);
    while !condition() {
        if crate::judge::now() > deadline {
            return false;
        }
        thread::sleep(Duration::from_millis(100));
    }
    true
}

pub struct Rig {
    pub cli: Cli,
    pub has_bad_disks: bool,
    pub switch: Switch,
    /// The calls that faults make.
    pub caller: Caller,
    /// Those that start as the next release.
    pub upgraded: HashSet<Process>,
    dir: TempDir,
    settings: &'static str,
    threads: [usize; SERVERS],
    members: Vec<(Process, SocketAddr)>,
    running: HashMap<Process, Child>,
}

impl Rig {
    /// Waits for the cluster to settle, which takes an operator if the run has damaged its disks.
    pub fn settle(&self) -> Result<(), String> {
        self.cli.settle_with(|| !self.has_bad_disks || self.clear_suspects())
    }

    /// Clears the suspect disks once they have been read and nothing moves. Says whether there are none.
    pub fn clear_suspects(&self) -> bool {
        let status = self.cli.json("status");
        let suspects = status["damage"]["suspect_disks"].as_array().cloned().unwrap_or_default();
        if status["damage"]["rereading"][0].is_null() && status["shards"]["moving"] == 0 {
            suspects.iter().for_each(|id| drop(self.cli.run(&format!("clear-suspect {id}"))));
        }
        suspects.is_empty()
    }

    /// A rig for gateways alone.
    pub fn beside(cli: Cli) -> Self {
        let (dir, switch) = (TempDir::new().unwrap(), Switch::default());
        let (caller, members, running) = (Caller::new(Heir), Vec::new(), HashMap::new());
        let (settings, threads) = ("", [3, 2, 1, 4]);
        Self {
            cli,
            has_bad_disks: false,
            switch,
            caller,
            upgraded: HashSet::new(),
            dir,
            settings,
            threads,
            members,
            running,
        }
    }

    pub fn start(servers: usize) -> Self {
        Self::start_with(servers, "")
    }

    /// `settings` are further lines for the cluster file.
    pub fn start_with(servers: usize, settings: &'static str) -> Self {
        let mut rig = Self::beside(Cli { file: Path::new("").into() });
        rig.settings = settings;
        // With a loopback address of its own, no other program takes a dead process's port.
        let byte = || rand::random_range(1..255);
        let mut hosts = (0..100).map(|_| Ipv4Addr::new(127, byte(), byte(), byte()));
        let is_free = |&host: &Ipv4Addr| std::net::TcpStream::connect((host, 7300)).is_err();
        let host = hosts.find(is_free).expect("a program listens on port 7300 of every address");
        let members = (0..3).map(Coordinator).chain((0..servers).map(Server));
        rig.members = members.zip((7300..).map(|port| (host, port).into())).collect();
        rig.cli.file = rig.dir.path().join("cluster.toml").into();
        fs::write(&rig.cli.file, rig.cluster_file(|_, address| address)).unwrap();
        assert!(rig.cli.command("credential init").output().unwrap().status.success());
        rig.restart_cluster();
        rig
    }

    fn cluster_file(&self, route: impl Fn(Process, SocketAddr) -> SocketAddr) -> String {
        let tables = self.members.iter().map(|&(member, address)| {
            let (role, id) = role(member);
            let table =
                format!("[[{role}]]\nid = {id}\naddress = \"{}\"\n", route(member, address));
            match member {
                Server(_) => format!("{table}threads = {}\n", self.threads[id % SERVERS]),
                _ => table,
            }
        });
        format!("id = \"1c\"\nram = \"2MiB\"\n{}\n{}", self.settings, tables.collect::<String>())
    }

    pub fn file_of(&self, process: Process) -> PathBuf {
        if self.members.is_empty() {
            return self.cli.file.to_path_buf();
        }
        let file = self.path(process, "toml");
        if !file.exists() {
            self.write_file_of(process);
        }
        file
    }

    fn write_file_of(&self, process: Process) {
        let route = |to, address| {
            if to == process { address } else { self.switch.relay(process, to, address) }
        };
        let draft = self.path(process, "draft");
        fs::write(&draft, self.cluster_file(route)).unwrap();
        fs::rename(draft, self.path(process, "toml")).unwrap();
    }

    /// For the server's next start.
    pub fn set_threads(&mut self, id: usize, threads: usize) {
        self.threads[id] = threads;
        self.write_file_of(Server(id));
    }

    pub fn address(&self, process: Process) -> SocketAddr {
        self.members.iter().find(|member| member.0 == process).unwrap().1
    }

    pub fn leader(&self) -> Process {
        let status = self.cli.json("status");
        let leader =
            status["coordinators"].as_array().unwrap().iter().find(|it| it["leader"] == true);
        Coordinator(leader.expect("a settled cluster has a leader")["id"].as_u64().unwrap() as usize)
    }

    /// Gives the coordinator that takes the place of `old` in each process's next cluster file.
    pub fn plan_successor(&mut self, old: Process) -> Process {
        let ids = self.members.iter().map(|member| role(member.0)).filter(|it| it.0 == role(old).0);
        let id = ids.map(|it| it.1).max().unwrap() + 1;
        let member = self.members.iter_mut().find(|member| member.0 == old).unwrap();
        *member = (Coordinator(id), (member.1.ip(), 7400 + id as u16).into());
        for &process in self.running.keys() {
            fs::remove_file(self.path(process, "toml")).ok();
        }
        [Doomed, Heir].into_iter().for_each(|node| self.write_file_of(node));
        Coordinator(id)
    }

    /// Lets no file of a server grow past `bytes`.
    pub fn limit_files(&self, process: Process, bytes: Option<u64>) {
        let limit = Rlimit { current: bytes, maximum: None };
        prlimit(Some(self.pid(process)), Resource::Fsize, limit).unwrap();
    }

    pub fn log(&self, process: Process) -> String {
        fs::read_to_string(self.path(process, "log")).unwrap()
    }

    pub fn path(&self, process: Process, extension: &str) -> PathBuf {
        let (role, id) = role(process);
        self.dir.path().join(format!("{role}-{id}.{extension}"))
    }

    pub fn spawn(&mut self, process: Process) {
        let line = match role(process) {
            ("nbd", _) => format!("nbd {VOLUME} --cache 1MiB --socket"),
            (role, id) => format!("{role} --id {id} --data"),
        };
        let log =
            File::options().create(true).append(true).open(self.path(process, "log")).unwrap();
        let cli = Cli { file: self.file_of(process).into() };
        let mut command = match self.upgraded.contains(&process) {
            true => cli.command_of(&crate::upgrade::next_binary(), &line),
            false => cli.command(&line),
        };
        command.arg(self.path(process, "data")).stdout(log.try_clone().unwrap()).stderr(log);
        // In the test's own process group, a frozen one would die of SIGHUP if the test's shell ended.
        let child = onecopy_launch::spawn_tied(command).unwrap();
        assert!(self.running.insert(process, child).is_none());
    }

    /// Gives its socket.
    pub fn start_gateway(&mut self, id: usize) -> PathBuf {
        self.spawn(Gateway(id));
        let socket = self.path(Gateway(id), "data");
        assert!(within_a_minute(|| Nbd::connect(&socket).is_ok()), "gateway {id} did not start");
        socket
    }

    pub fn pid(&self, process: Process) -> Pid {
        Pid::from_child(&self.running[&process])
    }

    pub fn signal(&self, process: Process, signal: Signal) {
        kill_process(self.pid(process), signal).unwrap();
    }

    /// Returns once it no longer touches its files.
    pub fn pause(&self, process: Process) {
        onecopy_launch::freeze(&[self.pid(process)]).unwrap();
    }

    /// Asks it to stop, and sees it do so in good order.
    pub fn stop(&mut self, process: Process) {
        self.signal(process, Signal::TERM);
        self.see_stop(process);
    }

    pub fn see_stop(&mut self, process: Process) {
        let child = self.running.get_mut(&process).unwrap();
        assert!(within_a_minute(|| child.try_wait().unwrap().is_some()), "{process:?} runs on");
        let status = self.running.remove(&process).unwrap().wait().unwrap();
        assert!(status.success(), "{process:?} ended with {status}");
    }

    pub fn kill(&mut self, processes: &[Process]) {
        let mut children: Vec<_> =
            processes.iter().filter_map(|it| self.running.remove(it)).collect();
        children.iter_mut().for_each(|child| child.kill().unwrap());
        for (mut child, process) in children.into_iter().zip(processes) {
            let status = child.wait().unwrap();
            let killed = status.to_string().contains("SIGKILL");
            assert!(killed || thread::panicking(), "{process:?} had stopped by itself: {status}");
        }
    }

    /// Kills every server and coordinator at once, and starts them again.
    pub fn restart_cluster(&mut self) {
        let members: Vec<_> = self.members.iter().map(|member| member.0).collect();
        self.kill(&members);
        members.into_iter().for_each(|member| self.spawn(member));
        self.settle().unwrap_or_else(|why| panic!("{why}\nlogs are in {:?}", self.keep()));
    }

    /// Copies a dead process's disk, for `set_disk_back`.
    pub fn save_disk(&self, process: Process) {
        let (data, saved) = (self.path(process, "data"), self.path(process, "saved"));
        assert!(Command::new("cp").arg("-rT").args([data, saved]).status().unwrap().success());
    }

    pub fn empty_disk(&self, process: Process) {
        fs::remove_dir_all(self.path(process, "data")).unwrap();
    }

    pub fn set_disk_back(&self, process: Process) {
        self.empty_disk(process);
        fs::rename(self.path(process, "saved"), self.path(process, "data")).unwrap();
    }

    pub fn stopped_by_themselves(&mut self) -> Vec<String> {
        let stopped = self.running.extract_if(|_, child| child.try_wait().unwrap().is_some());
        stopped.map(|(process, _)| format!("{process:?} stopped by itself")).collect()
    }

    /// Keeps the logs and disks, and says where.
    pub fn keep(&mut self) -> &Path {
        self.dir.disable_cleanup(true);
        self.dir.path()
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        if thread::panicking() {
            eprintln!("{:?}; logs are in {:?}", self.stopped_by_themselves(), self.keep());
        }
        self.kill(&self.running.keys().copied().collect::<Vec<_>>());
    }
}

fn role(process: Process) -> (&'static str, usize) {
    match process {
        Server(id) => ("server", id),
        Coordinator(id) => ("coordinator", id),
        Gateway(id) => ("nbd", id),
        Library => ("library", 0),
        Far => ("library", 1),
        Doomed => ("library", 2),
        Heir => ("library", 3),
    }
}
