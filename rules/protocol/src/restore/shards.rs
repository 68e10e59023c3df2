//! Which disk a restored shard starts from, and whether it first takes blocks from the others.

use std::cmp::Reverse;

use onecopy_wire::former::Former;
use onecopy_wire::map::{Servers, ShardEntry};
use onecopy_wire::{Member, ServerId, Term, Version};

use super::{ShardCopy, Survey};
use crate::map_rules::NOBODY;
use crate::versions;

type Holder<'a> = (ServerId, &'a ShardCopy);

/// The surveyed copies of one shard.
pub(super) struct Copies<'a> {
    /// The one that is to lead, and then the furthest first.
    holders: Vec<Holder<'a>>,
    /// None of them is known to have every acknowledged write.
    pub is_behind: bool,
    /// The others may have blocks that the first lacks.
    merges: bool,
    /// The first has spoiled a write past this, which no other disk has. It undoes such writes.
    undoes_past: Option<Version>,
}

impl<'a> Copies<'a> {
    pub fn of(surveys: &'a [Survey], entry: &ShardEntry) -> Self {
        let held = surveys.iter().filter_map(|it| Some((it.server, it.shards.get(&entry.shard)?)));
        let mut holders = Vec::from_iter(held);
        // A deposed primary may be further on than its heir, with writes that nobody was told of.
        holders.sort_by_key(|(_, it)| Reverse((sure_term(it), it.position)));
        let Some(&(_, best)) = holders.first() else {
            let is_behind = entry.primary.is_some();
            return Self { holders, is_behind, merges: false, undoes_past: None };
        };
        let is_behind = is_behind(entry, best, &holders);
        // A disk that is being filled takes the new writes too, so it can repair them.
        let kept = holders[1..].iter().map(|(_, it)| it.position).fold(entry.floor, Version::max);
        if !is_behind && best.spoiled > kept {
            // It may have gone on alone just then, and only the coordinators knew what it acknowledged.
            return Self { holders, is_behind: true, merges: false, undoes_past: Some(kept) };
        }
        // A merge takes no torn write, so the version before it is not lost under that.
        let is_sound = |it: &ShardCopy| it.complete && it.term == best.term && !it.is_torn;
        let leader = holders.iter().position(|(_, it)| is_sound(it)).unwrap_or(0);
        holders.swap(0, leader);
        holders[1..].sort_by_key(|(_, it)| Reverse(it.position));
        let merges = holders.len() > 1 && (is_behind || leader > 0);
        Self { holders, is_behind, merges, undoes_past: None }
    }

    /// Those whose blocks the shard goes on with.
    pub fn kept(&self) -> impl Iterator<Item = &ShardCopy> {
        let count = if self.merges { self.holders.len() } else { 1 };
        self.holders.iter().take(count).map(|&(_, it)| it)
    }

    /// The shard may have moved since its entry. Every other holder keeps its blocks until a check.
    pub fn rehome(&self, entry: &mut ShardEntry, servers: &Servers) {
        let Some(&(leader, _)) = self.holders.first() else { return };
        let domain = |id| servers.by_id.get(&id).and_then(|it| it.domain.as_ref()).ok_or(id);
        let holders = || self.holders.iter().map(|&(id, _)| id);
        let mut candidates = holders().chain(entry.home).chain(servers.by_id.keys().copied());
        let partner = candidates.find(|&id| domain(id) != domain(leader));
        let partner = partner.unwrap_or(entry.partner_of(leader));
        if entry.home != [partner, leader] {
            entry.home = [leader, partner];
        }
        entry.newcomer = None;
        // A disk that was not surveyed never joins, so nobody should wait for it.
        entry.former = Former::default();
        let others = holders().filter(|id| !entry.home.contains(id));
        others.for_each(|id| entry.former.push_front(id));
    }

    /// The first leads alone, and its partner is then made equal to it.
    pub fn begin_term(&self, entry: &mut ShardEntry) {
        let terms = self.holders.iter().map(|(_, it)| it.term);
        entry.term = Term(terms.fold(entry.term, Term::max).0 + 1);
        let positions = self.holders.iter().map(|(_, it)| it.position);
        let reached = positions.fold(entry.start.max(entry.floor), Version::max);
        entry.start = versions::past_loss(reached);
        entry.revision += 1;
        let server = self.holders.first().map_or(entry.home[0], |&(id, _)| id);
        (entry.primary, entry.mirror) = (Some(Member { server, incarnation: NOBODY }), None);
        entry.awaits_merge = self.merges;
        let leader = self.holders.first().map(|&(_, it)| it).filter(|it| it.complete);
        entry.floor = self.undoes_past.or(leader.map(|it| it.position)).unwrap_or_default();
        // A node that reads a merged block reports a version that the leader's history has skipped.
        // The entry may also be from before an earlier merge.
        let goes_on_whole = !self.merges && (!self.is_behind || self.undoes_past.is_some());
        match leader.filter(|_| goes_on_whole) {
            Some(leader) if leader.merged == Version::ZERO => {}
            Some(leader) => {
                entry.loss_accepted_below = entry.loss_accepted_below.max(leader.merged.next());
            }
            None => entry.loss_accepted_below = entry.start,
        }
    }
}

/// A disk that has lost a page may have lost the mark of its last term, and kept that term's writes.
fn sure_term(copy: &ShardCopy) -> Option<Term> {
    copy.complete.then_some(copy.term)
}

fn is_behind(entry: &ShardEntry, best: &ShardCopy, holders: &[Holder<'_>]) -> bool {
    let is_later = |(_, it): &Holder<'_>| {
        it.position > best.position && sure_term(it).is_none_or(|term| term >= best.term)
    };
    let is_current = |(id, it): &Holder<'_>| it.complete && entry.has_in_sync(*id);
    // Those that went on without it have lost their copies, and what they wrote.
    let was_left = best.term <= entry.term && !holders.iter().any(is_current);
    let knows_loss =
        |(_, it): &Holder<'_>| it.term == best.term && it.lost > entry.loss_accepted_below;
    !best.complete
        || best.position < entry.floor
        || holders.iter().any(is_later)
        || was_left
        || holders.iter().any(knows_loss)
}

#[cfg(test)]
mod tests {
    use onecopy_wire::map::Standing;
    use onecopy_wire::map::{ClusterMap, ServerInfo};
    use onecopy_wire::{ShardId, VolumeId};

    use super::*;
    use crate::restore::{Findings, rebuild};

    /// The restored entry of a pair that was in sync, with disks at 8 and 7, and whether it is a risk.
    fn restored(change: impl FnOnce(&mut [ShardCopy; 2])) -> (ShardEntry, bool) {
        let ids = [ServerId(0), ServerId(1)];
        let [primary, mirror] = ids.map(|server| Some(Member { server, incarnation: NOBODY }));
        let unformed = ShardEntry::unformed(ShardId(0), ids);
        let mut entry = ShardEntry { term: Term(1), primary, mirror, ..unformed };
        let whole = ShardCopy { complete: true, term: entry.term, ..ShardCopy::default() };
        let mut disks = [8, 7].map(|at| ShardCopy { position: Version(at), ..whole.clone() });
        change(&mut disks);
        let surveys = Vec::from_iter(ids.into_iter().zip(disks).map(|(server, copy)| Survey {
            server,
            shards: [(entry.shard, copy)].into(),
            ..Survey::default()
        }));
        let copies = Copies::of(&surveys, &entry);
        copies.begin_term(&mut entry);
        (entry, copies.is_behind)
    }

    #[test]
    fn a_spoiled_write_that_no_other_disk_has_is_a_risk_and_is_left_above_the_floor() {
        for is_torn in [false, true] {
            let (entry, is_risk) =
                restored(|[it, _]| (it.spoiled, it.is_torn) = (Version(8), is_torn));
            assert!(is_risk && entry.has_in_sync(ServerId(0)) && !entry.awaits_merge);
            assert_eq!((entry.floor, entry.loss_accepted_below), (Version(7), Version::ZERO));
        }
        let (entry, is_risk) = restored(|[it, _]| it.spoiled = Version(7));
        assert_eq!((entry.floor, is_risk), (Version(8), false));
    }

    #[test]
    fn a_spoiled_write_that_a_half_filled_disk_has_is_not_undone() {
        let (entry, is_risk) = restored(|[it, filling]| {
            (it.spoiled, filling.complete) = (Version(7), false);
        });
        assert_eq!((entry.floor, is_risk), (Version(8), false));
    }

    #[test]
    fn no_merged_version_passes_for_a_lost_one() {
        let (torn, _) = restored(|[it, _]| it.is_torn = true);
        let (later, _) = restored(|[it, _]| it.complete = false);
        for entry in [torn, later] {
            assert_eq!((entry.floor, entry.loss_accepted_below), (Version(7), entry.start));
        }
        let (entry, is_risk) = restored(|[it, _]| it.merged = Version(3));
        assert_eq!((entry.loss_accepted_below, is_risk), (Version(4), false));
    }

    #[test]
    fn a_loss_that_a_disk_knows_of_is_accepted_only_as_a_risk() {
        let (entry, is_risk) = restored(|[a, b]| (a.is_torn, b.lost) = (true, Version(3)));
        assert_eq!((entry.loss_accepted_below, is_risk), (entry.start, true));
    }

    #[test]
    fn a_disk_with_a_torn_write_is_merged_into_its_partners_and_is_no_risk() {
        let ids = [ServerId(0), ServerId(1)];
        let [primary, mirror] = ids.map(|server| Some(Member { server, incarnation: NOBODY }));
        let unformed = ShardEntry::unformed(ShardId(0), ids);
        let mut entry = ShardEntry { term: Term(1), primary, mirror, ..unformed };
        let surveys = [(0, 8, true), (1, 7, false)].map(|(id, position, is_torn)| {
            let (term, position) = (entry.term, Version(position));
            let copy = ShardCopy { complete: true, term, position, is_torn, ..Default::default() };
            Survey { server: ids[id], shards: [(entry.shard, copy)].into(), ..Survey::default() }
        });
        let copies = Copies::of(&surveys, &entry);
        copies.begin_term(&mut entry);
        assert_eq!((entry.primary, entry.awaits_merge, copies.is_behind), (mirror, true, false));
    }

    #[test]
    fn a_merge_asks_each_of_nine_holders_and_no_disk_that_was_not_surveyed() {
        let entry = ShardEntry::unformed(ShardId(0), [ServerId(0), ServerId(1)]);
        let mut map = ClusterMap { shards: vec![entry], ..ClusterMap::default() };
        let info =
            |id| ServerInfo { standing: Standing::absent_if(id % 2 == 1), ..ServerInfo::default() };
        map.servers.by_id.extend((0..11).map(|id| (ServerId(id), info(id))));
        let surveys = Vec::from_iter((0..9).map(|id| {
            let copy = ShardCopy { position: Version(9 - u64::from(id)), ..ShardCopy::default() };
            let shards = [(entry.shard, copy)].into();
            Survey { server: ServerId(id), shards, ..Survey::default() }
        }));
        rebuild(&mut map, &surveys, VolumeId(0), &mut Findings::default());
        let mut asked = Vec::from_iter(map.shards[0].sources_of(ServerId(0), &map.servers));
        asked.sort();
        assert!(map.shards[0].awaits_merge);
        assert_eq!(asked, Vec::from_iter((1..9).map(ServerId)));
    }
}
