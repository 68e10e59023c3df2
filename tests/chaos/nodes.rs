//! `onecopy chaos`, in short runs with each node in a process of its own.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::Child;
use std::time::UNIX_EPOCH;

use onecopy_copy_log as copy_log;
use onecopy_launch::Port;
use rustix::process::Signal;

use crate::common::process::send_signal;
use crate::common::{Onecopy, TestCluster, files, pattern, scratch, server};

const LIGHT_LOAD: &str = "--threads 4 --rate 1000";

#[test]
fn every_promise_holds_through_one_fault_of_each_family() {
    let dir = scratch();
    let kinds = "kill,freeze-with-leader,cut-with-node,cut-inbound,freeze-node,old-disk,restart";
    let line =
        format!("chaos --kinds {kinds} --seed 1 --servers 3 --size 24MiB {LIGHT_LOAD} --dir");
    let report = Onecopy::new(&line).arg(dir.path()).json();
    assert_eq!(report["resumptions"].as_array().unwrap().len(), 7);
    assert!(fs::read_to_string(dir.path().join("timeline.svg")).unwrap().contains("cut-with-node"));

    let checked_again = Onecopy::new("chaos check").arg(dir.path()).json();
    assert_eq!(checked_again["resumptions"], report["resumptions"]);
    Onecopy::new(&line).arg(dir.path()).fails("is not empty");
}

#[test]
fn no_write_lands_late_when_a_dead_nodes_packets_arrive() {
    let line =
        "chaos --kinds late-writes --faults 3 --seed 1 --servers 2 --size 24MiB --threads 16";
    let report = Onecopy::new(&format!("{line} --rate 1000 --dir")).arg(scratch().path()).json();
    let mut verdicts = report["verdicts"].as_array().unwrap().iter();
    let verdict = verdicts.find(|it| it["promise"] == "P3 no late write").unwrap();
    assert!(verdict["examined"].as_str().unwrap().starts_with("3 deaths"), "{verdict}");
}

#[test]
fn every_promise_holds_while_servers_drain_restart_stay_away_and_rot() {
    let kinds = "rolling-restart,drain,kill-in-move,stay-away,rot";
    let line =
        format!("chaos --kinds {kinds} --seed 1 --servers 3 --size 24MiB {LIGHT_LOAD} --dir");
    let report = Onecopy::new(&line).arg(scratch().path()).json();
    assert_eq!(report["resumptions"].as_array().unwrap().len(), 5);
}

#[test]
fn every_promise_holds_while_servers_and_coordinators_are_added_and_replaced() {
    let kinds = "add-server,replace-server,add-coordinators,replace-leader,kill-in-change,\
                 cut-in-change,empty-disk-in-change";
    let line =
        format!("chaos --kinds {kinds} --seed 1 --servers 3 --size 24MiB {LIGHT_LOAD} --dir");
    let report = Onecopy::new(&line).arg(scratch().path()).json();
    assert_eq!(report["resumptions"].as_array().unwrap().len(), 7);
}

#[test]
fn every_promise_holds_through_an_operators_accidents() {
    let kinds = "delete-directory,delete-leader-directory,replace-directory,\
                 replace-leader-directory,unmounted-host,unmounted-cluster,clone-server";
    let line =
        format!("chaos --kinds {kinds} --seed 1 --servers 3 --size 24MiB {LIGHT_LOAD} --dir");
    let report = Onecopy::new(&line).arg(scratch().path()).json();
    assert_eq!(report["resumptions"].as_array().unwrap().len(), 7);
}

#[test]
fn no_block_is_lost_and_all_damage_is_mended_while_shards_move() {
    let kinds = "damage,damage-in-drain,damage-in-own-drain,damage-in-growth";
    let line =
        format!("chaos --kinds {kinds} --seed 1 --servers 3 --size 24MiB {LIGHT_LOAD} --dir");
    let report = Onecopy::new(&line).arg(scratch().path()).json();
    let mut verdicts = report["verdicts"].as_array().unwrap().iter();
    let mended = verdicts.find(|it| it["promise"] == "all damage mended").unwrap();
    let examined = mended["examined"].as_str().unwrap();
    assert!(!examined.contains(" 0 "), "some kind of thing was never damaged: {examined}");
}

/// Returns once the recording has begun.
fn record(cluster: &TestCluster, dir: &Path, flags: &str) -> Child {
    let line = format!("chaos record --volume new --duration 5m {LIGHT_LOAD} {flags} --dir");
    let (mut child, mut said) = (cluster.onecopy(&line).arg(dir).spawn(), String::new());
    BufReader::new(child.stderr.as_mut().unwrap()).read_line(&mut said).unwrap();
    assert!(said.starts_with("recording"), "{said}");
    child
}

#[test]
fn records_of_two_hosts_are_checked_together_with_faults_from_elsewhere() {
    let (mut cluster, hosts) = (TestCluster::start(2), [scratch(), scratch()]);
    cluster.stop();
    cluster.set_env(copy_log::ENV_VAR, hosts[0].path());
    cluster.start_all().unwrap();
    cluster.settle();
    cluster.onecopy("volume create new --size 16MiB").ok();
    let clock = Port::claim_any(1).unwrap()[0].address();
    let recorders = [
        record(&cluster, hosts[0].path(), &format!("--serve-clock {clock}")),
        record(&cluster, hosts[1].path(), &format!("--clock-from {clock}")),
    ];

    let unix_seconds = || UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    let start = unix_seconds();
    cluster.kill(server(1));
    let extra = scratch();
    let probe = "chaos record --volume new --duration 0 --threads 1 --dir";
    cluster.onecopy(probe).arg(extra.path()).ok();
    let (faults, end) = (cluster.dir().join("faults.json"), unix_seconds());
    fs::write(&faults, format!(r#"{{"kind": "<kill>", "start": {start}, "end": {end}}}"#)).unwrap();
    for mut recorder in recorders {
        send_signal(&recorder, Signal::TERM);
        assert!(recorder.wait().unwrap().success());
    }

    let check = || Onecopy::new("chaos check --faults").arg(&faults).arg(hosts[0].path());
    let report = check().arg(hosts[1].path()).arg(extra.path()).json();
    assert_eq!(report["resumptions"][0]["kind"], "<kill>");
    let timeline = fs::read_to_string(hosts[0].path().join("timeline.svg")).unwrap();
    assert!(timeline.contains("&lt;kill&gt;"));
    assert!(check().fails("a promise was broken").contains("are all records here?"));

    let is_of_server_1 = |path: &PathBuf| path.to_str().unwrap().contains("/server-1-");
    fs::remove_file(files(hosts[0].path()).into_iter().find(is_of_server_1).unwrap()).unwrap();
    let partial = check().arg(hosts[1].path()).arg(extra.path()).fails("could not be checked");
    assert!(partial.contains("no copy log of server 1 "), "{partial}");
}

#[test]
fn a_volume_with_real_data_is_not_overwritten() {
    let cluster = TestCluster::start(2);
    cluster.onecopy("volume create ledger --size 16MiB").ok();
    cluster.onecopy("write ledger 700").stdin(&pattern(700, 0)).ok();
    cluster.onecopy("chaos record --volume ledger --dir").arg(scratch().path()).fails("block 700");
    assert_eq!(cluster.onecopy("read ledger 700").bytes(), pattern(700, 0));
}
