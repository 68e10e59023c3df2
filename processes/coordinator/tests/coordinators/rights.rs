//! Who may propose, and who may speak as a coordinator.

use std::net::TcpStream;
use std::time::Instant;

use onecopy_auth::{Credential, Holder, Stream};
use onecopy_cluster::messages::{Caller, FromLink, Purpose};
use onecopy_cluster::{Interest, Role};
use onecopy_net::handshake::plain_hello;
use onecopy_wire::map::{Change, Proposal};
use onecopy_wire::{ServerId, Version, frame};

use crate::harness::{Cluster, EVENTUALLY, Watcher, eventually, takeover};

/// All that coordinator 0 says, as text, until it hangs up on this caller.
fn hear_out(
    cluster: &Cluster,
    credential: &Credential,
    purpose: Purpose,
    say: &[FromLink],
) -> String {
    let socket = TcpStream::connect(&cluster.file.coordinators[0].address).unwrap();
    let (mut bytes, deadline) = (Vec::new(), Instant::now() + EVENTUALLY);
    let stream = Stream::dial(socket, credential, Holder::Coordinator(0), deadline).unwrap();
    let hello = plain_hello(credential, Caller { coordinator: 0, purpose });
    frame::encode(&hello, &mut bytes);
    say.iter().for_each(|message| frame::encode(message, &mut bytes));
    stream.send(&std::mem::take(&mut bytes)).unwrap();
    while stream.receive(&mut bytes, deadline).is_ok() {}
    String::from_utf8_lossy(&bytes).into()
}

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
fn a_server_cannot_raise_the_floor_of_anothers_shard() {
    let cluster = Cluster::running(1, 4);
    let shards = cluster.control.map().unwrap().shards;
    let entry = *shards.iter().find(|entry| !entry.involves(ServerId(0))).unwrap();
    let stranger = Watcher::new(&cluster.file, Interest::Server(ServerId(0)));
    let floor = Proposal { shard: entry.shard, revision: 0, change: Change::Floor(Version(9)) };
    let answer = eventually("an answer", || {
        stranger.link.propose(&[floor]);
        stranger.updates().pop()
    });
    assert_eq!(answer.shards, [entry]);
}
