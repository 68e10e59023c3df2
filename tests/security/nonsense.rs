//! A real server is sent seeded changes to real messages, all of which decode.

use std::io::Write as _;
use std::net::Shutdown;
use std::thread;

use onecopy_client::Placement;
use onecopy_cluster::Control;
use onecopy_fuzz::mutate;
use onecopy_wire::attachment::Attend;
use onecopy_wire::frame::PREFIX;
use onecopy_wire::map::ClusterMap;
use onecopy_wire::proof::Proof;
use onecopy_wire::session::{Action, Notice, Reason, Request, ToServer, Write};
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::version::Since;
use onecopy_wire::{
    BlockAddr, Bytes, Content, LogicalTime, ServerId, SessionId, Time, Token, UNREAD, ZERO_BLOCK,
};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::common::{assert_holds, fill};
use crate::wire::framed;
use crate::wire::{Wire, node};
use crate::{cluster_with_volumes, file_for, issue};

const CHANGES: usize = 200_000;

/// The body of each kind of message, about block 0 of `volume`.
fn samples(map: &ClusterMap, volume: &str) -> Vec<Vec<u8>> {
    let volume = map.volumes.named(volume).unwrap().id;
    let (addr, token, bytes) = (BlockAddr::new(volume, 0), Token(1), Some(Bytes(&ZERO_BLOCK)));
    let (shard, term) = (map.locate(addr).shard, map.locate(addr).term);
    let version = map.locate(addr).start.next();
    let write = |content| Write {
        number: 5,
        confirmed_below: 2,
        moment: 0,
        retry_after: Some(version),
        keeps_frame: Default::default(),
        heard: LogicalTime(3),
        if_version: None,
        sequence: Default::default(),
        placement: Placement::Keep,
        content,
    };
    let writes = [None, Some(Content::of(&ZERO_BLOCK))].map(write).map(Action::Write);
    let reads = [
        Action::Read,
        Action::Scan,
        Action::Check,
        Action::Glance,
        Action::Borrow { ticket: token, is_check: false },
        Action::Claim,
        Action::Settle,
        Action::Reclaim { version, checksum: UNREAD },
    ];
    let volumes_revision = map.volumes.revision;
    let request = |action| {
        ToServer::Request(Request { id: 1, addr, term, volumes_revision, generation: None, action })
    };
    let others = [
        ToServer::Notice(Notice { addr, token, reason: Reason::Evicted, hits: 1, bytes }),
        ToServer::Lend { addr, token, hits: 1, bytes },
        ToServer::Renew { asked: Time(1), volumes_revision: 0 },
        ToServer::Answer { id: 1, addr, is_wanted: true },
        ToServer::Left(shard, SessionId(1)),
        ToServer::Report {
            shard,
            term,
            seen: version,
            proof: Some(Proof { version, signature: vec![0x30; 80] }),
        },
        ToServer::Attend(Attend {
            shares: Default::default(),
            volume,
            asked: Time(1),
            uncleared: vec![shard],
            takes_offers: Since(Some(vec![shard])),
        }),
    ];
    let all = reads.into_iter().chain(writes).map(request).chain(others);
    all.map(|message| framed(&message).split_off(PREFIX)).collect()
}

#[test]
fn no_message_from_a_limited_node_stops_a_server_or_changes_what_it_may_not() {
    let cluster = cluster_with_volumes();
    let volume = cluster.client(1 << 20).volume("db").unwrap();
    fill(&volume, 0..256, 0, Placement::Keep);
    let map = Control::new(cluster.file()).map().unwrap();
    let samples = [samples(&map, "db"), samples(&map, "other")].concat();
    let mut random = StdRng::seed_from_u64(1);
    for holder in ["node reports --volumes db --read-only", "node app --volumes other"] {
        let file = file_for(&cluster, &issue(&cluster, holder).0);
        let lanes = [ServerId(0), ServerId(1)].map(|id| Wire::open_all(&file, id, &node(1, 1)));
        for mut wire in lanes.into_iter().flatten() {
            // The link is in the clear.
            let mut socket = wire.stream.socket().try_clone().unwrap();
            let reading = thread::spawn(move || wire.last_body());
            for sample in samples.iter().cycle().take(CHANGES) {
                // `Parting` asks the server to hang up.
                if let Ok(message) =
                    ClusterVersion::NEWEST.decode::<ToServer<'_>>(&mutate(sample, &mut random))
                    && message != ToServer::Parting
                {
                    socket.write_all(&framed(&message)).unwrap();
                }
            }
            socket.shutdown(Shutdown::Write).unwrap();
            reading.join().unwrap();
        }
    }
    assert_holds(&volume, 0..256, 0);
    assert_holds(&cluster.client(0).volume("db").unwrap(), 0..256, 0);
}
