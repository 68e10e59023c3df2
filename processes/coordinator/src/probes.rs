//! Moves the lead away from a coordinator whose links to the others are slow.
//!
//! Its followers still hear its heartbeats, so they would not elect another. Every voter probes the
//! others all the time, so one that wins an election knows at once. The probes wait for no disk.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::join_all;
use openraft::rt::WatchReceiver;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::consensus::{PATIENCE, Raft};
use crate::node::Node;
use crate::peers::{Peer, Request};

/// A longer round trip to a majority leaves little of Raft's lease, without which nothing commits.
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(300);
const SLOW_PROBES: u32 = 3;
/// If every link is slow, the lead must not go round all the time.
const AFTER_SLOW_LINKS: Duration = Duration::from_secs(30);

/// By voter, how many probes in a row were slow or failed.
#[derive(Default)]
pub struct Lapses(Mutex<BTreeMap<u32, u32>>);

impl Lapses {
    fn note(&self, voter: u32, is_prompt: bool) {
        let mut lapses = self.0.lock();
        let count = lapses.entry(voter).or_default();
        *count = if is_prompt { 0 } else { count.saturating_add(1) };
    }

    fn count(&self, matches: impl Fn(u32) -> bool) -> usize {
        self.0.lock().values().filter(|&&lapses| matches(lapses)).count()
    }
}

/// The answer to a probe: how well the receiver would lead.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fitness {
    NoVoter,
    Slow,
    /// A majority answers it promptly.
    Prompt,
}

impl Fitness {
    pub fn of(node: &Node) -> Self {
        let voters = node.machine.ledger.borrow().voters.len();
        match node.raft() {
            Err(_) => Self::NoVoter,
            Ok(_) if node.lapses.count(|it| it == 0) >= voters / 2 => Self::Prompt,
            Ok(_) => Self::Slow,
        }
    }
}

/// Passes the lead on while a majority is slow to answer.
pub async fn resign_if_links_lag(node: &Node, raft: &Raft) -> Infallible {
    let voters = node.machine.ledger.borrow().voters.clone();
    let last_resignation = Mutex::new(None::<Instant>);
    let probe = async |mut peer: Peer| {
        let (id, mut was_voter) = (peer.entry.id, false);
        loop {
            sleep(SLOW_ROUND_TRIP).await;
            let began = Instant::now();
            let fitness = peer.ask(Request::Probe).await.unwrap_or(Fitness::NoVoter);
            let is_voter = fitness != Fitness::NoVoter;
            node.lapses.note(id, is_voter && began.elapsed() <= SLOW_ROUND_TRIP);
            let pause = if fitness == Fitness::Prompt { PATIENCE } else { AFTER_SLOW_LINKS };
            // A first answer includes the dial.
            if std::mem::replace(&mut was_voter, is_voter)
                && is_voter
                && node.lapses.count(|it| it >= SLOW_PROBES) > voters.len() / 2
                && raft.metrics().borrow_watched().state.is_leader()
                && last_resignation.lock().is_none_or(|last| last.elapsed() >= pause)
            {
                *last_resignation.lock() = Some(Instant::now());
                tracing::warn!("its links to the others are slow, so coordinator {id} is to lead");
                let _ = raft.trigger().transfer_leader(id).await;
            }
        }
    };
    join_all(node.peers().into_iter().filter(|it| voters.contains(&it.entry.id)).map(&probe)).await;
    std::future::pending().await
}
