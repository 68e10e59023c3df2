//! The coordinators' side of a restore from a backup: making the plan, and installing its map.

mod same_cluster;

use std::collections::{BTreeSet, VecDeque};
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use onecopy_cluster::{ClusterFile, DataDir, DataDirError, FileError, Role};
use onecopy_map_rules::MapState;
pub use onecopy_map_rules::restore::{Findings, Survey};
use onecopy_map_rules::restore::{learn, rebuild};
use onecopy_os::random;
use onecopy_wire::history::{Epoch, HistoryId, MapMark};
use onecopy_wire::map::{ClusterMap, MapUpdate, ServerInfo};
use onecopy_wire::{Serial, ServerId, VolumeId};
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};

use self::same_cluster::SameCluster;
use crate::consensus::{self, LogId, Vote};
use crate::image::Image;
use crate::ledger::{Command, Ledger};
use crate::log_file::{self, Found};

/// The first map of a new history, and the disks that may join it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Plan {
    /// Where the history begins.
    pub mark: MapMark,
    /// The disks, as the map takes them to be.
    pub surveys: Vec<Survey>,
    /// What the operator should know of it.
    pub findings: Findings,
    map: ClusterMap,
    voters: BTreeSet<u32>,
    highest_id: u32,
}

/// Why a restore cannot go on. No map has been replaced.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum RestoreError {
    #[error(transparent)]
    Coordinator(#[from] crate::Error),
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    DataDir(#[from] DataDirError),
    #[error("{0} holds no readable map; name a backup of a coordinator's directory")]
    NoMap(PathBuf),
    #[error("there are two surveys of server {0}; give one for each server")]
    Twice(ServerId),
    #[error("the disk of server {0} is of another history than the backup; use one of its own")]
    OtherHistory(ServerId),
    #[error(
        "the disks of servers {0} and {1} last ran under different starts of the coordinators, so \
         one may be from a copy of the cluster; survey the original, or if you are sure that \
         neither is, add --no-disk-is-a-copy"
    )]
    TwoEpochs(ServerId, ServerId),
    #[error(
        "server {0} has blocks but no record of when it ran, so they may be from a copy of the \
         cluster; if you are sure that no disk is, add --no-disk-is-a-copy"
    )]
    NoEpoch(ServerId),
    #[error("the plan is for coordinators {0:?}; make it again with the present cluster file")]
    OtherVoters(BTreeSet<u32>),
}

/// Plans a restore from `backup`, a directory of coordinator `id`. If it `is_vouched` that no disk
/// is from a copy of the cluster, they need not show it.
pub fn plan(
    file: &ClusterFile,
    id: u32,
    backup: &Path,
    surveys: Vec<Survey>,
    is_vouched: bool,
) -> Result<Plan, RestoreError> {
    let (Replayed { ledger, mut doubted }, revoked) = read_backup(backup, &surveys)?;
    DataDir::check_unused(backup, file.id, Role::Coordinator(id))?;
    let disks = Vec::from_iter(surveys.iter().map(|it| it.seen_from(ledger.history)));
    let same_cluster = SameCluster::check(&ledger, &disks, is_vouched)?;
    let (mut map, last_proven) = last_known_map(&ledger, &same_cluster);
    map.revoked = revoked;
    if same_cluster.kin().any(|it| it.known.volumes.as_ref() == Some(&map.volumes)) {
        doubted.clear();
    }
    for Survey { server, .. } in surveys.iter().filter(|it| !it.shards.is_empty()) {
        if !map.servers.by_id.contains_key(server) {
            let entry = file.server(*server)?;
            let (address, domain) = (entry.address.to_string(), entry.plain_domain());
            map.servers.by_id.insert(*server, ServerInfo { address, domain, ..Default::default() });
            map.servers.revision += 1;
        }
    }
    // One that joined after all that is known of the map may have held some shards alone.
    let listed = file.servers.iter().map(|it| it.id);
    let mut findings = Findings {
        missing: listed.filter(|id| !map.servers.by_id.contains_key(id)).collect(),
        uninformed: same_cluster.uninformed(),
        superseded: same_cluster.superseded(),
        ..Findings::default()
    };
    rebuild(&mut map, &disks, last_proven, &doubted, &mut findings);

    let author = random::number();
    let epoch = Epoch { id: author, last_volume: map.volumes.last_id };
    let mark = MapMark { position: 1, author, history: HistoryId(author), epoch };
    let voters = consensus::voters(file);
    let highest_id = voters.iter().copied().fold(ledger.highest_id, u32::max);
    Ok(Plan { mark, surveys, findings, map, voters, highest_id })
}

/// Gives stopped coordinator `id` the plan's map. The one that it had is kept beside it.
pub fn apply(file: &ClusterFile, id: u32, data: &Path, plan: &Plan) -> Result<(), RestoreError> {
    file.coordinator(id)?;
    if plan.voters != consensus::voters(file) {
        return Err(RestoreError::OtherVoters(plan.voters.clone()));
    }
    let dir = DataDir::open(data, file.id, Role::Coordinator(id))?;
    let (path, history) = (dir.path().join(log_file::NAME), plan.mark.history);
    // A plan that is applied again must not set back what has happened since.
    if !matches!(log_file::read(&path)?, Found::Image(image) if image.holds(plan.mark)) {
        match fs::read(&path) {
            Ok(old) => dir.replace(&set_aside_for(history), &old)?,
            Err(cause) if cause.kind() == ErrorKind::NotFound => {}
            Err(cause) => return Err(crate::Error::Disk { path, cause }.into()),
        }
        dir.replace(log_file::NAME, &log_file::encode(&plan.image()))?;
    }
    crate::directory::set_rescued_aside(file, id, plan.mark)?;
    Ok(dir.bind(history, None)?)
}

impl Plan {
    fn image(&self) -> Image {
        let MapMark { position, author, history, epoch } = self.mark;
        let applied = LogId { index: position, ..Ledger::origin() };
        let authors = VecDeque::from([(position, author)]);
        let mut ledger = Ledger::at(applied, MapState::new(self.map.clone()), authors);
        (ledger.history, ledger.epoch) = (Some(history), epoch);
        (ledger.voters, ledger.highest_id) = (self.voters.clone(), self.highest_id);
        Image::of(Vote::new(0, 0), ledger)
    }
}

/// The backup's ledger in the surveys' history, and all that it knows to be revoked. If earlier
/// plans were applied to it, that is the map which they set aside.
fn read_backup(
    dir: &Path,
    surveys: &[Survey],
) -> Result<(Replayed, BTreeSet<Serial>), RestoreError> {
    let mut revoked = BTreeSet::new();
    let mut read = |name: &str| match log_file::read(&dir.join(name))? {
        Found::Image(image) => {
            revoked.extend(image.revoked());
            Ok(Some(replay(*image, surveys)).filter(|it| it.ledger.is_formed()))
        }
        Found::Nothing | Found::Damaged => Ok::<_, RestoreError>(None),
    };
    let mut backup = read(log_file::NAME)?.ok_or_else(|| RestoreError::NoMap(dir.into()))?;
    let mut passed = BTreeSet::new();
    while let Some(history) = backup.ledger.history.filter(|&it| passed.insert(it))
        && surveys.iter().all(|it| it.shards.is_empty() || it.history != Some(history))
        && surveys.iter().any(|it| it.history.is_some())
        && let Some(earlier) = read(&set_aside_for(history))?
    {
        backup = earlier;
    }
    Ok((backup, revoked))
}

fn set_aside_for(history: HistoryId) -> String {
    format!("{}.before-{history}", log_file::NAME)
}

/// The newest of each part of the map, and the last id that surely names the volume on the disks.
fn last_known_map(backup: &Ledger, same_cluster: &SameCluster<'_>) -> (ClusterMap, VolumeId) {
    let mut map = backup.state.map().clone();
    let mut unserved_after = None;
    if same_cluster.has_parted() {
        // A backup that has run gives the same revisions and ids to other things.
        match same_cluster.kin().filter(|it| it.known.volumes.is_some()).max_by_key(|it| it.mark) {
            Some(survey) if same_cluster.uninformed().is_empty() => {
                map = ClusterMap {
                    shards: survey.known.shards.values().copied().collect(),
                    ..ClusterMap::default()
                };
                map.servers = survey.known.servers.clone();
            }
            _ => unserved_after = backup.unserved_after,
        }
    }
    same_cluster.kin().for_each(|it| learn(&mut map, &it.known));
    let last_proven = unserved_after.unwrap_or(map.volumes.last_id);
    (map, last_proven)
}

struct Replayed {
    ledger: Ledger,
    /// The volumes that it has deleted or shrunk by an order that may not have committed.
    doubted: BTreeSet<VolumeId>,
}

/// The ledger as far as `image` or a server knows it to be committed. The other coordinators may have
/// gone on without the rest.
fn replay(image: Image, surveys: &[Survey]) -> Replayed {
    let seen = surveys.iter().filter_map(|it| it.mark).filter(|&mark| image.holds(mark));
    let founded = image.founding().map(|(_, index)| index);
    let proven = seen.map(|mark| mark.position).chain(founded).fold(image.committed, u64::max);
    // Format 1 does not say how far it has committed.
    let is_format_1 = image.commands_after(proven).any(|it| matches!(it, Command::Overwrite(..)));
    let Image { snapshot: mut ledger, mut entries, .. } = image;
    entries.retain(|&index, _| index <= proven || is_format_1);
    let mut doubted = BTreeSet::new();
    for entry in entries.split_off(&(ledger.position() + 1)).into_values() {
        let EntryPayload::Normal(stamped) = entry.payload else { continue };
        if let Command::Overwrite(MapUpdate { volumes: Some(after), .. }, _) = &stamped.command
            && entry.log_id.index > proven
        {
            let before = ledger.state.map().volumes.by_id.values();
            let cut = before
                .filter(|old| after.by_id.get(&old.id).is_none_or(|it| it.blocks < old.blocks));
            doubted.extend(cut.map(|it| it.id));
        }
        let ends_set = stamped.command.ends_set();
        ledger.apply(entry.log_id, Some(stamped));
        if ends_set {
            break;
        }
    }
    Replayed { ledger, doubted }
}

#[cfg(test)]
mod tests {
    use onecopy_map_rules::{Action, Order};
    use onecopy_wire::map::{Volume, Volumes};

    use super::*;
    use crate::consensus::Entry;
    use crate::image::Edit;
    use crate::ledger::Stamped;

    fn image_of(commands: impl IntoIterator<Item = Command>, author: u64) -> Image {
        let entries = commands.into_iter().zip(1..).map(|(command, index)| Entry {
            log_id: LogId { index, ..Ledger::origin() },
            payload: EntryPayload::Normal(Stamped { command, author, unix_seconds: 0 }),
        });
        let mut image = Image::blank([0, 1, 2].into());
        image.edit(Edit::Append(entries.collect()));
        image
    }

    /// The list's revision after a replay of two changes to it in format 1, and one to another part.
    fn revision_from_format_1() -> u64 {
        let overwrite = |revision: Option<u64>| {
            let volumes = revision.map(|revision| Volumes { revision, ..Volumes::default() });
            let update = MapUpdate { volumes, ..ClusterMap::default().into() };
            Command::Overwrite(update, BTreeSet::new())
        };
        let form = Command::Form(HistoryId(1), ClusterMap::default());
        let commands = [form].into_iter().chain([Some(1), Some(2), None].map(overwrite));
        let mut image = image_of(commands, 7);
        image.edit(Edit::Committed(1));
        let ledger = replay(image, &[]).ledger;
        assert_eq!(ledger.position(), 4);
        ledger.state.map().volumes.revision
    }

    #[test]
    fn every_order_in_format_1_is_replayed() {
        assert_eq!(revision_from_format_1(), 2);
    }

    #[test]
    fn a_delete_or_a_shrink_in_format_1_is_doubted_until_a_server_has_seen_it() {
        let volume = |&(id, blocks): &(u32, u64)| Volume {
            id: VolumeId(id),
            name: id.to_string(),
            blocks,
            victim_cache: true,
            compression: false,
            ram_limit: None,
            shrinking: false,
            importing: false,
            attachment: None,
        };
        let list = |sizes: &[(u32, u64)]| {
            let by_id = sizes.iter().map(volume).map(|it| (it.id, it)).collect();
            let volumes = Some(Volumes { by_id, ..Volumes::default() });
            Command::Overwrite(MapUpdate { volumes, ..MapUpdate::default() }, BTreeSet::new())
        };
        let (history, author) = (HistoryId(1), 7);
        let commands = [
            Command::Form(history, ClusterMap::default()),
            list(&[(1, 8), (2, 8), (3, 8)]),
            list(&[(2, 8), (3, 8)]),
            list(&[(2, 4), (3, 8)]),
            list(&[(2, 4), (3, 9)]),
        ];
        let image = image_of(commands, author);
        let doubted = |position| {
            let mark = Some(MapMark { position, author, ..MapMark::start_of(history) });
            let replayed = replay(image.clone(), &[Survey { mark, ..Survey::default() }]);
            Vec::from_iter(replayed.doubted.iter().map(|it| it.0))
        };
        assert_eq!([1, 3, 4].map(doubted), [vec![1, 2], vec![2], vec![]]);
    }

    // A known issue: this log is also that of a leader whose orders did commit.
    #[test]
    #[should_panic(expected = "an order was carried out")]
    fn volume_orders_that_a_deposed_leader_took_in_format_1_are_dropped() {
        assert_eq!(revision_from_format_1(), 0, "an order was carried out");
    }

    #[test]
    fn an_order_in_a_backup_counts_only_if_it_is_known_to_have_committed() {
        let (history, author) = (HistoryId(1), 7);
        let create = |id, name: &str| {
            let action = Action::CreateVolume { name: name.into(), blocks: 1, importing: false };
            Command::Execute(Order { id, basis: id, action })
        };
        let commands =
            [Command::Form(history, ClusterMap::default()), create(0, "a"), create(1, "b")];
        let mut image = image_of(commands, author);
        image.edit(Edit::Committed(2));
        let volumes = |position, author| {
            let mark = Some(MapMark { position, author, ..MapMark::start_of(history) });
            let ledger = replay(image.clone(), &[Survey { mark, ..Survey::default() }]).ledger;
            ledger.state.map().volumes.by_id.len()
        };
        assert_eq!(
            [volumes(1, author), volumes(3, author), volumes(3, 8), volumes(9, 8)],
            [1, 2, 1, 1]
        );
    }
}
