//! Moves the lead away from a coordinator whose links to the others are slow.
//!
//! Its followers still hear its heartbeats, so they would not elect another. Every voter probes the
//! others all the time, so one that wins an election knows at once. The probes wait for no disk.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{join, join_all};
use openraft::rt::WatchReceiver;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::consensus::{PEER_TIMEOUT, Raft};
use crate::node::Node;
use crate::peers::{Peer, Request};
use crate::spares::Spares;

/// A longer round trip to a majority holds each failover up for seconds.
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(300);
/// With a longer one a leader may commit nothing at all, so any heir is worth a try.
const BEARABLE_ROUND_TRIP: Duration = Duration::from_millis(900);
const SLOW_PROBES: usize = 3;
/// A probe that takes this much longer than the last casts doubt on the spares, in time for a campaign.
const OVERDUE: Duration = Duration::from_millis(250);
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
    pub fn to_reach(&self, voters: usize, probes: usize) -> Duration {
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
        match node.raft() {
            Err(_) => Self::NoVoter,
            Ok(_) => Self::Voter(node.round_trips.to_reach(node.majority, 1)),
        }
    }
}

/// If the lead is to go to an heir, how long after it was last passed on. Each has its round trip to
/// a majority. On slow links a transfer holds every change up for seconds, so it must gain much.
fn pause_before_resigning(own: Duration, heirs: Duration) -> Option<Duration> {
    if own <= SLOW_ROUND_TRIP || own <= BEARABLE_ROUND_TRIP && heirs >= own / 5 * 4 {
        return None;
    }
    Some(if heirs <= SLOW_ROUND_TRIP { PEER_TIMEOUT } else { AFTER_SLOW_LINKS })
}

/// Probes the other voters and keeps their spare connections sound. Passes the lead on while a
/// majority is slow to answer.
pub async fn watch_links(node: &Node, raft: &Raft, links: Vec<(Peer, Arc<Spares>)>) -> Infallible {
    let voters = node.machine.ledger.borrow().voters.clone();
    let last_resignation = Mutex::new(None::<Instant>);
    let probe = async |mut peer: Peer, spares: &Spares| {
        let (id, mut was_voter) = (peer.entry.id, false);
        loop {
            sleep(SLOW_ROUND_TRIP).await;
            let began = Instant::now();
            let answer = peer.ask(Request::Probe).await;
            match answer {
                Ok(_) => spares.trust_for(SLOW_ROUND_TRIP + began.elapsed() + OVERDUE),
                Err(_) => spares.discard(),
            }
            peer.change_line(spares);
            let fitness = answer.unwrap_or(Fitness::NoVoter);
            let is_voter = fitness != Fitness::NoVoter;
            node.round_trips.note(id, if is_voter { began.elapsed() } else { Duration::MAX });
            let own = node.round_trips.to_reach(node.majority, SLOW_PROBES);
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
    let watch = async |(peer, spares): (Peer, Arc<Spares>)| {
        let to = peer.entry.clone();
        join(probe(peer, &spares), spares.refill(&node.credential, &to)).await
    };
    join_all(links.into_iter().filter(|(it, _)| voters.contains(&it.entry.id)).map(&watch)).await;
    std::future::pending().await
}
