//! Credentials, what they allow, and what stays private, on real clusters.

mod access_log;
mod authority;
mod backlog;
mod budgets;
mod claims;
#[path = "../common/mod.rs"]
mod common;
mod credentials;
mod crowds;
mod durable;
mod engines;
mod impostor;
mod memory;
mod nonsense;
mod pests;
mod privacy;
mod raw_node;
mod revocation;
mod rights;
mod roles;
mod rotation;
mod timings;
#[path = "../common/trace.rs"]
mod trace;
mod trust;
#[path = "../server/wire.rs"]
#[allow(dead_code, reason = "these tests use a part of it")]
mod wire;

use std::path::{Path, PathBuf};
use std::time::Duration;

use common::{Onecopy, TestCluster};
use onecopy_client::{Client, Options};
use onecopy_cluster::ClusterFile;

/// Two servers, and the volumes `db` and `other`.
fn cluster_with_volumes() -> TestCluster {
    let cluster = TestCluster::start(2);
    for name in ["db", "other"] {
        cluster.onecopy(&format!("volume create {name} --size 8MiB")).ok();
    }
    cluster
}

/// Issues a credential, and returns its file and its serial.
fn issue(cluster: &TestCluster, what: &str) -> (PathBuf, String) {
    let issued = cluster.onecopy(&format!("credential issue {what}")).json();
    let text = |key: &str| issued[key].as_str().unwrap().to_owned();
    (text("file").into(), text("serial"))
}

/// The cluster file of someone who has `credential`.
fn file_for(cluster: &TestCluster, credential: &Path) -> ClusterFile {
    ClusterFile { credential: Some(credential.into()), ..cluster.file().clone() }
}

fn command_for(cluster: &TestCluster, credential: &Path, line: &str) -> Onecopy {
    let mut call = cluster.onecopy(line);
    call.command.env("ONECOPY_CREDENTIAL", credential);
    call
}

/// A node that gives up on an operation after two seconds.
fn impatient_client(file: &ClusterFile) -> Client {
    let options = Options { timeout: Duration::from_secs(2), ..Options::default() };
    Client::connect(file, options).unwrap()
}
