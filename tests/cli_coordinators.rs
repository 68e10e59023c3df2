//! Adding, draining and replacing the coordinators of a real cluster, under load.

mod common;

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::thread;

use common::{TestCluster, assert_holds, eventually, fill, server};
use onecopy_client::Placement;
use onecopy_cluster::{ClusterFile, ControlError};
use onecopy_inspect::who_hears;
use onecopy_launch::{Port, Process, Role};
use onecopy_wire::ServerId;
use serde_json::json;

const BLOCKS: u64 = 256;

/// Does as the command says, for coordinators that get `ids`. Its first run is interrupted.
fn add(cluster: &TestCluster, ids: &[u32], ports: &[Port], flags: &str) -> Vec<Process> {
    let addresses = Vec::from_iter(ports.iter().map(|port| port.address().to_string()));
    let line = format!("add-coordinator {} {flags}", addresses.join(" "));
    let draft = cluster.file_path().with_added_extension("next");
    let interrupted = Process(cluster.onecopy(&line).spawn());
    eventually("there is a draft", || draft.exists());
    drop(interrupted);
    let start = |&id| {
        let file = cluster.dir().join(format!("coordinator-{id}.toml"));
        fs::copy(&draft, &file).unwrap();
        cluster.start_by_hand("coordinator", id, &file)
    };
    let started = ids.iter().map(start).collect();
    cluster.onecopy(&line).ok();
    started
}

#[test]
fn every_coordinator_moves_under_load_and_a_server_still_fails_over() {
    let mut cluster = TestCluster::like_init(3);
    let (path, old_file) = (cluster.file_path().to_owned(), cluster.dir().join("old.toml"));
    fs::write(&path, format!("# ours\n{}", fs::read_to_string(&path).unwrap())).unwrap();
    fs::copy(&path, &old_file).unwrap();
    cluster.onecopy("volume create db --size 1GiB").ok();
    let (client, ports) = (cluster.client(1 << 20), Port::claim_any(3).unwrap());
    let (volume, round) = (client.volume("db").unwrap(), AtomicU32::new(0));
    let _added = thread::scope(|scope| {
        let operator = scope.spawn(|| {
            let mut added = add(&cluster, &[3, 4], &ports[..2], "");
            let status = cluster.onecopy("status --cluster").arg(&old_file).json();
            assert_eq!(status["coordinators"].as_array().unwrap().len(), 5);
            let left = cluster.onecopy("drain-coordinator 0 1").json();
            assert_eq!(left, json!({ "coordinators": [2, 3, 4] }));
            added.extend(add(&cluster, &[5], &ports[2..], "--replaces 2"));
            (0..3).for_each(|id| cluster.kill(Role::Coordinator(id)));
            for id in [0, 1] {
                cluster.kill(server(id));
                let killed_in = round.load(SeqCst);
                eventually("all is written again", || round.load(SeqCst) > killed_in + 1);
                cluster.restart(server(id)).unwrap();
                cluster.onecopy("status --wait 90s").ok();
            }
            added
        });
        while !operator.is_finished() {
            fill(&volume, 0..BLOCKS, round.load(SeqCst), Placement::Evict);
            assert_holds(&volume, 0..BLOCKS, round.fetch_add(1, SeqCst));
        }
        operator.join().unwrap()
    });
    cluster.onecopy("volume create later --size 1MiB").ok();
    client.volume("later").unwrap();
    cluster.onecopy("audit").ok();
    assert!(fs::read_to_string(&path).unwrap().starts_with("# ours"));
    let listed = ClusterFile::load(&path).unwrap().coordinators;
    assert_eq!(Vec::from_iter(listed.iter().map(|it| it.id)), [3, 4, 5]);
}

#[test]
fn a_server_is_declared_lost_with_an_old_file_that_lists_one_running_coordinator() {
    let (mut cluster, ports) = (TestCluster::like_init(2), Port::claim_any(1).unwrap());
    let old_file = cluster.dir().join("old.toml");
    fs::copy(cluster.file_path(), &old_file).unwrap();
    let added = add(&cluster, &[3], &ports, "--replaces 0");
    cluster.onecopy("status --wait 90s").ok();
    (0..2).map(Role::Coordinator).chain([server(1)]).for_each(|role| cluster.kill(role));
    eventually("it is declared lost", || {
        cluster.onecopy("declare-lost 1 --yes").cluster(&old_file).output().status.success()
    });

    drop(added);
    let heard = who_hears(&ClusterFile::load(&old_file).unwrap(), ServerId(1));
    assert!(matches!(heard, Err(ControlError::Unavailable(_))), "{heard:?}");
}

#[test]
fn a_newcomer_gets_a_fresh_id_though_the_credentials_and_a_draft_have_forgotten_the_drained() {
    let (cluster, ports) = (TestCluster::like_init(2), Port::claim_any(2).unwrap());
    let issued = cluster.file().credentials.join("issued.crt");
    let backup = fs::read(&issued).unwrap();
    let drained = add(&cluster, &[3, 4], &ports, "");
    let of_five = fs::read(cluster.file_path()).unwrap();
    cluster.onecopy("drain-coordinator 3 4").ok();
    drop(drained);
    let draft = cluster.file_path().with_added_extension("next");
    fs::write(&issued, backup).unwrap();
    fs::write(&draft, of_five).unwrap();

    let line = format!("add-coordinator {} --replaces 0", ports[0].address());
    let interrupted = Process(cluster.onecopy(&line).spawn());
    let drafted = || ClusterFile::load(&draft).unwrap().coordinators;
    eventually("there is a new draft", || drafted().len() == 3);
    drop(interrupted);
    assert_eq!(Vec::from_iter(drafted().iter().map(|it| it.id)), [1, 2, 5]);
    add(&cluster, &[5], &ports[..1], "--replaces 0");
}

#[test]
fn a_change_that_was_interrupted_before_it_removed_its_draft_can_be_run_again() {
    let (cluster, ports) = (TestCluster::like_init(2), Port::claim_any(1).unwrap());
    let _added = add(&cluster, &[3], &ports, "--replaces 0");
    let draft = cluster.file_path().with_added_extension("next");
    fs::copy(cluster.file_path(), &draft).unwrap();
    cluster.onecopy("drain-coordinator 9").fails("there is no coordinator 9");
    let line = format!("add-coordinator {} --replaces 0", ports[0].address());
    assert_eq!(cluster.onecopy(&line).json(), json!({ "coordinators": [1, 2, 3] }));
    assert!(!draft.exists());
    cluster.onecopy(&line).fails("there is no coordinator 0");
}

/// Every credential and its contents, and which processes keep notes beside them. Those change.
fn credentials(file: &ClusterFile) -> BTreeMap<PathBuf, Vec<u8>> {
    let notes = file.credentials.join("state");
    let row = |path: PathBuf| match path.starts_with(&notes) {
        true => (notes.join(path.file_prefix().unwrap()), Vec::new()),
        false => (path.clone(), fs::read(path).unwrap()),
    };
    common::files(&file.credentials).into_iter().map(row).collect()
}

#[test]
fn a_change_that_cannot_be_made_leaves_no_trace() {
    let cluster = TestCluster::like_init(2);
    let (file, before) = (cluster.file().clone(), credentials(cluster.file()));
    let (taken, server) = (&file.coordinators[0].address, &file.servers[0].address);
    for (line, cause) in [
        ("add-coordinator 127.0.0.1:1".into(), "3 or 5"),
        ("drain-coordinator 0 1".into(), "3 or 5"),
        ("drain-coordinator 7".into(), "no coordinator 7"),
        ("add-coordinator 127.0.0.1:1 127.0.0.1:2 --replaces 0 --replaces 1".into(), "majority"),
        ("add-coordinator 127.0.0.1:1 127.0.0.1:1".into(), "two processes"),
        (format!("add-coordinator {server} --replaces 0"), "two processes"),
        (format!("add-coordinator {taken}"), "already has"),
        (format!("add-coordinator {taken} --replaces 0"), "empty directory"),
    ] {
        cluster.onecopy(&line).fails(cause);
    }
    assert_eq!(ClusterFile::load(cluster.file_path()).unwrap(), file);
    assert_eq!(credentials(&file), before);
    assert!(!cluster.file_path().with_added_extension("next").exists());
}
