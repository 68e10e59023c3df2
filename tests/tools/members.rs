//! Changes to the servers and coordinators that are interrupted, or run beside each other.

use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};

use onecopy_cluster::{ClusterFile, Control, ServerEntry};
use onecopy_launch::{Port, Process};
use onecopy_wire::ServerId;

use crate::common::{TestCluster, eventually};

#[test]
fn an_add_server_that_was_killed_after_its_order_is_finished_by_the_next() {
    let mut cluster = TestCluster::start(2);
    let port = Port::claim_any(1).unwrap().remove(0);
    let entry = ServerEntry::new(ServerId(2), port.address().into());
    Control::new(cluster.file()).change_servers(Some(&entry), &[]).unwrap();

    let line = format!("add-server {}", port.address());
    assert_eq!(cluster.onecopy(&line).json()["id"], 2);
    cluster.onecopy(&line).fails("already has");
    let _added = cluster.start_by_hand("server", 2, cluster.file_path());
    cluster.settle();
    assert!(cluster.onecopy("status").json()["servers"][2]["leads"].as_u64() > Some(0));
}

#[test]
fn a_server_that_is_added_while_add_coordinator_waits_stays_in_the_file() {
    let cluster = TestCluster::start(2);
    let ports = Port::claim_any(2).unwrap();
    let line = format!("add-coordinator {} --replaces 0", ports[0].address());
    let mut waiting = Process(cluster.onecopy(&line).spawn());
    let draft = cluster.file_path().with_added_extension("next");
    eventually("there is a draft", || draft.exists());
    cluster.onecopy(&format!("add-server {}", ports[1].address())).ok();

    let its_file = cluster.dir().join("coordinator-3.toml");
    fs::copy(&draft, &its_file).unwrap();
    let _added = cluster.start_by_hand("coordinator", 3, &its_file);
    assert!(waiting.0.wait().unwrap().success());
    let file = ClusterFile::load(cluster.file_path()).unwrap();
    assert!(file.server(ServerId(2)).is_ok() && file.coordinator(3).is_ok());
}

#[test]
fn servers_that_are_added_at_once_each_get_an_id_and_an_entry() {
    let cluster = TestCluster::start(2);
    let files = [cluster.file_path().into(), cluster.file_path().with_extension("copy")];
    fs::copy(&files[0], &files[1]).unwrap();
    let ports = Port::claim_any(8).unwrap();
    let orders = Vec::from_iter(ports.iter().map(Port::address).zip(files.iter().cycle()));
    let running = Vec::from_iter(orders.iter().map(|(address, file)| {
        cluster.onecopy(&format!("add-server {address} --json")).cluster(file).spawn()
    }));
    let outputs = Vec::from_iter(running.into_iter().map(|it| it.wait_with_output().unwrap()));
    let (map, mut ids) = (Control::new(cluster.file()).map().unwrap(), BTreeSet::new());
    for (output, (address, file)) in outputs.iter().zip(orders) {
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let said: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        let id = ServerId(said["id"].as_u64().unwrap() as u32);
        assert!(ids.insert(id));
        assert_eq!(map.servers.by_id[&id].address, address.to_string());
        let file = ClusterFile::load(file).unwrap();
        assert_eq!(file.server(id).unwrap().address, address.into());
        file.credential_of(onecopy_cluster::Role::Server(id)).unwrap();
    }
}

#[test]
fn a_ram_limit_is_a_share_of_the_servers_in_service() {
    let cluster = TestCluster::start(3);
    cluster.onecopy("volume create db --size 1MiB").ok();
    cluster.onecopy("drain 2 --wait").ok();
    assert_eq!(cluster.onecopy("volume ram-limit db 16MiB").json()["ram_limit"], 0.5);
}

#[test]
fn a_cluster_file_that_is_changed_keeps_its_link_and_its_mode() {
    let cluster = TestCluster::start(2);
    let (link, shared) = (cluster.file_path(), cluster.dir().join("shared.toml"));
    fs::rename(link, &shared).unwrap();
    symlink("shared.toml", link).unwrap();
    fs::set_permissions(&shared, Permissions::from_mode(0o660)).unwrap();
    let ports = Port::claim_any(2).unwrap();
    cluster.onecopy(&format!("add-server {}", ports[1].address())).ok();

    let line = format!("add-coordinator {} --replaces 0", ports[0].address());
    let mut waiting = Process(cluster.onecopy(&line).spawn());
    let (draft, its_file) = (link.with_added_extension("next"), link.with_extension("3"));
    eventually("there is a draft", || fs::copy(&draft, &its_file).is_ok());
    let _added = cluster.start_by_hand("coordinator", 3, &its_file);
    assert!(waiting.0.wait().unwrap().success());
    let file = ClusterFile::load(&shared).unwrap();
    assert!(file.server(ServerId(2)).is_ok() && file.coordinator(3).is_ok());
    assert!(link.is_symlink() && !draft.exists());
    assert_eq!(shared.metadata().unwrap().permissions().mode() & 0o777, 0o660);
}
