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
/// With a longer one a leader may commit nothing at all, so any heir is worth a try.
const BEARABLE_ROUND_TRIP: Duration = Duration::from_millis(400);
const SLOW_PROBES: usize = 3;
/// If every link is slow, the lead must not go round all the time.
const AFTER_SLOW_LINKS: Duration = Duration::from_secs(30);

/// By voter, how long its last probes took, the latest first. One that failed took for ever.
#[derive(Default)]
pub struct RoundTrips(Mutex<BTreeMap<u32, [Duration; SLOW_PROBES]>>);

impl RoundTrips {
    fn note(&self, voter: u32, took: Duration) {
        let mut by_voter = self.0.lock();
        let last = by_voter.entry(voter).or_default();
        last.rotate_right(1);
        last[0] = took;
    }

    /// How soon this many voters answer, itself included, each at its best of the last `probes`.
    fn to_reach(&self, voters: usize, probes: usize) -> Duration {
        let best = |last: &[Duration; SLOW_PROBES]| last[..probes].iter().min().copied();
        let mut times = Vec::from_iter(self.0.lock().values().filter_map(best));
        times.push(Duration::ZERO);
        times.sort_unstable();
        times.get(voters - 1).copied().unwrap_or(Duration::MAX)
    }
}

/// The answer to a probe: how well the receiver would lead.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fitness {
    NoVoter,
    /// A majority answers it in this time.
    Voter(Duration),
}

impl Fitness {
    pub fn of(node: &Node) -> Self {
        let majority = node.machine.ledger.borrow().voters.len() / 2 + 1;
        match node.raft() {
            Err(_) => Self::NoVoter,
            Ok(_) => Self::Voter(node.round_trips.to_reach(majority, 1)),
        }
    }
}

/// If the lead is to go to an heir, how long after it was last passed on. Each has its round trip to
/// a majority. On slow links a transfer leaves no leader for seconds, so it must gain much.
fn pause_before_resigning(own: Duration, heirs: Duration) -> Option<Duration> {
    if own <= SLOW_ROUND_TRIP || own <= BEARABLE_ROUND_TRIP && heirs >= own / 4 * 3 {
        return None;
    }
    Some(if heirs <= SLOW_ROUND_TRIP { PATIENCE } else { AFTER_SLOW_LINKS })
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
            node.round_trips.note(id, if is_voter { began.elapsed() } else { Duration::MAX });
            let own = node.round_trips.to_reach(voters.len() / 2 + 1, SLOW_PROBES);
            // A first answer includes the dial.
            if std::mem::replace(&mut was_voter, is_voter)
                && let Fitness::Voter(heirs) = fitness
                && let Some(pause) = pause_before_resigning(own, heirs)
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
