//! A write that only the failed primary has, over a version that has rotted on its mirror.

use std::time::Duration;

use onecopy_client::{Client, Options};
use onecopy_cluster::Control;
use onecopy_wire::BlockAddr;

use crate::common::{TestCluster, eventually, pattern, server};
use crate::detour::Detour;
use crate::{BLOCKS, filled, freeze_coordinators, rot};

/// Leaves round 1 of block 7 on the dead primary alone. Returns that server, and its successor.
fn after_a_takeover() -> (TestCluster, [u32; 2]) {
    let mut cluster = filled(2);
    let detour = Detour::new(&cluster);
    for id in [0, 1] {
        let mut file = onecopy_client::ClusterFile::load(&detour.file).unwrap();
        file.servers[id as usize] = cluster.file().servers[id as usize].clone();
        let path = cluster.dir().join(format!("detour-{id}.toml"));
        file.save(&path).unwrap();
        cluster.terminate(server(id)).unwrap();
        cluster.set_cluster_file(server(id), path);
        cluster.restart(server(id)).unwrap();
        cluster.settle();
    }
    let control = Control::new(cluster.file());
    let map = control.map().unwrap();
    let addr = BlockAddr::new(map.volumes.named("db").unwrap().id, 7);
    let [primary, mirror] = map.locate(addr).home.map(|id| id.0);
    let options = Options { cache: 0, timeout: Duration::from_secs(2), ..Options::default() };
    let open = || Client::connect(cluster.file(), options.clone()).unwrap().volume("db").unwrap();
    let (writer, reader) = (open(), open());
    writer.scan(7).unwrap();

    let coordinators = freeze_coordinators(&mut cluster);
    detour.hold();
    writer.write(7, &pattern(7, 1)).unwrap_err();
    drop(writer);
    cluster.kill(server(primary));
    coordinators.iter().for_each(|&role| cluster.thaw(role).unwrap());
    eventually("the mirror leads", || {
        // A server that hears neither its partner nor any node takes nothing over.
        let _ = reader.read_many(BLOCKS.step_by(16));
        control.map().is_ok_and(|map| map.locate(addr).primary.unwrap().server.0 == mirror)
    });
    // Until it learns that it leads, it would still take the write.
    cluster.client(0).volume("db").unwrap().scan(6).unwrap();
    detour.release();
    (cluster, [primary, mirror])
}

/// Reads round 0 of block 7 with both servers, and then with the old primary gone.
fn assert_undone(cluster: &mut TestCluster, primary: u32) {
    cluster.settle();
    assert!(cluster.onecopy("read db 7").bytes() == pattern(7, 0));
    eventually("no copy is damaged", || {
        onecopy_inspect::status(cluster.file()).damage.damaged_copies == 0
    });
    cluster.kill(server(primary));
    crate::assert_whole(cluster);
}

#[test]
fn the_old_primary_supplies_the_version_that_its_write_replaced() {
    let (mut cluster, [primary, mirror]) = after_a_takeover();
    assert_eq!(rot(&cluster, mirror, [7]), 1);
    cluster.restart(server(primary)).unwrap();
    assert_undone(&mut cluster, primary);
}

#[test]
fn it_does_so_after_that_version_was_read_and_both_servers_have_restarted() {
    let (mut cluster, [primary, mirror]) = after_a_takeover();
    assert!(cluster.client(0).volume("db").unwrap().scan(7).unwrap()[..] == pattern(7, 0));
    cluster.kill(server(mirror));
    assert_eq!(rot(&cluster, mirror, [7]), 1);
    cluster.restart(server(primary)).unwrap();
    cluster.kill(server(primary));
    [primary, mirror].into_iter().for_each(|id| cluster.restart(server(id)).unwrap());
    assert_undone(&mut cluster, primary);
}

#[test]
fn with_that_version_rotten_on_both_disks_recover_brings_the_write_back() {
    let (mut cluster, [primary, mirror]) = after_a_takeover();
    assert_eq!([primary, mirror].map(|id| rot(&cluster, id, [7])), [1, 1]);
    cluster.restart(server(primary)).unwrap();
    eventually("it is lost", || {
        let status = onecopy_inspect::status(cluster.file());
        status.shards.unprotected.is_empty() && status.damage.lost_blocks == 1
    });
    cluster.onecopy("read db 7").fails("onecopy recover");
    cluster
        .onecopy(&format!("recover db 7 --restore-from {primary} --accept-data-loss --yes"))
        .ok();
    assert!(cluster.onecopy("read db 7").bytes() == pattern(7, 1));
}
