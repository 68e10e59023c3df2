//! Every message that a server, a node, a tool or a coordinator's caller decodes.

use onecopy_cluster::messages::{self, Call, FromLink, Reply, ToLink};
use onecopy_cluster::{ClusterFile, Interest};
use onecopy_wire::frame::{self, Caller, Greeting, Hello, PREFIX};
use onecopy_wire::inspect::{Answer, Query};
use onecopy_wire::peer::PeerMessage;
use onecopy_wire::session::{self, ToNode, ToServer};
use onecopy_wire::version::Build;
use onecopy_wire::{
    BlockAddr, Bytes, ClusterId, Content, LogicalTime, NodeId, Token, Version, ZERO_BLOCK,
};
use serde::{Deserialize, Serialize};

use crate::{Target, files};

pub const TARGET: Target = Target { name: "wire", samples, parse };

fn body(message: &impl Serialize) -> Vec<u8> {
    frame::framed(message).split_off(PREFIX)
}

fn samples() -> Vec<Vec<u8>> {
    let (addr, token) = (BlockAddr(1 << 40), Token(7));
    let (source, content) = (session::Source::Ram, Content::of(&ZERO_BLOCK));
    let reply = session::Reply::Block { version: Version(9), source, content };
    let caller = Caller::Node {
        node: NodeId(1),
        dial: 1,
        label: "a node".into(),
        route: Default::default(),
    };
    let map = ClusterFile::parse(files::CLUSTER).ok().and_then(|file| file.initial_map().ok());
    let map = map.expect("the sample is valid");
    vec![
        body(&Hello { build: Build::THIS, cluster: ClusterId(7), epoch: None, caller }),
        body(&ToServer::Lend { addr, token, hits: 1, bytes: Some(Bytes(&ZERO_BLOCK)) }),
        body(&ToNode::Reply { id: 1, addr, time: LogicalTime(1), grant: None, reply }),
        body(&Query::Versions(vec![addr; 8])),
        body(&FromLink::Watch {
            interest: Interest::Everything,
            seen: None,
            told: None,
            has_map: false,
        }),
        body(&Reply::Message(ToLink::Update(Default::default(), map.into()))),
    ]
}

fn parse(bytes: &[u8]) -> bool {
    let _ = frame::body(bytes, frame::MAX_FRAME);
    let decoded = [
        decodes::<Hello>(bytes),
        decodes::<Greeting>(bytes),
        decodes::<ToServer<'_>>(bytes),
        decodes::<ToNode<'_>>(bytes),
        decodes::<PeerMessage<'_>>(bytes),
        decodes::<Query>(bytes),
        decodes::<Answer>(bytes),
        decodes::<messages::Hello>(bytes),
        decodes::<Call>(bytes),
        decodes::<FromLink>(bytes),
        decodes::<Reply<messages::Answer>>(bytes),
        decodes::<Reply<ToLink>>(bytes),
    ];
    decoded.contains(&true)
}

/// A message holds nothing that its bytes did not, so a few cannot stand for much memory.
fn decodes<'a, M: Deserialize<'a> + Serialize>(bytes: &'a [u8]) -> bool {
    frame::decode(bytes).inspect(|it: &M| assert!(body(it).len() <= bytes.len())).is_ok()
}
