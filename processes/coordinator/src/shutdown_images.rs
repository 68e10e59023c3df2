//! A coordinator that stops in good order leaves its image with others, its keepers. Its next process
//! can start from that while too few are voting for a leader, and still trusts no disk.
//!
//! The image is all that it has promised only until a later process of it votes. That one first hears
//! from these keepers, or from a majority of the others, and there are enough keepers for every such
//! majority to have one. So a shutdown image counts only if each keeper has heard from no process between.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use onecopy_protocol::guard::Guard;
use onecopy_wire::BLOCK_SIZE;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::consensus::{PEER_TIMEOUT, Vote};
use crate::image::Image;
use crate::node::Node;
use crate::peers::{Peer, Request, Sender};
use crate::witness::Testimony;

#[derive(Clone, Serialize, Deserialize)]
pub struct ShutdownImage {
    /// The process that left it.
    run: u64,
    keepers: BTreeSet<u32>,
    pub image: Image,
    pub cold_start: Option<u64>,
    pub testimony: Testimony,
}

/// A keeper's process, and how often it has seen the owner's change. A shutdown image names it, so
/// that one that arrives after the next process has asked is not taken.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShutdownPermit(u64, u64);

/// What a keeper holds, by the owner's id.
#[derive(Default)]
pub struct ShutdownImages(Mutex<BTreeMap<u32, Account>>);

#[derive(Default)]
struct Account {
    /// The process that asked last, and how often that has changed.
    run: u64,
    changes: u64,
    /// With the number of changes when it came.
    shutdown_image: Option<(u64, Box<ShutdownImage>)>,
}

impl ShutdownImages {
    /// Call it for every request on the way to a vote, before it is answered.
    pub fn note(&self, sender: Sender) {
        let mut accounts = self.0.lock();
        let Account { run, changes, shutdown_image } = accounts.entry(sender.id).or_default();
        // The owner has stopped, so this was sent earlier, and leads to no vote.
        if shutdown_image.as_ref().is_some_and(|(_, it)| it.run == sender.run) {
            return;
        }
        *changes += u64::from(std::mem::replace(run, sender.run) != sender.run);
        shutdown_image.take_if(|(left_at, _)| {
            *changes > *left_at + 1 && Guard::ShutdownImageServesOnce.holds()
        });
    }

    pub fn permit(&self, keeper: u64, sender: Sender) -> ShutdownPermit {
        ShutdownPermit(keeper, self.0.lock().entry(sender.id).or_default().changes)
    }

    pub fn keep(
        &self,
        keeper: u64,
        sender: Sender,
        permit: ShutdownPermit,
        shutdown_image: Box<ShutdownImage>,
    ) {
        let mut accounts = self.0.lock();
        let account = accounts.entry(sender.id).or_default();
        if (account.run, ShutdownPermit(keeper, account.changes)) == (sender.run, permit) {
            account.shutdown_image = Some((account.changes, shutdown_image));
        }
    }

    pub fn hand_out(&self, sender: Sender) -> Option<Box<ShutdownImage>> {
        let accounts = self.0.lock();
        let account = accounts.get(&sender.id).filter(|account| account.run == sender.run)?;
        account.shutdown_image.as_ref().map(|(_, shutdown_image)| shutdown_image.clone())
    }
}

/// Call it once Raft's tasks have been dropped. If it fails, the next process recovers as after a crash.
pub async fn leave(node: &Node) {
    let store = &node.machine.store;
    // Its next process may start from the image on another host, with only the keepers to tell.
    store.watermarks.end();
    let snapshot = store.image().snapshot.applied;
    let image = store.whole_after(snapshot).filter(|_| node.raft().is_ok()).map(|it| it.clone());
    let Some(mut image) = image else { return };
    // Not committed, so that a coordinator that led must be elected again.
    image.vote = Vote::new(image.vote.leader_id().term, image.vote.leader_id().node_id);
    let _ = timeout(PEER_TIMEOUT, shutdown_image(node, image)).await;
}

async fn shutdown_image(node: &Node, image: Image) {
    let voters = &image.snapshot.voters;
    let peers = node.peers().into_iter().filter(|peer| voters.contains(&peer.entry.id));
    let asked = peers.map(|mut peer| async move {
        // The first to answer are chosen, so one whose link would drop the image must come last.
        let _ = peer.ask::<String>(Request::Echo(" ".repeat(BLOCK_SIZE))).await;
        let permit: ShutdownPermit = peer.ask(Request::ShutdownPermit).await.ok()?;
        Some((peer, permit))
    });
    let willing = FuturesUnordered::from_iter(asked).filter_map(std::future::ready);
    let chosen: Vec<(Peer, ShutdownPermit)> = willing.take(voters.len() / 2).collect().await;
    if chosen.len() < voters.len() / 2 {
        return;
    }
    let keepers = chosen.iter().map(|(peer, _)| peer.entry.id).collect();
    let cold_start = node.cold_start.get().copied();
    let (run, testimony) = (node.run, node.machine.store.witness.stop());
    let shutdown_image = Box::new(ShutdownImage { run, keepers, image, cold_start, testimony });
    let sent = chosen.into_iter().map(|(mut peer, permit)| {
        let request = Request::ShutdownImage(permit, shutdown_image.clone());
        async move { peer.ask::<()>(request).await }
    });
    join_all(sent).await;
}

/// What the last process left, if all its keepers are among `peers` and vouch for it.
pub async fn withdraw(peers: impl Iterator<Item = &mut Peer>) -> Option<Box<ShutdownImage>> {
    let asked = peers.map(async |peer| {
        let shutdown_image: Option<Box<ShutdownImage>> = peer.ask(Request::Withdraw).await.ok()?;
        Some((peer.entry.id, shutdown_image?))
    });
    let mut answers = FuturesUnordered::from_iter(asked);
    let mut held = BTreeMap::<u32, Box<ShutdownImage>>::new();
    while let Some(answer) = answers.next().await {
        held.extend(answer);
        let is_vouched = |it: &ShutdownImage| {
            it.keepers.iter().all(|id| held.get(id).is_some_and(|other| other.run == it.run))
        };
        if let Some(vouched) = held.values().find(|it| is_vouched(it)) {
            return Some(vouched.clone());
        }
    }
    None
}
