//! A cluster file whose domains or addresses have changed since the map took them.

use std::path::Path;

use onecopy_cluster::Control;
use onecopy_inspect::status;
use onecopy_launch::{LocalCluster, Role, Spec};
use onecopy_wire::ServerId;

use crate::common::{BINARY, TestCluster, scratch, server};
use crate::{expect, expect_exit, expect_warning, filled, kill_all, supervise, write};

fn set_racks(cluster: &mut LocalCluster, racks: [&str; 4]) {
    let mut file = cluster.file().clone();
    file.servers.iter_mut().zip(racks).for_each(|(it, rack)| it.domain = Some(rack.into()));
    cluster.set_file(file).unwrap();
}

#[test]
fn a_server_in_its_partners_rack_is_refused_until_the_shards_are_moved_apart() {
    let mut cluster = filled(TestCluster::start(4));
    set_racks(&mut cluster, ["a", "b", "c", "d"]);
    expect_warning(&cluster, "file-differs", "servers 0");
    assert_eq!(
        cluster.onecopy("update-servers --yes").json()["updated"].as_array().unwrap().len(),
        4
    );
    cluster.settle();

    kill_all(&mut cluster);
    set_racks(&mut cluster, ["a", "a", "c", "d"]);
    cluster.start_all().unwrap();
    expect_exit(&mut cluster, server(1), "run `onecopy update-servers`");
    expect_warning(&cluster, "same-domain", "both copies");
    expect_warning(&cluster, "file-differs", "server 1");

    cluster.onecopy("update-servers --yes").ok();
    supervise(&mut cluster);
    assert!(status(cluster.file()).warnings.is_empty());
    write(&cluster, "v", 2);
    [0, 1].into_iter().for_each(|id| cluster.kill(server(id)));
    expect(&cluster, "v", 2);
}

#[test]
fn a_new_address_is_reported_until_the_map_has_it() {
    let mut cluster = filled(TestCluster::start(2));
    let (mut file, address) = (cluster.file().clone(), cluster.provide(Role::Coordinator(9)));
    file.servers[1].address = address.unwrap();
    std::fs::create_dir(cluster.data_dir(Role::Coordinator(9))).unwrap();
    kill_all(&mut cluster);
    cluster.set_file(file.clone()).unwrap();
    supervise(&mut cluster);
    expect_warning(&cluster, "file-differs", "server 1");
    cluster.onecopy("update-servers --yes").ok();
    assert!(status(&file).warnings.is_empty());
    let infos = Control::new(&file).map().unwrap().servers.by_id;
    assert_eq!(infos[&ServerId(1)].address, file.servers[1].address.as_str());
    assert!(cluster.onecopy("update-servers").ok().contains("already"));
}

#[test]
fn a_local_cluster_moves_its_shards_apart_when_it_is_reopened() {
    let (dir, spec) = (scratch(), Spec { servers: Some(4), ram: Some(1 << 20), ..Spec::default() });
    let start = || LocalCluster::start(Path::new(BINARY), dir.path(), &spec).unwrap();
    set_racks(&mut start(), ["a", "a", "b", "b"]);
    let map = Control::new(start().file()).map().unwrap();
    assert!(map.shards.iter().all(|entry| entry.home[0].0 / 2 != entry.home[1].0 / 2));
}

#[test]
fn an_old_cluster_file_reverts_no_domain_unasked() {
    let mut cluster = TestCluster::start(4);
    set_racks(&mut cluster, ["a", "b", "c", "d"]);
    cluster.onecopy("update-servers --yes").ok();
    let servers = Control::new(cluster.file()).map().unwrap().servers;
    set_racks(&mut cluster, ["a", "old", "c", "d"]);
    cluster.onecopy("update-servers").fails("server 1 changes its domain from b to old\n");
    cluster.onecopy("update-servers").fails("repeat the command with --yes");
    assert_eq!(Control::new(cluster.file()).map().unwrap().servers, servers);
}

#[test]
fn a_drain_leaves_no_server_more_shards_than_a_founding_could() {
    let spec = Spec { servers: Some(4), ..Default::default() };
    let (dir, binary) = (scratch(), BINARY.as_ref());
    let mut cluster = LocalCluster::prepare(binary, dir.path(), &spec).unwrap();
    let mut file = cluster.file().clone();
    file.shards = Some(4097);
    cluster.set_file(file).unwrap();
    crate::COORDINATORS.into_iter().for_each(|role| cluster.restart(role).unwrap());
    let onecopy = |line| crate::common::Onecopy::new(line).cluster(cluster.file_path());
    onecopy("drain 3").ok();
    onecopy("drain 2").fails("need at least 3 servers");
}
