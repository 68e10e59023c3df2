//! A leader's ongoing work: telling the links that it leads, and passing the lead on.

use std::convert::Infallible;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use onecopy_wire::history::HistoryId;
use openraft::Instant as _;
use openraft::rt::WatchReceiver;
use tokio::time::{Instant, sleep, timeout};

use crate::command::Command;
use crate::consensus::{LEADER_SILENCE, Raft};
use crate::ledger::Ledger;
use crate::node::{HUNG_DISK, Node, fatal};
use crate::peers::Request;
use crate::{Error, echoes, probes, set_back};

const PAUSE: Duration = Duration::from_millis(20);
/// How long a stopping leader waits for its heir. After that, the others hold an election.
const RESIGNATION: Duration = Duration::from_millis(500);
/// How long a leader keeps the lead whoever asks, so that it cannot go round without a commit.
const LEAST_REIGN: Duration = Duration::from_secs(1);

const HUSH_CHECK: Duration = Duration::from_millis(50);
/// How long a leader's own disk may hold up an entry that a follower has stored.
const DISK_PATIENCE: Duration = Duration::from_secs(1);

/// Keeps [`Node::reign`] current until Raft stops. The first leader also gives the cluster its map.
pub async fn announce_reigns(node: &Node, raft: &Raft) -> Result<Infallible, Error> {
    let mut metrics = raft.metrics();
    loop {
        let reign = {
            let metrics = metrics.borrow_and_update();
            metrics.running_state.as_ref().map_err(fatal)?;
            let leader = metrics.vote.leader_id();
            let caught_up = metrics.last_applied.is_some_and(|id| id.leader_id == *leader);
            (metrics.state.is_leader() && caught_up).then_some((leader.term, leader.node_id))
        };
        if reign.is_some()
            && let Some(command) = opening(node)?
        {
            if node.commit(command).await.is_err() {
                sleep(PAUSE).await;
            }
            continue;
        }
        let changed = *node.reign.borrow() != reign;
        if changed {
            node.disks.ask_anew(|| _ = node.reign.send_replace(reign));
        }
        if changed && let Some((term, id)) = reign {
            *node.lead_moved.lock() = Instant::now();
            *node.judge.lock() = Default::default();
            tracing::info!("coordinator {id} leads in term {term}");
        }
        metrics.changed().await.map_err(fatal)?;
    }
}

/// What a leader must commit before it reigns.
fn opening(node: &Node) -> Result<Option<Command>, Error> {
    let ledger = node.machine.ledger.borrow();
    if !ledger.is_formed() {
        return Ok(Some(Command::Form(HistoryId(node.run), node.file.founding_map()?)));
    }
    let next = || set_back::await_heirs(&ledger).unwrap_or(Command::BeginEpoch);
    Ok(is_epoch_due(node, &ledger).then(next))
}

/// Whether the ledger's epoch is from before the coordinators last started with none voting.
pub fn is_epoch_due(node: &Node, ledger: &Ledger) -> bool {
    ledger.epoch_began <= node.cold_start.get().copied().unwrap_or_default()
}

/// A founder may have started its set just before the others restarted, and then knows of no cold
/// start. They give no lease until one of them has led, and begun an epoch.
pub async fn seek_lead_for_epoch(node: &Node) -> Infallible {
    while is_epoch_due(node, &node.machine.ledger.borrow()) {
        sleep(LEAST_REIGN).await;
        if is_epoch_due(node, &node.machine.ledger.borrow()) {
            ask_for_lead(node).await;
        }
    }
    std::future::pending().await
}

/// Passes the lead, if it has it, to the follower that answered last. The servers on its host may be
/// stopping too, and their hand-overs would wait for an election.
pub async fn resign(node: &Node) {
    let Ok(raft) = node.raft() else { return };
    let mut metrics = raft.metrics();
    let answers = metrics.borrow_watched().heartbeat.clone().into_iter().flatten();
    let followers = answers.filter(|(id, _)| *id != node.id);
    let Some((heir, _)) = followers.max_by_key(|(_, answered)| *answered) else { return };
    let hand_over = async {
        raft.trigger().transfer_leader(heir).await.ok()?;
        while metrics.borrow_and_update().current_leader != Some(heir) {
            metrics.changed().await.ok()?;
        }
        tracing::info!("coordinator {heir} has taken the lead over");
        Some(())
    };
    let _ = timeout(RESIGNATION, hand_over).await;
}

/// Passes the lead on when an entry waits for its own disk. Its heartbeats would go on, and keep the
/// followers that hear them from electing another.
pub async fn resign_if_disk_lags(node: &Node, raft: &Raft) -> Infallible {
    let outpacer = || {
        let metrics = raft.metrics();
        let metrics = metrics.borrow_watched();
        let stored = metrics.replication.as_ref()?;
        // The followers can commit without it, but with a hung disk it is shown as no leader.
        let applied = metrics.last_applied.filter(|_| node.machine.store.lag() < HUNG_DISK);
        let done = applied.max(*stored.get(&node.id)?);
        let (&heir, &furthest) = stored.iter().max_by_key(|(_, stored)| **stored)?;
        (furthest > done).then_some((heir, done))
    };
    let (mut stuck, mut warned_at) = ((None, Instant::now()), None);
    loop {
        sleep(DISK_PATIENCE / 10).await;
        match outpacer() {
            Some((heir, done)) if stuck.0 == Some(done) => {
                if stuck.1.elapsed() >= DISK_PATIENCE {
                    if warned_at.replace(done) != Some(done) {
                        tracing::warn!(
                            "its disk holds the map up, so coordinator {heir} is to lead"
                        );
                    }
                    let _ = raft.trigger().transfer_leader(heir).await;
                    stuck.0 = None;
                }
            }
            other => stuck = (other.map(|(_, done)| done), Instant::now()),
        }
    }
}

/// Of five, a cut-off leader could keep one follower from the vote that the rest need. So it is silent
/// for an election's time, and tries for as long, in turn. openraft's own rule would also silence a
/// distant leader, at the first gap in its lease.
///
/// In a set of any size, so is one whose heartbeats pass while its blocks do not.
pub async fn hush_without_majority(node: &Node, raft: &Raft, is_hushed: &AtomicBool) -> Infallible {
    let (metrics, mut trying_since) = (raft.metrics(), Instant::now());
    let leads = || metrics.borrow_watched().state.is_leader();
    loop {
        sleep(HUSH_CHECK).await;
        let acked = metrics.borrow_watched().last_quorum_acked;
        let unacked = (node.majority > 2).then(|| acked.map_or(Duration::MAX, |at| at.elapsed()));
        let unheard = echoes::blocks_dropped_for(node).max(unacked.unwrap_or_default());
        let unheard = unheard.min(trying_since.elapsed());
        if !leads() {
            trying_since = Instant::now();
        } else if unheard > LEADER_SILENCE + node.round_trip() {
            is_hushed.store(true, Relaxed);
            let began = Instant::now();
            while leads() && began.elapsed() < 2 * LEADER_SILENCE {
                sleep(HUSH_CHECK).await;
            }
            is_hushed.store(false, Relaxed);
            trying_since = Instant::now() + LEADER_SILENCE;
        }
    }
}

/// Asks the leader for the lead, for a server that reaches this coordinator and not that one.
pub async fn ask_for_lead(node: &Node) -> Option<()> {
    // It would only pass the lead on again.
    if probes::is_closed(node) || echoes::is_unsteady(node) {
        return None;
    }
    let leader = node.raft().ok()?.metrics().borrow_watched().current_leader?;
    let mut leader = node.peers().into_iter().find(|it| it.entry.id == leader)?;
    leader.ask(Request::PassLead).await.ok()
}

/// Answers [`ask_for_lead`]. The heir must first store an entry promptly, as one with a slow or hung
/// disk would leave everyone without a leader.
pub async fn pass_lead(node: &Node, raft: &Raft, heir: u32) {
    let is_due = || node.reign.borrow().is_some() && node.lead_moved.lock().elapsed() > LEAST_REIGN;
    let keeps_up = async {
        node.commit(Command::Barrier).await.ok()?;
        let (barrier, mut metrics) = (node.machine.ledger.borrow().applied, raft.metrics());
        while *metrics.borrow_and_update().replication.as_ref()?.get(&heir)? < Some(barrier) {
            metrics.changed().await.ok()?;
        }
        Some(())
    };
    if is_due() && timeout(RESIGNATION, keeps_up).await == Ok(Some(())) && is_due() {
        *node.lead_moved.lock() = Instant::now();
        tracing::info!("a server cannot reach this coordinator, so coordinator {heir} is to lead");
        let _ = raft.trigger().transfer_leader(heir).await;
    }
}
