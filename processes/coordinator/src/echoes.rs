//! A leader's proof that a majority hears it: the others send a block back.
//!
//! Raft's heartbeats are small, and pass on a link that drops every entry and every server's report.
//! And a link that blinks lets a block through now and then, so it also counts whether they come steadily.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::join_all;
use onecopy_protocol::health::{HELD_UP, LATE, PROMPT};
use onecopy_protocol::timing::TICK;
use onecopy_wire::{BLOCK_SIZE, Time};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::consensus::PEER_TIMEOUT;
use crate::node::Node;
use crate::peers::{Peer, Request};
use crate::probes::{self, Fitness};

/// Less than a verdict takes, unless that rests on the leader's own probe.
const GAP: Duration = Duration::from_millis(200);
/// However many servers report.
const LEAST_GAP: Duration = Duration::from_millis(10);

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
    /// When the last block left that came back, with no stall shortly before it.
    steady: Time,
    /// When the first stall began and the last ended, unless the link has been steady since.
    stalls: Option<(Time, Time)>,
    /// How long the open request has waited, and the last two.
    waited: Duration,
    last_waits: [Duration; 2],
    /// When it last said that a majority answers it promptly.
    fit: Option<Time>,
}

impl Echo {
    /// Two requests that left from `sent` on have waited so long. Distance holds both up alike, and a
    /// lost packet only one. A narrow link holds every block up.
    fn note_waits(&mut self, sent: Time, now: Time, [first, second]: [Duration; 2]) {
        let [_, last_second] = std::mem::replace(&mut self.last_waits, [first, second]);
        if first >= second + HELD_UP || second >= first.max(last_second) + HELD_UP {
            self.stalls = Some((self.stalls.map_or(sent, |it| it.0), now));
        } else {
            self.stalls.take_if(|(_, last)| sent >= *last + LATE);
        }
    }

    fn keeps_stalling(&self) -> bool {
        self.stalls.is_some_and(|(first, last)| last - first >= LATE)
            || self.waited >= self.last_waits[0].min(self.last_waits[1]) + LATE
    }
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
    time_of_majority(node, |it| it.answered)
}

/// The same for the last with no stall shortly before it. Unless a sound majority could do without
/// this leader, no other would judge better, and any block will do.
pub fn heard_steadily(node: &Node) -> Time {
    let is_fit = |it: &&Echo| it.fit.is_some_and(|at| node.uptime() - at < 2 * PEER_TIMEOUT);
    let heirs = node.echoes.by_voter.lock().values().filter(is_fit).count();
    if heirs < node.majority {
        heard_by_majority(node)
    } else {
        time_of_majority(node, |it| it.steady)
    }
}

/// Whether its links to a majority keep stalling, so that the fault is likely to be its own host's.
pub fn is_unsteady(node: &Node) -> bool {
    node.echoes.by_voter.lock().values().filter(|it| it.keeps_stalling()).count() >= node.majority
}

fn time_of_majority(node: &Node, time: fn(&Echo) -> Time) -> Time {
    let mut times = Vec::from_iter(node.echoes.by_voter.lock().values().map(time));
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
/// A leader whose links keep stalling passes the lead on.
pub async fn ask_while_leading(node: &Node) -> Infallible {
    let ask = async |mut peer: Peer| {
        let id = peer.entry.id;
        loop {
            sleep(LEAST_GAP).await;
            let _ = timeout(GAP - LEAST_GAP, node.echoes.hurry.notified()).await;
            let sent = node.uptime();
            let (fitness, first) = timed(node, id, peer.ask::<Fitness>(Request::Probe)).await;
            let trip = fitness.ok().and_then(Fitness::round_trip);
            let is_due = trip.is_some() && node.reign.borrow().is_some();
            node.echoes.edit(id, |it| {
                it.fit = trip.map_or(it.fit, |trip| (trip < PROMPT).then(|| node.uptime()));
                it.owed_since = is_due.then(|| it.owed_since.unwrap_or(node.uptime()));
            });
            let (has_echoed, second) = if is_due {
                let echo = peer.ask::<String>(Request::Echo(" ".repeat(BLOCK_SIZE)));
                timed(node, id, echo.map(|it| it.is_ok())).await
            } else if trip.is_some() && first >= HELD_UP {
                (false, timed(node, id, peer.ask::<Fitness>(Request::Probe)).await.1)
            } else {
                (false, Duration::ZERO)
            };
            node.echoes.edit(id, |it| {
                it.note_waits(sent, node.uptime(), [first, second]);
                if has_echoed {
                    (it.answered, it.owed_since) = (sent, None);
                    it.steady = if it.stalls.is_none() { sent } else { it.steady };
                }
            });
            // Only while this link is up, so that the heir hears of it. `probes` sees to a distant leader.
            if second < HELD_UP && trip.is_some_and(|it| it < PROMPT) && is_unsteady(node) {
                probes::resign(node, id, PEER_TIMEOUT, "its links to the others keep stalling")
                    .await;
            }
        }
    };
    let voters = node.machine.ledger.borrow().voters.clone();
    join_all(node.peers().into_iter().filter(|it| voters.contains(&it.entry.id)).map(&ask)).await;
    std::future::pending().await
}

/// Also gives the wait. It is counted in ticks, so that a pause of this process is held against no link.
async fn timed<T>(node: &Node, voter: u32, request: impl Future<Output = T>) -> (T, Duration) {
    let (mut request, mut waited) = (pin!(request), Duration::ZERO);
    loop {
        if let Ok(answer) = timeout(TICK, &mut request).await {
            node.echoes.edit(voter, |it| it.waited = Duration::ZERO);
            return (answer, waited);
        }
        waited += TICK;
        node.echoes.edit(voter, |it| it.waited = waited);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the link keeps stalling after rounds with these waits, in milliseconds.
    fn stalls(rounds: impl Iterator<Item = [u64; 2]>) -> bool {
        let (mut echo, mut now) = (Echo::default(), Time::ZERO);
        for waits in rounds.take(20).map(|it| it.map(Duration::from_millis)) {
            let sent = now + GAP;
            now = sent + waits[0] + waits[1];
            echo.note_waits(sent, now, waits);
        }
        echo.keeps_stalling()
    }

    #[test]
    fn lost_packets_are_stalls_and_neither_distance_nor_a_narrow_link_is() {
        let cycle = |rounds: &[[u64; 2]]| stalls(rounds.iter().copied().cycle());
        assert!(cycle(&[[200, 0], [0, 0]]) && cycle(&[[0, 200], [0, 0]]));
        assert!(!cycle(&[[0, 0]]) && !cycle(&[[400, 425]]) && !cycle(&[[0, 300]]));
    }
}
