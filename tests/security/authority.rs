//! A change of the authority, as the manual has it.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::thread;

use onecopy_auth::Holder;
use onecopy_client::{Client, Options, Placement};
use onecopy_cluster::{ClusterFile, Role};
use onecopy_wire::ServerId;
use onecopy_wire::frame::{Caller, Greeting};
use serde_json::json;

use crate::common::{TestCluster, assert_holds, eventually, fill, server};
use crate::wire::{Wire, node};
use crate::{cluster_with_volumes, command_for, file_for, issue};

/// Runs a step, and waits until every process has logged what it took up from its new file.
fn step(cluster: &TestCluster, name: &str, words: &str) {
    cluster.onecopy(&format!("credential authority {name}")).ok();
    for role in cluster.processes() {
        let log = || fs::read_to_string(cluster.log_path(role)).unwrap();
        eventually(&format!("{role} has the file of {name}"), || log().contains(words));
    }
}

#[test]
fn the_authority_changes_under_load_and_nothing_of_the_old_one_counts() {
    let mut cluster = cluster_with_volumes();
    let (revoked, serial) = issue(&cluster, "admin fired");
    cluster.onecopy(&format!("credential revoke {serial}")).ok();
    let file = file_for(&cluster, &issue(&cluster, "node app --volumes db").0);
    let volume = Client::connect(&file, Options::default()).unwrap().volume("db").unwrap();
    let (rounds, is_done) = (AtomicU32::new(0), AtomicBool::new(false));
    let load = || {
        while !is_done.load(Relaxed) {
            let round = rounds.fetch_add(1, Relaxed);
            fill(&volume, 0..16, round, Placement::Evict);
            assert_holds(&volume, 0..16, round);
        }
    };
    let change = || {
        cluster.onecopy("credential authority switch").fails("authority add` first");
        step(&cluster, "add", "trusts is now 2");
        cluster.onecopy("credential authority retire").fails("authority switch` first");
        // As a thief could make it, who has the old key and the new authority's certificate.
        let stolen = cluster.dir().join("stolen.pem");
        fs::rename(issue(&cluster, "admin thief").0, &stolen).unwrap();
        step(&cluster, "switch", "new connections use credential");
        cluster.onecopy("credential authority add").fails("authority retire` first");
        let thief = Wire::open(&file_for(&cluster, &stolen), ServerId(0), node(7, 1));
        step(&cluster, "retire", "trusts is now 1");
        thief.expect_dismissal("retired authority");
        command_for(&cluster, &stolen, "volume list").fails("or authorities");
        assert!(!revoked.exists());
        let round = rounds.load(Relaxed);
        eventually("the load goes on", || rounds.load(Relaxed) > round + 1);
    };
    thread::scope(|scope| {
        let (load, change) = (scope.spawn(load), scope.spawn(change).join());
        is_done.store(true, Relaxed);
        load.join().and(change).unwrap();
    });
    cluster.settle();
    let listed = cluster.onecopy("credential list").json();
    assert_eq!(listed.as_array().unwrap().len(), cluster.processes().len() + 2, "{listed}");
    cluster.onecopy("audit").ok();
}

#[test]
fn a_change_of_authority_keeps_files_owners_and_claims_no_more_than_it_has_done() {
    let cluster = cluster_with_volumes();
    cluster.onecopy("credential authority retire").fails("authority add` first");
    let (path, first) = issue(&cluster, "admin leaver");
    // Only root can give a file away.
    let _ = chown(&path, Some(65_534), None);
    let owner = fs::metadata(&path).unwrap().uid();
    step(&cluster, "add", "trusts is now 2");
    step(&cluster, "switch", "new connections use credential");
    assert_eq!(fs::metadata(&path).unwrap().uid(), owner);
    let answer = cluster.onecopy(&format!("credential revoke {first}")).ok();
    assert!(answer.contains("is still valid"), "{answer}");
}

/// Has a process read its credential from a directory of its own, with a copy of the present file.
fn move_to_own_host(cluster: &mut TestCluster, role: Role) -> PathBuf {
    let (name, host) = (Holder::from(role).file_name(), cluster.dir().join("host"));
    fs::create_dir_all(&host).unwrap();
    fs::copy(cluster.file().credentials.join(&name), host.join(&name)).unwrap();
    let file = ClusterFile { credentials: host.clone(), ..cluster.file().clone() };
    file.save(host.join("cluster.toml")).unwrap();
    cluster.set_cluster_file(role, host.join("cluster.toml"));
    cluster.restart(role).unwrap();
    cluster.settle();
    host.join(name)
}

#[test]
fn a_host_without_the_file_of_switch_stops_retire_and_one_without_that_of_retire_obeys_it() {
    let mut cluster = cluster_with_volumes();
    step(&cluster, "add", "trusts is now 2");
    let stolen = cluster.dir().join("stolen.pem");
    fs::rename(issue(&cluster, "admin thief").0, &stolen).unwrap();
    let own = move_to_own_host(&mut cluster, server(0));
    cluster.onecopy("credential authority switch").ok();
    cluster.onecopy("credential authority retire").fails("shut out server 0;");

    fs::copy(cluster.file().credentials.join("server-0.pem"), own).unwrap();
    let thiefs = file_for(&cluster, &stolen);
    let thief = Wire::open(&thiefs, ServerId(0), node(7, 1));
    assert_eq!(cluster.onecopy("credential authority retire").json()["unconfirmed"], json!([]));
    thief.expect_dismissal("retired authority");
    for _ in 0..2 {
        let greeting = Wire::greet(&thiefs, ServerId(0), Caller::Admin).receive();
        assert!(matches!(&greeting, Greeting::Refused(why) if why.contains("retired authority")));
        cluster.restart(server(0)).unwrap();
        cluster.settle();
    }
}
