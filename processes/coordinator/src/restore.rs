//! The coordinators' side of a restore from a backup: making the plan, and installing its map.

mod same_cluster;

use std::collections::{BTreeSet, VecDeque};
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use onecopy_cluster::{ClusterFile, DataDir, DataDirError, FileError, Role, check_version};
pub use onecopy_map_rules::restore::{Findings, Survey};
use onecopy_map_rules::restore::{learn, rebuild};
use onecopy_map_rules::witness::{Positions, floor_of};
use onecopy_map_rules::{MapEdit, MapState};
use onecopy_os::random;
use onecopy_wire::history::{Epoch, HistoryId, MapMark};
use onecopy_wire::map::{ClusterMap, ServerInfo};
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{Serial, ServerId, VolumeId};
use serde::{Deserialize, Serialize};

use self::same_cluster::SameCluster;
use crate::command::Command;
use crate::consensus::{self, LogId, Vote};
use crate::image::{Image, stamped};
use crate::ledger::Ledger;
use crate::log_file::{self, Found};
use crate::witness;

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
    let (Replayed { ledger, mut doubted }, positions, lasting) = read_backup(backup, &surveys)?;
    DataDir::check_unused(backup, file.id, Role::Coordinator(id))?;
    let disks = Vec::from_iter(surveys.iter().map(|it| it.seen_from(ledger.history)));
    let same_cluster = SameCluster::check(&ledger, &disks, is_vouched)?;
    let (mut map, last_proven) = last_known_map(&ledger, positions, &same_cluster);
    (map.revoked, map.version) = lasting;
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
    check_version(backup, map.version)?;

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
        for name in [log_file::NAME, witness::file::NAME] {
            let path = dir.path().join(name);
            match fs::read(&path) {
                Ok(old) => dir.replace(&(name.to_owned() + &set_aside_for(history)), &old)?,
                Err(cause) if cause.kind() == ErrorKind::NotFound => {}
                Err(cause) => return Err(crate::Error::Disk { path, cause }.into()),
            }
        }
        dir.replace(log_file::NAME, &log_file::encode(&plan.image()))?;
    }
    crate::directory::set_rescued_aside(file, id, plan.mark)?;
    Ok(dir.bind(history, None)?)
}

impl Plan {
    /// That of the restored cluster. A build that lacks it would drop a part of the map.
    pub fn version(&self) -> ClusterVersion {
        self.map.version
    }

    fn image(&self) -> Image {
        let MapMark { position, author, history, epoch } = self.mark;
        let applied = LogId { index: position, ..Ledger::origin() };
        let authors = VecDeque::from([(position, author)]);
        let mut ledger = Ledger::at(applied, MapState::restored(self.map.clone()), authors);
        (ledger.history, ledger.epoch) = (Some(history), epoch);
        (ledger.voters, ledger.highest_id) = (self.voters.clone(), self.highest_id);
        Image::of(Vote::new(0, 0), ledger)
    }
}

/// The revoked credentials, and the cluster's version.
type Lasting = (BTreeSet<Serial>, ClusterVersion);

/// The backup's ledger in the surveys' history, its positions, and what nothing may undo.
/// If earlier plans were applied to it, that is the map which they set aside.
fn read_backup(
    dir: &Path,
    surveys: &[Survey],
) -> Result<(Replayed, Positions, Lasting), RestoreError> {
    let (mut revoked, mut version) = Lasting::default();
    let mut read =
        |suffix: &str| match log_file::read(&dir.join(log_file::NAME.to_owned() + suffix))? {
            Found::Image(image) => {
                revoked.extend(image.revoked());
                version = version.max(image.version().unwrap_or_default());
                Ok(Some(replay(*image, surveys)).filter(|it| it.ledger.is_formed()))
            }
            Found::Nothing | Found::Damaged => Ok::<_, RestoreError>(None),
        };
    let mut backup = read("")?.ok_or_else(|| RestoreError::NoMap(dir.into()))?;
    let (mut passed, mut suffix) = (BTreeSet::new(), String::new());
    while let Some(history) = backup.ledger.history.filter(|&it| passed.insert(it))
        && surveys.iter().all(|it| it.shards.is_empty() || it.history != Some(history))
        && surveys.iter().any(|it| it.history.is_some())
        && let Some(earlier) = read(&set_aside_for(history))?
    {
        (backup, suffix) = (earlier, set_aside_for(history));
    }
    let file = witness::file::read(&dir.join(witness::file::NAME.to_owned() + &suffix))?;
    let positions = (backup.ledger.history == Some(file.history)).then_some(file.positions);
    Ok((backup, positions.unwrap_or_default(), (revoked, version)))
}

/// What is added to the names of the files that a restore to `history` replaces.
fn set_aside_for(history: HistoryId) -> String {
    format!(".before-{history}")
}

/// The newest of each part of the map, and the last id that surely names the volume on the disks.
fn last_known_map(
    backup: &Ledger,
    mut positions: Positions,
    same_cluster: &SameCluster<'_>,
) -> (ClusterMap, VolumeId) {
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
                (map.servers, positions) = (survey.known.servers.clone(), Positions::default());
            }
            _ => unserved_after = backup.unserved_after,
        }
    }
    same_cluster.kin().for_each(|it| learn(&mut map, &it.known));
    map.shards.iter_mut().for_each(|it| it.floor = floor_of(it, positions.of(it.shard)));
    let last_proven = unserved_after.unwrap_or(map.volumes.last_id);
    (map, last_proven)
}

struct Replayed {
    ledger: Ledger,
    /// The volumes that a later entry grows, which may have committed too.
    doubted: BTreeSet<VolumeId>,
}

/// The ledger as far as `image` or a server knows it to be committed. The other coordinators may have
/// gone on without the rest.
fn replay(image: Image, surveys: &[Survey]) -> Replayed {
    let seen = surveys.iter().filter_map(|it| it.mark).filter(|&mark| image.holds(mark));
    let founded = image.founding().map(|(_, index)| index);
    let proven = seen.map(|mark| mark.position).chain(founded).fold(image.committed, u64::max);
    let mut ledger = image.snapshot.clone();
    let entries = image.entries.range(ledger.position() + 1..).map(|(_, entry)| entry);
    for entry in entries.take_while(|it| it.log_id.index <= proven) {
        ledger.apply(entry.log_id, stamped(entry).cloned());
        if stamped(entry).is_some_and(|it| it.command.ends_set()) {
            break;
        }
    }
    let (mut doubted, volumes) = (BTreeSet::new(), &ledger.state.map().volumes.by_id);
    for edit in image.commands_after(ledger.position()).flat_map(Command::edits) {
        let MapEdit::Volumes { changed, .. } = edit else { continue };
        let grown = changed
            .iter()
            .filter(|new| volumes.get(&new.id).is_some_and(|it| it.blocks < new.blocks));
        doubted.extend(grown.map(|it| it.id));
    }
    Replayed { ledger, doubted }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use onecopy_map_rules::{Action, Order, VolumeEdit, VolumeRef};
    use openraft::EntryPayload;

    use super::*;
    use crate::command::{Decision, Stamped};
    use crate::consensus::Entry;
    use crate::image::Edit;

    const HISTORY: HistoryId = HistoryId(1);
    const AUTHOR: u64 = 7;

    /// A first map at entry 1, and then an entry for each action. The first of those is committed.
    fn image_of(actions: impl IntoIterator<Item = Action>) -> Image {
        let mut state = MapState::default();
        let decisions = actions.into_iter().zip(1..).map(|(action, read_at)| {
            let order = Order { id: read_at, basis: state.basis(&action), action };
            let (edits, _) = state.decide(&[], &[order], None, 0);
            edits.iter().for_each(|edit| state.edit(edit.clone()));
            Command::Decide(Decision { read_at, has_proposals: false, edits })
        });
        let commands = [Command::Form(HISTORY, ClusterMap::default())].into_iter().chain(decisions);
        let entries = commands.zip(1..).map(|(command, index)| Entry {
            log_id: LogId { index, ..Ledger::origin() },
            payload: EntryPayload::Normal(Stamped { command, author: AUTHOR }),
        });
        let mut image = Image { committed: 2, ..Image::blank([0, 1, 2].into()) };
        image.edit(Edit::Append(entries.collect()));
        image
    }

    fn create(name: &str) -> Action {
        Action::CreateVolume { name: name.into(), blocks: 8, importing: false }
    }

    /// With one server, which has seen this far.
    fn replayed(image: &Image, position: u64, author: u64) -> Replayed {
        let (history, _) = image.founding().unwrap();
        let mark = Some(MapMark { position, author, ..MapMark::start_of(history) });
        replay(image.clone(), &[Survey { mark, ..Survey::default() }])
    }

    #[test]
    fn volume_orders_that_a_deposed_leader_took_in_format_1_are_dropped() {
        let sample = include_bytes!("migrate/format1/samples/log-from-350");
        let Ok(Found::Image(image)) = log_file::parse(sample, Path::new("")) else { panic!() };
        let author = stamped(&image.entries[&700]).unwrap().author;
        let volumes = |ledger: &Ledger| ledger.state.map().volumes.clone();
        let [unseen, seen] = [!author, author].map(|it| replayed(&image, 700, it).ledger);
        assert_eq!(volumes(&unseen), volumes(&image.snapshot), "an order was carried out");
        assert_ne!(volumes(&seen), volumes(&image.snapshot));
        assert_eq!(seen.position(), 700);
    }

    #[test]
    fn a_delete_or_a_shrink_in_format_1_counts_only_once_a_server_has_seen_it() {
        let sample = include_bytes!("migrate/format1/samples/log-from-0");
        let Ok(Found::Image(image)) = log_file::parse(sample, Path::new("")) else { panic!() };
        let sizes = |ledger: &Ledger| {
            let volumes = ledger.state.map().volumes.by_id.values();
            BTreeMap::from_iter(volumes.map(|it| (it.id, it.blocks)))
        };
        let (mut ledger, mut deletes, mut shrinks) = (image.snapshot.clone(), 0, 0);
        for entry in image.entries.values() {
            let (before, mark) = (sizes(&ledger), ledger.mark());
            ledger.apply(entry.log_id, stamped(entry).cloned());
            let after = sizes(&ledger);
            let cut = before.iter().find(|&(id, blocks)| after.get(id) < Some(blocks));
            let Some((id, _)) = cut else { continue };
            *if after.contains_key(id) { &mut shrinks } else { &mut deletes } += 1;
            for (mark, wanted) in [(mark, &before), (ledger.mark(), &after)] {
                let restored = replayed(&image, mark.position, mark.author).ledger;
                assert_eq!(sizes(&restored), *wanted, "at entry {}", mark.position);
            }
        }
        assert!(deletes > 0 && shrinks > 0, "{deletes} deletes, {shrinks} shrinks");
    }

    #[test]
    fn no_entry_that_may_have_committed_or_not_costs_a_block() {
        let edit = |id, name: &str, edit| Action::Volume {
            volume: VolumeRef { id: VolumeId(id), name: name.into() },
            edit,
        };
        let edits = [
            edit(1, "deleted", VolumeEdit::Delete),
            edit(2, "shrunk", VolumeEdit::Shrink(4)),
            edit(3, "grown", VolumeEdit::Resize(9)),
        ];
        let image = image_of(["deleted", "shrunk", "grown"].map(create).into_iter().chain(edits));
        let sizes_and_doubts = |position| {
            let Replayed { ledger, doubted } = replayed(&image, position, AUTHOR);
            let volumes = ledger.state.map().volumes.by_id.values();
            Vec::from_iter(volumes.map(|it| (it.blocks, doubted.contains(&it.id))))
        };
        assert_eq!(sizes_and_doubts(4), [(8, false), (8, false), (8, true)]);
        assert_eq!(sizes_and_doubts(7), [(4, false), (9, false)]);
    }

    #[test]
    fn an_order_in_a_backup_counts_only_if_it_is_known_to_have_committed() {
        let image = image_of(["a", "b"].map(create));
        let volumes = |position, author| {
            replayed(&image, position, author).ledger.state.map().volumes.by_id.len()
        };
        assert_eq!(
            [volumes(1, AUTHOR), volumes(3, AUTHOR), volumes(3, 8), volumes(9, 8)],
            [1, 2, 1, 1]
        );
    }
}
