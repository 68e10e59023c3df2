//! Following the map.

use std::fs;
use std::net::TcpStream;
use std::time::Duration;

use onecopy_cluster::messages::{FromLink, MAX_PROPOSALS, Purpose};
use onecopy_cluster::{Interest, Role};
use onecopy_wire::map::{Change, Proposal};
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{ServerId, ShardId, Version};

use crate::harness::{
    Cluster, EVENTUALLY, Watcher, Wire, eventually, hear_out, start_link, takeover,
};

#[test]
fn a_change_reaches_only_those_interested_and_only_as_a_delta() {
    let cluster = Cluster::running(3, 750);
    let node = Watcher::new(&cluster.file, Interest::Everything);
    assert_eq!(node.map().shards.len(), 6000);
    let shard = node.first_entry(ShardId(7));
    let stranger = (0..).map(ServerId).find(|id| !shard.home.contains(id)).unwrap();
    let [primary, mirror, stranger] = [shard.home[0], shard.home[1], stranger]
        .map(|id| Watcher::new(&cluster.file, Interest::Server(id)));

    let entry = primary.swap(takeover(&shard, 1));
    cluster.control.create_volume("marker", 1).unwrap();
    for (watcher, expected) in [(node, &[entry][..]), (mirror, &[entry]), (stranger, &[])] {
        eventually("the volume", || watcher.map().volumes.named("marker").map(drop));
        let updates = watcher.updates();
        assert_eq!(updates.iter().flat_map(|it| it.shards.clone()).collect::<Vec<_>>(), expected);
    }
}

#[test]
fn a_proposal_that_changes_nothing_is_still_answered() {
    let cluster = Cluster::running(3, 2);
    let server = Watcher::new(&cluster.file, Interest::Server(ServerId(0)));
    let floor = Proposal { shard: ShardId(3), revision: 0, change: Change::Floor(Version(9)) };
    let nowhere = Proposal { shard: ShardId(u32::MAX), ..floor };
    let answer = eventually("an answer", || {
        server.propose(&[nowhere, floor]);
        server.updates().pop()
    });
    let [entry] = answer.shards[..] else { panic!("{answer:?}") };
    assert_eq!((entry.shard, entry.revision, entry.floor), (ShardId(3), 0, Version(9)));
}

/// Its retries would otherwise reach back past the receipts that the shard has kept. A later library
/// hears of floors from the primaries.
#[test]
fn only_an_older_idle_node_hears_of_a_floor_that_has_risen_far() {
    let cluster = Cluster::running(1, 2);
    let [mut older, mut newer] = [6, 7].map(|it| Wire::watch(&cluster, ClusterVersion(it)));
    let server = Watcher::new(&cluster.file, Interest::Server(ServerId(0)));
    for floor in [Version(500), Version(1000)] {
        let report = Proposal { shard: ShardId(3), revision: 0, change: Change::Floor(floor) };
        eventually("an answer", || {
            server.propose(&[report]);
            server.updates().pop().filter(|it| it.shards.iter().any(|it| it.floor == floor))
        });
        assert!(older.next_update().0.shards.iter().map(|it| it.floor).eq([floor]));
    }
    cluster.control.create_volume("marker", 1).unwrap();
    assert_eq!(newer.next_update().0.shards, []);
}

#[test]
fn a_volume_costs_a_link_the_same_among_many_unless_its_library_is_older() {
    let cluster = Cluster::running(1, 2);
    let node = Watcher::new(&cluster.file, Interest::Everything);
    let mut wires = [6, 7].map(|it| Wire::watch(&cluster, ClusterVersion(it)));
    let costs = Vec::from_iter((100..200).map(|number| {
        cluster.control.create_volume(&format!("v{number}"), 1).unwrap();
        wires.each_mut().map(|it| it.next_update().1)
    }));
    let ([_, first], [older, newer]) = (costs[0], costs[99]);
    println!("the first volume cost {first} bytes, and the last {newer}, or {older} in version 6");
    assert!(newer <= first + 4 && older > 10 * newer);

    cluster.control.delete_volume(&cluster.control.volume("v100").unwrap()).unwrap();
    let volumes = cluster.control.volumes().unwrap();
    eventually("the whole list", || (node.map().volumes == volumes).then_some(()));
}

#[test]
fn a_link_outlives_a_frozen_leader_and_a_restart_of_all() {
    let mut cluster = Cluster::running(3, 4);
    let server = Watcher::new(&cluster.file, Interest::Everything);
    let bystander = Watcher::new(&cluster.file, Interest::Everything);
    let leader = cluster.settle()[0];
    cluster.freeze(leader);
    let entry = server.swap(takeover(&server.first_entry(ShardId(0)), 1));
    cluster.ids().for_each(|id| cluster.kill(id));
    cluster.ids().for_each(|id| cluster.start(id));
    assert_eq!(server.swap(takeover(&entry, 2)).membership(), 2);

    let map = cluster.control.map().unwrap();
    eventually("the bystander to catch up", || (bystander.map() == map).then_some(()));
    assert!(bystander.updates().iter().all(|update| update.shards.len() == 1));
}

#[test]
fn nothing_leaves_a_leader_without_a_majority() {
    let cluster = Cluster::running(3, 2);
    let server = Watcher::new(&cluster.file, Interest::Everything);
    let followers = cluster.settle().split_off(1);
    followers.iter().for_each(|&id| cluster.freeze(id));
    let proposal = takeover(&server.first_entry(ShardId(0)), 1);
    // Far more than the queues hold. It must neither block nor break anything.
    server.propose(&vec![proposal; 1_000_000]);
    let late = start_link(&cluster.file, Interest::Everything, drop);
    assert!(late.first_map(Duration::from_secs(3)).is_err());
    assert_eq!(server.updates(), []);

    followers.iter().for_each(|&id| cluster.thaw(id));
    assert_eq!(server.swap(proposal).membership(), 1);
    assert_eq!(late.first_map(EVENTUALLY).unwrap().shards.len(), 16);
}

/// Otherwise its pings would go unanswered during a slow commit, and it would ask for another leader.
#[test]
fn a_link_is_still_read_while_its_repeated_proposals_wait() {
    // One of three commits nothing, so no frame of proposals ever ends.
    let mut cluster = Cluster::new(3, 2);
    cluster.start(0);
    eventually("it listens", || TcpStream::connect(&cluster.file.coordinators[0].address).ok());
    let entry = cluster.file.initial_map().unwrap().shards[0];
    let (interest, proposal) = (Interest::Server(entry.home[0]), takeover(&entry, 1));
    let mut say = vec![FromLink::Watch { interest, seen: None, told: None, has_map: true }];
    say.extend((0..2 * MAX_PROPOSALS).map(|_| FromLink::Propose(vec![proposal])));
    // Its refusal shows that all before it were read.
    say.push(FromLink::Propose(vec![proposal; MAX_PROPOSALS + 1]));
    let credential = cluster.file.credential_of(Role::Server(entry.home[0])).unwrap();
    let said = hear_out(&cluster, &credential, Purpose::Link, &say);
    assert!(said.contains("proposals at most"), "the last frame was never read");
}

#[test]
fn a_link_takes_nothing_from_coordinators_that_were_all_set_back() {
    let mut cluster = Cluster::running(1, 2);
    cluster.control.volumes().unwrap();
    let old = fs::read(cluster.log(0)).unwrap();
    let server = Watcher::new(&cluster.file, Interest::Everything);
    let mut entry = server.first_entry(ShardId(0));
    for run in 0..5 {
        entry = server.swap(takeover(&entry, run));
    }
    cluster.kill(0);
    fs::write(cluster.log(0), old).unwrap();
    cluster.start(0);
    // The other history grows longer than the one that the link has seen.
    for n in 0..50 {
        server.propose(&[takeover(&server.first_entry(ShardId(1)), 1)]);
        cluster.control.create_volume(&format!("v{n}"), 1).unwrap();
    }
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(server.map().volumes.revision, 0);
    assert_eq!(cluster.control.map().unwrap().shards[1].revision, 0);
}
