//! How positions pass between the coordinators, and from the leader into the map's floors.

use std::convert::Infallible;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{join, join_all};
use futures_util::stream::FuturesUnordered;
use onecopy_map_rules::majority_lease::Promises;
use onecopy_map_rules::witness::floor_of;
use onecopy_protocol::guard::Guard;
use onecopy_wire::Time;
use onecopy_wire::map::{ClusterMap, Proposal, ShardEntry};
use onecopy_wire::notes::Giver;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::consensus::PEER_TIMEOUT;
use crate::ledger::Ledger;
use crate::node::Node;
use crate::notes;
use crate::peers::{Peer, Request};
use crate::witness::Testimony;

const COPY_PERIOD: Duration = Duration::from_secs(1);

/// One coordinator's positions, as it tells them to another.
#[derive(Serialize, Deserialize)]
pub struct Report {
    /// Only if it has caught up itself.
    giver: Option<Giver>,
    pub testimony: Testimony,
}

impl Report {
    pub fn of(node: &Node) -> Self {
        let giver = node.votes().then(|| notes::giver(node));
        Self { giver, testimony: node.machine.store.witness.testify() }
    }

    /// The same, once it takes no more notes in this set.
    pub async fn last_of(node: &Node) -> Result<Self, String> {
        if Guard::ClosedVotersAreRead.holds() {
            let mut ledger = node.machine.ledger.subscribe();
            let closed = timeout(PEER_TIMEOUT, ledger.wait_for(|it| it.next_set.is_some()));
            closed.await.map(drop).map_err(|_| "it has yet to hear that its set ends")?;
        }
        Ok(Self::of(node))
    }
}

/// Whether one of them has each write that was acknowledged before they were asked for.
pub fn are_majority(reports: &[Report]) -> bool {
    let mut givers = Promises::default();
    reports.iter().flat_map(|it| &it.giver).any(|giver| givers.note(giver, Time::ZERO).is_some())
}

/// Raises its positions to the highest of a majority. In a set that is closed, those are final.
pub async fn ask_majority(node: &Node) -> Result<(), String> {
    let (peers, is_closed) = (other_voters(node), node.machine.ledger.borrow().next_set.is_some());
    let asked = peers.map(|mut it| async move { it.ask(Request::Positions { is_closed }).await });
    let mut answers = FuturesUnordered::from_iter(asked);
    let mut reports = vec![Report::of(node)];
    while !are_majority(&reports) {
        reports.extend(answers.next().await.ok_or("no majority tells it its positions")?);
    }
    take_over(node, &reports[1..]).await
}

/// Only once it knows every term that they may be of. A deposed leader would give a primary that
/// has been replaced a lease with its successor's position, and that would take its disk for old.
async fn take_over(node: &Node, reports: &[Report]) -> Result<(), String> {
    let store = &node.machine.store;
    if reports.iter().any(|it| store.witness.lags(&it.testimony)) {
        node.confirm().await?;
        reports.iter().for_each(|it| store.witness.merge(&store.image(), &it.testimony));
    }
    Ok(())
}

/// What raises the floors of `entries` to its positions.
pub fn raises<'a>(
    node: &Node,
    ledger: &Ledger,
    entries: impl Iterator<Item = &'a ShardEntry>,
) -> Vec<Proposal> {
    let Some(history) = ledger.history else { return Vec::new() };
    let mut witness = node.machine.store.witness.lock();
    let own = witness.enter(history);
    entries.flat_map(|it| own.floor_for(it)).collect()
}

/// The map, with its floors raised to its positions.
pub fn raised_map(node: &Node, ledger: &Ledger) -> ClusterMap {
    let mut map = ledger.state.map().clone();
    let mut witness = node.machine.store.witness.lock();
    let own = witness.enter(ledger.history.expect("a confirmed map is formed"));
    map.shards.iter_mut().for_each(|entry| entry.floor = floor_of(entry, own.of(entry.shard)));
    map
}

/// Merges, new terms and the nodes' retries go by the map's floors, so a leader keeps those near.
/// It goes by the other voters' positions too, so no server needs it in reach in order to write.
pub async fn copy_while_leading(node: &Node) -> Infallible {
    let leads = || node.reign.borrow().is_some();
    let read = async |mut peer: Peer| loop {
        sleep(COPY_PERIOD).await;
        if leads()
            && Guard::LeaderReadsOthersPositions.holds()
            && let Ok(report) = peer.ask(Request::Positions { is_closed: false }).await
        {
            drop(take_over(node, &[report]).await);
        }
    };
    let is_due = || {
        let ledger = node.machine.ledger.borrow();
        !raises(node, &ledger, ledger.state.map().shards.iter()).is_empty()
    };
    let copy = async {
        loop {
            sleep(COPY_PERIOD).await;
            if leads() && is_due() && Guard::LeaderCopiesPositions.holds() {
                node.proposals.copy_positions().await;
            }
        }
    };
    join(join_all(other_voters(node).map(&read)), copy).await.1
}

fn other_voters(node: &Node) -> impl Iterator<Item = Peer> {
    let voters = node.machine.ledger.borrow().voters.clone();
    node.peers().into_iter().filter(move |peer| voters.contains(&peer.entry.id))
}
