//! What a command has written is on the disk before it says so, and a tear costs nothing else.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::{fs, thread};

use onecopy_launch::{Port, Process, spawn_tied};

use crate::common::{BINARY, Onecopy, TestCluster, eventually, scratch};
use crate::trace::{STRACE_OPTIONS, Unsynced};
use crate::{cluster_with_volumes, command_for, issue};

/// Runs a command in `dir` until it first prints. By then it must have written `expected`, and all
/// that it wrote must be durable.
#[track_caller]
fn assert_durable(dir: &Path, line: &str, expected: &str) {
    let (dir, elsewhere) = (dir.canonicalize().unwrap(), scratch());
    let log = elsewhere.path().join("trace");
    let mut strace = Command::new("strace");
    strace.args(STRACE_OPTIONS).arg("-o").arg(&log);
    strace.args(["setpriv", "--pdeathsig=KILL", BINARY]).args(line.split(' '));
    strace.current_dir(&dir).env("ONECOPY_CLUSTER", "cluster.toml").stdout(Stdio::piped());
    let mut traced = Process(spawn_tied(strace).expect("`strace` is on the PATH"));
    let printed = BufReader::new(traced.0.stdout.take().unwrap()).lines().next();
    assert!(printed.is_some(), "{line} failed");
    let mut trace = String::new();
    eventually("its output is traced", || {
        trace = fs::read_to_string(&log).unwrap();
        trace.contains("write(1<pipe:")
    });
    let (before, _) = trace.split_once("write(1<pipe:").unwrap();
    let unsynced = Unsynced::after(before, |path| dir.join(path));
    assert!(unsynced.touched.contains(&dir.join(expected)), "{line}: {:?}", unsynced.touched);
    // Data directories have tests of their own, and logs promise nothing.
    let is_a_process = |part: &str| ["server-", "coordinator-"].iter().any(|it| part.contains(it));
    let lost = unsynced.all().filter_map(|path| path.strip_prefix(&dir).ok()?.to_str());
    let lost = Vec::from_iter(lost.filter(|it| it.ends_with(".pem") || !is_a_process(it)));
    assert!(lost.is_empty(), "after `{line}`, a power cut could undo {lost:?}");
}

#[test]
#[ignore = "needs strace"]
fn init_and_credentials_are_durable_when_they_are_reported() {
    let dir = scratch();
    let dir = dir.path();
    assert_durable(dir, "init 127.0.0.1,127.0.0.2,127.0.0.3", "cluster.toml");
    assert_durable(dir, "credential issue node app --volumes db", "credentials/node-app.pem");
    assert_durable(dir, "credential issue server 0", "credentials/issued.crt");
    assert_durable(dir, "credential issue metrics", "credentials/metrics.token");
    fs::rename(dir.join("credentials"), dir.join("stolen")).unwrap();
    assert_durable(dir, "credential init", "credentials");
}

#[test]
#[ignore = "needs strace"]
fn up_is_durable_when_it_is_ready() {
    let line = "up --dir new/cluster --servers 2 --ram 1MiB";
    assert_durable(scratch().path(), line, "new/cluster/cluster.toml");
}

#[test]
#[ignore = "needs strace"]
fn changes_to_the_cluster_file_are_durable_when_they_are_reported() {
    let cluster = TestCluster::start(2);
    let ports = Port::claim_any(3).unwrap();
    // As an interrupted `drain-coordinator 3 4` leaves it.
    let mut text = fs::read_to_string(cluster.file_path()).unwrap();
    for (id, port) in [3, 4].iter().zip(&ports) {
        text += &format!("\n[[coordinator]]\nid = {id}\naddress = \"{}\"\n", port.address());
    }
    fs::write(cluster.file_path(), text).unwrap();
    assert_durable(cluster.dir(), "drain-coordinator 3 4", "cluster.toml");
    assert_durable(cluster.dir(), &format!("add-server {}", ports[2].address()), "cluster.toml");
}

#[test]
fn a_torn_or_lost_entry_of_the_register_keeps_no_credential_from_being_revoked() {
    let cluster = TestCluster::start(2);
    let register = cluster.file().credentials.join("issued.crt");
    let mut serials = Vec::new();
    for (round, lost_bytes) in [1, 10, 30, 200, usize::MAX].into_iter().enumerate() {
        let before = fs::read(&register).unwrap().len();
        serials.push(issue(&cluster, &format!("node torn{round} --volumes db")).1);
        let whole = fs::read(&register).unwrap();
        fs::write(&register, &whole[..whole.len().saturating_sub(lost_bytes).max(before)]).unwrap();
        let (file, serial) = issue(&cluster, &format!("node next{round} --volumes db"));
        serials.push(serial);
        // Both have been moved to their hosts.
        fs::remove_file(file.with_file_name(format!("node-torn{round}.pem"))).unwrap();
        fs::remove_file(file).unwrap();
    }
    for serial in serials {
        cluster.onecopy(&format!("credential revoke {serial}")).ok();
    }
}

#[test]
fn a_credential_that_an_old_backup_of_the_authority_lacks_can_be_revoked() {
    let cluster = cluster_with_volumes();
    let register = cluster.file().credentials.join("issued.crt");
    let (backup, stolen) = (fs::read(&register).unwrap(), cluster.dir().join("stolen.pem"));
    let (file, serial) = issue(&cluster, "node app --volumes db");
    fs::rename(file, &stolen).unwrap();
    fs::write(register, backup).unwrap();
    command_for(&cluster, &stolen, "read db 0").ok();
    cluster.onecopy(&format!("credential revoke {serial}")).fails("--unlisted");
    cluster.onecopy(&format!("credential revoke {serial} --unlisted")).ok();
    eventually("it is refused", || {
        let output = command_for(&cluster, &stolen, "read db 0").output();
        String::from_utf8_lossy(&output.stderr).contains("is revoked")
    });
}

#[test]
fn credentials_that_are_issued_at_once_are_all_registered() {
    let dir = scratch();
    let path = dir.path().join("cluster.toml");
    Onecopy::new("init 127.0.0.1,127.0.0.2,127.0.0.3").cluster(&path).ok();
    let authority = onecopy_cluster::ClusterFile::load(&path).unwrap().authority().unwrap();
    let before = authority.issued().unwrap().len();
    thread::scope(|scope| {
        for _ in 0..16 {
            scope.spawn(|| Onecopy::new("credential issue admin carol").cluster(&path).ok());
        }
    });
    assert_eq!(authority.issued().unwrap().len(), before + 16);
}
