//! A server that reaches everything but the coordinators.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use onecopy_client::{Client, Options};
use onecopy_inspect::status;

use crate::common::{PATIENCE, TestCluster, eventually, server};
use crate::restored::Route;
use crate::{BLOCKS, COORDINATORS, expect_warning, filled};

/// A pair, and the route by which server 1 reaches the coordinators.
fn routed_pair() -> (TestCluster, Route) {
    with_last_routed(2)
}

/// So many servers, and the route by which the last one reaches the coordinators.
fn with_last_routed(servers: u32) -> (TestCluster, Route) {
    with_last_routed_if(servers, || true)
}

fn with_last_routed_if(
    servers: u32,
    admits: impl Fn() -> bool + Clone + Send + 'static,
) -> (TestCluster, Route) {
    let (mut cluster, last) = (TestCluster::like_init(servers), server(servers - 1));
    let (route, mut file) = (Route::new(), cluster.file().clone());
    file.coordinators
        .iter_mut()
        .for_each(|it| it.address = route.to_if(it.address.clone(), admits.clone()));
    let path = cluster.dir().join("routed.toml");
    file.save(&path).unwrap();
    cluster.set_cluster_file(last, path);
    cluster.terminate(last).unwrap();
    cluster.restart(last).unwrap();
    cluster.settle();
    (filled(cluster), route)
}

#[test]
#[cfg(debug_assertions)]
fn a_deletion_waits_for_a_server_that_only_mirrors() {
    let (cluster, route) = routed_pair();
    fs::write(cluster.data_dir(server(1)).join("fault"), "fail-reads 100").unwrap();
    eventually("server 1 mirrors every shard", || {
        crate::expect(&cluster, "v", 1);
        let status = status(cluster.file());
        status.shards.unprotected.is_empty() && status.servers[0].leads == status.shards.total
    });
    let (mut file, path) = (cluster.file().clone(), cluster.dir().join("blind.toml"));
    // An address that answers as another server keeps the command from trying a relay.
    file.servers[1].address = Route::new().to(file.servers[0].address.clone());
    file.save(&path).unwrap();
    cluster.onecopy("volume create w --size 1MiB").ok();
    route.cut();
    cluster.onecopy("volume delete w --yes").cluster(&path).fails("server 1 did not confirm");

    // Its partner tells it.
    cluster.onecopy("volume delete v --yes").ok();
    cluster.assert_knows_the_volumes(1);
}

#[test]
fn the_partner_of_a_server_that_is_cut_from_the_coordinators_may_not_be_stopped() {
    let (cluster, route) = routed_pair();
    route.cut();
    expect_warning(&cluster, "server-cut-off", "server 1");
    eventually("the pair is whole, and only server 1 may stop", || {
        let may_stop = |id| cluster.onecopy(&format!("ok-to-stop {id}")).output().status.success();
        let status = status(cluster.file());
        status.healthy && !status.settled && !may_stop(0) && may_stop(1)
    });
}

#[test]
fn of_two_partners_without_files_status_names_none_while_one_is_cut_from_the_coordinators() {
    let (cluster, route) = routed_pair();
    route.cut();
    expect_warning(&cluster, "server-cut-off", "server 1");
    eventually("the pair is whole", || status(cluster.file()).healthy);
    // Neither may get its shards to the other first.
    cluster.freeze_together(COORDINATORS).unwrap();
    [0, 1].into_iter().for_each(|id| fs::remove_dir_all(cluster.data_dir(server(id))).unwrap());
    expect_warning(&cluster, "partners-files-gone", "not yet known");
    COORDINATORS.into_iter().for_each(|role| cluster.thaw(role).unwrap());
    expect_warning(&cluster, "partners-files-gone", "server 1 cannot reach the coordinators");
}

#[test]
fn nor_does_it_count_on_the_copies_of_a_third_server_that_is_cut_from_the_coordinators() {
    let (cluster, route) = with_last_routed(3);
    route.cut();
    expect_warning(&cluster, "server-cut-off", "server 2");
    eventually("every pair is whole", || status(cluster.file()).healthy);
    // Neither may get its shards to the other first.
    cluster.freeze_together(COORDINATORS).unwrap();
    [0, 1].into_iter().for_each(|id| fs::remove_dir_all(cluster.data_dir(server(id))).unwrap());
    expect_warning(&cluster, "partners-files-gone", "not yet known");
    COORDINATORS.into_iter().for_each(|role| cluster.thaw(role).unwrap());
    expect_warning(&cluster, "partners-files-gone", "each holds a last copy");
}

#[test]
fn a_pair_goes_on_after_a_short_return_of_the_coordinators_that_one_server_missed() {
    let is_cut = Arc::new(AtomicBool::new(false));
    let refuses = Arc::clone(&is_cut);
    let (mut cluster, route) = with_last_routed_if(2, move || !refuses.load(SeqCst));
    let options = Options { cache: 0, timeout: Duration::from_secs(3), ..Options::default() };
    let volume = Client::connect(cluster.file(), options).unwrap().volume("v").unwrap();
    let identity = cluster.data_dir(server(0)).join("identity.toml");
    let in_old_epoch = fs::read(&identity).unwrap();
    COORDINATORS.into_iter().for_each(|role| cluster.kill(role));
    is_cut.store(true, SeqCst);
    route.reset();
    COORDINATORS.into_iter().for_each(|role| cluster.restart(role).unwrap());
    eventually("server 0 is in the new epoch", || fs::read(&identity).unwrap() != in_old_epoch);
    cluster.freeze_together(COORDINATORS).unwrap();

    eventually("no shard answers", || BLOCKS.step_by(64).all(|it| volume.read(it).is_err()));
    COORDINATORS.into_iter().for_each(|role| cluster.thaw(role).unwrap());
    is_cut.store(false, SeqCst);
    crate::common::assert_holds(&volume.with_timeout(PATIENCE), BLOCKS, 1);
}

#[test]
fn a_rolling_restart_stops_at_a_server_that_returns_out_of_reach_and_goes_on_once_none_misses_it() {
    let mut cluster = filled(TestCluster::like_init(2));
    let (route, mut file) = (Route::new(), cluster.file().clone());
    file.servers[0].address = route.to(file.servers[0].address.clone());
    let options = Options { cache: 0, ..Options::default() };
    let volume = Client::connect(&file, options).unwrap().volume("v").unwrap();
    volume.read_many(BLOCKS).unwrap();
    route.cut();
    volume.read_many(BLOCKS).unwrap();
    cluster.terminate(server(0)).unwrap();
    cluster.restart(server(0)).unwrap();
    cluster.onecopy("status --wait 90s").ok();
    cluster.onecopy("ok-to-stop 1").fails("do not stop");

    drop(volume);
    cluster.onecopy("status --wait 90s").ok();
    cluster.onecopy("ok-to-stop 1").ok();
}

#[test]
fn a_server_starts_though_it_is_cut_from_the_leading_coordinator() {
    let mut cluster = filled(TestCluster::like_init(2));
    cluster.kill(server(1));
    crate::write(&cluster, "v", 2);
    let (mut file, path) = (cluster.file().clone(), cluster.dir().join("cut.toml"));
    let mut leader = None;
    eventually("one leads", || {
        leader = status(cluster.file()).coordinators.iter().position(|it| it.leader);
        leader.is_some()
    });
    let address = &mut file.coordinators[leader.unwrap()].address;
    *address = Route::new().to_if(address.clone(), || false);
    file.save(&path).unwrap();
    cluster.set_cluster_file(server(1), path);
    cluster.restart(server(1)).unwrap();
    cluster.settle();
    cluster.kill(server(0));
    crate::expect(&cluster, "v", 2);
}

#[test]
fn a_deletion_names_a_server_that_hears_neither_the_coordinators_nor_a_partner() {
    let (mut cluster, route) = routed_pair();
    route.cut();
    cluster.kill(server(0));
    cluster.onecopy("volume delete v --yes").fails("server 1 cannot hear the coordinators");
}
