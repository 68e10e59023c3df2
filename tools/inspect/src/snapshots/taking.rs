//! Takes snapshots of one moment, and tries again with new ids if a fault spoils that.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;
use std::time::{Duration, Instant};

use onecopy_cluster::{ControlError, Refusal};
use onecopy_map_rules::{Cutting, Progress, SnapshotEdit};
use onecopy_net::admin::ServerClient;
use onecopy_os::random;
use onecopy_wire::inspect::{Answer, Query};
use onecopy_wire::map::{ClusterMap, Volume};
use onecopy_wire::snapshot::{CutRow, Snapshot, SnapshotState};
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{ServerId, VolumeId};

use super::{POLL, RETRY, SnapshotError, Snapshots};
use crate::parallel;

/// Another tool's snapshot that has been under way for this long is taken for abandoned.
const ABANDONED_AFTER: Duration = Duration::from_secs(3);

/// The snapshots of one try, each with its volume.
type Begun<'a> = Vec<(&'a Volume, Snapshot)>;

impl Snapshots {
    /// Takes a snapshot of each volume under the name beside it, all of one moment. No volume may
    /// be there twice. Gives them in the order of their volumes' ids.
    pub fn take(&self, wanted: &[(Volume, String)]) -> Result<Vec<Snapshot>, SnapshotError> {
        if self.control.map()?.version < ClusterVersion(7) {
            return Err(Refusal::SnapshotsNeedUpgrade.into());
        }
        // So two tools cannot wait for each other.
        let wanted = BTreeMap::from_iter(wanted.iter().map(|it| (it.0.id, it)));
        let give_up = Instant::now() + self.patience;
        let mut spoiled = BTreeSet::new();
        let taken = loop {
            let mut begun = Begun::new();
            let all_begun = wanted.values().try_for_each(|(volume, name)| {
                let snapshot = self.begin(volume, name, give_up, &mut spoiled)?;
                begun.push((volume, snapshot));
                Ok(())
            });
            let error = match all_begun.and_then(|()| self.cut_and_name(&begun, give_up)) {
                Ok(()) => break Ok(begun),
                Err(error) => error,
            };
            for (volume, snapshot) in begun {
                self.control.edit_snapshots(volume, SnapshotEdit::Delete(snapshot.id))?;
                spoiled.insert(snapshot.id);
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
        let named = |(_, it)| Snapshot { state: SnapshotState::Named, ..it };
        Ok(taken?.into_iter().map(named).collect())
    }

    /// Waits for its turn. What it gives up of another tool's goes into `spoiled`.
    fn begin(
        &self,
        volume: &Volume,
        name: &str,
        give_up: Instant,
        spoiled: &mut BTreeSet<VolumeId>,
    ) -> Result<Snapshot, SnapshotError> {
        let mut other = None;
        loop {
            let begun = self.control.edit_snapshots(volume, SnapshotEdit::Begin(name.into()));
            let is_busy = matches!(begun, Err(ControlError::Refused(Refusal::SnapshotUnderWay(_))));
            if !is_busy || Instant::now() >= give_up {
                begun?;
                let own = self.under_way(volume)?.filter(|it| it.name == name);
                return Ok(own.ok_or_else(|| Refusal::SnapshotGivenUp(volume.name.clone()))?);
            }
            match (self.under_way(volume)?.map(|it| it.id), other) {
                (Some(id), Some((seen, since))) if id == seen => {
                    if Instant::now() >= since + ABANDONED_AFTER {
                        self.control.edit_snapshots(volume, SnapshotEdit::GiveUp(id))?;
                        spoiled.insert(id);
                    }
                }
                (id, _) => other = id.map(|id| (id, Instant::now())),
            }
            thread::sleep(RETRY.mul_f64(random::fraction()));
        }
    }

    fn under_way(&self, volume: &Volume) -> Result<Option<Snapshot>, ControlError> {
        let newest = self.control.volumes()?.snapshots_of(volume.id).last().cloned();
        Ok(newest.filter(|it| it.state == SnapshotState::Taking))
    }

    fn cut_and_name(&self, begun: &Begun<'_>, give_up: Instant) -> Result<(), SnapshotError> {
        let ids = Vec::from_iter(begun.iter().map(|it| it.1.id));
        let (mut cutting, mut links, mut pause) = (Cutting::default(), BTreeMap::new(), POLL);
        let mut map = self.control.map()?;
        self.dial_primaries(&map, &mut links);
        loop {
            let rows = ask_all(&mut links, &Query::Cut(ids.clone(), cutting.step()));
            match cutting.on_answers(&map.shards, &rows, random::number()) {
                Progress::Next => {}
                Progress::Done => break,
                Progress::NoRoom(shard) => return Err(SnapshotError::NoRoom(shard)),
                Progress::Awaits(_) if Instant::now() < give_up => {
                    thread::sleep(pause);
                    (map, pause) = (self.control.map()?, RETRY.min(2 * pause));
                    let is_live = |id| map.volumes.snapshot(id).is_some_and(|it| it.1.is_live());
                    if let Some((volume, _)) = begun.iter().find(|it| !is_live(it.1.id)) {
                        return Err(Refusal::SnapshotGivenUp(volume.name.clone()).into());
                    }
                    self.dial_primaries(&map, &mut links);
                }
                Progress::Awaits(shard) | Progress::Failed(shard) => {
                    return Err(SnapshotError::Unready(shard));
                }
            }
        }
        for &(volume, Snapshot { id, .. }) in begun {
            self.control.edit_snapshots(volume, SnapshotEdit::Name(id))?;
        }
        Ok(())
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

/// Sends to all before it waits for any. A link that fails is dropped.
fn ask_all(links: &mut BTreeMap<ServerId, ServerClient>, query: &Query) -> Vec<CutRow> {
    let mut rows = Vec::new();
    links.retain(|_, link| link.send(query).is_ok());
    links.retain(|_, link| match link.receive() {
        Ok(Answer::Cuts(more)) => {
            rows.extend(more);
            true
        }
        answer => answer.is_ok(),
    });
    rows
}
