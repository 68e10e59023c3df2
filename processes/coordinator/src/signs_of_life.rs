//! Keeps an order from giving up a server that runs.
//!
//! The operator's tool has looked too, but its order may have been on its way for seconds.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use onecopy_map_rules::{Action, Order, Succession};
use onecopy_protocol::timing::LOST_AFTER;
use onecopy_wire::ServerId;
use onecopy_wire::version::ClusterVersion;

use crate::node::Node;
use crate::peers::Request;

pub async fn gives_up_running_server(node: &Node, order: &Order) -> Result<bool, String> {
    let given_up = |all: &[Succession]| {
        BTreeSet::from_iter(all.iter().flat_map(Succession::given_up).copied())
    };
    let servers = match &order.action {
        Action::DeclareLost { server, successions, .. } => {
            &given_up(successions) | &BTreeSet::from([*server])
        }
        Action::AcceptLoss { successions, .. } => given_up(successions),
        _ => return Ok(false),
    };
    for server in servers {
        if is_heard(node, server).await? {
            // An order that has been carried out is owed its receipt.
            return Ok(node.machine.ledger.borrow().state.basis(&order.action) == order.basis);
        }
    }
    Ok(false)
}

/// A server acknowledges writes only while a majority hears it, so any majority has one that does.
async fn is_heard(node: &Node, server: ServerId) -> Result<bool, String> {
    let (voters, version) = {
        let ledger = node.machine.ledger.borrow();
        (ledger.voters.clone(), ledger.state.map().version)
    };
    let peers = node.peers().into_iter().filter(|peer| voters.contains(&peer.entry.id));
    let asked = peers
        .map(|mut it| async move { it.ask::<Option<Duration>>(Request::LastHeard(server)).await });
    let mut answers = FuturesUnordered::from_iter(asked);
    let mut ages = vec![node.heartbeats.age(server)];
    while ages.len() < node.majority && version >= ClusterVersion(6) {
        ages.extend(answers.next().await.ok_or("no majority tells it whom it hears")?);
    }
    Ok(ages.into_iter().flatten().any(|age| age < LOST_AFTER))
}
