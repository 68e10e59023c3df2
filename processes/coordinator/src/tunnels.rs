//! A follower passes bytes between its leader and a node or a tool that is cut from that one.

use onecopy_auth::Holder;
use onecopy_cluster::messages::Answer;
use onecopy_net::socket;
use onecopy_wire::version::ClusterVersion;
use tokio::net::TcpStream;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::consensus::PEER_TIMEOUT;
use crate::framed::{Ended, Framed};
use crate::node::Node;
use crate::peers::rejected;

/// The leader to which this caller could have a tunnel.
pub fn offer(node: &Node, caller: &Framed) -> Option<u32> {
    let is_server = matches!(caller.peer().holder, Holder::Server(_));
    node.followed().filter(|_| !is_server && caller.version() >= ClusterVersion(6))
}

pub async fn serve(node: &Node, caller: &mut Framed, leader: u32) -> Result<(), Ended> {
    let peer = node.peers().into_iter().find(|it| it.entry.id == leader);
    let Some(peer) = peer.filter(|_| offer(node, caller) == Some(leader)) else {
        let refusal = format!("coordinator {} does not follow it", node.id);
        return caller.reply(Answer::TryAgain(refusal)).await;
    };
    let address = peer.entry.address.clone();
    let resolved = timeout(PEER_TIMEOUT, spawn_blocking(move || address.resolve())).await?;
    let address = resolved.map_err(rejected)??;
    let leader = timeout(PEER_TIMEOUT, TcpStream::connect(address)).await??;
    socket::tune(&leader, address)?;
    caller.reply(Answer::Tunnel).await?;
    caller.pass_bytes(leader).await
}
