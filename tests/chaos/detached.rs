//! A volume that has been detached serves every node at once.

use std::thread::{self, sleep};
use std::time::Duration;

use onecopy_chaos::Party::{Coordinator, Library, Server};
use onecopy_chaos::mixed::{VOLUME, open};
use onecopy_chaos::{Harm, within_a_minute};
use onecopy_client::{ClusterFile, EngineOptions, EngineVolume};
use onecopy_cluster::Control;

use crate::rig::Rig;

#[test]
fn an_older_node_is_served_once_detach_returns_though_the_servers_hear_late() {
    let rig = Rig::start(2);
    rig.cli.ok(&format!("volume create {VOLUME} --size 8MiB")).unwrap();
    let (file, older) =
        (ClusterFile::load(&rig.cli.file).unwrap(), open(&rig.network.view_of(Library)).unwrap());
    let engine = EngineVolume::open(&file, VOLUME, EngineOptions::default()).unwrap();
    assert!(older.read(0).is_err());

    rig.network
        .harm(Harm::Cut, |from, to| matches!((from, to), (Coordinator(_), Server(_) | Library)));
    thread::scope(|scope| {
        let reader = scope.spawn(|| {
            engine.detach().unwrap();
            older.read_many(0..1024).map(drop)
        });
        let control = Control::new(&file);
        assert!(within_a_minute(|| control.volume(VOLUME).is_ok_and(|it| it.attachment.is_none())));
        // Time for a detach that does not wait to show it.
        sleep(Duration::from_millis(300));
        rig.network.heal();
        reader.join().unwrap().unwrap();
    });
}
