//! Real clusters and real commands for the tests in this directory.
#![allow(dead_code, reason = "each test binary uses a part of it")]

mod command;
pub mod gateway;
pub mod process;

use std::ops::{Deref, DerefMut, Range};
use std::path::{Path, PathBuf};
use std::process::Output;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use onecopy_client::{Client, Options, Placement, Volume};
use onecopy_cluster::{ClusterFile, HostNotes};
use onecopy_inspect::{Tier, audit, locate};
use onecopy_launch::{LaunchError, LocalCluster, Process, Role, Spec, Threads};
use onecopy_wire::{BLOCK_SIZE, BlockAddr, ServerId};
use tempfile::TempDir;

pub use self::command::{BINARY, Onecopy};

/// The limit on every wait. Only a test that fails gets near it.
pub const PATIENCE: Duration = Duration::from_secs(90);

/// A running cluster in a temporary directory. An error in any of its logs fails the test.
pub struct TestCluster {
    cluster: LocalCluster,
    allowed_errors: Vec<&'static str>,
    dir: TempDir,
}

impl TestCluster {
    /// Starts `servers` servers with 16 MiB of RAM each, and waits until all is settled.
    pub fn start(servers: u32) -> Self {
        Self::with(&small(servers))
    }

    /// The same with as many shards as `init` gives, and not the fewest. Tests of faults take this.
    pub fn like_init(servers: u32) -> Self {
        Self::like_init_with(&small(servers))
    }

    pub fn like_init_with(spec: &Spec) -> Self {
        Self::launch(scratch(), spec, |dir, spec| {
            let mut cluster = LocalCluster::prepare(Path::new(BINARY), dir, spec)?;
            let shards = Some(cluster.file().shards_for_growth());
            cluster.set_file(ClusterFile { shards, ..cluster.file().clone() })?;
            // With the credentials' full path again, so that a copy works from anywhere.
            fs::write(cluster.file_path(), cluster.file().to_toml()).unwrap();
            cluster.start_all()?;
            cluster.wait_until_settled(PATIENCE)?;
            Ok(cluster)
        })
    }

    /// Unless `spec` says otherwise, the servers have several lanes, and unequal numbers of them.
    pub fn with(spec: &Spec) -> Self {
        Self::in_dir(scratch(), spec)
    }

    /// The same in a directory that may hold a stopped cluster.
    pub fn in_dir(dir: TempDir, spec: &Spec) -> Self {
        Self::of(Path::new(BINARY), dir, spec)
    }

    /// The same with another build.
    pub fn of(binary: &Path, dir: TempDir, spec: &Spec) -> Self {
        Self::launch(dir, spec, |dir, spec| LocalCluster::start(binary, dir, spec))
    }

    fn launch(
        dir: TempDir,
        spec: &Spec,
        start: impl FnOnce(&Path, &Spec) -> Result<LocalCluster, LaunchError>,
    ) -> Self {
        let spec = Spec { threads: spec.threads.or(Some(Threads::Unequal)), ..*spec };
        let cluster = start(dir.path(), &spec);
        let cluster = cluster.unwrap_or_else(|error| panic!("{error}\n{}", logs(dir.path())));
        await_host_notes(cluster.file());
        Self { cluster, allowed_errors: Vec::new(), dir }
    }

    /// The cluster's directory, where a test may keep files of its own.
    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    /// The binary, aimed at this cluster. `line` is split at spaces.
    pub fn onecopy(&self, line: &str) -> Onecopy {
        Onecopy::of(self.binary(), line).cluster(self.file_path())
    }

    /// The same with a credential that may only read the volume `db`, and so takes no snapshot.
    pub fn as_reader(&self, line: &str) -> Onecopy {
        let issued = self.onecopy("credential issue node reader --volumes db --read-only").json();
        let mut call = self.onecopy(line);
        call.command.env("ONECOPY_CREDENTIAL", issued["file"].as_str().unwrap());
        call
    }

    /// Starts a process that the cluster's launcher does not know, and logs beside the others.
    pub fn start_by_hand(&self, role: &str, id: u32, file: &Path) -> Process {
        let data = self.dir().join(format!("{role}-{id}"));
        let mut call = Onecopy::new(&format!("{role} --id {id} --data")).arg(&data).cluster(file);
        call.command.stderr(fs::File::create(data.with_extension("log")).unwrap());
        Process(call.spawn())
    }

    /// The sum over all servers of a counter in `status --json`.
    pub fn total(&self, counter: &str) -> u64 {
        let status = self.onecopy("status").json();
        status["servers"].as_array().unwrap().iter().map(|it| it[counter].as_u64().unwrap()).sum()
    }

    /// Waits until the block's cached copies are in exactly these tiers.
    #[track_caller]
    pub fn expect_copies(&self, addr: BlockAddr, tiers: &[Tier]) {
        eventually(&format!("block {addr:?} is cached in {tiers:?}"), || {
            let found = locate(self.file(), addr);
            found.unreachable.is_empty() && found.copies.iter().map(|it| &it.tier).eq(tiers)
        });
    }

    #[track_caller]
    pub fn assert_audit_is_clean(&self) {
        let audit = audit(self.file());
        assert!(audit.is_clean(), "{audit:?}");
    }

    pub fn assert_knows_the_volumes(&self, server: usize) {
        use onecopy_net::admin::ServerClient;
        use onecopy_wire::inspect::{Answer, Query};

        let (entry, own) = (&self.file().servers[server], self.file().client_credential().unwrap());
        let link = ServerClient::connect(entry.address.as_str(), entry.id, &own, PATIENCE);
        let Answer::Status(status) = link.unwrap().ask(&Query::Status).unwrap() else { panic!() };
        let latest = onecopy_cluster::Control::new(self.file()).volumes().unwrap();
        assert_eq!(status.volumes_revision, latest.revision);
    }

    /// A database node in this process, with `cache` bytes.
    pub fn client(&self, cache: u64) -> Client {
        Client::connect(self.file(), Options { cache, ..Options::default() }).unwrap()
    }

    /// Expects error lines that contain `text` in the logs.
    pub fn allow_error(&mut self, text: &'static str) {
        self.allowed_errors.push(text);
    }

    /// Waits until every shard is in sync and in service at its usual primary.
    #[track_caller]
    pub fn settle(&mut self) {
        if let Err(error) = self.cluster.wait_until_settled(PATIENCE) {
            panic!("{error}");
        }
    }

    /// The same after damage that makes a disk suspect, which it clears as an operator would.
    #[track_caller]
    pub fn clear_and_settle(&mut self) {
        let done = |it: &onecopy_inspect::Status| it.settled && it.damage.suspect_disks.is_empty();
        if let Err(error) = self.cluster.clear_disks_until(PATIENCE, done) {
            panic!("{error}");
        }
    }
}

impl Deref for TestCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl DerefMut for TestCluster {
    fn deref_mut(&mut self) -> &mut LocalCluster {
        &mut self.cluster
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        let ended = self.cluster.reap();
        self.cluster.stop();
        if thread::panicking() {
            eprintln!("{}", logs(self.dir()));
        } else {
            assert!(ended.is_empty(), "a process ended unbidden: {}", ended[0]);
            assert_no_errors_logged(self.dir(), &self.allowed_errors);
        }
    }
}

/// A new process writes its identity and its host's notes beside its work. After that no file of
/// its own comes or goes.
pub fn await_host_notes(file: &ClusterFile) {
    for role in file.roles() {
        let last = if let Role::Coordinator(_) = role { "mark" } else { "ran" };
        eventually("its host has its notes", || HostNotes::new(file, role).read(last).is_some());
    }
}

/// Raises the flag when dropped, so that a thread that panics stops the others.
pub struct StopOnDrop<'a>(pub &'a AtomicBool);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::SeqCst);
    }
}

fn small(servers: u32) -> Spec {
    Spec { servers: Some(servers), ram: Some(16 << 20), ..Spec::default() }
}

/// The defaults, with several lanes on any machine.
pub fn in_lanes() -> Spec {
    Spec { threads: Some(Threads::Unequal), ..Spec::default() }
}

/// A temporary directory on the build's disk, unless `cargo xtask test` has given the test tmpfs.
pub fn scratch() -> TempDir {
    let parent = env::var_os("ONECOPY_TEST_DIR").unwrap_or(env!("CARGO_TARGET_TMPDIR").into());
    tempfile::tempdir_in(parent).unwrap()
}

pub fn server(id: u32) -> Role {
    Role::Server(ServerId(id))
}

/// A block's worth of bytes that names `number` and `round` throughout.
pub fn pattern(number: u64, round: u32) -> Vec<u8> {
    format!("<block {number} round {round}>").bytes().cycle().take(BLOCK_SIZE).collect()
}

/// Each block's [`pattern`] for `round`, one after the other.
pub fn image(blocks: Range<u64>, round: u32) -> Vec<u8> {
    blocks.flat_map(|block| pattern(block, round)).collect()
}

/// Writes each block's [`pattern`] for `round`.
#[track_caller]
pub fn fill(volume: &Volume, blocks: Range<u64>, round: u32, placement: Placement) {
    let contents = Vec::from_iter(blocks.clone().map(|block| pattern(block, round)));
    volume.write_many(blocks.zip(contents.iter().map(Vec::as_slice)), placement).unwrap();
}

/// Checks that each block holds its [`pattern`] for `round`.
#[track_caller]
pub fn assert_holds(volume: &Volume, blocks: Range<u64>, round: u32) {
    for (block, page) in blocks.clone().zip(volume.read_many(blocks).unwrap()) {
        let found = String::from_utf8_lossy(&page[..40]);
        assert!(page[..] == pattern(block, round), "block {block} of round {round} is {found:?}");
    }
}

/// Every file under `dir`, in the order of their names.
pub fn files(dir: &Path) -> Vec<PathBuf> {
    let paths = entries(dir).into_iter();
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

fn entries(dir: &Path) -> Vec<PathBuf> {
    let mut paths = Vec::from_iter(fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()));
    paths.sort();
    paths
}

#[track_caller]
pub fn assert_fails(output: &Output, cause: &str) {
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && said.contains(cause), "{}: {said}", output.status);
}

/// Waits until `condition` holds.
#[track_caller]
pub fn eventually(what: &str, mut condition: impl FnMut() -> bool) {
    let started = Instant::now();
    while !condition() {
        assert!(started.elapsed() < PATIENCE, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(20));
    }
}

/// Fails if a log in `dir` has a panic, or an error that contains none of `allowed`.
pub fn assert_no_errors_logged(dir: &Path, allowed: &[&str]) {
    let logs = logs(dir);
    let is_error =
        |line: &&str| [" ERROR ", " error: ", "panicked"].iter().any(|it| line.contains(it));
    let mut errors = logs.lines().filter(is_error);
    if let Some(line) = errors.find(|line| !allowed.iter().any(|text| line.contains(text))) {
        panic!("an unexpected error was logged: {line}\n{logs}");
    }
}

/// Every line of every log in `dir`, each after its file's name.
pub fn logs(dir: &Path) -> String {
    let mut all = String::new();
    for path in entries(dir).iter().filter(|path| path.extension().is_some_and(|it| it == "log")) {
        let (name, text) = (path.file_stem().unwrap().display(), fs::read(path).unwrap());
        all.extend(String::from_utf8_lossy(&text).lines().map(|line| format!("{name} {line}\n")));
    }
    all
}

/// Plans from coordinator 0's directory, and gives every coordinator an empty one. Returns how many
/// shards the plan calls behind.
pub fn restore_coordinators(dir: &Path) -> usize {
    let cluster = LocalCluster::prepare(Path::new(BINARY), dir, &in_lanes()).unwrap();
    let onecopy = |line: &str| Onecopy::new(line).cluster(cluster.file_path());
    let (path, backup) = (dir.join("plan"), cluster.data_dir(Role::Coordinator(0)));
    let mut plan = onecopy("restore plan --accept-data-loss --coordinator 0 --backup");
    plan = plan.arg(backup).arg("--out").arg(&path);
    for id in 0..cluster.file().servers.len() as u32 {
        let out = dir.join(format!("{id}.survey"));
        let survey = onecopy(&format!("restore survey --server {id} --data"));
        survey.arg(cluster.data_dir(server(id))).arg("--out").arg(&out).ok();
        plan = plan.arg(out);
    }
    let findings = plan.json();
    for role in cluster.processes() {
        let data = cluster.data_dir(role);
        if matches!(role, Role::Coordinator(_)) {
            fs::remove_dir_all(data).unwrap();
        }
        onecopy(&format!("restore apply --{role} --data")).arg(data).arg(&path).ok();
    }
    findings["behind"].as_array().unwrap().len()
}

/// After an accepted loss, the writes that no disk has seen commit need `recover`. A disk notes that
/// soon after its last write, and shows no sign of it.
pub fn let_disks_note_their_commits() {
    std::thread::sleep(std::time::Duration::from_secs(3));
}
