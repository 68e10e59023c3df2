//! An operator's calls.

use std::thread;
use std::time::Duration;

use onecopy_cluster::{ControlError, CoordinatorState, Interest, Refusal};
use onecopy_wire::ShardId;
use rustix::process::Signal;

use crate::harness::{Cluster, Watcher, eventually, takeover};

#[test]
fn volumes_are_created_changed_and_deleted() {
    let cluster = Cluster::running(3, 3);
    let control = &cluster.control;
    assert_eq!(control.map().unwrap(), cluster.file.initial_map().unwrap());
    let created = control.create_volume("ledger", 100).unwrap();
    assert_eq!(control.volume("ledger").unwrap(), created);
    let again = control.create_volume("ledger", 5);
    assert!(matches!(again, Err(ControlError::Refused(Refusal::VolumeExists(_)))));

    assert!(control.resize_volume(&created, 10).unwrap().shrinking);
    let revision = control.volumes().unwrap().revision;
    let late = control.finish_shrink(&created, revision - 1);
    assert!(matches!(late, Err(ControlError::Refused(Refusal::Stale))));
    assert!(!control.finish_shrink(&created, revision).unwrap().shrinking);
    assert!(!control.set_victim_cache(&created, false).unwrap().victim_cache);

    assert_eq!(control.delete_volume(&created).unwrap().id, created.id);
    assert!(control.volume("ledger").unwrap_err().to_string().contains("no volume 'ledger'"));
}

#[test]
fn calls_go_on_open_connections_when_no_new_one_can_be_made() {
    let mut cluster = Cluster::new(1, 2);
    // That leaves room for 16 callers.
    cluster.open_files = Some(208);
    cluster.start(0);
    let links = Vec::from_iter((0..16).map(|_| Watcher::new(&cluster.file, Interest::Everything)));
    let created = cluster.control.create_volume("ledger", 100).unwrap();
    for watcher in &links {
        let control = watcher.link.control();
        assert_eq!(eventually("an answer", || control.volume("ledger").ok()), created);
    }
    // A server may give no order, on its link either.
    let control = links[0].link.control();
    assert!(matches!(control.create_volume("other", 1), Err(ControlError::Rejected(_))));
    assert_eq!(eventually("an answer", || control.volumes().ok()).by_id.len(), 1);
}

#[test]
fn concurrent_orders_each_apply_once() {
    let cluster = Cluster::running(3, 2);
    thread::scope(|scope| {
        for operator in 0..8 {
            let control = &cluster.control;
            scope.spawn(move || {
                for n in 0..5 {
                    control.create_volume(&format!("v{operator}-{n}"), 1).unwrap();
                }
            });
        }
    });
    let volumes = cluster.control.volumes().unwrap();
    assert_eq!((volumes.by_id.len(), volumes.revision, volumes.last_id.0), (40, 40, 40));
}

#[test]
fn declaring_a_server_lost_says_what_is_at_risk() {
    let cluster = Cluster::running(3, 3);
    let watcher = Watcher::new(&cluster.file, Interest::Everything);
    let entry = watcher.swap(takeover(&watcher.first_entry(ShardId(0)), 1));
    assert_eq!(cluster.control.at_risk(entry.home[0]).unwrap().at_risk, [entry.shard]);
    assert_eq!(cluster.control.declare_lost(entry.home[0], true).unwrap().at_risk, [entry.shard]);
    // The lost server's own proposal is out of date, so this is the operator's change.
    assert_eq!(watcher.swap(takeover(&entry, 1)).primary.unwrap().server, entry.home[1]);
}

#[test]
fn calls_go_on_past_a_frozen_leader_and_stop_without_a_majority() {
    let mut cluster = Cluster::running(3, 2);
    let [leader, second, _] = cluster.settle()[..] else { unreachable!() };
    cluster.control.create_volume("before", 1).unwrap();
    cluster.freeze(leader);
    cluster.control.create_volume("during", 1).unwrap();
    let frozen = &cluster.control.coordinators()[leader as usize];
    assert_eq!((frozen.state, frozen.pid), (CoordinatorState::Unreachable, None));

    cluster.kill(second);
    let impatient = cluster.control.clone().with_timeout(Duration::from_secs(2));
    let error = impatient.volumes().unwrap_err().to_string();
    let address = &cluster.file.coordinator(second).unwrap().address;
    assert!(error.contains("no majority") && error.contains(address.as_str()), "{error}");

    // The old leader wakes up with an old map, and believes that it leads.
    cluster.thaw(leader);
    assert_eq!(cluster.volume_names(), ["before", "during"]);
}

#[test]
fn a_single_coordinator_stops_on_a_signal_and_keeps_its_map() {
    let mut cluster = Cluster::running(1, 2);
    cluster.control.create_volume("kept", 1).unwrap();
    for signal in [Signal::TERM, Signal::INT] {
        assert!(cluster.stop(0, signal).success());
        cluster.start(0);
        assert_eq!(cluster.volume_names(), ["kept"]);
    }
}

#[test]
fn a_leader_that_is_stopped_leaves_another_behind() {
    let mut cluster = Cluster::running(3, 2);
    // On a loaded machine its heir may be too slow, but an election never ends this early.
    // So this shows that the signal starts it, and the simulation that it works every time.
    eventually("a leader at the moment of its exit", || {
        let leader = cluster.settle()[0];
        assert!(cluster.stop(leader, Signal::TERM).success());
        let is_led = cluster.control.coordinators().iter().any(|it| it.leader);
        cluster.start(leader);
        is_led.then_some(())
    });
}
