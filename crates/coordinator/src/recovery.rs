//! What a coordinator does before it takes part in Raft, at every start.
//!
//! Its disk may be old or empty, and it cannot tell. So it may have forgotten a vote that it gave
//! or an entry that it acknowledged, and Raft is safe only if nobody does. It therefore replaces
//! what it has with an image that covers all that it can have promised, from one of two sources:
//!
//! - **A leader** that has just committed an entry without it. That entry follows all that the
//!   coordinator acknowledged, and its holders refuse any candidate that it voted for.
//! - **The most advanced log of all**, with the highest vote of all, when too few others are
//!   voting to have a leader. That takes an answer from every coordinator.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::consensus::{LogId, Vote};
use crate::framed::Ended;
use crate::ledger::{Command, Ledger};
use crate::log_file::Image;
use crate::node::Node;
use crate::peers::{Peer, Request};
use crate::succession;

const FIRST_PAUSE: Duration = Duration::from_millis(5);
const LONGEST_PAUSE: Duration = Duration::from_millis(200);
/// A shorter wait is part of any start, and not worth a warning.
const NORMAL_WAIT: Duration = Duration::from_secs(5);

/// What one coordinator tells a recovering one about itself.
#[derive(Debug, Serialize, Deserialize)]
pub struct Standing {
    run: u64,
    generation: u64,
    voters: BTreeSet<u32>,
    voting: bool,
    leading: bool,
    damaged: bool,
    vote: Vote,
    last: LogId,
}

impl Standing {
    pub fn votes_in(&self, generation: u64) -> bool {
        self.voting && self.generation == generation
    }

    pub fn of(node: &Node) -> Self {
        let raft = node.raft().ok();
        let image = node.machine.store.image();
        Self {
            run: node.run,
            generation: node.panel.generation,
            voters: image.snapshot.voters.clone(),
            voting: raft.is_some(),
            leading: raft.is_some_and(|raft| raft.is_leader()),
            damaged: node.machine.store.was_damaged,
            vote: image.vote,
            last: image.last(),
        }
    }
}

/// The leader's side. Heartbeats would not do as confirmation: a follower that answered one could
/// still vote for a candidate that counts the forgotten vote.
pub async fn confirmed_image(node: &Node) -> Result<Image, String> {
    node.commit(Command::Barrier).await?;
    let ledger = node.machine.ledger.borrow().clone();
    let leader = ledger.applied.leader_id;
    Ok(Image::of(Vote::new_committed(leader.term, leader.node_id), ledger))
}

/// Waits for as long as it takes, and returns the image to start from.
pub async fn recover(node: &Node) -> Image {
    let voters = node.machine.ledger.borrow().voters.clone();
    let (peers, outsiders) = node.peers().into_iter().partition(|it| voters.contains(&it.entry.id));
    let mut recovery = Recovery { node, peers, outsiders, runs: Vec::new() };
    let started = Instant::now();
    let mut pause = FIRST_PAUSE;
    let mut warned = String::new();
    loop {
        let obstacle = match recovery.attempt().await {
            Ok(image) => return image,
            Err(obstacle) => obstacle,
        };
        if started.elapsed() > NORMAL_WAIT && warned != obstacle {
            tracing::warn!("coordinator {} does not vote yet: {obstacle}", node.id);
            warned.clone_from(&obstacle);
        }
        *node.obstacle.lock() = obstacle;
        sleep(pause).await;
        pause = (pause * 5 / 4).min(LONGEST_PAUSE);
    }
}

struct Recovery<'a> {
    node: &'a Node,
    peers: Vec<Peer>,
    /// Listed in the file, but no voters as far as it knows. They may know better.
    outsiders: Vec<Peer>,
    /// The peers' processes, when they last all answered.
    runs: Vec<u64>,
}

impl Recovery<'_> {
    async fn attempt(&mut self) -> Result<Image, String> {
        let own = Standing::of(self.node);
        let everyone = self.peers.iter_mut().chain(&mut self.outsiders);
        let mut answers = join_all(everyone.map(|peer| standing(self.node, peer, &own))).await;
        answers.truncate(self.peers.len());
        self.check_voters(&own.voters)?;
        let heard =
            || answers.iter().enumerate().filter_map(|(i, it)| Some((i, it.as_ref().ok()?)));
        if heard().filter(|(_, standing)| standing.voting).count() > own.voters.len() / 2 {
            let leaders = heard().filter(|(_, standing)| standing.leading);
            let newest = leaders.max_by_key(|(_, standing)| *standing.vote.leader_id());
            let (leader, _) = newest.ok_or("it waits for the others to elect a leader")?;
            return fetch(&mut self.peers[leader], Request::ConfirmedImage).await;
        }
        let others = answers.into_iter().collect::<Result<Vec<_>, _>>().map_err(|missing| {
            format!(
                "with no majority left to catch up from, it needs every coordinator, and {missing}; \
                 start that one, with an empty directory if its disk is lost"
            )
        })?;
        // An entry could pass unseen from one that restarts during a round to one already asked.
        let runs: Vec<_> = others.iter().map(|standing| standing.run).collect();
        if std::mem::replace(&mut self.runs, runs) != self.runs {
            return Err("it is comparing the coordinators' logs".into());
        }
        self.most_advanced(&own, &others).await
    }

    fn check_voters(&self, voters: &BTreeSet<u32>) -> Result<(), String> {
        if self.node.machine.successor.borrow().is_some() {
            Err("the set of coordinators has changed".into())
        } else if !voters.contains(&self.node.id) {
            Err(format!("the coordinators are {voters:?}; it has yet to be added, or was drained"))
        } else if self.peers.len() + 1 < voters.len() {
            Err(format!("the coordinators are {voters:?}; list them all in its cluster file"))
        } else {
            Ok(())
        }
    }

    async fn most_advanced(
        &mut self,
        own: &Standing,
        others: &[Standing],
    ) -> Result<Image, String> {
        let ahead = others.iter().enumerate().filter(|(_, other)| other.last > own.last);
        let mut image = match ahead.max_by_key(|(_, other)| other.last) {
            Some((index, _)) => fetch(&mut self.peers[index], Request::Image).await?,
            None => self.node.machine.store.image().clone(),
        };
        let all = || others.iter().chain([own]);
        if all().any(|standing| standing.last > image.last()) {
            return Err("the most advanced log changed while it was fetched".into());
        }
        if image.last() == Ledger::origin() && all().any(|standing| standing.damaged) {
            return Err("no coordinator has a readable map; restore one's directory".into());
        }
        let votes = all().map(|standing| standing.vote).chain([image.vote]);
        let highest = votes.map(|vote| *vote.leader_id()).max().expect("there is our own");
        // Not committed, so that a coordinator that once led must be elected again.
        image.vote = Vote::new(highest.term, highest.node_id);
        Ok(image)
    }
}

/// The standing of a peer in the same set. One in a newer set ends this node's generation.
pub async fn standing(node: &Node, peer: &mut Peer, own: &Standing) -> Result<Standing, String> {
    let standing: Standing = peer.ask(Request::Standing).await.map_err(|it| failed(peer, &it))?;
    if (standing.generation, &standing.voters) != (own.generation, &own.voters) {
        // An empty disk has only its cluster file's word for who votes.
        let knowledge = |it: &Standing| (it.generation, it.last != Ledger::origin());
        if knowledge(&standing) > knowledge(own) {
            succession::follow(node, peer, standing.generation).await;
        }
        let differs = format!("it takes the coordinators to be {:?}", standing.voters);
        return Err(failed(peer, &Ended::Rejected(differs)));
    }
    Ok(standing)
}

async fn fetch(peer: &mut Peer, request: Request) -> Result<Image, String> {
    peer.ask(request).await.map_err(|ended| failed(peer, &ended))
}

pub fn failed(peer: &Peer, ended: &Ended) -> String {
    format!("coordinator {} at {} is not available ({ended})", peer.entry.id, peer.entry.address)
}
