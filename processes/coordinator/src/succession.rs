//! Changing the set of coordinators.
//!
//! Each set, a generation, is a Raft group of its own. Its last entry names the next set, and
//! nothing after that entry is ever applied. The next generation starts from the ledger at that
//! entry, as if all its members had restarted with it on their disks. So `recovery` does the rest,
//! with the help of `founders`.
//!
//! The positions are not in the log, so an earlier entry closes the set to notes. Whoever leads then
//! reads a majority that has applied it, and copies their positions into the map before the last entry.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use onecopy_cluster::messages::Answer;
use onecopy_cluster::{CoordinatorEntry, CoordinatorState, VoterSet};
use onecopy_protocol::guard::Guard;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

use crate::command::Command;
use crate::floors;
use crate::ledger::Ledger;
use crate::node::Node;
use crate::peers::{Peer, Request, Sender};
use crate::recovery::{self, Progress};

const PAUSE: Duration = Duration::from_millis(100);
/// A coordinator hangs up on everyone when it learns of another set, which a new one soon does.
const GRACE: Duration = Duration::from_millis(600);
const HANDING_OVER: &str = "it is handing over to the new coordinators";

/// The leader's side. Only the next generation confirms a change, when the caller asks again.
pub async fn change(node: &Node, next: VoterSet) -> Result<Answer, String> {
    node.confirm().await?;
    if next == node.voter_set {
        // Until they all vote, one failure could stop the map.
        let others: Vec<Progress> = ask_others(node, &next, || Request::Progress(None)).await?;
        let all_vote = others.iter().all(|it| it.votes_in(next.generation));
        let done = all_vote.then_some(Answer::VotersChanged(Ok(())));
        return done.ok_or_else(|| "not all of the new coordinators vote yet".into());
    }
    if node.machine.ledger.borrow().next_set.is_some() {
        return Err(HANDING_OVER.into());
    }
    let allowed = check(&node.machine.ledger.borrow(), &next);
    let runs = ask_others(node, &next, || Request::RunIn(next.generation)).await;
    let mut founders = match allowed.and(runs) {
        Ok(runs) => BTreeSet::from_iter(runs),
        Err(refusal) => return Ok(Answer::VotersChanged(Err(refusal))),
    };
    // The epoch goes on, so a majority of the founders must have one that has voted in it throughout.
    let mut staying = next.clone();
    staying.members.retain(|it| node.machine.ledger.borrow().voters.contains(&it.id));
    let others: Vec<Progress> = ask_others(node, &staying, || Request::Progress(None)).await?;
    if !others.iter().all(|it| it.votes_in(node.voter_set.generation)) {
        return Err("not all of the coordinators that are to stay vote yet".into());
    }
    founders.insert(node.machine.store.founders.own_run(next.generation));
    node.commit(Command::Close(next, founders)).await?;
    Err(HANDING_OVER.into())
}

/// Finishes a change whenever it leads a closed set, whoever has closed that.
pub async fn hand_over_once_closed(node: &Node) -> Infallible {
    let (mut ledger, mut reign) = (node.machine.ledger.subscribe(), node.reign.subscribe());
    let closed = ledger.wait_for(|it| it.next_set.is_some()).await.map(|it| it.next_set.clone());
    let (next, founders) = closed.ok().flatten().expect("the node has the sender");
    loop {
        drop(reign.wait_for(Option::is_some).await);
        let has_copied = !Guard::NextSetInheritsPositions.holds()
            || floors::ask_majority(node).await.is_ok() && node.proposals.copy_positions().await;
        if has_copied {
            let _ = node.commit(Command::HandOver(next.clone(), founders.clone())).await;
        }
        sleep(PAUSE).await;
    }
}

fn check(ledger: &Ledger, next: &VoterSet) -> Result<(), String> {
    if next.generation != ledger.voter_set.generation + 1 {
        return Err("the coordinators were changed meanwhile; see `onecopy status`".into());
    }
    next.check_after(&ledger.voters)?;
    // A process that still ran under a reused id would vote beside the new one.
    let mut newcomers = next.members.iter().filter(|it| !ledger.voters.contains(&it.id));
    match newcomers.find(|it| it.id <= ledger.highest_id) {
        Some(CoordinatorEntry { id, .. }) => {
            Err(format!("a new coordinator needs an id above {}, not {id}", ledger.highest_id))
        }
        None => Ok(()),
    }
}

async fn ask_others<T: DeserializeOwned>(
    node: &Node,
    next: &VoterSet,
    request: impl Fn() -> Request,
) -> Result<Vec<T>, String> {
    let request = &request;
    let others = next.members.iter().filter(|it| it.id != node.id);
    let asked = others.map(|member| async move {
        let mut peer = node.peer(node.file.coordinator(member.id).unwrap_or(member));
        let started = Instant::now();
        let mut answer = peer.ask(request()).await;
        while answer.is_err() && started.elapsed() < GRACE {
            sleep(PAUSE).await;
            answer = peer.ask(request()).await;
        }
        answer.map_err(|it| recovery::failed(&peer, &it) + "; start it, and try again")
    });
    join_all(asked).await.into_iter().collect()
}

/// A coordinator may miss the end of its generation, and notice only that nobody leads, or that
/// the next set asks for it. Each peer is asked at its own pace, as a drained one may be silent.
///
/// A voter also makes sure that it has met every other, as their promises count only together.
pub async fn look_out(node: &Node) -> Infallible {
    let watch = |mut peer: Peer| async move {
        loop {
            sleep(PAUSE).await;
            let is_adrift = matches!(
                node.state().0,
                CoordinatorState::NoMajority | CoordinatorState::Recovering
            );
            if is_adrift || node.is_outdated.load(Relaxed) {
                recovery::glance_at(node, &mut peer).await;
            }
            let _ = peer.introduce().await;
        }
    };
    join_all(node.peers().into_iter().map(watch)).await;
    std::future::pending().await
}

/// Takes the image of a peer that knows better who the coordinators are. If that descends from
/// ours, it is no worse than an old disk.
pub async fn follow(node: &Node, peer: &Peer, generation: u64) {
    let sender = Sender { generation, ..node.sender() };
    let mut peer = Peer::new(&node.credential, &peer.entry, sender, &node.vetted);
    if let Ok(image) = peer.ask(Request::Image).await
        && recovery::check_descent(node, &image).is_ok()
    {
        node.machine.successor.send_replace(Some(image));
    }
}
