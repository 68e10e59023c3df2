//! Takes snapshots of one moment, and tries again with new ids if a fault spoils that.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;
use std::time::{Duration, Instant};

use onecopy_cluster::{ControlError, Refusal};
use onecopy_map_rules::{Cutting, Progress, SnapshotEdit, VolumeRef};
use onecopy_net::admin::ServerClient;
use onecopy_os::random;
use onecopy_protocol::timing::longest_hold;
use onecopy_wire::inspect::{Answer, Query};
use onecopy_wire::map::{ClusterMap, Volume};
use onecopy_wire::snapshot::{CutRow, CutStep, Snapshot, SnapshotState};
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{ServerId, VolumeId};

use super::{POLL, RETRY, SnapshotError, Snapshots};
use crate::parallel;

/// Another tool's snapshot that has been under way for this long is taken for abandoned.
const ABANDONED_AFTER: Duration = Duration::from_secs(3);
/// From this version on, every coordinator begins and names a group in one order.
const GROUPS: ClusterVersion = ClusterVersion(8);
/// From this version on, a server prolongs a hold.
const PROLONGS: ClusterVersion = ClusterVersion(8);
/// A tool counts as distant once so many answers in a row were late, and not for one pause of a host.
const LATE_ANSWERS: usize = 3;

impl Snapshots {
    /// Takes a snapshot of each volume under the name beside it, all of one moment. No volume may
    /// be there twice. Gives them in the same order.
    pub fn take(&self, wanted: &[(Volume, String)]) -> Result<Vec<Snapshot>, SnapshotError> {
        let version = self.control.map()?.version;
        if version < ClusterVersion(7) {
            return Err(Refusal::SnapshotsNeedUpgrade.into());
        }
        let give_up = Instant::now() + self.patience;
        let mut spoiled = BTreeSet::new();
        let taken = loop {
            let ids = self.begin(version, wanted, give_up, &mut spoiled)?;
            let begun = Vec::from_iter(wanted.iter().map(|it| VolumeRef::from(&it.0)).zip(ids));
            let error = match self.cut_and_name(&begun, give_up) {
                Ok(named) => break Ok(named),
                Err(error) => error,
            };
            for (volume, id) in begun {
                self.control.edit_snapshots(volume, SnapshotEdit::GiveUp(id))?;
                spoiled.insert(id);
            }
            let may_pass = matches!(
                error,
                SnapshotError::Unready(_)
                    | SnapshotError::Control(ControlError::Refused(Refusal::SnapshotGivenUp(_)))
            );
            if !may_pass || Instant::now() >= give_up {
                break Err(error);
            }
        };
        // They have kept next to nothing. If this fails, the volume's next deletion folds them.
        if Instant::now() < give_up {
            let _ = spoiled.into_iter().try_for_each(|id| self.fold(id).map(drop));
        }
        taken
    }

    /// Waits for its turn at all the volumes. What it gives up of other tools' goes into `spoiled`.
    fn begin(
        &self,
        version: ClusterVersion,
        wanted: &[(Volume, String)],
        give_up: Instant,
        spoiled: &mut BTreeSet<VolumeId>,
    ) -> Result<Vec<VolumeId>, SnapshotError> {
        let mut first_seen = BTreeMap::new();
        loop {
            let begun = match version >= GROUPS {
                true => self.control.begin_snapshots(wanted),
                false => self.begin_singly(wanted, spoiled),
            };
            match begun {
                Err(ControlError::Refused(Refusal::SnapshotUnderWay(_)))
                    if Instant::now() < give_up => {}
                begun => return Ok(begun?),
            }
            let (volumes, now) = (self.control.volumes()?, Instant::now());
            for (volume, _) in wanted {
                if let Some(other) = volumes.snapshots_of(volume.id).last()
                    && other.state == SnapshotState::Taking
                    && now >= *first_seen.entry(other.id).or_insert(now) + ABANDONED_AFTER
                {
                    self.control.edit_snapshots(volume, SnapshotEdit::GiveUp(other.id))?;
                    spoiled.insert(other.id);
                }
            }
            thread::sleep(RETRY.mul_f64(random::fraction()));
        }
    }

    fn cut_and_name(
        &self,
        begun: &[(VolumeRef, VolumeId)],
        give_up: Instant,
    ) -> Result<Vec<Snapshot>, SnapshotError> {
        let ids = Vec::from_iter(begun.iter().map(|it| it.1));
        let (mut cutting, mut links, mut pause) = (Cutting::default(), BTreeMap::new(), POLL);
        let mut map = self.control.map()?;
        let named = as_named(&map, begun)?;
        let hold = longest_hold(&map.volumes, begun.iter().map(|it| it.0.id));
        self.dial_primaries(&map, &mut links);
        let (mut late, mut unanswered) = (Vec::<Duration>::new(), 0);
        loop {
            let (asked, step) = (Instant::now(), cutting.step());
            send_all(&mut links, &Query::Cut(ids.clone(), step));
            (0..std::mem::take(&mut unanswered)).for_each(|_| _ = receive_all(&mut links));
            if let (CutStep::Hold(attempt), Some(&distance)) = (step, late.iter().min()) {
                // Nothing waits for these, so the hold ends as soon as ever if this process dies.
                while let Some(left) = distance.checked_sub(asked.elapsed()) {
                    thread::sleep(left.min(hold / 4));
                    send_all(&mut links, &Query::Cut(ids.clone(), CutStep::Prolong(attempt)));
                    unanswered += 1;
                }
            }
            let (rows, round_trip) = (receive_all(&mut links), asked.elapsed());
            if step == CutStep::Look {
                let can_prolong = map.version >= PROLONGS;
                match can_prolong && round_trip >= hold * 3 / 4 {
                    true => late.push(round_trip),
                    false => late.clear(),
                }
            }
            let would_run_out = match late.len() {
                0 => round_trip >= hold,
                count => count < LATE_ANSWERS,
            };
            match cutting.on_answers(&map.shards, &rows, random::number()) {
                // A hold would stop the writers, and run out before the cut arrives.
                Progress::Next if matches!(cutting.step(), CutStep::Hold(_)) && would_run_out => {
                    if Instant::now() >= give_up {
                        return Err(SnapshotError::TooFar(round_trip, hold));
                    }
                    cutting = Cutting::default();
                }
                Progress::Next => {}
                Progress::Done => break,
                Progress::NoRoom(shard) => return Err(SnapshotError::NoRoom(shard)),
                Progress::Awaits(_) if Instant::now() < give_up => {
                    thread::sleep(pause);
                    (map, pause) = (self.control.map()?, RETRY.min(2 * pause));
                    as_named(&map, begun)?;
                    self.dial_primaries(&map, &mut links);
                }
                Progress::Awaits(shard) | Progress::Failed(shard) => {
                    return Err(SnapshotError::Unready(shard));
                }
            }
        }
        match map.version >= GROUPS {
            true => self.control.name_snapshots(begun.to_vec())?,
            false => self.name_singly(begun)?,
        }
        Ok(named)
    }

    fn dial_primaries(&self, map: &ClusterMap, links: &mut BTreeMap<ServerId, ServerClient>) {
        let primaries =
            BTreeSet::from_iter(map.shards.iter().filter_map(|it| Some(it.primary?.server)));
        links.retain(|id, _| primaries.contains(id));
        let missing = Vec::from_iter(primaries.into_iter().filter(|id| !links.contains_key(id)));
        links.extend(
            parallel::map(&missing, |&id| Some((id, self.dial(map, id)?))).into_iter().flatten(),
        );
    }
}

/// Their lines once they are named. Fails if any has been given up.
fn as_named(map: &ClusterMap, begun: &[(VolumeRef, VolumeId)]) -> Result<Vec<Snapshot>, Refusal> {
    let named = |(volume, id): &(VolumeRef, VolumeId)| {
        let own =
            map.volumes.snapshots_of(volume.id).last().filter(|it| it.id == *id && it.is_live());
        let own = own.ok_or_else(|| Refusal::SnapshotGivenUp(volume.name.clone()))?;
        Ok(Snapshot { state: SnapshotState::Named, ..own.clone() })
    };
    begun.iter().map(named).collect()
}

/// A link that fails is dropped.
fn send_all(links: &mut BTreeMap<ServerId, ServerClient>, query: &Query) {
    links.retain(|_, link| link.send(query).is_ok());
}

/// The answers to each link's oldest open query. A link that fails is dropped.
fn receive_all(links: &mut BTreeMap<ServerId, ServerClient>) -> Vec<CutRow> {
    let mut rows = Vec::new();
    links.retain(|_, link| match link.receive() {
        Ok(Answer::Cuts(more)) => {
            rows.extend(more);
            true
        }
        answer => answer.is_ok(),
    });
    rows
}
