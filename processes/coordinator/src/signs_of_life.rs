//! Keeps an order from giving up a server that runs.
//!
//! The operator's tool has looked too, but the server may wake at any moment. So the leader first
//! **mutes** it, after which no write of that server is acknowledged. Only then does it ask a
//! majority whether they have heard it. A server that runs is unmuted, which voids the order.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use onecopy_map_rules::{Action, Order, Succession};
use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::{LOST_AFTER, TICK};
use onecopy_wire::ServerId;
use onecopy_wire::version::ClusterVersion;
use tokio::time::{sleep, timeout};

use crate::consensus::PEER_TIMEOUT;
use crate::framed::Ended;
use crate::ledger::Ledger;
use crate::node::Node;
use crate::peers::Request;

/// Mutes the servers that `order` gives up. Says whether they have all been silent until then.
pub async fn mute(node: &Node, order: &Order) -> Result<bool, String> {
    let (servers, can_mute) = {
        let ledger = node.machine.ledger.borrow();
        (given_up(&ledger, order), can_mute(&ledger))
    };
    // One that plainly runs is not held up.
    let mut has_run = is_any_heard(node, &servers).await?;
    if !has_run && can_mute && !servers.is_empty() {
        if !node.proposals.set_muted(servers.clone(), true).await {
            return Err(node.why_not_leading());
        }
        has_run = is_any_heard(node, &servers).await?;
    }
    let is_muted = |&id| node.machine.ledger.borrow().state.edit_to_mute(id, false).is_some();
    if has_run && servers.iter().any(is_muted) {
        node.proposals.set_muted(servers, false).await;
    }
    Ok(!has_run)
}

/// Whether `order` may be decided on `ledger`. Another order may have muted a server again, but this
/// leader has then heard it.
pub fn stay_muted(node: &Node, ledger: &Ledger, order: &Order) -> bool {
    let stands = |server| {
        ledger.state.awaited().contains_key(&server) && !is_lately(node.heartbeats.age(server))
    };
    !can_mute(ledger) || given_up(ledger, order).into_iter().all(stands)
}

/// A follower's answer, once it has applied the leader's log up to `position`.
pub async fn last_heard(
    node: &Node,
    server: ServerId,
    position: u64,
) -> Result<Option<Duration>, Ended> {
    let applied = async {
        while node.machine.ledger.borrow().position() < position {
            sleep(TICK).await;
        }
    };
    timeout(PEER_TIMEOUT, applied).await?;
    Ok(node.heartbeats.age(server))
}

fn can_mute(ledger: &Ledger) -> bool {
    ledger.version() >= Some(ClusterVersion(6)) && Guard::LostServerIsMuted.holds()
}

/// None if the order is stale, or has been carried out and is owed its receipt.
fn given_up(ledger: &Ledger, order: &Order) -> BTreeSet<ServerId> {
    let (lost, successions) = match &order.action {
        Action::DeclareLost { server, successions, .. } => (Some(server), successions),
        Action::AcceptLoss { successions, .. } => (None, successions),
        _ => return BTreeSet::new(),
    };
    let is_open =
        ledger.state.basis(&order.action) == order.basis && !ledger.state.has_receipt(order.id);
    let all = successions.iter().flat_map(Succession::given_up).chain(lost);
    all.copied().filter(|_| is_open).collect()
}

async fn is_any_heard(node: &Node, servers: &BTreeSet<ServerId>) -> Result<bool, String> {
    for &server in servers {
        if is_heard(node, server).await? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// A server acknowledges writes only while a majority hears it, so any majority has one that does.
async fn is_heard(node: &Node, server: ServerId) -> Result<bool, String> {
    let (voters, position) = {
        let ledger = node.machine.ledger.borrow();
        (ledger.voters.clone(), ledger.revised)
    };
    let peers = node.peers().into_iter().filter(|peer| voters.contains(&peer.entry.id));
    let asked = peers.map(|mut it| async move {
        it.ask::<Option<Duration>>(Request::LastHeard(server, position)).await
    });
    let mut answers = FuturesUnordered::from_iter(asked);
    let mut ages = vec![node.heartbeats.age(server)];
    while ages.len() < node.majority {
        ages.extend(answers.next().await.ok_or("no majority tells it whom it hears")?);
    }
    Ok(ages.into_iter().any(is_lately))
}

pub fn is_lately(age: Option<Duration>) -> bool {
    age.is_some_and(|age| age < LOST_AFTER)
}
