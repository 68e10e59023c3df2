//! Whether the surveyed disks and the backup are of one cluster, and not of it and a copy.
//!
//! Copies give one version to different bytes. A history never forks within an epoch, so disks of
//! one epoch agree. So do those of two, if some server went from the one on to the other.

use std::collections::BTreeSet;

use onecopy_map_rules::restore::{ShardCopy, Survey};
use onecopy_wire::history::MapMark;
use onecopy_wire::map::{ShardEntry, Volumes};
use onecopy_wire::{ServerId, ShardId, Version, VolumeId};

use super::RestoreError;
use crate::ledger::Ledger;

pub struct SameCluster<'a> {
    backup: &'a Ledger,
    surveys: &'a [Survey],
    /// The disk of the last epoch, unless the backup knows all that any has seen.
    latest: Option<&'a Survey>,
    /// The operator says that none is from a copy.
    is_vouched: bool,
}

impl<'a> SameCluster<'a> {
    pub fn check(
        backup: &'a Ledger,
        surveys: &'a [Survey],
        is_vouched: bool,
    ) -> Result<Self, RestoreError> {
        let mut seen = BTreeSet::new();
        if let Some(second) = surveys.iter().find(|it| !seen.insert(it.server)) {
            return Err(RestoreError::Twice(second.server));
        }
        let with = |latest| Self { backup, surveys, latest, is_vouched };
        let mut with_blocks = surveys.iter().filter(|it| !it.shards.is_empty());
        if let Some(other) = with_blocks.find(|it| !with(None).is_of_history(it)) {
            return Err(RestoreError::OtherHistory(other.server));
        }
        if let Some(undated) = surveys.iter().find(|it| is_undated(it) && !is_vouched) {
            return Err(RestoreError::NoEpoch(undated.server));
        }
        let ahead = with(None).holders().filter(|it| !is_covered(backup, it));
        let Some(latest) = ahead.max_by_key(|it| last_seen(it)) else { return Ok(with(None)) };
        let same_cluster = with(Some(latest));
        match same_cluster.holders().find(|it| !same_cluster.is_kin(it)) {
            Some(other) => Err(RestoreError::TwoEpochs(latest.server, other.server)),
            None => Ok(same_cluster),
        }
    }

    /// Whether the disks went on in another epoch than the backup's, which may have forked from them.
    pub fn has_parted(&self) -> bool {
        self.latest.is_some_and(|it| it.epoch.unwrap_or_default() != self.backup.epoch.id)
    }

    /// The surveys whose knowledge of the map counts, with shards or without.
    pub fn kin(&self) -> impl Iterator<Item = &'a Survey> {
        self.surveys.iter().filter(|it| self.is_of_history(it) && self.is_kin(it))
    }

    /// The servers that may have acted on changes to the map that nobody has a record of.
    pub fn uninformed(&self) -> Vec<ServerId> {
        let informed = self.kin().filter(|it| it.known.volumes.is_some());
        // A server gets the whole map when it enters an epoch.
        let recorded = informed.filter_map(|it| it.known.epochs.last().copied()).max();
        let is_recorded =
            |it: &Survey| it.known.volumes.is_some() || it.mark.is_some() && it.mark <= recorded;
        let ahead = self.holders().filter(|it| !is_covered(self.backup, it));
        ahead.filter(|it| !is_recorded(it)).map(|it| it.server).collect()
    }

    /// The servers with blocks that they took to be current, and that a later epoch went on without.
    /// That is also how a disk of the original looks beside one of a copy. The operator's word rules
    /// a copy out, but not coordinators that were set back, and ran with a server that knew no better.
    pub fn superseded(&self) -> Vec<ServerId> {
        let Some(latest) = self.latest else { return Vec::new() };
        let is_superseded = |old: &Survey, shard: &ShardId, copy: &ShardCopy| {
            let later = self.holders().filter(|it| last_seen(it) > last_seen(old));
            let later = later.filter(|it| it.epoch != old.epoch);
            let entry = old.known.shards.get(shard);
            let was_alone = entry.is_some_and(|it| it.mirror.is_none());
            entry.is_none_or(|it| it.has_in_sync(old.server))
                && (was_alone || !self.is_vouched)
                && later.filter_map(|it| it.shards.get(shard)).any(|it| it.term > copy.term)
        };
        let earlier = self.holders().filter(|it| it.epoch != latest.epoch);
        let replaced =
            earlier.filter(|it| self.has_parted() || !is_covered(self.backup, it)).filter(|old| {
                gives_up_blocks(old, old.shards.values(), latest) && !self.is_vouched
                    || old.shards.iter().any(|(shard, copy)| is_superseded(old, shard, copy))
            });
        let forked = self.holders().filter(|it| {
            self.was_forked_from(it)
                || self.was_cut_unheard(it)
                || self.have_branched(it, latest) && !was_awaited(it, latest)
        });
        BTreeSet::from_iter(replaced.chain(forked).map(|it| it.server)).into_iter().collect()
    }

    /// Whether another disk left this one's epoch for a map that had been set back behind it.
    fn was_forked_from(&self, survey: &Survey) -> bool {
        let mut steps = self.holders().flat_map(|it| it.known.epochs.windows(2));
        let left_earlier = |mark: MapMark| {
            steps.any(|step| step[0].epoch == mark.epoch && step[1].position <= mark.position)
        };
        survey.mark.is_some_and(left_earlier) || self.kin().any(|it| outranks_volumes(it, survey))
    }

    /// Whether another epoch's volumes would give up blocks of this disk, in a shard that never went
    /// on without it. No shard fails over from a server that refuses a map which was set back.
    fn was_cut_unheard(&self, survey: &Survey) -> bool {
        let is_current = |(shard, copy): &(&ShardId, &ShardCopy)| {
            self.holders().filter_map(|it| it.shards.get(shard)).all(|it| it.term <= copy.term)
        };
        let current = || survey.shards.iter().filter(is_current).map(|(_, copy)| copy);
        let revision = |of: &Survey| of.known.volumes.as_ref().map(|it| it.revision);
        let mut later =
            self.kin().filter(|it| it.epoch != survey.epoch && revision(it) >= revision(survey));
        (self.has_parted() || !is_covered(self.backup, survey))
            && later.any(|it| gives_up_blocks(survey, current(), it))
    }

    /// Whether two disks' last epochs came of one earlier epoch, and neither of the other.
    fn have_branched(&self, one: &Survey, other: &Survey) -> bool {
        let (Some(one), Some(other)) = (one.epoch, other.epoch) else { return false };
        let (ones, others) = (self.line_of(one), self.line_of(other));
        !ones.contains(&other) && !others.contains(&one) && !ones.is_disjoint(&others)
    }

    /// An epoch, and all from which servers went on to it.
    fn line_of(&self, epoch: u64) -> BTreeSet<u64> {
        let steps = || self.surveys.iter().flat_map(|it| it.known.epochs.windows(2));
        let (mut line, mut unvisited) = (BTreeSet::from([epoch]), vec![epoch]);
        while let Some(later) = unvisited.pop() {
            let earlier = steps().filter(|it| it[1].epoch.id == later).map(|it| it[0].epoch.id);
            unvisited.extend(earlier.filter(|&id| line.insert(id)));
        }
        line
    }

    fn holders(&self) -> impl Iterator<Item = &'a Survey> + use<'a> {
        self.surveys.iter().filter(|it| !it.shards.is_empty() && !is_undated(it))
    }

    fn is_of_history(&self, survey: &Survey) -> bool {
        survey.history.is_none() || survey.history == self.backup.history
    }

    fn is_kin(&self, survey: &Survey) -> bool {
        let Some(latest) = self.latest else {
            return is_covered(self.backup, survey) || survey.epoch == Some(self.backup.epoch.id);
        };
        let backup_volume = self.backup.state.map().volumes.last_id;
        let backup_precedes =
            || !self.has_parted() || self.leads_to(self.backup.mark(), backup_volume, latest);
        let last_volume = survey.known.volumes.as_ref().map_or(survey.last_volume, |it| it.last_id);
        // A server with no shard may have accepted a map that was set back, though it is no copy.
        self.is_vouched && !survey.shards.is_empty()
            || survey.epoch == latest.epoch
            || is_covered(self.backup, survey) && backup_precedes()
            || survey.mark.is_some_and(|mark| self.leads_to(mark, last_volume, latest))
            || was_awaited(survey, latest)
    }

    /// Whether servers went on from the epoch of `mark` to that of `latest`, and the map was not
    /// set back to before `mark` on the way, as far as positions and volumes' ids show.
    fn leads_to(&self, mark: MapMark, last_volume: VolumeId, latest: &Survey) -> bool {
        let steps = self.surveys.iter().flat_map(|it| it.known.epochs.windows(2));
        let mut steps = Vec::from_iter(steps.map(|pair| (pair[0].epoch.id, pair[1])));
        let (mut line, mut entries) = (Vec::from_iter(latest.epoch), Vec::new());
        while let Some(epoch) = line.pop() {
            for (from, to) in steps.extract_if(.., |(_, to)| to.epoch.id == epoch) {
                line.push(from);
                entries.extend((from == mark.epoch.id).then_some(to));
            }
        }
        let follows =
            |to: &MapMark| mark.position < to.position && last_volume <= to.epoch.last_volume;
        !entries.is_empty() && entries.iter().all(follows)
    }
}

/// Whether `other` has a list of volumes that would replace that of `survey`, from an epoch that began
/// without some of those.
fn outranks_volumes(other: &Survey, survey: &Survey) -> bool {
    let (Some(theirs), Some(own)) = (&other.known.volumes, &survey.known.volumes) else {
        return false;
    };
    let began_without = |it: MapMark| it.epoch.last_volume < own.last_id;
    other.epoch != survey.epoch
        && theirs != own
        && theirs.revision >= own.revision
        && last_seen(other).is_some_and(began_without)
}

/// Whether only its disk tier is left, which says nothing of the map.
fn is_undated(survey: &Survey) -> bool {
    survey.has_only_blocks && survey.epoch.is_none()
}

/// Whether the last epoch has all of a disk's shards, and the volumes, as that disk left them. Then
/// nothing was written there without it, whichever way the one epoch came of the other.
fn was_awaited(survey: &Survey, latest: &Survey) -> bool {
    let entry = |of: &Survey, shard| {
        of.known.shards.get(shard).map(|&it| ShardEntry { floor: Version::ZERO, ..it })
    };
    survey.known.volumes.is_some()
        && survey.known.volumes == latest.known.volumes
        && !survey.shards.is_empty()
        && survey.shards.keys().all(|shard| entry(survey, shard) == entry(latest, shard))
}

/// Whether `later` has deleted or cut a volume of which these `copies` of `old` hold blocks.
fn gives_up_blocks<'a>(
    old: &Survey,
    copies: impl Iterator<Item = &'a ShardCopy>,
    later: &Survey,
) -> bool {
    let (Some(before), Some(after)) = (&old.known.volumes, &later.known.volumes) else {
        return false;
    };
    let size = |volumes: &Volumes, id| volumes.by_id.get(id).map_or(0, |it| it.blocks);
    let mut ends = copies.flat_map(|it| &it.ends);
    ends.any(|(id, &end)| size(after, id) < end.min(size(before, id)))
}

/// Without its mark, a disk has still seen its last epoch begin.
fn last_seen(survey: &Survey) -> Option<MapMark> {
    survey.mark.or(survey.known.epochs.last().copied())
}

/// Whether the backup knows all that the disk has seen. Without a mark it is enough that the disk
/// ran in one of the backup's epochs, and that no partner has gone on without it.
fn is_covered(backup: &Ledger, survey: &Survey) -> bool {
    if let Some(mark) = survey.mark {
        return backup.has_passed(mark);
    }
    let map = backup.state.map();
    let is_current = |(shard, copy): (&ShardId, &ShardCopy)| {
        let entry = map.shards.get(shard.0 as usize);
        entry.is_some_and(|it| it.has_in_sync(survey.server) && copy.term <= it.term)
    };
    survey.epoch.is_some_and(|epoch| backup.has_author(epoch))
        && survey.last_volume <= backup.unserved_after.unwrap_or(map.volumes.last_id)
        && survey.shards.iter().all(is_current)
}

#[cfg(test)]
mod tests {
    use onecopy_wire::history::{Epoch, HistoryId};
    use onecopy_wire::map::Volume;
    use onecopy_wire::{Incarnation, Member, Term};

    use super::*;

    const HISTORY: HistoryId = HistoryId(1);
    const SHARD: ShardId = ShardId(0);

    /// It entered each of these epochs at that position, and has seen the map up to `position`.
    fn survey(server: u32, entered: &[(u64, u64)], position: u64, is_alone: bool) -> Survey {
        let mark = |&(id, position): &(u64, u64)| {
            let epoch = Epoch { id, last_volume: VolumeId(0) };
            MapMark { position, author: id, history: HISTORY, epoch }
        };
        let member = |id| Some(Member { server: ServerId(id), incarnation: Incarnation(1) });
        let (primary, mirror) = (member(server), member(1 - server).filter(|_| !is_alone));
        let entry = ShardEntry::unformed(SHARD, [ServerId(0), ServerId(1)]);
        let copy = ShardCopy { term: Term(entered.len() as u64), ..ShardCopy::default() };
        let mut survey = Survey { server: ServerId(server), ..Survey::default() };
        survey.known.epochs = entered.iter().map(mark).collect();
        survey.known.shards.insert(SHARD, ShardEntry { primary, mirror, ..entry });
        survey.mark = survey.known.epochs.last().map(|&it| MapMark { position, ..it });
        survey.epoch = survey.mark.map(|it| it.epoch.id);
        survey.shards.insert(SHARD, copy);
        survey
    }

    #[test]
    fn a_disk_that_ran_under_coordinators_who_were_set_back_is_a_risk_though_it_is_no_copy() {
        let mut backup = Ledger::blank([0, 1, 2].into());
        backup.history = Some(HISTORY);
        let at_risk = |surveys: [Survey; 2]| {
            SameCluster::check(&backup, &surveys, true).unwrap().superseded() == [ServerId(0)]
        };
        let first = |is_alone| survey(0, &[(1, 1)], 50, is_alone);
        let second = |entered| survey(1, &[(1, 1), (2, entered)], entered + 5, true);
        assert!(!at_risk([first(false), second(60)]), "it was only down");
        assert!(at_risk([first(false), second(20)]), "the next epoch began before its mark");
        assert!(at_risk([first(true), second(60)]), "it had gone on without the other");
        let mut surveys = [first(false), second(60)];
        for (survey, revision) in surveys.iter_mut().zip(1..) {
            survey.known.volumes =
                Some(Volumes { revision, last_id: VolumeId(1), ..Volumes::default() });
        }
        assert!(at_risk(surveys), "the next epoch gave its volume's id out again");
    }

    /// It knows volume 1 to have this many `blocks`, and has the first 600 in any shard of its own.
    fn sized(mut survey: Survey, revision: u64, blocks: u64) -> Survey {
        let id = VolumeId(1);
        let volume = Volume {
            id,
            name: "db".into(),
            blocks,
            victim_cache: true,
            compression: false,
            ram_limit: None,
            shrinking: false,
            importing: false,
            attachment: None,
        };
        survey.known.volumes = Some(Volumes {
            revision,
            last_id: id,
            by_id: [(id, volume)].into(),
            ..Volumes::default()
        });
        let marks = survey.known.epochs.iter_mut().chain(&mut survey.mark);
        marks.for_each(|mark| mark.epoch.last_volume = id);
        survey.shards.values_mut().for_each(|copy| copy.ends = [(id, 600)].into());
        survey
    }

    #[test]
    fn a_server_with_no_shard_is_no_kin_on_the_operators_word() {
        let mut backup = Ledger::blank([0, 1, 2].into());
        backup.history = Some(HISTORY);
        let kin = |entered| {
            let shardless = Survey { shards: [].into(), ..survey(1, entered, 40, false) };
            let surveys = [sized(survey(0, &[(1, 1)], 50, false), 2, 600), sized(shardless, 3, 8)];
            SameCluster::check(&backup, &surveys, true).unwrap().kin().count()
        };
        assert_eq!(kin(&[(1, 1)]), 2, "it ran beside the other");
        assert_eq!(kin(&[(1, 1), (2, 20)]), 1, "it went on under an old map");
        assert_eq!(kin(&[(2, 20)]), 1, "its disk is new");
    }

    #[test]
    fn another_epoch_that_gives_up_blocks_of_a_current_copy_is_a_risk_though_no_disk_is_a_copy() {
        let mut backup = Ledger::blank([0, 1, 2].into());
        backup.history = Some(HISTORY);
        let at_risk = |entered, blocks, term| {
            let mut other =
                sized(survey(1, entered, entered[entered.len() - 1].1, false), 3, blocks);
            other.shards.values_mut().for_each(|copy| copy.term = Term(term));
            let surveys = [sized(survey(0, &[(1, 1)], 50, false), 2, 600), other];
            SameCluster::check(&backup, &surveys, true).unwrap().superseded() == [ServerId(0)]
        };
        assert!(at_risk(&[(1, 1), (2, 60)], 8, 0), "it joined a set-back map late");
        assert!(at_risk(&[(2, 20)], 8, 0), "its disk is new");
        assert!(!at_risk(&[(1, 1), (2, 60)], 600, 0), "no block is given up");
        assert!(!at_risk(&[(1, 1), (2, 60)], 8, 2), "the shard went on without the first");
    }

    #[test]
    fn two_disks_that_left_one_epoch_for_two_others_are_a_risk() {
        let mut backup = Ledger::blank([0, 1, 2].into());
        backup.history = Some(HISTORY);
        let at_risk = |entered| {
            let surveys = [survey(0, &[(1, 1), (3, 20)], 30, false), survey(1, entered, 90, false)];
            SameCluster::check(&backup, &surveys, true).unwrap().superseded()
        };
        assert_eq!(at_risk(&[(1, 1), (3, 20), (2, 60)]), []);
        assert_eq!(at_risk(&[(1, 1), (2, 60)]), [ServerId(0)]);
    }
}
