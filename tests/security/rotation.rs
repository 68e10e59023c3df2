//! Every credential is replaced and revoked under load, with encryption on.

use std::fs;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::thread;

use onecopy_auth::Encryption;
use onecopy_client::{Client, Options, Placement};
use onecopy_cluster::{ClusterFile, Role};

use crate::common::{TestCluster, assert_holds, eventually, fill};
use crate::{file_for, issue};

fn start_encrypted() -> TestCluster {
    let mut cluster = TestCluster::start(3);
    cluster.stop();
    let file = ClusterFile { encryption: Encryption::Always, ..cluster.file().clone() };
    file.save(cluster.file_path()).unwrap();
    cluster.start_all().unwrap();
    cluster.settle();
    cluster
}

/// Issues a new credential, waits until `is_in_use`, and revokes the old one.
fn rotate(cluster: &TestCluster, what: &str, mut is_in_use: impl FnMut(&str) -> bool) {
    let issued = cluster.onecopy(&format!("credential issue {what}")).json();
    eventually("the new credential is in use", || is_in_use(issued["serial"].as_str().unwrap()));
    cluster.onecopy(&format!("credential revoke {}", issued["replaces"].as_str().unwrap())).ok();
}

#[test]
fn a_repeated_issue_names_every_earlier_credential_that_is_not_revoked() {
    let cluster = TestCluster::start(2);
    let issue = || cluster.onecopy("credential issue node app --volumes db");
    let serial = || issue().json()["serial"].as_str().unwrap().to_owned();
    let [revoked, in_use, unused] = [(); 3].map(|()| serial());
    cluster.onecopy(&format!("credential revoke {revoked}")).ok();
    let said = issue().ok();
    let is_named = [&revoked, &in_use, &unused].map(|it| said.contains(&format!("revoke {it}")));
    assert_eq!(is_named, [false, true, true], "{said}");
    assert_eq!(issue().json()["also_replaces"], serde_json::json!([in_use, unused]));
}

#[test]
fn every_credential_is_rotated_under_load_without_an_error_or_a_restart() {
    let mut cluster = start_encrypted();
    cluster.onecopy("volume create db --size 8MiB").ok();
    let file = file_for(&cluster, &issue(&cluster, "node app --volumes db").0);
    let client = Client::connect(&file, Options { cache: 1 << 20, ..Options::default() }).unwrap();
    let (volume, rounds, is_done) =
        (client.volume("db").unwrap(), AtomicU32::new(0), AtomicBool::new(false));
    let load = || {
        while !is_done.load(Relaxed) {
            let round = rounds.fetch_add(1, Relaxed);
            fill(&volume, 0..512, round, Placement::Keep);
            assert_holds(&volume, 0..512, round);
        }
    };
    let rotate_all = || {
        let before = client.counters().disconnections;
        rotate(&cluster, "node app --volumes db", |_| true);
        eventually("its old connections end", || client.counters().disconnections > before);
        for role in cluster.processes() {
            let log = || fs::read_to_string(cluster.log_path(role)).unwrap();
            rotate(&cluster, &role.to_string(), |serial| log().contains(serial));
            if let Role::Server(_) = role {
                eventually("its old connections end", || log().contains("is revoked"));
                cluster.onecopy("status --wait 90s").ok();
            }
        }
        rotate(&cluster, "admin admin", |_| true);
        let round = rounds.load(Relaxed);
        eventually("the load goes on", || rounds.load(Relaxed) > round + 1);
    };
    thread::scope(|scope| {
        let (load, rotation) = (scope.spawn(load), scope.spawn(rotate_all).join());
        is_done.store(true, Relaxed);
        load.join().and(rotation).unwrap();
    });
    cluster.settle();
    cluster.onecopy("audit").ok();
}

#[test]
fn a_credential_with_other_rights_takes_effect_though_the_old_one_is_not_revoked() {
    let cluster = crate::cluster_with_volumes();
    let file = file_for(&cluster, &issue(&cluster, "node app --volumes db").0);
    let volume = Client::connect(&file, Options::default()).unwrap().volume("db").unwrap();
    volume.scan(0).unwrap();
    rotate(&cluster, "node app --volumes other", |_| true);
    let is_forbidden = |error: onecopy_client::Error| error.to_string().contains("does not name");
    eventually("it has dialled with the wrong one", || volume.scan(0).is_err_and(is_forbidden));
    issue(&cluster, "node app --volumes db");
    eventually("it reads again", || volume.scan(0).is_ok());
}
