//! Who may propose, and who may speak as a coordinator.

use onecopy_cluster::messages::{FromLink, Purpose};
use onecopy_cluster::{Interest, Role};
use onecopy_wire::map::{Change, Proposal, ShardEntry};
use onecopy_wire::notes::{Note, ShardNote};
use onecopy_wire::{Incarnation, Member, ServerId, Version};

use crate::harness::{Cluster, Watcher, eventually, hear_out, takeover};

#[test]
fn nobody_speaks_in_anothers_name() {
    let cluster = Cluster::running(1, 2);
    let entry = cluster.control.map().unwrap().shards[0];
    let mirror = cluster.file.credential_of(Role::Server(entry.home[1])).unwrap();
    for credential in [cluster.file.client_credential().unwrap(), mirror] {
        let said = hear_out(&cluster, &credential, Purpose::Peer, &[]);
        assert!(said.contains("does not allow being a coordinator"), "{said}");
        let watch = FromLink::Watch {
            interest: Interest::Everything,
            seen: None,
            told: None,
            has_map: false,
        };
        let propose = FromLink::Propose(vec![takeover(&entry, 1)]);
        let said = hear_out(&cluster, &credential, Purpose::Link, &[watch, propose]);
        assert!(said.contains("does not allow proposing"), "{said}");
    }
    assert_eq!(cluster.control.map().unwrap(), cluster.file.initial_map().unwrap());
}

#[test]
fn only_a_server_may_send_notes() {
    let cluster = Cluster::running(1, 2);
    let said = hear_out(&cluster, &cluster.file.client_credential().unwrap(), Purpose::Notes, &[]);
    assert!(said.contains("does not allow noting"), "{said}");
}

#[test]
fn a_server_cannot_raise_the_floor_of_anothers_shard() {
    let cluster = Cluster::running(1, 4);
    let shards = cluster.control.map().unwrap().shards;
    let entry = *shards.iter().find(|entry| !entry.involves(ServerId(0))).unwrap();
    let stranger = Watcher::new(&cluster.file, Interest::Server(ServerId(0)));
    let floor = Proposal { shard: entry.shard, revision: 0, change: Change::Floor(Version(9)) };
    let answer = eventually("an answer", || {
        stranger.propose(&[floor]);
        stranger.updates().pop()
    });
    assert_eq!(answer.shards, [entry]);
}

#[test]
fn a_server_gets_a_lease_for_its_own_shards_alone() {
    let cluster = Cluster::running(1, 4);
    let shards = cluster.control.map().unwrap().shards;
    let term_of = |it: &ShardEntry| ShardNote { shard: it.shard, term: it.term, position: None };
    let server = Watcher::new(&cluster.file, Interest::Server(ServerId(0)));
    let (sender, promises) = std::sync::mpsc::channel();
    server.link.on_promise(move |promise, _| _ = sender.send(promise));
    let promise = eventually("a promise", || {
        let author = Member { server: ServerId(0), incarnation: Incarnation(1) };
        let (epoch, shards) = (server.link.mark().epoch, shards.iter().map(term_of).collect());
        server.link.ask_lease(Note { author, epoch, asked: onecopy_os::clock::now(), shards });
        promises.try_recv().ok()
    });
    let own = shards.iter().filter(|it| it.involves(ServerId(0)));
    assert_eq!(
        Vec::from_iter(promise.shards.iter().map(|it| it.taken)),
        Vec::from_iter(own.map(term_of))
    );
    assert!(promise.shards.len() < shards.len());
}
