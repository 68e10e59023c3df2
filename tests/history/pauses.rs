//! A server is paused or cut off, and returns with its partner down and all the coordinators restarted.

use std::fs;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicIsize};
use std::time::Duration;

use onecopy_client::{Client, Options};
use onecopy_cluster::Address;
use onecopy_inspect::status;
use onecopy_launch::{Process, Spec, Threads, spawn_tied};

use crate::common::{BINARY, TestCluster, eventually, server};
use crate::restored::Route;
use crate::{BLOCKS, COORDINATORS, copy, expect, filled, kill_all, swap_disk, write};

/// Lets server 1 come back, and sees that it asks for its partner and answers no read.
fn expect_it_to_wait(cluster: &mut TestCluster, come_back: impl FnOnce(&TestCluster)) {
    COORDINATORS.into_iter().for_each(|role| cluster.restart(role).unwrap());
    come_back(cluster);
    let client = Client::connect(cluster.file(), Options::default()).unwrap();
    let volume = client.volume("v").unwrap().with_timeout(Duration::from_secs(2));
    eventually("server 1 says why it waits", || {
        let log = fs::read_to_string(cluster.log_path(server(1))).unwrap();
        assert!(volume.read(BLOCKS.start).is_err(), "it took the shard over");
        log.contains("`onecopy declare-lost 0`")
    });
}

#[test]
fn it_serves_nothing_old_under_coordinators_from_a_backup() {
    miss_a_failover_that_the_coordinators_forget(true);
}

#[test]
fn nor_if_it_was_only_cut_off() {
    miss_a_failover_that_the_coordinators_forget(false);
}

fn miss_a_failover_that_the_coordinators_forget(is_paused: bool) {
    let (mut cluster, route) = (TestCluster::like_init(2), Route::new());
    let is_cut = Arc::new(AtomicBool::new(false));
    let detour = |address: &Address| {
        let is_cut = Arc::clone(&is_cut);
        route.to_if(address.clone(), move || !is_cut.load(SeqCst))
    };
    let mut files = [cluster.file().clone(), cluster.file().clone()];
    files[0].servers[1].address = detour(&files[0].servers[1].address);
    files[1].coordinators.iter_mut().for_each(|it| it.address = detour(&it.address));
    for (id, file) in (0..).zip(files) {
        let path = cluster.dir().join(format!("routed-{id}.toml"));
        file.save(&path).unwrap();
        cluster.set_cluster_file(server(id), path);
        cluster.terminate(server(id)).unwrap();
        cluster.restart(server(id)).unwrap();
        cluster.settle();
    }
    let mut cluster = filled(cluster);
    cluster.freeze_together(COORDINATORS).unwrap();
    for role in COORDINATORS {
        copy(cluster.data_dir(role), &cluster.data_dir(role).with_extension("spare"));
    }
    if is_paused {
        cluster.freeze(server(1)).unwrap()
    } else {
        is_cut.store(true, SeqCst)
    }
    // Or it would find the later map in its sockets.
    route.reset();
    COORDINATORS.into_iter().for_each(|role| cluster.thaw(role).unwrap());
    write(&cluster, "v", 2);
    cluster.kill(server(0));
    COORDINATORS.into_iter().for_each(|role| swap_disk(&mut cluster, role));
    fs::remove_dir_all(cluster.file().credentials.join("state")).unwrap();
    expect_it_to_wait(&mut cluster, |it| {
        if is_paused { it.thaw(server(1)).unwrap() } else { is_cut.store(false, SeqCst) }
    });
}

/// The partner tells its new lanes in place of a welcome, and is heard no more.
#[test]
fn nor_if_its_partner_was_back_with_other_lanes() {
    let (servers, ram, threads) = (Some(2), Some(16 << 20), Some(Threads::Each(1)));
    let mut cluster =
        TestCluster::like_init_with(&Spec { servers, ram, threads, ..Spec::default() });
    let (route, dials_left) = (Route::new(), Arc::new(AtomicIsize::new(isize::MAX)));
    let ([mut routed, mut recut], left) =
        ([0; 2].map(|_| cluster.file().clone()), dials_left.clone());
    let partner = routed.servers[1].address.clone();
    routed.servers[1].address = route.to_if(partner, move || left.fetch_sub(1, SeqCst) > 0);
    routed.coordinators.iter_mut().for_each(|it| it.address = route.to(it.address.clone()));
    recut.servers[1].threads = Some(4);
    let paths = ["routed.toml", "recut.toml"].map(|name| cluster.dir().join(name));
    routed.save(&paths[0]).unwrap();
    recut.save(&paths[1]).unwrap();
    cluster.set_cluster_file(server(0), &paths[0]);
    cluster.terminate(server(0)).unwrap();
    cluster.restart(server(0)).unwrap();
    cluster.settle();
    let mut cluster = filled(cluster);
    cluster.freeze_together(COORDINATORS).unwrap();
    for role in COORDINATORS {
        copy(cluster.data_dir(role), &cluster.data_dir(role).with_extension("spare"));
    }
    cluster.freeze(server(0)).unwrap();
    route.reset();
    COORDINATORS.into_iter().for_each(|role| cluster.thaw(role).unwrap());
    write(&cluster, "v", 2);
    cluster.kill(server(1));
    cluster.set_cluster_file(server(1), &paths[1]);
    cluster.restart(server(1)).unwrap();
    expect(&cluster, "v", 2);
    COORDINATORS.into_iter().for_each(|role| swap_disk(&mut cluster, role));
    fs::remove_dir_all(cluster.file().credentials.join("state")).unwrap();

    dials_left.store(1, SeqCst);
    cluster.thaw(server(0)).unwrap();
    eventually("server 0 dials again", || dials_left.load(SeqCst) < 0);
    cluster.kill(server(1));
    COORDINATORS.into_iter().for_each(|role| cluster.restart(role).unwrap());
    let client = Client::connect(cluster.file(), Options::default()).unwrap();
    let volume = &client.volume("v").unwrap().with_timeout(Duration::from_secs(2));
    eventually("server 0 says why it waits", || {
        let log = fs::read_to_string(cluster.log_path(server(0))).unwrap();
        std::thread::scope(|scope| {
            for block in BLOCKS.step_by(8) {
                scope.spawn(move || assert!(volume.read(block).is_err(), "it took a shard over"));
            }
        });
        log.contains("`onecopy declare-lost 1`")
    });
}

fn waiting_after_a_plain_restart() -> TestCluster {
    let mut cluster = filled(TestCluster::like_init(2));
    COORDINATORS.into_iter().for_each(|role| cluster.kill(role));
    cluster.freeze(server(1)).unwrap();
    cluster.kill(server(0));
    expect_it_to_wait(&mut cluster, |it| it.thaw(server(1)).unwrap());
    cluster
}

#[test]
fn after_a_plain_restart_it_goes_on_once_its_partner_is_back() {
    let mut cluster = waiting_after_a_plain_restart();
    cluster.restart(server(0)).unwrap();
    expect(&cluster, "v", 1);
    cluster.settle();
    cluster.kill(server(0));
    expect(&cluster, "v", 1);
}

#[test]
fn or_is_declared_lost() {
    let cluster = waiting_after_a_plain_restart();
    cluster.onecopy("declare-lost 0 --yes").ok();
    expect(&cluster, "v", 1);
}

/// What server 1 and the coordinators hold is the same as if server 0 had joined, led and been forgotten.
fn stopped_after_proposing_server_0() -> TestCluster {
    let mut cluster = filled(TestCluster::like_init(2));
    let mut file = cluster.file().clone();
    file.resync_rate = 256 << 10;
    kill_all(&mut cluster);
    cluster.set_file(file).unwrap();
    cluster.start_all().unwrap();
    cluster.settle();
    cluster.kill(server(0));
    write(&cluster, "v", 2);
    cluster.restart(server(0)).unwrap();
    eventually("a resync runs", || !status(cluster.file()).resyncs.is_empty());
    COORDINATORS.into_iter().for_each(|role| cluster.kill(role));
    eventually("it has ended", || status(cluster.file()).resyncs.is_empty());
    cluster.terminate(server(1)).unwrap();
    cluster.kill(server(0));
    cluster
}

#[test]
fn a_restarted_server_waits_for_the_partner_that_it_had_proposed() {
    let mut cluster = stopped_after_proposing_server_0();
    cluster.restart(server(1)).unwrap();
    COORDINATORS.into_iter().for_each(|role| cluster.restart(role).unwrap());
    let volume = cluster.client(0).volume("v").unwrap().with_timeout(Duration::from_secs(5));
    assert!(volume.read_many(BLOCKS).is_err(), "it went on alone");
    crate::expect_warning(&cluster, "server-awaited", "server 0");
    cluster.onecopy("declare-lost 0 --yes").ok();
    expect(&cluster, "v", 2);
}

#[test]
fn it_waits_for_that_partner_though_the_coordinators_no_longer_do() {
    let mut cluster = stopped_after_proposing_server_0();
    COORDINATORS.into_iter().for_each(|role| cluster.restart(role).unwrap());
    // So is server 1, if any shard's resync had ended.
    let is_awaited = |cluster: &TestCluster| {
        let leader = status(cluster.file()).coordinators.into_iter().find(|it| it.leader);
        leader.map(|it| it.awaited.0.contains(&onecopy_wire::ServerId(0)))
    };
    eventually("server 0 is awaited", || is_awaited(&cluster) == Some(true));
    cluster.restart(server(0)).unwrap();
    eventually("it is no longer", || is_awaited(&cluster) == Some(false));
    cluster.kill(server(0));

    cluster.restart(server(1)).unwrap();
    let volume = cluster.client(0).volume("v").unwrap().with_timeout(Duration::from_secs(5));
    assert!(volume.read_many(BLOCKS).is_err(), "it went on alone");
    assert_eq!(status(cluster.file()).verdict, onecopy_inspect::Verdict::Unavailable);
    eventually("server 1 says why it waits", || {
        let log = fs::read_to_string(cluster.log_path(server(1))).unwrap();
        log.contains("`onecopy declare-lost 0`")
    });
    eventually("the coordinators await nobody", || {
        let leader = status(cluster.file()).coordinators.into_iter().find(|it| it.leader);
        leader.is_some_and(|it| it.awaited.0.is_empty())
    });
    assert!(volume.read_many(BLOCKS).is_err(), "it went on alone");
    cluster.onecopy("declare-lost 0 --yes").ok();
    expect(&cluster, "v", 2);
}

/// Otherwise a power cut would let it accept a backup in which that mirror can take over.
#[test]
#[ignore = "needs strace"]
fn a_primary_syncs_its_bookmark_before_it_writes_without_its_mirror() {
    let mut cluster = filled(TestCluster::like_init(2));
    cluster.kill(server(0));
    let data = cluster.data_dir(server(0)).canonicalize().unwrap();
    let trace = cluster.dir().join("syncs");
    let mut traced = Command::new("strace");
    traced.args("-D -f --seccomp-bpf -e trace=fdatasync -o".split(' ')).arg(&trace);
    traced.arg("-P").arg(data.join("map.seen"));
    traced.args([BINARY, "server", "--id", "0", "--data"]).arg(&data);
    traced.arg("--cluster").arg(cluster.file_path());
    let _traced = Process(spawn_tied(traced).unwrap());
    cluster.settle();
    let syncs = || fs::read_to_string(&trace).unwrap().matches("fdatasync(").count();
    let before = syncs();
    cluster.kill(server(1));
    write(&cluster, "v", 2);
    assert!(syncs() > before);
}
