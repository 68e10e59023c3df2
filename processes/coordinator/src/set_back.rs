//! Stops the shards that a server may have led in a later map, which the coordinators have lost.
//!
//! The map shows another server alone on those, and its blocks may be old. Only the leader hears
//! a refusal, and any majority gives leases, so it tells the others.

use std::collections::BTreeSet;
use std::convert::Infallible;

use futures_util::future::join_all;
use onecopy_auth::Holder;
use onecopy_protocol::timing::HEARTBEAT;
use onecopy_wire::ServerId;
use onecopy_wire::version::ClusterVersion;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::ledger::Ledger;
use crate::node::Node;
use crate::peers::{Peer, Request};

/// The servers that have seen a later map of this history, and have not taken ours since.
#[derive(Default)]
pub struct ServersAhead(watch::Sender<BTreeSet<ServerId>>);

impl ServersAhead {
    pub fn note(&self, holder: &Holder, is_ahead: bool) {
        if let Holder::Server(id) = *holder {
            self.0.send_if_modified(|all| if is_ahead { all.insert(id) } else { all.remove(&id) });
        }
    }

    pub fn adopt(&self, leaders: BTreeSet<ServerId>) {
        self.0.send_replace(leaders);
    }

    /// Those that no operator has given up in this epoch.
    pub fn awaited(&self, ledger: &Ledger) -> BTreeSet<ServerId> {
        let servers = &ledger.state.map().servers;
        let mut all = self.0.borrow().clone();
        all.retain(|&id| servers.lost_in(id) != Some(ledger.epoch.id));
        all
    }
}

/// It repeats itself while any server is ahead, as a coordinator that restarts forgets them.
pub async fn tell_while_leading(node: &Node) -> Infallible {
    let tell = async |mut peer: Peer| {
        let (mut ahead, mut may_have_some) = (node.servers_ahead.0.subscribe(), false);
        loop {
            let due = ahead.wait_for(|it| may_have_some || !it.is_empty());
            let servers = due.await.expect("the node has the sender").clone();
            let is_spoken = node.machine.ledger.borrow().version() >= Some(ClusterVersion(6));
            may_have_some = true;
            if is_spoken && node.reign.borrow().is_some() {
                let has_some = !servers.is_empty();
                may_have_some = peer.ask::<()>(Request::Ahead(servers)).await.is_err() || has_some;
            }
            sleep(HEARTBEAT).await;
        }
    };
    join_all(node.peers().into_iter().map(&tell)).await;
    std::future::pending().await
}
