//! Moves the lead away from a coordinator whose links to the others are slow, or that they cannot dial.
//!
//! Its followers still hear its heartbeats, so they would not elect another. Every voter probes the
//! others all the time, so one that wins an election knows at once. The probes wait for no disk.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{join, join_all};
use onecopy_cluster::CoordinatorEntry;
use onecopy_protocol::health::{HELD_UP, LATE, PROMPT};
use onecopy_wire::version::ClusterVersion;
use openraft::rt::WatchReceiver;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::consensus::{PEER_TIMEOUT, Raft};
use crate::echoes;
use crate::host::Line;
use crate::node::Node;
use crate::peers::{Peer, Request};
use crate::spares::Spares;

/// A longer round trip to a majority holds each failover up for seconds.
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(300);
/// With a longer one a leader may commit nothing at all, so any heir within it is worth a try.
const BEARABLE_ROUND_TRIP: Duration = Duration::from_millis(900);
const SLOW_PROBES: usize = 3;
/// A probe that takes this much longer than the last casts doubt on the spares, in time for a campaign.
const OVERDUE: Duration = Duration::from_millis(250);
/// A leader's old connections may work while it takes no new one, so its followers dial it this often.
const REDIAL: Duration = Duration::from_secs(1);
const DIAL_PAUSE: Duration = Duration::from_millis(300);
const SLOW_LINKS: &str = "its links to the others are slow";
/// If every link is slow, the lead must not go round all the time.
const AFTER_SLOW_LINKS: Duration = Duration::from_secs(30);

/// From this version on, a voter tells one that it cannot dial so.
const TELLS_OF_FAILED_DIALS: ClusterVersion = ClusterVersion(8);

/// By voter.
#[derive(Default)]
pub struct RoundTrips(Mutex<BTreeMap<u32, Probes>>);

#[derive(Default)]
struct Probes {
    /// How long the last took, the latest first. One that failed took for ever.
    took: [Duration; SLOW_PROBES],
    /// When the next left, while it is out.
    open: Option<Instant>,
    /// Whether the last dial of that voter has failed.
    is_closed: bool,
    /// Whether it reaches a majority, but cannot dial this coordinator.
    is_shut_out: bool,
}

impl Probes {
    fn open_for(&self) -> Duration {
        self.open.map_or(Duration::ZERO, |sent| sent.elapsed())
    }

    /// After a pause at either end, the next answer comes at once.
    fn is_distant(&self) -> bool {
        self.took[0] > LATE && self.open_for() >= OVERDUE
    }
}

impl RoundTrips {
    fn note_sent(&self, voter: u32) {
        self.0.lock().entry(voter).and_modify(|it| it.open = Some(Instant::now()));
    }

    fn note(&self, voter: u32, took: Duration, fitness: Fitness) {
        let mut by_voter = self.0.lock();
        let probes = by_voter.entry(voter).or_default();
        probes.took.rotate_right(1);
        let took = fitness.round_trip().map_or(Duration::MAX, |_| took);
        (probes.took[0], probes.open) = (took, None);
        probes.is_shut_out = matches!(fitness, Fitness::ShutOut(trip) if trip < Duration::MAX);
    }

    fn note_dial(&self, voter: u32, has_failed: bool) {
        self.0.lock().entry(voter).and_modify(|it| it.is_closed = has_failed);
    }

    fn is_closed(&self, voter: u32) -> bool {
        self.0.lock().get(&voter).is_some_and(|it| it.is_closed)
    }

    /// How many cannot dial this coordinator, and can themselves be dialled.
    fn count_shut_out(&self) -> usize {
        self.0.lock().values().filter(|it| it.is_shut_out && !it.is_closed).count()
    }

    /// Whether too few for this many voters, itself included, are not distant.
    fn is_far_from(&self, voters: usize) -> bool {
        1 + self.0.lock().values().filter(|it| !it.is_distant()).count() < voters
    }

    /// How soon this many voters answer, itself included, each at its best of the last `probes`.
    pub fn to_reach(&self, voters: usize, probes: usize) -> Duration {
        self.nth_least(voters, |it| it.took[..probes].iter().min().copied())
    }

    fn nth_least(&self, voters: usize, time: impl Fn(&Probes) -> Option<Duration>) -> Duration {
        let mut times = Vec::from_iter(self.0.lock().values().filter_map(time));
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
    /// The same, from one whose last dial of the asker has failed. Since version 8.
    ShutOut(Duration),
}

impl Fitness {
    pub fn of(node: &Node, asker: u32) -> Self {
        if !node.votes() {
            return Self::NoVoter;
        }
        let at_least = |it: &Probes| Some(it.took[0].max(it.open_for()));
        let trip = node.round_trips.nth_least(node.majority, at_least);
        // One prompt answer says little of links that keep stalling.
        let trip = if echoes::is_unsteady(node) { trip.max(HELD_UP) } else { trip };
        let may_tell = node.machine.ledger.borrow().version() >= Some(TELLS_OF_FAILED_DIALS);
        if may_tell && node.round_trips.is_closed(asker) {
            Self::ShutOut(trip)
        } else {
            Self::Voter(trip)
        }
    }

    /// To a majority, if it votes.
    pub fn round_trip(self) -> Option<Duration> {
        match self {
            Self::NoVoter => None,
            Self::Voter(trip) | Self::ShutOut(trip) => Some(trip),
        }
    }
}

/// If the lead is to go to an heir, how long after it was last passed on. Each has its round trip to
/// a majority. On slow links a transfer holds every change up for seconds, so it must gain much.
fn pause_before_resigning(own: Duration, heirs: Duration) -> Option<Duration> {
    let only_heir_commits = own > BEARABLE_ROUND_TRIP && heirs <= BEARABLE_ROUND_TRIP;
    if own <= SLOW_ROUND_TRIP || heirs >= own / 5 * 4 && !only_heir_commits {
        return None;
    }
    Some(if heirs <= SLOW_ROUND_TRIP { PEER_TIMEOUT } else { AFTER_SLOW_LINKS })
}

/// If its heir does not take over, the others elect. A distant candidate would then depose the winner.
pub fn may_campaign(node: &Node) -> bool {
    node.resigned.lock().is_none_or(|at| at.elapsed() > 2 * PEER_TIMEOUT) && !is_closed(node)
}

/// Whether a majority that could do without it cannot dial it. Nor could a server or a program then.
pub fn is_closed(node: &Node) -> bool {
    node.round_trips.count_shut_out() >= node.majority
}

/// Passes the lead on, if it has it and has not done so within the `pause`.
pub async fn resign(node: &Node, heir: u32, pause: Duration, why: &str) {
    if let Ok(raft) = node.raft()
        && raft.metrics().borrow_watched().state.is_leader()
        && node.resigned.lock().is_none_or(|last| last.elapsed() >= pause)
    {
        *node.resigned.lock() = Some(Instant::now());
        raft.runtime_config().elect(false);
        tracing::warn!("{why}, so coordinator {heir} is to lead");
        let _ = raft.trigger().transfer_leader(heir).await;
    }
}

/// Probes the other voters and keeps their spare connections sound. Passes the lead on while a
/// majority is slow to answer, or cannot dial it.
pub async fn watch_links(node: &Node, raft: &Raft, links: Vec<(Peer, Arc<Spares>)>) -> Infallible {
    let voters = node.machine.ledger.borrow().voters.clone();
    let probe = async |mut peer: Peer, spares: &Spares| {
        let (id, mut was_voter, mut is_late_heir) = (peer.entry.id, false, false);
        loop {
            if !is_late_heir {
                sleep(SLOW_ROUND_TRIP).await;
            }
            let began = Instant::now();
            node.round_trips.note_sent(id);
            let answer = {
                let mut answer = pin!(peer.ask(Request::Probe));
                loop {
                    if !is_late_heir {
                        break answer.await;
                    } else if let Ok(answer) = timeout(PROMPT, &mut answer).await {
                        break answer;
                    } else if node.round_trips.is_far_from(node.majority) {
                        resign(node, id, PEER_TIMEOUT, SLOW_LINKS).await;
                    }
                }
            };
            match answer {
                Ok(_) => spares.trust_for(SLOW_ROUND_TRIP + began.elapsed() + OVERDUE),
                Err(_) => spares.discard(),
            }
            peer.change_line(spares);
            raft.runtime_config().elect(may_campaign(node));
            let fitness = answer.unwrap_or(Fitness::NoVoter);
            let is_voter = fitness.round_trip().is_some();
            node.round_trips.note(id, began.elapsed(), fitness);
            let own = node.round_trips.to_reach(node.majority, SLOW_PROBES);
            // A first answer includes the dial.
            is_late_heir = false;
            if std::mem::replace(&mut was_voter, is_voter)
                && let Some(heirs) = fitness.round_trip()
            {
                // The others are near each other, so this host may have become distant.
                is_late_heir = heirs < PROMPT && began.elapsed() > LATE;
                if let Some(pause) = pause_before_resigning(own, heirs) {
                    resign(node, id, pause, SLOW_LINKS).await;
                } else if heirs < Duration::MAX
                    && is_closed(node)
                    && !node.round_trips.is_closed(id)
                {
                    resign(node, id, PEER_TIMEOUT, "the others cannot dial it").await;
                }
            }
        }
    };
    let watch = async |(peer, spares): (Peer, Arc<Spares>)| {
        let to = peer.entry.clone();
        join(probe(peer, &spares), dial(node, &to, &spares)).await
    };
    join_all(links.into_iter().filter(|(it, _)| voters.contains(&it.entry.id)).map(&watch)).await;
    std::future::pending().await
}

/// Keeps the spares filled, and finds out whether the voter takes new connections.
async fn dial(node: &Node, to: &CoordinatorEntry, spares: &Spares) -> Infallible {
    let mut dialled = Instant::now();
    loop {
        sleep(DIAL_PAUSE).await;
        let is_due = node.followed() == Some(to.id) && dialled.elapsed() >= REDIAL;
        if is_due || spares.has_room() || node.round_trips.is_closed(to.id) {
            dialled = Instant::now();
            let line = Line::dial(&node.credential, to).await;
            node.round_trips.note_dial(to.id, line.is_err());
            line.into_iter().for_each(|it| spares.offer(it));
        }
    }
}
