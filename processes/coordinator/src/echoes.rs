//! A leader's proof that a majority hears it: the others send a block back.
//!
//! Raft's heartbeats are small, and pass on a link that drops every entry and every server's report.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::join_all;
use onecopy_wire::{BLOCK_SIZE, Time};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::node::Node;
use crate::peers::{Peer, Request};
use crate::probes::Fitness;

/// Less than a verdict takes, unless that rests on the leader's own probe.
const GAP: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Echoes {
    by_voter: Mutex<BTreeMap<u32, Echo>>,
    hurry: Notify,
}

#[derive(Default)]
struct Echo {
    /// When the last block left that came back.
    answered: Time,
    /// Since when a block has been out, on a link that had just carried a small request.
    owed_since: Option<Time>,
}

impl Echoes {
    /// A verdict may soon wait for a proof.
    pub fn hurry(&self) {
        self.hurry.notify_waiters();
    }

    fn edit(&self, voter: u32, edit: impl FnOnce(&mut Echo)) {
        edit(self.by_voter.lock().entry(voter).or_default());
    }
}

/// When the last block left that a majority has had, itself included.
pub fn heard_by_majority(node: &Node) -> Time {
    let mut times = Vec::from_iter(node.echoes.by_voter.lock().values().map(|it| it.answered));
    times.push(node.uptime());
    times.sort_unstable();
    times.into_iter().nth_back(node.majority - 1).unwrap_or_default()
}

/// For how long small requests have passed, while no majority has sent a block back.
pub fn blocks_dropped_for(node: &Node) -> Duration {
    let owed = node.echoes.by_voter.lock().values().filter_map(|it| it.owed_since).min();
    let since = owed.map(|it| it.max(heard_by_majority(node)));
    since.map_or(Duration::ZERO, |since| node.uptime() - since)
}

/// A follower sends only the small requests, which keep its connections ready.
pub async fn ask_while_leading(node: &Node) -> Infallible {
    let ask = async |mut peer: Peer| {
        let id = peer.entry.id;
        loop {
            let _ = timeout(GAP, node.echoes.hurry.notified()).await;
            let sent = node.uptime();
            let votes = matches!(peer.ask(Request::Probe).await, Ok(Fitness::Voter(_)));
            let is_due = votes && node.reign.borrow().is_some();
            node.echoes.edit(id, |it| {
                it.owed_since = is_due.then(|| it.owed_since.unwrap_or(node.uptime()));
            });
            if is_due && peer.ask::<String>(Request::Echo(" ".repeat(BLOCK_SIZE))).await.is_ok() {
                node.echoes.edit(id, |it| *it = Echo { answered: sent, owed_since: None });
            }
        }
    };
    let voters = node.machine.ledger.borrow().voters.clone();
    join_all(node.peers().into_iter().filter(|it| voters.contains(&it.entry.id)).map(&ask)).await;
    std::future::pending().await
}
