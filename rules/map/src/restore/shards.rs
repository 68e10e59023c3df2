//! Which disk a restored shard starts from, and whether it first takes blocks from the others.

use std::cmp::Reverse;

use onecopy_wire::former::Former;
use onecopy_wire::map::{Servers, ShardEntry, membership};
use onecopy_wire::{Member, ServerId, Term, Version};

use super::{ShardCopy, Survey, Undone};
use crate::NOBODY;
use onecopy_protocol::versions;

type Holder<'a> = (ServerId, &'a ShardCopy);

/// The surveyed copies of one shard.
pub(super) struct Copies<'a> {
    /// The one that is to lead, and then the furthest first.
    holders: Vec<Holder<'a>>,
    /// None of them is known to have every acknowledged write.
    pub is_behind: bool,
    /// The others may have blocks that the first lacks.
    merges: bool,
    /// Their servers note these as torn when they start.
    pub undone: Vec<Undone>,
}

impl<'a> Copies<'a> {
    pub fn of(surveys: &'a [Survey], entry: &ShardEntry) -> Self {
        let held = surveys.iter().filter_map(|it| Some((it.server, it.shards.get(&entry.shard)?)));
        let mut holders = Vec::from_iter(held);
        // A deposed primary may be further on than its heir, with writes that nobody was told of.
        holders.sort_by_key(|(_, it)| Reverse((sure_term(it), it.position)));
        let Some(&(_, best)) = holders.first() else {
            let is_behind = entry.primary.is_some();
            return Self { holders, is_behind, merges: false, undone: Vec::new() };
        };
        let is_behind = is_behind(entry, best, &holders);
        // A merge takes no torn write, so the version before it is not lost under that.
        let is_sound = |it: &ShardCopy| it.complete && it.term == best.term && it.torn.is_empty();
        let leader = holders.iter().position(|(_, it)| is_sound(it)).unwrap_or(0);
        holders.swap(0, leader);
        holders[1..].sort_by_key(|(_, it)| Reverse(it.position));
        // A leader undoes its torn writes, so it must then take back those that another disk has.
        let (first, torn) = (holders[0], &holders[0].1.torn);
        let has_spare = torn.iter().any(|&it| stored_elsewhere(&holders, first, it).count() > 0);
        let merges = holders.len() > 1 && (is_behind || leader > 0 || has_spare);
        let mut copies = Self { holders, is_behind, merges, undone: Vec::new() };
        copies.note_unreadable(entry);
        copies
    }

    /// A write that no disk can read is a risk, even if only one has it: that one may have gone on
    /// alone just then, and only the coordinators knew what it acknowledged.
    fn note_unreadable(&mut self, entry: &ShardEntry) {
        for holder @ (server, copy) in self.kept().to_vec() {
            let others = |version| stored_elsewhere(&self.holders, holder, version);
            let is_lost = |&version: &_| others(version).all(|it| it.unreadable.contains(&version));
            self.is_behind |= copy.unreadable.iter().any(is_lost);
            let is_undone = |&version: &_| version > entry.floor && others(version).count() == 0;
            let versions = Vec::from_iter(copy.unreadable.iter().copied().filter(is_undone));
            if !versions.is_empty() {
                self.undone.push(Undone { server, shard: entry.shard, versions });
            }
        }
    }

    /// The members of the in-sync set whose copies are incomplete, or short of the floor.
    pub fn outdated(&self, entry: &ShardEntry) -> impl Iterator<Item = ServerId> {
        let short = self.holders.iter().filter(|(_, it)| !it.complete || it.position < entry.floor);
        short.map(|&(id, _)| id).filter(|&id| entry.has_in_sync(id))
    }

    /// The first copy, if only an accepted loss can have let one of the `missing` go on from there.
    /// Any other way leads through the in-sync set, and a primary stores whom it proposes for that.
    pub fn ahead_of(&self, missing: &[ServerId], entry: &ShardEntry) -> Option<&'a ShardCopy> {
        let &(server, first) = self.holders.first()?;
        let has_proposed_none = |(_, copy): &Holder<'_>| {
            copy.nominees.0.as_ref().is_some_and(|it| {
                membership(it.revision) < entry.membership()
                    || !it.servers.iter().any(|id| missing.contains(id))
            })
        };
        let is_ahead = entry.has_in_sync(server)
            && first.term == entry.term
            && !missing.iter().any(|&id| entry.has_in_sync(id))
            && self.holders.iter().all(has_proposed_none);
        is_ahead.then_some(first)
    }

    /// Those whose blocks the shard goes on with.
    pub fn kept(&self) -> &[Holder<'a>] {
        &self.holders[..if self.merges { self.holders.len() } else { self.holders.len().min(1) }]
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

    /// A primary stores its term before it answers, so the entry's has not served if that one's whole
    /// disk lacks it. To count it would put the writes that were acknowledged just before in doubt.
    fn last_served(&self, entry: &ShardEntry) -> Term {
        let primary =
            self.holders.iter().find(|it| entry.primary.is_some_and(|own| own.server == it.0));
        let has_not_begun =
            |it: &ShardCopy| it.complete && it.term < entry.term && it.position >= entry.floor;
        Term(entry.term.0 - u64::from(primary.is_some_and(|it| has_not_begun(it.1))))
    }

    /// The first leads alone, and its partner is then made equal to it.
    pub fn begin_term(&self, entry: &mut ShardEntry) {
        let terms = self.holders.iter().map(|(_, it)| it.term);
        // Any of them may have served. See `versions::last_served`.
        entry.term = Term(terms.fold(self.last_served(entry), Term::max).0 + 2);
        let positions = self.holders.iter().map(|(_, it)| reach(it));
        let reached = positions.fold(entry.start.max(entry.floor), Version::max);
        entry.start = versions::past_loss(reached);
        entry.begin_membership();
        let server = self.holders.first().map_or(entry.home[0], |&(id, _)| id);
        (entry.primary, entry.mirror) = (Some(Member { server, incarnation: NOBODY }), None);
        entry.awaits_merge = self.merges;
        let leader = self.holders.first().map(|&(_, it)| it).filter(|it| it.complete);
        entry.floor = leader.map(|it| it.position).unwrap_or_default();
        // A node that reads a merged block reports a version that the leader's history has skipped.
        // The entry may also be from before an earlier merge.
        // And only the heir of a loss undoes torn writes that lie below its floor.
        match leader.filter(|it| !self.merges && !self.is_behind && it.torn.is_empty()) {
            Some(leader) if leader.merged == Version::ZERO => {}
            Some(leader) => {
                entry.loss_accepted_below = entry.loss_accepted_below.max(leader.merged.next());
            }
            None => entry.loss_accepted_below = entry.start,
        }
    }
}

/// The other disks on which this write of `holder` has landed.
fn stored_elsewhere<'a>(
    holders: &[Holder<'a>],
    (holder, own): Holder<'_>,
    version: Version,
) -> impl Iterator<Item = &'a ShardCopy> {
    let others = holders.iter().filter(move |it| it.0 != holder).map(|it| it.1);
    others.filter(move |it| !it.torn.contains(&version)).filter(move |it| match it.complete {
        // A later term may have gone on without it.
        true => it.term <= own.term && it.position >= version,
        // A disk that is being filled takes the new writes too, and may lack any earlier one.
        false => it.latest.contains(&version),
    })
}

/// A disk that has lost a page may have lost the mark of its last term, and kept that term's writes.
fn sure_term(copy: &ShardCopy) -> Option<Term> {
    copy.complete.then_some(copy.term)
}

/// The last version that a disk knows of.
fn reach(copy: &ShardCopy) -> Version {
    copy.position.max(copy.merged)
}

fn is_behind(entry: &ShardEntry, best: &ShardCopy, holders: &[Holder<'_>]) -> bool {
    let is_later = |(_, it): &Holder<'_>| {
        reach(it) > best.position && sure_term(it).is_none_or(|term| term >= best.term)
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
        || has_left_out_a_saved_write(best, holders)
}

/// A pair of release 0.4.0 acknowledged what both had flushed, sealed or not. So a commit
/// that one disk has dropped is no loss beside a whole partner that never had it.
fn has_left_out_a_saved_write(best: &ShardCopy, holders: &[Holder<'_>]) -> bool {
    let copies = || holders.iter().map(|&(_, it)| it).filter(|it| it.term == best.term);
    let has_left_out = |it: &ShardCopy| it.left_out.0 > best.position;
    match copies().filter(|it| has_left_out(it)).count() {
        0 => false,
        1 => copies().all(|it| has_left_out(it) || !it.complete),
        _ => true,
    }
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
        let (entry, is_risk, _) = planned(change);
        (entry, is_risk)
    }

    /// The same, with the writes that are undone.
    fn planned(change: impl FnOnce(&mut [ShardCopy; 2])) -> (ShardEntry, bool, Vec<Version>) {
        let ids = [ServerId(0), ServerId(1)];
        let [primary, mirror] = ids.map(|server| Some(Member { server, incarnation: NOBODY }));
        let unformed = ShardEntry::unformed(ShardId(0), ids);
        let mut entry =
            ShardEntry { term: Term(1), primary, mirror, floor: Version(2), ..unformed };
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
        (entry, copies.is_behind, copies.undone.into_iter().flat_map(|it| it.versions).collect())
    }

    fn at(versions: &[u64]) -> Vec<Version> {
        versions.iter().copied().map(Version).collect()
    }

    #[test]
    fn a_spoiled_write_that_no_other_disk_has_is_a_risk_and_is_undone() {
        // A disk that has a torn write as well is merged into its partner's.
        for (torn, leader, floor, merges) in [(at(&[]), 0, 8, false), (at(&[6]), 1, 7, true)] {
            let (entry, is_risk, undone) =
                planned(|[it, _]| (it.unreadable, it.torn) = (at(&[8, 7]), torn));
            assert_eq!((is_risk, undone, entry.loss_accepted_below), (true, at(&[8]), entry.start));
            assert_eq!((entry.has_in_sync(ServerId(leader)), entry.awaits_merge), (true, merges));
            assert_eq!(entry.floor, Version(floor));
        }
        let (entry, is_risk, undone) = planned(|[it, _]| it.unreadable = at(&[7]));
        assert_eq!((entry.floor, is_risk, undone), (Version(8), false, at(&[])));
    }

    #[test]
    fn a_spoiled_write_is_undone_only_if_a_half_filled_disk_lacks_it() {
        for (latest, lacked) in [(at(&[7, 6]), at(&[])), (at(&[7]), at(&[6]))] {
            let (entry, is_risk, undone) = planned(|[it, filling]| {
                (it.unreadable, filling.complete, filling.latest) = (at(&[7, 6]), false, latest);
            });
            assert_eq!((is_risk, undone, entry.awaits_merge), (!lacked.is_empty(), lacked, false));
            assert_eq!(entry.floor, Version(8));
        }
    }

    #[test]
    fn a_spoiled_write_that_may_have_been_saved_twice_or_was_witnessed_is_a_risk_and_stays() {
        let twice = planned(|disks| disks.iter_mut().for_each(|it| it.unreadable = at(&[7])));
        let witnessed = planned(|[it, other]| (it.unreadable, other.complete) = (at(&[2]), false));
        for (_, is_risk, undone) in [twice, witnessed] {
            assert_eq!((is_risk, undone), (true, at(&[])));
        }
    }

    #[test]
    fn a_leader_undoes_its_torn_writes_and_merges_if_another_disk_has_one() {
        for (torn, merges) in [(8, false), (7, true)] {
            let (entry, is_risk) = restored(|[a, b]| (a.torn, b.torn) = (at(&[torn]), at(&[6])));
            assert_eq!((entry.awaits_merge, is_risk), (merges, false));
            assert_eq!(entry.loss_accepted_below, entry.start);
        }
    }

    #[test]
    fn a_dropped_commit_is_a_risk_unless_a_whole_partner_has_it_or_never_had_it() {
        for (left_out, is_whole, expected) in [
            ([9, 9], true, true),
            ([9, 0], false, true),
            ([9, 0], true, false),
            ([9, 8], true, false),
        ] {
            let (_, is_risk) = restored(|[a, b]| {
                ([a.left_out.0, b.left_out.0], b.complete) = (left_out.map(Version), is_whole);
            });
            assert_eq!(is_risk, expected, "{left_out:?}");
        }
    }

    #[test]
    fn a_term_that_its_primarys_whole_disk_lacks_has_not_served() {
        let last_served = |change: fn(&mut ShardCopy)| {
            let (entry, _) = restored(|disks| {
                disks.iter_mut().for_each(|it| it.term = Term(0));
                change(&mut disks[0]);
            });
            assert!(entry.term > Term(1));
            versions::last_served(&entry)
        };
        assert_eq!(last_served(|_| {}), Term(0));
        assert_eq!(last_served(|it| it.term = Term(1)), Term(1));
        assert_eq!(last_served(|it| it.complete = false), Term(1));
        assert_eq!(last_served(|it| it.position = Version(1)), Term(1), "it is an old copy");
    }

    #[test]
    fn no_merged_version_passes_for_a_lost_one() {
        let (torn, _) = restored(|[it, _]| it.torn = at(&[8]));
        let (later, _) = restored(|[it, _]| it.complete = false);
        for entry in [torn, later] {
            assert_eq!((entry.floor, entry.loss_accepted_below), (Version(7), entry.start));
        }
        let (entry, is_risk) = restored(|[it, _]| it.merged = Version(3));
        assert_eq!((entry.loss_accepted_below, is_risk), (Version(4), false));
    }

    #[test]
    fn a_merge_that_was_cut_short_is_a_risk_and_is_made_again() {
        for heir in 0..2 {
            let merged = versions::past_loss(Version(1 << 60));
            let (entry, is_risk) = restored(|disks| disks[heir].merged = merged);
            assert_eq!((is_risk, entry.awaits_merge), (true, true));
            assert!(merged < entry.loss_accepted_below && entry.loss_accepted_below == entry.start);
        }
    }

    #[test]
    fn a_loss_that_a_disk_knows_of_is_accepted_only_as_a_risk() {
        let (entry, is_risk) = restored(|[a, b]| (a.torn, b.lost) = (at(&[8]), Version(3)));
        assert_eq!((entry.loss_accepted_below, is_risk), (entry.start, true));
    }

    #[test]
    fn a_disk_with_a_torn_write_is_merged_into_its_partners_and_is_no_risk() {
        let ids = [ServerId(0), ServerId(1)];
        let [primary, mirror] = ids.map(|server| Some(Member { server, incarnation: NOBODY }));
        let unformed = ShardEntry::unformed(ShardId(0), ids);
        let mut entry = ShardEntry { term: Term(1), primary, mirror, ..unformed };
        let surveys = [(0, 8, at(&[8])), (1, 7, at(&[]))].map(|(id, position, torn)| {
            let (term, position) = (entry.term, Version(position));
            let copy = ShardCopy { complete: true, term, position, torn, ..Default::default() };
            Survey { server: ids[id], shards: [(entry.shard, copy)].into(), ..Survey::default() }
        });
        let copies = Copies::of(&surveys, &entry);
        copies.begin_term(&mut entry);
        assert_eq!((entry.primary, entry.awaits_merge, copies.is_behind), (mirror, true, false));
    }

    #[test]
    fn a_deposed_primary_does_not_lead_once_its_heir_has_stored_the_term() {
        let ids = [ServerId(0), ServerId(1)];
        let primary = Some(Member { server: ids[1], incarnation: NOBODY });
        let entry = ShardEntry { term: Term(2), primary, ..ShardEntry::unformed(ShardId(0), ids) };
        let surveys = [(ids[0], 1, 8), (ids[1], 2, 7)].map(|(server, term, position)| {
            let (term, position) = (Term(term), Version(position));
            let copy = ShardCopy { complete: true, term, position, ..Default::default() };
            Survey { server, shards: [(entry.shard, copy)].into(), ..Survey::default() }
        });
        assert_eq!(Copies::of(&surveys, &entry).kept()[0].0, ids[1], "the deposed primary leads");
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
        rebuild(&mut map, &surveys, VolumeId(0), &[].into(), &mut Findings::default());
        let mut asked = Vec::from_iter(map.shards[0].sources_of(ServerId(0), &map.servers));
        asked.sort();
        assert!(map.shards[0].awaits_merge);
        assert_eq!(asked, Vec::from_iter((1..9).map(ServerId)));
    }
}
