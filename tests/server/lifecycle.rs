//! How a server starts and stops.

use std::net::TcpListener;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::Command;
use std::thread;

use onecopy_cluster::ClusterFile;
use onecopy_launch::{LocalCluster, Port, Role, Spec};
use onecopy_server::run_until;
use rustix::process::Signal;

use crate::common::process::send_signal;
use crate::common::{BINARY, TestCluster, eventually, scratch, server};
use crate::{FIRST, status};

const SMALL: Spec = Spec {
    can_grow: false,
    servers: Some(2),
    ram: Some(1 << 20),
    flash_latency: None,
    flash_cache: None,
    disk_latency: None,
    sync_latency: None,
    threads: Some(onecopy_launch::Threads::Unequal),
};

#[test]
fn it_waits_for_coordinators_that_start_later() {
    let dir = scratch();
    let mut cluster = LocalCluster::prepare(Path::new(BINARY), dir.path(), &SMALL).unwrap();
    cluster.restart(server(0)).unwrap();
    eventually("it has claimed its directory", || {
        cluster.data_dir(server(0)).join("identity.toml").exists()
    });
    assert!(status(cluster.file(), FIRST).is_err());

    for id in 0..3 {
        cluster.restart(Role::Coordinator(id)).unwrap();
    }
    eventually("it answers", || status(cluster.file(), FIRST).is_ok());
    let status = status(cluster.file(), FIRST).unwrap();
    assert_eq!((Some(status.pid), status.ram_capacity), (cluster.pid(server(0)), 128));
    assert!(status.cpu_micros > 0 && !status.device.is_empty());
}

#[test]
fn it_can_be_stopped_while_it_waits() {
    let dir = scratch();
    let cluster = LocalCluster::prepare(Path::new(BINARY), dir.path(), &SMALL).unwrap();
    let (file, data) = (cluster.file(), cluster.data_dir(server(0)));
    let (stop, stopper) = UnixStream::pair().unwrap();
    thread::scope(|scope| {
        let running = scope.spawn(|| run_until(file, FIRST, data, stop));
        eventually("it has claimed its directory", || data.join("identity.toml").exists());
        drop(stopper);
        running.join().unwrap().unwrap();
    });
}

#[test]
fn a_signal_stops_it_cleanly_and_each_start_is_a_new_incarnation() {
    let mut cluster = TestCluster::start(2);
    let mut incarnations = vec![status(cluster.file(), FIRST).unwrap().member];
    cluster.kill(server(0));
    for signal in [Signal::TERM, Signal::INT] {
        let command = cluster.onecopy("server --id 0 --data").arg(cluster.data_dir(server(0)));
        let mut child = command.spawn();
        eventually("it answers", || status(cluster.file(), FIRST).is_ok());
        let member = status(cluster.file(), FIRST).unwrap().member;
        assert!(!incarnations.contains(&member));
        incarnations.push(member);
        send_signal(&child, signal);
        assert!(child.wait().unwrap().success());
    }
}

#[test]
fn a_port_in_use_or_too_much_ram_is_named() {
    let dir = scratch();
    let ports = Port::claim_any(2).unwrap();
    let (address, free) = (ports[0].address(), ports[1].address());
    let _taken = TcpListener::bind(address).unwrap();
    let mut file = ClusterFile::new([], [address.into()]).at(dir.path().join("cluster.toml"));
    file.create_credentials().unwrap();
    let (stop, _stopper) = UnixStream::pair().unwrap();
    let failure = |file: &_| run_until(file, FIRST, dir.path(), &stop).unwrap_err().to_string();
    assert!(failure(&file).contains(&format!("cannot listen on {address}")));

    file.servers[0].address = free.into();
    file.ram = 1 << 50;
    assert!(failure(&file).contains("lower `ram`"));
}

#[test]
fn a_server_may_have_its_own_ram() {
    let (dir, spec) = (scratch(), Spec { ram: Some(8 << 20), ..SMALL });
    let mut cluster = LocalCluster::prepare(Path::new(BINARY), dir.path(), &spec).unwrap();
    let text =
        cluster.file().to_toml().replacen("[[server]]\n", "[[server]]\nram = \"16 MiB\"\n", 1);
    cluster.set_file(ClusterFile::parse(&text).unwrap()).unwrap();
    cluster.start_all().unwrap();
    let sizes = || {
        let servers = onecopy_inspect::status(cluster.file()).servers;
        Vec::from_iter(servers.iter().take(2).map(|it| it.ram_capacity))
    };
    eventually("each has its own size", || sizes() == [2048, 1024]);
}

/// The limit stands in mock files of both versions, which only the server's mount namespace has.
#[test]
fn it_refuses_more_ram_than_its_cgroup_allows() {
    let (dir, spec) = (scratch(), Spec { ram: Some(8 << 20), ..SMALL });
    let cluster = LocalCluster::prepare(Path::new(BINARY), dir.path(), &spec).unwrap();
    let script = r#"mount -t tmpfs none /sys/fs/cgroup; mkdir /sys/fs/cgroup/memory
        echo 4194304 | tee /sys/fs/cgroup/memory.max > /sys/fs/cgroup/memory/memory.limit_in_bytes
        exec timeout 60 "$@""#;
    let ended = Command::new("unshare")
        .args(["--map-root-user", "--mount", "sh", "-ec", script, "sh"])
        .args([BINARY, "server", "--id", "0", "--data"])
        .arg(cluster.data_dir(server(0)))
        .env("ONECOPY_CLUSTER", dir.path().join("cluster.toml"))
        .output()
        .unwrap();
    let last_words = String::from_utf8_lossy(&ended.stderr);
    assert!(last_words.contains("its cgroup allows only 4 MiB"), "{last_words}");
    assert_eq!(ended.status.code(), Some(1));
}

#[test]
#[cfg(debug_assertions)]
fn a_failed_fsync_ends_it_with_the_cause_and_its_partner_goes_on() {
    let mut cluster = TestCluster::start(2);
    cluster.allow_error("fsync failed");
    std::fs::write(cluster.data_dir(server(0)).join("fault"), "fail-sync").unwrap();
    crate::assert_serves(&cluster, "during");

    let mut ended = Vec::new();
    eventually("it has ended", || {
        ended = cluster.reap();
        !ended.is_empty()
    });
    let last_words = ended[0].to_string();
    assert!(last_words.contains("exit status: 1") && last_words.contains("fsync failed"));
}
