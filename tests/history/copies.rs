//! Copies of coordinators and of a whole cluster, which have the original's credentials.

use std::fs;
use std::path::Path;

use onecopy_client::Placement;
use onecopy_inspect::status;
use onecopy_launch::{LocalCluster, Role, Spec};

use crate::common::{
    BINARY, Onecopy, TestCluster, assert_holds, eventually, fill, scratch, server,
};
use crate::{BLOCKS, COORDINATORS, copy, expect, filled, supervise, write};

fn leader(cluster: &LocalCluster) -> u32 {
    let mut leader = None;
    eventually("one leads, and none is catching up", || {
        let status = status(cluster.file());
        leader = status.coordinators.iter().find(|it| it.leader).map(|it| it.id);
        status.settled
    });
    leader.unwrap()
}

#[test]
fn a_copy_of_a_coordinator_gets_no_vote_beside_its_original() {
    let mut cluster = filled(TestCluster::start(2));
    let leader = leader(&cluster);
    let id = (leader + 1) % 3;
    let mut file = cluster.file().clone();
    let entry = &mut file.coordinators[id as usize];
    (entry.address, entry.metrics) = (cluster.provide(Role::Coordinator(9)).unwrap(), None);
    let path = cluster.dir().join("copy.toml");
    file.save(&path).unwrap();
    let data = cluster.dir().join("copy");
    copy(cluster.data_dir(Role::Coordinator(id)), &data);
    let twin = Onecopy::new(&format!("coordinator --id {id} --data")).arg(data).cluster(&path);
    let _twin = onecopy_launch::Process(twin.spawn());
    eventually("the copy is told what it is", || {
        let problem = status(&file).coordinators.swap_remove(id as usize).problem;
        problem.is_some_and(|it| it.contains("if this one is a copy"))
    });
    cluster.kill(Role::Coordinator(leader));
    cluster.onecopy("volume create w --size 4MiB").ok();
    expect(&cluster, "v", 1);
}

/// The copy is made while the original runs, which then changes nothing in its map. The copy's
/// leading coordinator and one of its servers answer at addresses that the original still dials.
#[test]
fn a_copy_of_the_cluster_at_some_of_its_addresses_harms_neither() {
    let mut cluster = filled(TestCluster::start(2));
    let lent = (leader(&cluster) + 1) % 3;
    cluster.terminate(server(1)).unwrap();
    cluster.kill(Role::Coordinator(lent));
    let client = cluster.client(0);
    let volume = client.volume("v").unwrap();
    let dir = scratch();
    copy(cluster.dir(), dir.path());

    let mut staging =
        LocalCluster::prepare(Path::new(BINARY), dir.path(), &Spec::default()).unwrap();
    let mut file = staging.file().clone();
    file.coordinators[lent as usize].address =
        cluster.file().coordinator(lent).unwrap().address.clone();
    file.servers[1].address = cluster.file().servers[1].address.clone();
    staging.set_file(file).unwrap();
    staging.start_in_order().unwrap();
    while let other = leader(&staging)
        && other != lent
    {
        staging.terminate(COORDINATORS[other as usize]).unwrap();
        staging.start_all().unwrap();
    }
    write(&staging, "v", 7);
    for round in 2..6 {
        fill(&volume, BLOCKS, round, Placement::Uncached);
        expect(&cluster, "v", round);
        cluster.onecopy(&format!("volume create original-{round} --size 1MiB")).ok();
    }
    expect(&staging, "v", 7);
    let listed = Onecopy::new("volume list").cluster(staging.file_path()).ok();
    assert!(!listed.contains("original"), "{listed}");
    Onecopy::new("volume delete v --yes").cluster(staging.file_path()).ok();
    assert_holds(&volume, BLOCKS, 5);
    let log = fs::read_to_string(staging.log_path(server(1))).unwrap();
    assert!(log.contains("another copy of the cluster"), "{log}");

    drop(staging);
    supervise(&mut cluster);
    cluster.kill(server(0));
    expect(&cluster, "v", 5);
}
