//! Adding, replacing, draining and stopping servers of a real cluster.

mod common;

use std::fs;
use std::path::Path;

use common::{TestCluster, assert_holds, eventually, fill, logs, server};
use onecopy_client::{Placement, Volume};
use onecopy_cluster::{ClusterFile, Control, ServerEntry};
use onecopy_launch::{Port, Process};
use serde_json::Value;

const BLOCKS: u64 = 4096;

/// Adds and starts a server that is in no running process's cluster file.
fn add(cluster: &TestCluster, flags: &str) -> (Process, Port) {
    let port = Port::claim_any(1).unwrap().remove(0);
    let added = cluster.onecopy(&format!("add-server {} {flags}", port.address())).json();
    let id = added["id"].as_u64().unwrap() as u32;
    (cluster.start_by_hand("server", id, cluster.file_path()), port)
}

fn filled(servers: u32) -> (TestCluster, Volume) {
    let mut cluster = TestCluster::start(servers);
    cluster.onecopy("volume create db --size 1GiB").ok();
    let volume = cluster.client(1 << 20).volume("db").unwrap();
    fill(&volume, 0..BLOCKS, 0, Placement::Evict);
    cluster.settle();
    (cluster, volume)
}

fn column(status: &Value, field: &str) -> Vec<u64> {
    status["servers"].as_array().unwrap().iter().map(|it| it[field].as_u64().unwrap()).collect()
}

fn status(cluster: &TestCluster, file: &Path) -> Value {
    cluster.onecopy("status --cluster").arg(file).json()
}

#[test]
fn a_new_server_gets_its_share_and_everyone_finds_it_without_a_new_file() {
    let (mut cluster, volume) = filled(3);
    let (path, old_file) = (cluster.file_path().to_owned(), cluster.dir().join("old.toml"));
    fs::write(&path, format!("# ours\n{}", fs::read_to_string(&path).unwrap())).unwrap();
    fs::copy(&path, &old_file).unwrap();
    let _added = add(&cluster, "");
    assert!(fs::read_to_string(&path).unwrap().starts_with("# ours"));
    cluster.settle();

    let status = status(&cluster, &old_file);
    assert_eq!(column(&status, "leads"), [6; 4]);
    let copied: u64 = column(&status, "resync_copies").iter().sum();
    assert!(copied < BLOCKS * 6 / 10, "half of the shards move, but {copied} blocks did");
    assert_holds(&volume, 0..BLOCKS, 0);
    fill(&volume, 0..BLOCKS, 1, Placement::Evict);
    assert_eq!(cluster.onecopy("audit --cluster").arg(&old_file).json()["servers"], 4);
    cluster
        .onecopy(&format!("add-server {}", cluster.file().servers[0].address))
        .fails("already has");
    for line in ["add-server host:1 --domain rack", "add-server host=rack"] {
        cluster.onecopy(line).fails("has no `domain`");
    }
}

#[test]
fn a_dead_server_is_replaced_and_a_drained_one_frees_its_disk() {
    let (mut cluster, volume) = filled(3);
    cluster.kill(server(0));
    let _added = add(&cluster, "--replaces 0");
    cluster.onecopy("drain 1 2").fails("fewer than two failure domains");
    cluster.onecopy("drain 9").fails("server 9");
    cluster.settle();
    fill(&volume, 0..BLOCKS, 1, Placement::Evict);

    cluster.onecopy("drain 1 --wait").ok();
    let freed = |line: &&str| line.starts_with("server-1") && line.contains("freed the space");
    eventually("it is empty", || logs(cluster.dir()).lines().filter(freed).count() >= 16);
    cluster.kill(server(1));
    cluster.settle();
    let status = status(&cluster, cluster.file_path());
    assert_eq!((column(&status, "id"), &status["warnings"]), (vec![2, 3], &Value::Array(vec![])));
    assert_holds(&volume, 0..BLOCKS, 1);
    cluster.onecopy("audit").ok();
}

#[test]
fn a_removed_server_that_is_added_again_gets_a_new_credential() {
    let mut cluster = TestCluster::start(3);
    cluster.onecopy("drain 2 --wait").ok();
    cluster.kill(server(2));
    let issued = cluster.file().authority().unwrap().issued().unwrap();
    let old = issued.iter().find(|it| it.holder == server(2).into()).unwrap();
    Control::new(cluster.file()).revoke(old.serial).unwrap();
    cluster.onecopy(&format!("add-server {}", cluster.file().servers[2].address)).ok();
    cluster.restart(server(2)).unwrap();
    cluster.settle();
    assert_eq!(column(&status(&cluster, cluster.file_path()), "id"), [0, 1, 2]);
}

#[test]
fn taking_a_drain_back_can_be_run_again_for_the_credential() {
    let mut cluster = TestCluster::start(3);
    cluster.kill(server(2));
    let issued = || cluster.file().authority().unwrap().issued().unwrap();
    let before = issued();
    let old = before.iter().find(|it| it.holder == server(2).into()).unwrap();
    // An interrupted run leaves the server in the map, with no credential that works.
    Control::new(cluster.file()).revoke(old.serial).unwrap();
    let line = format!("add-server {}", cluster.file().servers[2].address);
    let key = cluster.file().credentials.join("server-2.pem");
    let revoked = fs::read(&key).unwrap();
    cluster.onecopy(&line).ok();
    assert_eq!(issued().len(), before.len() + 1);
    // Another stopped between the register and the file.
    fs::write(&key, &revoked).unwrap();
    cluster.onecopy(&line).ok();
    assert_ne!(fs::read(&key).unwrap(), revoked);
    cluster.onecopy(&line).fails("already has");
    // Or the old file had been removed by then.
    fs::remove_file(&key).unwrap();
    cluster.onecopy(&line).fails("`onecopy credential issue server 2`");
    cluster.onecopy("credential issue server 2").ok();
    assert!(key.exists());
}

#[test]
fn an_addition_that_stopped_before_the_credentials_file_writes_one_when_run_again() {
    let cluster = TestCluster::start(2);
    let before = fs::read(cluster.file_path()).unwrap();
    let key = cluster.file().credentials.join("server-2.pem");
    let port = Port::claim_any(1).unwrap().remove(0);
    let line = format!("add-server {}", port.address());
    cluster.onecopy(&line).ok();
    fs::remove_file(&key).unwrap();
    fs::write(cluster.file_path(), before).unwrap();
    cluster.onecopy(&line).ok();
    assert!(key.exists());
}

#[test]
fn a_server_with_a_revoked_credential_that_replaces_itself_is_not_drained() {
    let mut cluster = TestCluster::start(3);
    cluster.kill(server(2));
    let issued = cluster.file().authority().unwrap().issued().unwrap();
    let old = issued.iter().find(|it| it.holder == server(2).into()).unwrap();
    let control = Control::new(cluster.file());
    control.revoke(old.serial).unwrap();
    let address = &cluster.file().servers[2].address;
    cluster.onecopy(&format!("add-server {address} --replaces 2")).ok();
    assert!(control.map().unwrap().servers.by_id.values().all(|it| !it.is_draining));
}

/// Server 2 is drained, stopped and out of the file, where each server has a domain.
fn without_a_drained_server() -> (TestCluster, ServerEntry) {
    let mut cluster = TestCluster::start(3);
    let mut file = cluster.file().clone();
    file.servers.iter_mut().for_each(|it| it.domain = Some(format!("rack{}", it.id)));
    cluster.set_file(file.clone()).unwrap();
    cluster.onecopy("update-servers --yes").ok();
    cluster.onecopy("drain 2 --wait").ok();
    cluster.kill(server(2));
    let drained = file.servers.pop().unwrap();
    file.save(cluster.file_path()).unwrap();
    (cluster, drained)
}

#[test]
fn a_server_is_added_after_another_has_moved_to_a_drained_ones_address() {
    let (cluster, drained) = without_a_drained_server();
    let mut file = ClusterFile::load(cluster.file_path()).unwrap();
    file.servers[0].address = drained.address;
    file.save(cluster.file_path()).unwrap();
    cluster.onecopy("update-servers --yes").ok();
    let port = Port::claim_any(1).unwrap().remove(0);
    assert_eq!(cluster.onecopy(&format!("add-server {}=new", port.address())).json()["id"], 3);
}

#[test]
fn a_host_of_another_domain_at_a_drained_servers_address_is_a_new_server() {
    let (cluster, drained) = without_a_drained_server();
    assert_eq!(cluster.onecopy(&format!("add-server {}=new", drained.address)).json()["id"], 3);
}

#[test]
fn a_last_copy_is_not_ok_to_stop() {
    let (mut cluster, volume) = filled(3);
    cluster.onecopy("ok-to-stop 0").ok();
    cluster.onecopy("ok-to-stop 0 1").fails("do not stop servers 0, 1");
    cluster.onecopy("ok-to-stop 7").fails("no server 7");
    cluster.terminate(server(0)).unwrap();
    assert!(cluster.onecopy("ok-to-stop 1").fails("do not stop").starts_with("NO"));
    assert_holds(&volume, 0..BLOCKS, 0);
    cluster.restart(server(0)).unwrap();
    cluster.settle();
    cluster.onecopy("ok-to-stop 1").ok();
}

#[test]
fn running_partners_and_nodes_follow_a_server_to_its_new_address() {
    let (mut cluster, volume) = filled(3);
    cluster.terminate(server(2)).unwrap();
    let (mut file, port) = (cluster.file().clone(), Port::claim_any(1).unwrap().remove(0));
    file.servers[2].address = port.address().into();
    cluster.set_file(file).unwrap();
    cluster.onecopy("update-servers --yes").ok();
    cluster.restart(server(2)).unwrap();
    cluster.settle();
    // Some shards are then on the server that moved, and on no other.
    cluster.kill(server(0));
    assert_holds(&volume, 0..BLOCKS, 0);
    fill(&volume, 0..BLOCKS, 1, Placement::Evict);
}
