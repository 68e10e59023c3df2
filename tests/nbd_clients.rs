//! Real NBD clients through the gateway. They need `qemu-img` and `fio`, so run them with
//! `cargo test --test nbd_clients -- --ignored`.

mod common;

use std::fs;
use std::io::{BufRead, BufReader, Lines, Write};
use std::process::{ChildStdout, Command, Stdio};

use common::gateway::Gateway;
use common::{TestCluster, eventually, server};
use onecopy_launch::{Process, spawn_tied};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;

const MIB: usize = 1 << 20;

fn start() -> (TestCluster, [Gateway; 2]) {
    let cluster = TestCluster::start(3);
    cluster.onecopy("volume create disk --size 48MiB").ok();
    let gateways = [(); 2].map(|()| Gateway::start(&cluster, "disk --shared"));
    (cluster, gateways)
}

/// Runs `line`, which is split at spaces, in the cluster's directory.
fn succeeds(cluster: &TestCluster, line: &str) -> bool {
    let mut words = line.split_whitespace();
    let mut command = Command::new(words.next().unwrap());
    let status = command.args(words).current_dir(cluster.dir()).status();
    status.unwrap_or_else(|error| panic!("cannot run {line}: {error}")).success()
}

#[test]
#[ignore = "needs qemu-img"]
fn an_image_is_whole_after_the_cluster_is_stopped_and_started() {
    let (mut cluster, [mut first, mut second]) = start();
    let mut image = vec![0u8; 48 * MIB];
    StdRng::seed_from_u64(1).fill(&mut image[..]);
    image[10 * MIB + 512..20 * MIB - 512].fill(0);
    fs::write(cluster.dir().join("image"), &image).unwrap();
    first.connect().write(15 * MIB as u64, b"the image has a hole here");

    let compare = format!("qemu-img compare -f raw -F raw image {}", second.uri());
    assert!(!succeeds(&cluster, &compare));
    let convert = format!("qemu-img convert -n -W -f raw -O raw image {}", first.uri());
    assert!(succeeds(&cluster, &convert));
    assert!(succeeds(&cluster, &compare));

    assert!(first.end(Signal::TERM) && second.end(Signal::TERM));
    cluster.stop();
    cluster.start_all().unwrap();
    cluster.settle();
    second.restart(&cluster);
    assert!(succeeds(&cluster, &compare));
    cluster.onecopy("audit").ok();
}

#[test]
#[ignore = "needs fio"]
fn fio_verifies_what_it_wrote_through_either_gateway() {
    let (cluster, gateways) = start();
    let job = "fio --name=verify --ioengine=nbd --rw=randwrite --bsrange=512-256k --iodepth=16 \
               --numjobs=4 --size=12m --offset_increment=12m --verify=crc32c --verify_fatal=1 \
               --fsync=64 --randseed=1 --group_reporting";
    assert!(succeeds(&cluster, &format!("{job} --uri={}", gateways[0].uri())));
    assert!(succeeds(&cluster, &format!("{job} --verify_only --uri={}", gateways[1].uri())));
    cluster.onecopy("audit").ok();
}

/// QEMU 7.2's FUSE export zeroes a range by a discard, and drops discards unless it is told not to.
#[test]
#[ignore = "needs qemu-io"]
fn a_discard_gives_zeros_with_the_options_of_the_manuals_recipe() {
    let (cluster, [gateway, _]) = start();
    gateway.connect().write(0, b"old");
    let mut words = include_str!("../docs/nbd.md").split_whitespace();
    let options = words.find(|it| it.starts_with("nbd,node-name")).unwrap();
    let options = options.replace("/run/disk.sock", gateway.socket.to_str().unwrap());
    let mut qemu = Command::new("qemu-io");
    // The first is the daemon's default.
    qemu.args(["--discard=ignore", "-c", "discard 0 1M", "--image-opts"]);
    assert!(
        qemu.arg(format!("driver={options}"))
            .current_dir(cluster.dir())
            .status()
            .unwrap()
            .success()
    );
    assert_eq!(gateway.connect().read(0, 3), [0; 3]);
}

/// The command of the manual's recipe that begins so, with its paths in the working directory.
fn recipe(program: &str) -> String {
    let manual = include_str!("../docs/nbd.md").replace("\\\n", "");
    let line = manual[manual.find(program).unwrap()..].lines().next().unwrap();
    line.split('#').next().unwrap().replace("/run/", "").replace("/srv/db", "data")
}

/// A machine that has a gateway's volume as its disk, by the manual's recipe for FUSE.
struct Host {
    _daemon: Process,
    /// It has mounts of its own. A daemon that unmounted them as it died would wait for itself.
    shell: Process,
    output: Lines<BufReader<ChildStdout>>,
}

impl Host {
    fn start(cluster: &TestCluster, gateway: &Gateway) -> Self {
        let spawn = |line: String| {
            let mut command = Command::new("sh");
            command.args(["-ec", &line]).current_dir(cluster.dir());
            command.stdin(Stdio::piped()).stdout(Stdio::piped());
            Process(spawn_tied(command).unwrap())
        };
        let (socket, ready) =
            (gateway.socket.to_str().unwrap(), gateway.socket.with_extension("pid"));
        // It stays in the foreground, so that it ends with the test.
        let daemon = recipe("qemu-storage-daemon").replace("disk.sock", socket);
        let daemon = daemon.replace("--daemonize", "").replace("disk.pid", ready.to_str().unwrap());
        let touch = recipe("touch");
        let daemon = spawn(format!("mkdir -p data; {touch}; exec unshare --mount {daemon}"));
        eventually("the disk is there", || ready.exists());
        let pid = daemon.0.id();
        let mut shell = spawn(format!("exec nsenter -t {pid} --mount --wd unshare --mount sh -e"));
        let output = BufReader::new(shell.0.stdout.take().unwrap()).lines();
        Self { _daemon: daemon, shell, output }
    }

    fn run(&mut self, script: &str) -> Vec<String> {
        writeln!(self.shell.0.stdin.as_ref().unwrap(), "{script}; echo end").unwrap();
        let lines = std::iter::repeat_with(|| self.output.next().expect(script).unwrap());
        lines.take_while(|line| line != "end").collect()
    }
}

#[test]
#[ignore = "needs root, a loop device, FUSE, qemu-storage-daemon and sqlite3"]
fn an_unpatched_database_on_a_file_system_keeps_every_commit() {
    const COMMITS: &str = "for row in $(seq 20); do sqlite3 data/db \
                           'insert into rows values (randomblob(20000))'; done";
    if fs::File::options().write(true).open("/dev/fuse").is_err() {
        return eprintln!("skipped: this machine has no FUSE");
    }
    let mut cluster = TestCluster::start(3);
    cluster.onecopy("volume create disk --size 48MiB").ok();
    let mut gateway = Gateway::start(&cluster, "disk --exclusive");
    let mut first = Host::start(&cluster, &gateway);
    first.run(&format!("PATH=$PATH:/sbin; {} >&2; {}", recipe("cmp"), recipe("mount -o")));
    first.run("sqlite3 data/db 'pragma journal_mode = wal; create table rows (bytes)'");
    first.run(COMMITS);
    cluster.kill(server(0));
    first.run(COMMITS);
    gateway.end(Signal::KILL);
    gateway.restart(&cluster);
    first.run(COMMITS);

    // The host dies, with the file system mounted.
    gateway.end(Signal::KILL);
    drop(first);
    let gateway = Gateway::start(&cluster, "disk --exclusive");
    let mut second = Host::start(&cluster, &gateway);
    second.run(&recipe("mount -o"));
    let found = second.run("sqlite3 data/db 'pragma integrity_check; select count(*) from rows'");
    assert_eq!(found, ["ok", "60"]);
    second.run("umount data; /sbin/e2fsck -fn disk");
}
