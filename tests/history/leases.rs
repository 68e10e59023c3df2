//! A primary that has no mirror answers only while a majority of the coordinators lets it.

use std::time::Duration;

use onecopy_client::{Client, Options, Volume};
use onecopy_cluster::{ClusterFile, Control};
use onecopy_wire::ServerId;

use crate::common::{TestCluster, eventually, pattern, server};
use crate::restored::Route;
use crate::{COORDINATORS, expect, filled, supervise, write};

/// A node that has block 0 in its cache, and whose calls soon give up.
fn reader(file: &ClusterFile, round: u32) -> (Client, Volume) {
    let options = Options { cache: 1 << 20, timeout: Duration::from_secs(1), ..Options::default() };
    let client = Client::connect(file, options).unwrap();
    let volume = client.volume("v").unwrap();
    eventually("it reads", || volume.read(0).is_ok_and(|page| page[..] == pattern(0, round)));
    (client, volume)
}

#[test]
fn a_lone_primary_that_is_cut_off_with_its_node_answers_nothing_once_it_is_declared_lost() {
    let mut cluster = filled(TestCluster::start(2));
    let (route, mut rack) = (Route::new(), cluster.file().clone());
    rack.coordinators.iter_mut().for_each(|it| it.address = route.to(it.address.clone()));
    rack.servers[1].address = route.to(rack.servers[1].address.clone());
    let (usual, path) = (cluster.file_path().to_owned(), cluster.dir().join("rack.toml"));
    rack.save(&path).unwrap();
    cluster.kill(server(0));
    cluster.set_cluster_file(server(0), path);
    supervise(&mut cluster);
    cluster.kill(server(1));
    write(&cluster, "v", 2);
    let (node, inside) = reader(&rack, 2);

    route.cut();
    Control::new(cluster.file()).declare_lost(ServerId(0), true).unwrap();
    assert!(inside.read(0).is_err(), "the node answers from its cache");
    assert!(inside.read(1).is_err(), "the server answers a read");
    assert!(inside.write(2, &pattern(2, 3)).is_err(), "the server acknowledges a write");

    // It stays cut from server 1, and no shard is handed back to a server that no node reaches.
    drop((inside, node));
    cluster.kill(server(0));
    cluster.set_cluster_file(server(0), usual);
    supervise(&mut cluster);
    expect(&cluster, "v", 1);
}

#[test]
fn a_lone_primary_stops_without_a_majority_of_coordinators_and_goes_on_with_one() {
    let mut cluster = filled(TestCluster::start(2));
    cluster.kill(server(1));
    write(&cluster, "v", 2);
    let (_node, volume) = reader(cluster.file(), 2);
    COORDINATORS[..2].iter().for_each(|&role| cluster.freeze(role).unwrap());
    eventually("it stops answering", || volume.read(0).is_err());
    cluster.thaw(COORDINATORS[0]).unwrap();
    eventually("it reads", || volume.read(0).is_ok_and(|page| page[..] == pattern(0, 2)));
    cluster.thaw(COORDINATORS[1]).unwrap();
}
