//! Dead and frozen nodes, servers and coordinators.

use std::io::{BufRead, BufReader, Write, stdin};
use std::time::{Duration, Instant};
use std::{env, thread};

use onecopy_client::{Client, ClusterFile, Error, Failure, Options};
use onecopy_copy_log as copy_log;
use onecopy_launch::{Role, spawn_tied};
use onecopy_protocol::copies::CopyEvent;
use onecopy_protocol::timing::LEASE;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use crate::common::process::this_test_as;
use crate::common::{TestCluster, scratch, server};
use crate::sharing::Counting;
use crate::{BLOCKS, NAME, Setup, cache, counter, value_of};

/// Set, to a cluster file, in the copy of the test binary that plays a node.
const HOLDER: &str = "ONECOPY_TEST_HOLDER";
/// Covers the write's own sync on a loaded machine, and is less than a second lease.
const SLACK: Duration = Duration::from_millis(1200);

/// Caches block 0, and says what its first read gave, once for each line of input.
fn hold(file: &str) {
    let client = Client::connect(&ClusterFile::load(file).unwrap(), Options::default()).unwrap();
    let volume = client.volume(NAME).unwrap();
    for _ in stdin().lines() {
        let value = value_of(&volume.read(0).unwrap());
        cache(&volume, 0);
        println!("\nread {value}");
    }
}

#[test]
fn a_frozen_or_dead_node_delays_a_write_by_one_lease_at_most() {
    if let Ok(file) = env::var(HOLDER) {
        return hold(&file);
    }
    let (setup, logs) = (Setup::on(TestCluster::like_init(3)), scratch());
    let writer = setup.node(0);
    let mut command = this_test_as(HOLDER, setup.cluster.file_path());
    command.env(copy_log::ENV_VAR, logs.path());
    let mut holder = spawn_tied(command).unwrap();
    let (pid, mut asks) = (Pid::from_child(&holder), holder.stdin.take().unwrap());
    let mut lines = BufReader::new(holder.stdout.take().unwrap()).lines().map(Result::unwrap);

    for (value, fault) in [Signal::STOP, Signal::KILL].into_iter().enumerate() {
        // Asked before the thaw, so that the read races with the node's own recovery.
        writeln!(asks).unwrap();
        kill_process(pid, Signal::CONT).unwrap();
        assert_eq!(lines.find(|line| line.starts_with("read ")), Some(format!("read {value}")));
        kill_process(pid, fault).unwrap();
        let taken = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        waitid(WaitId::Pid(pid), taken).unwrap();
        let started = Instant::now();
        writer.write(0, &counter(value as u64 + 1)).unwrap();
        println!("after {fault:?} the write took {:?}", started.elapsed());
        assert!(started.elapsed() < LEASE + SLACK);
    }
    holder.wait().unwrap();

    let [log] = &copy_log::read_dir(logs.path()).unwrap()[..] else { panic!("not one copy log") };
    let installs = log.events.iter().filter(|it| matches!(it.1, CopyEvent::Installed { .. }));
    assert!(installs.count() >= 2);
}

#[test]
fn callers_see_a_killed_or_frozen_server_only_as_a_wait() {
    Counting::run(&mut Setup::on(TestCluster::like_init(3)), |Setup { cluster, .. }, counting| {
        counting.await_additions(200);
        cluster.kill(server(0));
        counting.await_additions(200);
        cluster.restart(server(0)).unwrap();
        cluster.settle();
        cluster.freeze(server(1)).unwrap();
        counting.await_additions(200);
        cluster.thaw(server(1)).unwrap();
        cluster.settle();
        counting.await_additions(200);
    });
}

#[test]
fn a_nodes_calls_wait_without_coordinators_and_end_once_they_are_back() {
    let mut setup = Setup::on(TestCluster::like_init(3));
    let client = setup.cluster.client(1 << 20);
    let volume = client.volume(NAME).unwrap();
    (0..3).for_each(|id| setup.cluster.kill(Role::Coordinator(id)));
    std::thread::scope(|scope| {
        let write = scope.spawn(|| volume.write(0, &counter(1)));
        std::thread::sleep(LEASE * 3);
        assert!(!write.is_finished(), "it has no witness");
        setup.cluster.start_all().unwrap();
        write.join().unwrap().unwrap();
    });
    volume.evict(0);
    assert_eq!(value_of(&volume.read(0).unwrap()), 1);
    let past_end = volume.read(BLOCKS);
    assert!(matches!(past_end, Err(Error::Failed { cause: Failure::OutOfRange { .. }, .. })));
}

#[test]
fn without_servers_a_call_ends_at_its_timeout_or_when_the_client_closes() {
    let setup = Setup::on(TestCluster::like_init(3));
    let hurried = setup.node_with(Options { timeout: LEASE, ..Options::default() });
    let patient = setup.node_with(Options { timeout: Duration::MAX, ..Options::default() });
    setup.cluster.freeze_together((0..3).map(server)).unwrap();
    thread::scope(|scope| {
        let waiting = [0, 1].map(|_| scope.spawn(|| patient.read(0)));
        let timed_out = hurried.read(0);
        patient.client().close();
        assert!(matches!(timed_out, Err(Error::Failed { cause: Failure::Unavailable, .. })));
        assert!(waiting.into_iter().all(|it| matches!(it.join().unwrap(), Err(Error::Closed))));
    });
    (0..3).for_each(|id| setup.cluster.thaw(server(id)).unwrap());
}
