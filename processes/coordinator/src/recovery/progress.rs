//! What coordinators tell a recovering one, and what it concludes from all their answers.

use std::collections::BTreeSet;

use onecopy_wire::history::MapMark;
use onecopy_wire::version::ClusterVersion;
use serde::{Deserialize, Serialize};

use crate::consensus::{LogId, Vote};
use crate::image::Image;
use crate::lineage::Lineage;
use crate::node::Node;
use crate::vetting::Sightings;

/// What one coordinator tells a recovering one about itself.
#[derive(Debug, Serialize, Deserialize)]
pub struct Progress {
    pub(super) run: u64,
    pub(super) generation: u64,
    pub(super) voters: BTreeSet<u32>,
    pub(super) voting: bool,
    pub(super) leading: bool,
    pub(super) earlier_run: Option<String>,
    pub(super) cold_start: Option<u64>,
    pub(super) committed: Option<MapMark>,
    pub(super) remembered: Option<MapMark>,
    /// It has a map, and not the positions that went with that.
    pub(super) has_lost_positions: bool,
    pub(super) set_began: Option<MapMark>,
    /// What it has committed rules out what the asker has.
    pub(super) contradicts: bool,
    pub(super) vote: Vote,
    pub(super) last: LogId,
    /// Where its snapshot ends.
    pub(super) snapshot: u64,
    pub(super) sightings: Sightings,
    /// Only while it votes.
    pub(super) lineage: Option<Lineage>,
    /// Those of its set, if it knows them.
    pub(super) founders: BTreeSet<u64>,
}

impl Progress {
    pub fn votes_in(&self, generation: u64) -> bool {
        self.voting && self.generation == generation
    }

    pub fn of(node: &Node) -> Self {
        Self::towards(node, None)
    }

    pub fn towards(node: &Node, asker: Option<MapMark>) -> Self {
        let raft = node.raft().ok();
        let (image, witness) = (node.machine.store.image(), &node.machine.store.witness);
        Self {
            run: node.run,
            generation: node.voter_set.generation,
            voters: image.snapshot.voters.clone(),
            voting: raft.is_some(),
            leading: raft.is_some_and(|raft| raft.is_leader()),
            earlier_run: node.machine.store.earlier_run.get().cloned(),
            cold_start: node.cold_start.get().copied(),
            committed: image.mark(),
            remembered: node.machine.store.remembered,
            has_lost_positions: image.mark().is_some_and(|it| witness.has_lost(it.history)),
            set_began: node.machine.store.set_began,
            contradicts: asker.is_some_and(|mark| image.contradicts(mark)),
            vote: image.vote,
            last: image.last(),
            snapshot: image.snapshot.position(),
            sightings: node.vetted.sightings(),
            lineage: raft.and(node.vetted.relatives.lineage.get().cloned()),
            founders: node.machine.store.founders.of(node.voter_set.generation),
        }
    }

    pub(super) fn is_unrelated_to(&self, other: &Self) -> bool {
        let lineages = self.lineage.as_ref().zip(other.lineage.as_ref());
        lineages.is_some_and(|(own, theirs)| !own.is_related_to(theirs))
    }
}

/// Whether its set was handed to it, and to enough `others` for a majority. One that took its place
/// meanwhile would have shown itself to some of those.
pub(super) fn are_founders<'a>(own: &Progress, others: impl Iterator<Item = &'a Progress>) -> bool {
    let Progress { run, founders, voters, .. } = own;
    let vouches = |it: &&Progress| {
        founders.contains(&it.run) && it.sightings.shows_only(founders, voters, *run)
    };
    founders.contains(run) && others.filter(vouches).count() >= voters.len() / 2
}

/// Whether a majority has had `image` in memory since the last set ended, and has yet to vote. It is
/// then no backup and no copy, so its epoch goes on. Releases before version 6 would await a new one.
pub(super) fn was_handed_over<'a>(image: &Image, all: impl Iterator<Item = &'a Progress>) -> bool {
    let founders = all.filter(|it| it.founders.contains(&it.run) && it.last == image.last());
    founders.count() > image.snapshot.voters.len() / 2
        && image.snapshot.version() >= Some(ClusterVersion(6))
}

/// A majority of empty directories may hide disks that are yet to be mounted, and that alone hold
/// the last changes. Going on without those would start a history that shuts them out.
/// A host that can tell how far its coordinator had committed also has that one's positions.
pub(super) fn check_memories(image: &Image, all: Vec<&Progress>) -> Result<(), String> {
    let empty =
        Vec::from_iter(all.iter().filter(|it| it.committed.is_none() || it.has_lost_positions));
    let mut marks = empty.iter().filter_map(|progress| progress.remembered);
    if empty.len() <= all.len() / 2 || marks.all(|mark| image.holds(mark)) {
        return Ok(());
    }
    Err("most coordinators have no map, and their hosts remember a later one than any that is \
         left, or lost power and cannot tell; mount their disks, and restart them; only if those are lost for good, delete the \
         .mark files among their hosts' notes, which gives up the map's last changes"
        .into())
}

/// A set that has handed the map on must not start again from disks that are older than that.
pub(super) fn check_set<'a>(
    image: &Image,
    all: impl Iterator<Item = &'a Progress>,
) -> Result<(), String> {
    let history = image.founding().map(|(history, _)| history);
    let marks = all.filter_map(|progress| progress.set_began);
    if marks.filter(|mark| Some(mark.history) == history).all(|mark| image.holds(mark)) {
        return Ok(());
    }
    Err("every disk is from before a change of the coordinators that their hosts remember; start \
         the present ones on their latest directories, or if those are lost, see \
         `onecopy restore --help`"
        .into())
}
