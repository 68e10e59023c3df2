//! What a coordinator does before it takes part in Raft, at every start.
//!
//! Its disk may be old or empty, and it cannot tell. So it may have forgotten a vote that it gave
//! or an entry that it acknowledged, and Raft is safe only if nobody does. It therefore replaces
//! what it has with an image that covers all that it can have promised, from one of five sources:
//!
//! - **A leader** that has just committed an entry without it. That entry follows all that the
//!   coordinator acknowledged, and its holders refuse any candidate that it voted for.
//! - **Its own last process**, if that stopped in good order and left its image with others (see
//!   `shutdown images`), when no leader can commit without it.
//! - **Its own disk**, if its last process was killed and the kernel vouches for that disk (see
//!   `resumption`), when too few are left for a leader.
//! - **Its own memory**, if a new set was handed to this very process, and to a majority of those
//!   that answer (see `founders`).
//! - **The most advanced log of all**, with the highest vote of all, failing those. That takes an
//!   answer from every coordinator.
//!
//! A half-dead peer may answer small requests, and so keep it waiting for a leader or for all. So it
//! soon also tries its own three sources by themselves, with whichever peers are prompt.
//!
//! Each must descend from all that its disk shows to be committed. Otherwise the disk is of another
//! history, or the others' were all set back. Only an operator knows which to keep, so it waits.
//!
//! It may have forgotten positions too. So it first flushes those of the same source: of a majority
//! that votes, of its last process, or of all the others. A new set finds its own in the map.

mod progress;
mod resumption;

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use onecopy_cluster::CoordinatorEntry;
use onecopy_protocol::guard::Guard;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout};

pub use self::progress::Progress;
use self::progress::{are_founders, check_memories, check_set, was_handed_over};
use self::resumption::Resumption;
use crate::command::Command;
use crate::consensus::{LEADER_SILENCE, Vote};
use crate::floors::{self, Report};
use crate::framed::Ended;
use crate::image::Image;
use crate::ledger::Ledger;
use crate::lineage::{Lineage, UNRELATED};
use crate::node::Node;
use crate::obstacle::Obstacle;
use crate::peers::{Peer, REPLACED, Request, rejected};
use crate::watermarks::Marks;
use crate::witness::Testimony;
use crate::{shutdown_images, succession};

const FIRST_PAUSE: Duration = Duration::from_millis(5);
const LONGEST_PAUSE: Duration = Duration::from_millis(200);
/// A shorter wait is part of any start, and not worth a warning.
const NORMAL_WAIT: Duration = Duration::from_secs(5);
/// Time for the others to elect a leader and give it an image.
const LEADERS_TURN: Duration = LEADER_SILENCE.saturating_add(Duration::from_millis(500));
/// Time for running servers and nodes to dial, which shows that the cluster exists already.
const FOUNDING_WAIT: Duration = Duration::from_millis(500);

const COMPARING: &str = "it is comparing the coordinators' logs";

/// The leader's side. Heartbeats would not do as confirmation: a follower that answered one could
/// still vote for a candidate that counts the forgotten vote.
pub async fn confirmed_image(node: &Node) -> Result<Image, String> {
    node.reign.borrow().ok_or("its reign has yet to begin")?;
    match Guard::ImageFollowsCommit.holds() {
        true => node.commit(Command::Barrier).await.map(drop)?,
        false => node.confirm().await?,
    }
    let ledger = node.machine.ledger.borrow().clone();
    let leader = ledger.applied.leader_id;
    Ok(Image::of(Vote::new_committed(leader.term, leader.node_id), ledger))
}

/// Waits for as long as it takes, and returns the image to start from.
pub async fn recover(node: &Node) -> Image {
    let resumption = Resumption::of(node);
    let new = || Recovery::new(node, resumption.as_ref());
    let (recovery, image) = tokio::select! {
        biased;
        found = new().by_any_source() => found,
        found = new().by_own_sources() => found,
    };
    let (lineage, generation) = (recovery.lineage.clone(), node.voter_set.generation);
    let cold_start = node.cold_start.get().copied();
    node.vetted.begin_watermarks(Marks::of(node.run, generation, lineage, cold_start));
    recovery.take_positions_over(&image).await;
    node.vetted.relatives.lineage.get_or_init(|| recovery.lineage);
    image
}

/// Whether it waits for an operator to choose between two histories.
pub fn has_parted(node: &Node) -> bool {
    node.raft().is_err() && node.obstacle.lock().has_parted()
}

type Answer = Result<Progress, Obstacle>;

struct Recovery<'a> {
    node: &'a Node,
    peers: Vec<Peer>,
    /// Listed in the file, but no voters as far as it knows. They may know better.
    outsiders: Vec<Peer>,
    /// The peers' processes, when they last all answered.
    runs: Vec<u64>,
    /// Those that have all taken this process for the coordinator, while no leader helped.
    vetted_by: Vec<u64>,
    /// What the last answers would give it.
    lineage: Lineage,
    /// What this attempt has been told of the positions.
    testimonies: Vec<Testimony>,
    resumption: Option<&'a Resumption>,
    started: Instant,
}

impl<'a> Recovery<'a> {
    fn new(node: &'a Node, resumption: Option<&'a Resumption>) -> Self {
        let voters = node.machine.ledger.borrow().voters.clone();
        let (peers, outsiders) =
            node.peers().into_iter().partition(|it| voters.contains(&it.entry.id));
        let (runs, vetted_by, lineage, testimonies) = Default::default();
        let started = Instant::now();
        Self { node, peers, outsiders, runs, vetted_by, lineage, testimonies, resumption, started }
    }

    /// Waits for every peer in each round, and tells the operator what is missing.
    async fn by_any_source(mut self) -> (Self, Image) {
        let (node, mut pause, mut warned) = (self.node, FIRST_PAUSE, None);
        loop {
            let obstacle = match self.attempt().await {
                Ok(image) => return (self, image),
                Err(obstacle) => obstacle,
            };
            if self.started.elapsed() > NORMAL_WAIT && warned.as_ref() != Some(&obstacle) {
                tracing::warn!("coordinator {} does not vote yet: {obstacle}", node.id);
                warned = Some(obstacle.clone());
            }
            *node.obstacle.lock() = obstacle;
            sleep(pause).await;
            pause = (pause * 5 / 4).min(LONGEST_PAUSE);
        }
    }

    /// Takes a minority that is late for dead. Nothing is served until a new set starts, so a founder
    /// begins sooner.
    async fn by_own_sources(mut self) -> (Self, Image) {
        loop {
            sleep(LONGEST_PAUSE).await;
            let node = self.node;
            let founders = node.machine.store.founders.of(node.voter_set.generation);
            if (founders.contains(&node.run)
                || self.started.elapsed() + LONGEST_PAUSE > LEADERS_TURN)
                && let Ok(Some(image)) = self.attempt_own_sources().await
            {
                return (self, image);
            }
        }
    }

    async fn attempt_own_sources(&mut self) -> Result<Option<Image>, Obstacle> {
        let own = Progress::of(self.node);
        let answers = self.ask_everyone(&own, own.voters.len() / 2).await?;
        if let Some(image) = self.shutdown_image(&answers).await? {
            return Ok(Some(image));
        }
        check_unparted(&answers)?;
        Ok(self.own_image(&own, &answers).await)
    }

    async fn attempt(&mut self) -> Result<Image, Obstacle> {
        let own = Progress::of(self.node);
        let answers = self.ask_everyone(&own, 0).await?;
        let mut without_leader = None;
        if answers.iter().flatten().filter(|it| it.voting).count() > own.voters.len() / 2 {
            match self.leaders_image(&answers).await {
                Ok(image) => return check_descent(self.node, &image).map(|()| image),
                // One of the voters may have a disk that takes nothing.
                Err(obstacle) => without_leader = Some(obstacle),
            }
        }
        if let Some(image) = self.shutdown_image(&answers).await? {
            return Ok(image);
        }
        if let Some(obstacle) = without_leader
            && !self.may_do_without_leader(&answers).await
        {
            return Err(obstacle.into());
        }
        check_unparted(&answers)?;
        if answers.iter().any(Result::is_err)
            && let Some(image) = self.own_image(&own, &answers).await
        {
            return Ok(image);
        }
        let others = answers.into_iter().collect::<Result<Vec<_>, _>>().map_err(|missing| {
            format!(
                "with no majority left to catch up from, it needs every coordinator, and {missing}; \
                 start that one, on an empty directory only if its disk is lost"
            )
        })?;
        // An entry could pass unseen from one that restarts during a round to one already asked.
        let runs: Vec<_> = others.iter().map(|progress| progress.run).collect();
        if std::mem::replace(&mut self.runs, runs) != self.runs && Guard::RecoveryAsksTwice.holds()
        {
            return Err(COMPARING.into());
        }
        let image = self.most_advanced(&own, &others).await?;
        if image.founding().is_none() && Guard::FoundsOnce.holds() {
            self.check_first_founding(&own, &others)?;
        }
        if Guard::EmptyMajorityWaits.holds() {
            check_memories(&image, Vec::from_iter(others.iter().chain([&own])))?;
        }
        if Guard::EndedSetStaysEnded.holds() {
            check_set(&image, others.iter().chain([&own]))?;
        }
        // Otherwise a copy could start from the original's disks, and pass for them. It goes on the
        // round's connections, and so also fails if a peer has restarted.
        if Guard::RecoveryAsksTwice.holds() {
            self.have_all_vet().await?;
            // Until they turned from it, the process before this one could commit on with them.
            if std::mem::replace(&mut self.vetted_by, self.runs.clone()) != self.runs {
                return Err(COMPARING.into());
            }
        }
        self.note_cold_start(&image, others.iter().chain([&own]));
        Ok(image)
    }

    /// Begins an attempt, with one answer for each of `peers`. It waits only a moment for the last
    /// `spared` of them.
    async fn ask_everyone(&mut self, own: &Progress, spared: usize) -> Result<Vec<Answer>, String> {
        self.testimonies.clear();
        let late = |peer| Err(failed(peer, &rejected("it has yet to answer")).into());
        let (node, mut answers) = (self.node, Vec::from_iter(self.peers.iter().map(late)));
        let everyone = self.peers.iter_mut().chain(&mut self.outsiders).enumerate();
        let asked = everyone.map(|(at, peer)| progress(node, peer, own).map(move |it| (at, it)));
        let (mut asked, mut silent) = (FuturesUnordered::from_iter(asked), answers.len());
        while let Some((at, answer)) = match spared > 0 && silent <= spared {
            true => timeout(LONGEST_PAUSE, asked.next()).await.unwrap_or_default(),
            false => asked.next().await,
        } {
            let Some(place) = answers.get_mut(at) else { continue };
            if let Ok(progress) = &answer {
                self.resumption.inspect(|it| it.note(node, progress));
            }
            (*place, silent) = (answer, silent - 1);
        }
        drop(asked);
        self.check_voters(&own.voters)?;
        self.choose_lineage(&mut answers);
        Ok(answers)
    }

    async fn shutdown_image(&mut self, answers: &[Answer]) -> Result<Option<Image>, Obstacle> {
        let Some(left) = shutdown_images::withdraw(voting(&mut self.peers, answers)).await else {
            return Ok(None);
        };
        check_descent(self.node, &left.image)?;
        left.cold_start.map(|index| self.node.cold_start.set(index));
        if Guard::ShutdownImageHasPositions.holds() {
            self.testimonies.push(left.testimony);
        }
        Ok(Some(left.image))
    }

    /// What it has, if it may resume or is a founder.
    async fn own_image(&mut self, own: &Progress, answers: &[Answer]) -> Option<Image> {
        if let Some(resumption) = self.resumption
            && resumption.attempt(self.node, own, voting(&mut self.peers, answers)).await
        {
            return Some(self.node.machine.store.image().clone());
        }
        are_founders(own, answers.iter().flatten()).then(|| {
            let image = self.node.machine.store.image().clone();
            self.note_cold_start(&image, answers.iter().flatten().chain([own]));
            image
        })
    }

    /// The others may be a majority that commits nothing, as one has a slow link. They must all have
    /// turned from the process before this one ahead of these `answers`, or it could commit on with them.
    async fn may_do_without_leader(&mut self, answers: &[Answer]) -> bool {
        let runs = Vec::from_iter(answers.iter().flatten().map(|progress| progress.run));
        if runs.len() < answers.len() || self.started.elapsed() < NORMAL_WAIT {
            return false;
        }
        if runs == self.vetted_by {
            return true;
        }
        if self.have_all_vet().await.is_ok() {
            (self.runs, self.vetted_by) = (runs.clone(), runs);
        }
        false
    }

    async fn have_all_vet(&mut self) -> Result<(), String> {
        let vetted = join_all(self.peers.iter_mut().map(|peer| fetch(peer, Request::Vet)));
        let reports = vetted.await.into_iter().collect::<Result<_, _>>()?;
        self.keep(reports);
        Ok(())
    }

    fn keep(&mut self, reports: Vec<Report>) {
        if Guard::RecoveryMergesPositions.holds() {
            self.testimonies.extend(reports.into_iter().map(|it| it.testimony));
        }
    }

    async fn take_positions_over(&self, image: &Image) {
        let witness = &self.node.machine.store.witness;
        self.testimonies.iter().chain([&witness.testify()]).for_each(|it| witness.merge(image, it));
        *self.node.obstacle.lock() = "it waits for its disk, which may be slow or full".into();
        if Guard::RecoveryFlushesPositions.holds() {
            witness.flush_all().await;
        }
    }

    async fn leaders_image(&mut self, answers: &[Answer]) -> Result<Image, String> {
        let heard = answers.iter().enumerate().filter_map(|(i, it)| Some((i, it.as_ref().ok()?)));
        let leaders = heard.filter(|(_, progress)| progress.leading);
        let newest = leaders.max_by_key(|(_, progress)| *progress.vote.leader_id());
        let (leader, _) = newest.ok_or("it waits for the others to elect a leader")?;
        // The process before this one may only be frozen, so a majority must turn from it.
        let reached = self.peers.iter_mut().zip(answers).filter(|(_, answer)| answer.is_ok());
        let vetted = join_all(reached.map(|(peer, _)| fetch(peer, Request::Vet))).await;
        let failure = vetted.iter().find_map(|it| it.as_ref().err().cloned());
        let reports = Vec::from_iter(vetted.into_iter().flatten());
        if !floors::are_majority(&reports) && Guard::MajorityVetsSuccessor.holds() {
            return Err(failure.unwrap_or("it waits for the others to meet each other".into()));
        }
        self.keep(reports);
        fetch(&mut self.peers[leader], Request::ConfirmedImage).await
    }

    /// Whoever leads first must know of a start that has had no epoch yet.
    fn note_cold_start<'p>(&self, image: &Image, all: impl Iterator<Item = &'p Progress> + Clone) {
        let cold_start = match all.clone().any(|progress| progress.voting) {
            true => all.filter_map(|progress| progress.cold_start).max(),
            false if was_handed_over(image, all) => None,
            false => Some(image.last().index),
        };
        cold_start.map(|index| self.node.cold_start.set(index));
    }

    /// Of voters that refuse each other it hears only those of the most advanced, or it would join them.
    fn choose_lineage(&mut self, answers: &mut [Answer]) {
        let voters = answers.iter().flatten().filter(|it| it.voting);
        let chosen = voters.max_by_key(|it| it.last).and_then(|it| it.lineage.clone());
        for (peer, answer) in self.peers.iter().zip(&mut *answers) {
            let theirs = answer.as_ref().ok().and_then(|it| it.lineage.as_ref());
            if theirs.zip(chosen.as_ref()).is_some_and(|(it, chosen)| !it.is_related_to(chosen)) {
                let why = format!("it and another voter refuse each other: {UNRELATED}");
                *answer = Err(failed(peer, &rejected(why)).into());
            }
        }
        let heard = || answers.iter().flatten();
        let inherited = heard().flat_map(|it| &it.lineage).flat_map(Lineage::runs);
        let founders = heard().filter(|_| chosen.is_none()).map(|it| it.run);
        self.lineage = Lineage::of(inherited.chain(founders).chain([self.node.run]));
    }

    fn check_first_founding(&self, own: &Progress, others: &[Progress]) -> Result<(), String> {
        let ids = [self.node.id].into_iter().chain(self.peers.iter().map(|peer| peer.entry.id));
        let mut all = ids.zip([own].into_iter().chain(others));
        if let Some((id, why)) = all.find_map(|(id, it)| Some((id, it.earlier_run.as_ref()?))) {
            return Err(format!(
                "no coordinator has a readable map, and coordinator {id} knows that there was one: \
                 {why}; mount or restore their directories, and restart them; \
                 `onecopy init` makes a new, empty cluster"
            ));
        }
        let has_waited = self.started.elapsed() >= FOUNDING_WAIT;
        (has_waited || others.iter().any(|it| it.voting)).then_some(()).ok_or_else(|| {
            "it waits a moment for any process that knows the cluster, before it founds one".into()
        })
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
        own: &Progress,
        others: &[Progress],
    ) -> Result<Image, Obstacle> {
        // Of equal logs all take the latest snapshot, which leaves least to an earlier format's replay.
        let reach = |it: &Progress| (it.last, it.snapshot);
        let ahead = others.iter().enumerate().filter(|(_, other)| reach(other) > reach(own));
        let mut image: Image = match ahead.max_by_key(|(_, other)| reach(other)) {
            Some((index, _)) => fetch(&mut self.peers[index], Request::Image).await?,
            None => self.node.machine.store.image().clone(),
        };
        let all = || others.iter().chain([own]);
        if all().any(|progress| progress.last > image.last()) {
            return Err("the most advanced log changed while it was fetched".into());
        }
        let mut marks = all().filter_map(|progress| progress.committed);
        if marks.any(|mark| !image.holds(mark)) && Guard::HistoriesStayApart.holds() {
            return Err(Obstacle::Parted(
                "the coordinators' disks hold different histories".into(),
            ));
        }
        let votes = all().filter(|_| Guard::RecoveryKeepsHighestVote.holds());
        let votes = votes.map(|progress| progress.vote).chain([image.vote]);
        let highest = votes.map(|vote| *vote.leader_id()).max().expect("there is our own");
        // Not committed, so that a coordinator that once led must be elected again.
        image.vote = Vote::new(highest.term, highest.node_id);
        Ok(image)
    }
}

fn check_unparted(answers: &[Answer]) -> Result<(), Obstacle> {
    let mut failures = answers.iter().filter_map(|answer| answer.as_ref().err());
    failures.find(|why| why.has_parted()).cloned().map_or(Ok(()), Err)
}

/// Those of `peers` that have answered as voters.
fn voting<'a>(peers: &'a mut [Peer], answers: &[Answer]) -> impl Iterator<Item = &'a mut Peer> {
    let all = peers.iter_mut().zip(answers);
    all.filter(|(_, answer)| answer.as_ref().is_ok_and(|it| it.voting)).map(|(peer, _)| peer)
}

/// Whether `image` may replace the node's own.
pub fn check_descent(node: &Node, image: &Image) -> Result<(), Obstacle> {
    let own = node.machine.store.image().mark();
    if own.is_none_or(|mark| image.holds(mark)) || !Guard::HistoriesStayApart.holds() {
        return Ok(());
    }
    Err(Obstacle::Parted("its disk holds another history than the others' map".into()))
}

/// The progress of a peer in the same history and set. One in a newer set ends this node's generation.
pub async fn progress(node: &Node, peer: &mut Peer, own: &Progress) -> Answer {
    let progress = compare(node, peer, own).await?;
    take_for_coordinator(node, peer, own, progress)
}

/// The same, when a coordinator only looks round. A voter then leaves a recovering process to make
/// itself known. That may need to see first that the killed one still stands here (see `resumption`).
pub async fn glance_at(node: &Node, peer: &mut Peer) {
    let own = Progress::of(node);
    if let Ok(progress) = compare(node, peer, &own).await
        && (progress.voting || !own.voting)
    {
        let _ = take_for_coordinator(node, peer, &own, progress);
    }
}

async fn compare(node: &Node, peer: &mut Peer, own: &Progress) -> Answer {
    let progress: Progress = fetch(peer, Request::Progress(own.committed)).await?;
    let contradicts = |mark| node.machine.store.image().contradicts(mark);
    let has_parted = progress.contradicts || progress.committed.is_some_and(contradicts);
    if has_parted && Guard::HistoriesStayApart.holds() {
        let CoordinatorEntry { id, address, .. } = &peer.entry;
        return Err(Obstacle::Parted(format!(
            "coordinator {id} at {address} holds another history than coordinator {}",
            node.id
        )));
    }
    node.machine.store.founders.learn(progress.generation, &progress.founders);
    if (progress.generation, &progress.voters) != (own.generation, &own.voters) {
        // An empty disk has only its cluster file's word for who votes.
        let knowledge = |it: &Progress| (it.generation, it.last != Ledger::origin());
        if knowledge(&progress) > knowledge(own) {
            succession::follow(node, peer, progress.generation).await;
        }
        let differs = format!("it takes the coordinators to be {:?}", progress.voters);
        return Err(failed(peer, &Ended::Rejected(differs)).into());
    }
    if progress.is_unrelated_to(own) {
        return Err(failed(peer, &rejected(UNRELATED)).into());
    }
    Ok(progress)
}

fn take_for_coordinator(node: &Node, peer: &Peer, own: &Progress, progress: Progress) -> Answer {
    node.vetted.note(peer.entry.id, progress.run, &own.sightings, &progress.sightings);
    if node.vetted.is_replaced(progress.run) {
        return Err(failed(peer, &rejected(REPLACED)).into());
    }
    Ok(progress)
}

async fn fetch<T: DeserializeOwned>(peer: &mut Peer, request: Request) -> Result<T, String> {
    peer.ask(request).await.map_err(|ended| failed(peer, &ended))
}

pub fn failed(peer: &Peer, ended: &Ended) -> String {
    format!("coordinator {} at {} is not available ({ended})", peer.entry.id, peer.entry.address)
}
