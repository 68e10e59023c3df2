//! A primary answers only while a majority of the coordinators lets it.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use onecopy_client::{Client, Options, Placement, Volume};
use onecopy_cluster::{ClusterFile, Control, CoordinatorEntry, VoterSet};
use onecopy_inspect::{Verdict, status};
use onecopy_launch::Role;
use onecopy_protocol::timing::LEASE;
use onecopy_wire::{BlockAddr, ServerId};

use crate::common::{StopOnDrop, TestCluster, assert_holds, eventually, fill, pattern, server};
use crate::restored::Route;
use crate::{BLOCKS, COORDINATORS, expect, expect_warning, filled, supervise, write};

/// Past those that the tests read.
const SPARE_BLOCKS: Range<u64> = 256..512;

/// A node that has block 0 in its cache, and whose calls soon give up.
fn reader(file: &ClusterFile, round: u32) -> (Client, Volume) {
    let options = Options { cache: 1 << 20, timeout: Duration::from_secs(1), ..Options::default() };
    let client = Client::connect(file, options).unwrap();
    let volume = client.volume("v").unwrap();
    eventually("it reads", || volume.read(0).is_ok_and(|page| page[..] == pattern(0, round)));
    (client, volume)
}

#[test]
fn a_lone_primary_that_is_cut_off_with_its_node_answers_nothing_once_it_is_declared_lost() {
    let mut cluster = filled(TestCluster::like_init(2));
    let (route, mut rack) = (Route::new(), cluster.file().clone());
    rack.coordinators.iter_mut().for_each(|it| it.address = route.to(it.address.clone()));
    rack.servers[1].address = route.to(rack.servers[1].address.clone());
    let (usual, path) = (cluster.file_path().to_owned(), cluster.dir().join("rack.toml"));
    rack.save(&path).unwrap();
    cluster.kill(server(0));
    cluster.set_cluster_file(server(0), path);
    supervise(&mut cluster);
    cluster.kill(server(1));
    write(&cluster, "v", 2);
    let (node, inside) = reader(&rack, 2);

    route.cut();
    Control::new(cluster.file()).declare_lost(ServerId(0), true).unwrap();
    assert!(inside.read(0).is_err(), "the node answers from its cache");
    assert!(inside.read(1).is_err(), "the server answers a read");
    assert!(inside.write(2, &pattern(2, 3)).is_err(), "the server acknowledges a write");

    // It stays cut from server 1, and no shard is handed back to a server that no node reaches.
    drop((inside, node));
    cluster.kill(server(0));
    cluster.set_cluster_file(server(0), usual);
    supervise(&mut cluster);
    expect(&cluster, "v", 1);
}

#[test]
fn a_lone_primary_stops_without_a_majority_of_coordinators_and_goes_on_with_one() {
    let mut cluster = filled(TestCluster::like_init(2));
    cluster.kill(server(1));
    write(&cluster, "v", 2);
    let (_node, volume) = reader(cluster.file(), 2);
    COORDINATORS[..2].iter().for_each(|&role| cluster.freeze(role).unwrap());
    eventually("it stops answering", || volume.read(0).is_err());
    cluster.thaw(COORDINATORS[0]).unwrap();
    eventually("it reads", || volume.read(0).is_ok_and(|page| page[..] == pattern(0, 2)));
    cluster.thaw(COORDINATORS[1]).unwrap();
}

#[test]
fn a_pair_that_is_cut_off_with_its_node_answers_nothing_once_both_are_declared_lost() {
    for servers in [2, 3] {
        let (mut cluster, pair) = (filled(TestCluster::like_init(servers)), [0, 1].map(ServerId));
        let (route, mut rack) = (Route::new(), cluster.file().clone());
        rack.coordinators.iter_mut().for_each(|it| it.address = route.to(it.address.clone()));
        rack.servers[2..].iter_mut().for_each(|it| it.address = route.to(it.address.clone()));
        let path = cluster.dir().join("rack.toml");
        rack.save(&path).unwrap();
        for role in pair.map(Role::Server) {
            cluster.kill(role);
            cluster.set_cluster_file(role, &path);
            supervise(&mut cluster);
        }
        let (control, (_node, inside)) = (Control::new(cluster.file()), reader(&rack, 1));
        let map = control.map().unwrap();
        let is_theirs = |&it: &u64| map.locate(BlockAddr::new(inside.id(), it)).home == pair;
        let block = (0..inside.blocks()).find(is_theirs).unwrap();
        eventually("it is cached", || inside.read(block).is_ok() && inside.cached(block).is_some());

        route.cut();
        pair.into_iter().for_each(|id| _ = control.declare_lost(id, true).unwrap());
        assert!(inside.read(block).is_err(), "the node answers from its cache");
        assert!(inside.read(block + 1).is_err(), "the pair answers a read");
        let patient = inside.with_timeout(LEASE * 3);
        assert!(patient.write(block, &pattern(block, 2)).is_err(), "the pair acknowledges a write");
    }
}

/// Longer than a node believes servers for which no majority vouches.
const UNVOUCHED: Duration = Duration::from_secs(15);
/// The longest that the manual lets it believe them.
#[cfg(debug_assertions)]
const BELIEVED: Duration = Duration::from_secs(13);

#[test]
fn a_node_that_is_cut_from_the_coordinators_goes_on_with_one_true_server() {
    let mut cluster = filled(TestCluster::like_init(2));
    let (route, mut rack) = (Route::new(), cluster.file().clone());
    rack.coordinators.iter_mut().for_each(|it| it.address = route.to(it.address.clone()));
    let node = Client::connect(&rack, Options::default()).unwrap();
    let volume = node.volume("v").unwrap();
    route.cut();
    cluster.kill(server(0));
    let began = Instant::now();
    for round in (2..).take_while(|_| began.elapsed() < UNVOUCHED) {
        volume.write(0, &pattern(0, round)).unwrap();
        assert_eq!(volume.read(0).unwrap()[..], pattern(0, round));
        thread::sleep(LEASE / 10);
    }
}

#[cfg(debug_assertions)]
#[test]
fn a_node_that_hears_only_a_revoked_server_refuses_it() {
    assert_revoked_server_is_refused_after(|inside| {
        let (began, brief) = (Instant::now(), inside.clone().with_timeout(LEASE / 100));
        while began.elapsed() < BELIEVED {
            drop(brief.read(0));
            thread::sleep(LEASE / 100);
        }
    });
}

#[cfg(debug_assertions)]
#[test]
fn an_idle_node_that_hears_only_a_revoked_server_refuses_it() {
    assert_revoked_server_is_refused_after(|_| thread::sleep(BELIEVED));
}

/// A known issue: it needs no lease, so its time starts only with its next call.
#[cfg(debug_assertions)]
#[test]
#[should_panic(expected = "it believes a revoked key")]
fn an_idle_node_that_holds_no_block_refuses_such_a_server() {
    assert_revoked_server_is_refused_after(|inside| {
        inside.evict(0);
        thread::sleep(BELIEVED);
    });
}

/// A known issue: the node first allows for a dial and a tunnel.
#[cfg(debug_assertions)]
#[test]
#[should_panic(expected = "it believes a revoked key")]
fn a_node_refuses_such_a_server_within_four_leases() {
    assert_revoked_server_is_refused_after(|_| thread::sleep(LEASE * 4));
}

#[cfg(debug_assertions)]
fn assert_revoked_server_is_refused_after(wait: impl FnOnce(&Volume)) {
    let mut cluster = filled(TestCluster::like_init(2));
    let (route, mut rack) = (Route::new(), cluster.file().clone());
    rack.coordinators.iter_mut().for_each(|it| it.address = route.to(it.address.clone()));
    cluster.kill(server(1));
    // As whoever has its key can, it serves with no lease.
    let guard = onecopy_protocol::guard::Guard::PrimaryNeedsMajority;
    let (stop, thief) = crate::restored::run_mirror(&cluster, rack.clone(), Some(guard));
    cluster.settle();
    cluster.kill(server(0));
    write(&cluster, "v", 2);
    let (node, inside) = reader(&rack, 2);
    eventually("it holds a block", || inside.read(0).is_ok() && node.counters().local_hits > 0);

    route.cut();
    let serial = cluster.file().credential_of(server(1)).unwrap().serial();
    Control::new(cluster.file()).revoke(serial).unwrap();
    wait(&inside);
    let is_believed = thread::scope(|scope| {
        let other = scope.spawn(|| inside.read(1).is_ok());
        inside.read(0).is_ok() || other.join().unwrap()
    });
    drop(stop);
    thief.join().unwrap().unwrap();
    assert!(!is_believed, "it believes a revoked key");
}

/// The longest waits of a node that reads and writes throughout some work.
#[derive(Debug)]
struct Waits {
    /// For a block in its own cache, which takes only a lease.
    hit: Duration,
    miss: Duration,
    write: Duration,
}

fn waits_during(cluster: &mut TestCluster, work: impl FnOnce(&mut TestCluster)) -> Waits {
    let [caching, plain] = [4 << 20, 0].map(|cache| cluster.client(cache).volume("v").unwrap());
    let is_cached = |it| caching.read(it).is_ok() && caching.cached(it).is_some();
    eventually("a block of each stripe is cached", || BLOCKS.step_by(16).all(is_cached));
    let is_done = AtomicBool::new(false);
    let longest = |blocks: Range<u64>, call: &dyn Fn(u64)| {
        let timed = |block| {
            thread::sleep(Duration::from_millis(1));
            let began = Instant::now();
            call(block);
            began.elapsed()
        };
        blocks.step_by(16).cycle().take_while(|_| !is_done.load(SeqCst)).map(timed).max().unwrap()
    };
    thread::scope(|scope| {
        let callers = [
            scope.spawn(|| longest(BLOCKS, &|it| assert_holds(&caching, it..it + 1, 1))),
            scope.spawn(|| longest(BLOCKS, &|it| assert_holds(&plain, it + 8..it + 9, 1))),
            scope.spawn(|| {
                longest(SPARE_BLOCKS, &|it| fill(&plain, it..it + 1, 2, Placement::Uncached))
            }),
        ];
        let stop = StopOnDrop(&is_done);
        work(cluster);
        drop(stop);
        let [hit, miss, write] = callers.map(|it| it.join().unwrap());
        Waits { hit, miss, write }
    })
}

fn leader_and_follower(cluster: &mut TestCluster) -> [Role; 2] {
    let coordinators = cluster.wait_until_settled(Duration::from_secs(60)).unwrap().coordinators;
    let one_that = |leads| coordinators.iter().find(|it| it.leader == leads).unwrap().id;
    [true, false].map(one_that).map(Role::Coordinator)
}

fn change_set(cluster: &mut TestCluster, generation: u64, added: &[u32], drained: &[Role]) {
    let (control, mut file) = (Control::new(cluster.file()), cluster.file().clone());
    file.coordinators.retain(|it| !drained.contains(&Role::Coordinator(it.id)));
    for &id in added {
        let address = cluster.provide(Role::Coordinator(id)).unwrap();
        file.coordinators.push(CoordinatorEntry { id, address, metrics: None });
    }
    let next = VoterSet { generation, members: file.coordinators.clone() };
    let draft = cluster.dir().join(format!("set-{generation}.toml"));
    file.save(&draft).unwrap();
    for role in added.iter().copied().map(Role::Coordinator) {
        cluster.set_cluster_file(role, &draft);
        cluster.restart(role).unwrap();
    }
    eventually("the set has changed", || control.change_coordinators(next.clone()).is_ok());
    cluster.set_file(file).unwrap();
    thread::sleep(LEASE);
    cluster.settle();
}

fn fail_one_coordinator_at_a_time(mut cluster: TestCluster) {
    let watcher = cluster.client(4 << 20).volume("v").unwrap();
    let watched = || BLOCKS.skip(4).step_by(16);
    let is_leased = || watched().all(|it| watcher.cached(it).is_some());
    let watch = |span| {
        let began = Instant::now();
        while began.elapsed() < span {
            assert!(is_leased(), "a lease has lapsed");
            thread::sleep(Duration::from_millis(1));
        }
    };
    for (at, whom) in ["the leader", "a follower"].into_iter().enumerate() {
        for fault in ["kill", "freeze", "restart"] {
            let role = leader_and_follower(&mut cluster)[at];
            eventually("they are cached", || watcher.read_many(watched()).is_ok() && is_leased());
            let waits = waits_during(&mut cluster, |cluster| {
                match fault {
                    "kill" => cluster.kill(role),
                    "freeze" => cluster.freeze(role).unwrap(),
                    _ => cluster.terminate(role).unwrap(),
                }
                watch(if fault == "restart" { Duration::ZERO } else { LEASE * 2 });
                if fault == "freeze" { cluster.thaw(role) } else { cluster.restart(role) }.unwrap();
                watch(LEASE);
            });
            println!("{fault} {whom} of {}: {waits:.2?}", cluster.file().coordinators.len());
        }
    }
}

#[test]
fn no_lease_lapses_when_any_one_of_three_coordinators_fails() {
    fail_one_coordinator_at_a_time(filled(TestCluster::like_init(2)));
}

#[test]
fn nor_when_any_one_of_five_does() {
    let mut cluster = filled(TestCluster::like_init(2));
    change_set(&mut cluster, 1, &[3, 4], &[]);
    fail_one_coordinator_at_a_time(cluster);
}

#[test]
fn a_change_of_the_coordinators_holds_no_call_for_over_two_seconds() {
    let mut cluster = filled(TestCluster::like_init(2));
    let changes = [("add", &[3, 4][..], 0), ("drain", &[], 2), ("replace", &[5], 1)];
    for (generation, (name, added, drained)) in (1..).zip(changes) {
        let drained = &leader_and_follower(&mut cluster)[..drained];
        let waits = waits_during(&mut cluster, |it| change_set(it, generation, added, drained));
        println!("{name}: {waits:.2?}");
        assert!(waits.hit.max(waits.miss).max(waits.write) < Duration::from_secs(2));
    }
}

/// As a reboot of its host would.
fn remove_segment_of(pid: u32) {
    let table = std::fs::read_to_string("/proc/sysvipc/shm").unwrap();
    let mut rows = table.lines().map(|it| Vec::from_iter(it.split_whitespace()));
    // The fifth column names the process that made it.
    let own = rows.find(|row| row[4] == pid.to_string()).expect("a coordinator has a segment");
    assert!(std::process::Command::new("ipcrm").args(["-m", own[1]]).status().unwrap().success());
}

#[test]
fn with_one_dead_a_kill_of_either_other_holds_calls_only_for_its_restart() {
    let mut cluster = filled(TestCluster::like_init(2));
    cluster.kill(COORDINATORS[0]);
    for role in [1, 2, 1].map(|at| COORDINATORS[at]) {
        let waits = waits_during(&mut cluster, |cluster| {
            cluster.kill(role);
            cluster.restart(role).unwrap();
            thread::sleep(LEASE * 2);
        });
        println!("{role}: {waits:.2?}");
    }
    cluster.assert_audit_is_clean();
}

/// One is dead, and another's host has crashed. That one's disk may be old, so it does not vote.
#[test]
fn without_a_majority_calls_wait_and_status_names_the_command_that_ends_it() {
    let mut cluster = filled(TestCluster::like_init(2));
    let ((_node, hasty), writer) = (reader(cluster.file(), 1), cluster.client(0));
    let volume = writer.volume("v").unwrap();
    fill(&volume, SPARE_BLOCKS, 1, Placement::Evict);
    remove_segment_of(cluster.pid(COORDINATORS[1]).unwrap());
    COORDINATORS[..2].iter().for_each(|&role| cluster.kill(role));
    cluster.restart(COORDINATORS[1]).unwrap();
    hasty.write(1, &pattern(1, 1)).expect_err("it has no witness");
    thread::sleep(LEASE);
    assert!(hasty.read(0).is_err() && hasty.read(SPARE_BLOCKS.start).is_err());
    expect_warning(&cluster, "no-leader", "missing: coordinator 0; restarted");
    assert_eq!(status(cluster.file()).verdict, Verdict::Unavailable);
    assert!(
        cluster
            .onecopy("status")
            .fails("unverified")
            .contains("run `onecopy coordinator --id K --data DIR`")
    );

    std::fs::remove_dir_all(cluster.data_dir(COORDINATORS[0])).unwrap();
    cluster.restart(COORDINATORS[0]).unwrap();
    let began = Instant::now();
    fill(&volume.with_deadline(began + Duration::from_secs(5)), BLOCKS, 2, Placement::Uncached);
    println!("every shard has written after {:.0?}", began.elapsed());
    assert_holds(&hasty.with_timeout(Duration::from_secs(30)), BLOCKS, 2);
    assert_holds(&volume, SPARE_BLOCKS, 1);
    assert!(writer.counters().ram_hits > 0, "storage RAM was emptied");
    cluster.assert_audit_is_clean();
}
