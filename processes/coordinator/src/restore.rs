//! The coordinators' side of a restore from a backup: making the plan, and installing its map.

use std::collections::{BTreeSet, VecDeque};
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use onecopy_cluster::{ClusterFile, DataDir, DataDirError, FileError, Role};
use onecopy_os::random;
use onecopy_protocol::map_rules::MapState;
pub use onecopy_protocol::restore::{Findings, Survey};
use onecopy_protocol::restore::{ShardCopy, rebuild};
use onecopy_wire::history::{Epoch, HistoryId, Mark};
use onecopy_wire::map::{ClusterMap, ServerInfo};
use onecopy_wire::{ServerId, ShardId};
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};

use crate::consensus::{self, LogId, Vote};
use crate::image::Image;
use crate::ledger::{Command, Ledger};
use crate::log_file::{self, Found};

/// The first map of a new history, and the disks that may join it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Plan {
    /// Where the history begins.
    pub mark: Mark,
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
         one may be from a copy of the cluster; survey the original, or leave the other's survey out"
    )]
    TwoEpochs(ServerId, ServerId),
    #[error("the plan is for coordinators {0:?}; make it again with the present cluster file")]
    OtherVoters(BTreeSet<u32>),
}

/// Plans a restore from `backup`, a directory of coordinator `id`.
pub fn plan(
    file: &ClusterFile,
    id: u32,
    backup: &Path,
    surveys: Vec<Survey>,
) -> Result<Plan, RestoreError> {
    let Found::Image(image) = log_file::read(&backup.join(log_file::NAME))? else {
        return Err(RestoreError::NoMap(backup.into()));
    };
    DataDir::open(backup, file.id, Role::Coordinator(id))?;
    let ledger = Some(replay(*image)).filter(Ledger::is_formed);
    let ledger = ledger.ok_or_else(|| RestoreError::NoMap(backup.into()))?;
    let has_parted = check_kinship(&ledger, &surveys)?;

    let mut map = ledger.state.map().clone();
    for Survey { server, .. } in surveys.iter().filter(|it| !it.shards.is_empty()) {
        if !map.servers.by_id.contains_key(server) {
            let entry = file.server(*server)?;
            let (address, domain) = (entry.address.to_string(), entry.plain_domain());
            map.servers.by_id.insert(*server, ServerInfo { address, domain, ..Default::default() });
            map.servers.revision += 1;
        }
    }
    let last_proven = ledger.unserved_after.filter(|_| has_parted).unwrap_or(map.volumes.last_id);
    let findings = rebuild(&mut map, &surveys, last_proven);

    let author = random::number();
    let epoch = Epoch { id: author, last_volume: map.volumes.last_id };
    let mark = Mark { position: 1, author, history: HistoryId(author), epoch };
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
            Ok(old) => dir.replace(&format!("{}.before-{history}", log_file::NAME), &old)?,
            Err(cause) if cause.kind() == ErrorKind::NotFound => {}
            Err(cause) => return Err(crate::Error::Disk { path, cause }.into()),
        }
        dir.replace(log_file::NAME, &log_file::encode(&plan.image()))?;
    }
    Ok(dir.bind(history, None)?)
}

impl Plan {
    fn image(&self) -> Image {
        let Mark { position, author, history, epoch } = self.mark;
        let applied = LogId { index: position, ..Ledger::origin() };
        let authors = VecDeque::from([(position, author)]);
        let mut ledger = Ledger::at(applied, MapState::new(self.map.clone()), authors);
        (ledger.history, ledger.epoch) = (Some(history), epoch);
        (ledger.voters, ledger.highest_id) = (self.voters.clone(), self.highest_id);
        Image::of(Vote::new(0, 0), ledger)
    }
}

/// The ledger that coordinators would reach if they all started from `image`.
fn replay(Image { snapshot: mut ledger, mut entries, .. }: Image) -> Ledger {
    for entry in entries.split_off(&(ledger.position() + 1)).into_values() {
        let EntryPayload::Normal(stamped) = entry.payload else { continue };
        let ends_set = matches!(stamped.command, Command::ChangeVoters(_));
        ledger.apply(entry.log_id, Some(stamped));
        if ends_set {
            break;
        }
    }
    ledger
}

/// Refuses disks that may have given one version to different bytes. A history never forks within an
/// epoch, so those of one epoch agree. Returns whether the backup may have forked from them.
fn check_kinship(backup: &Ledger, surveys: &[Survey]) -> Result<bool, RestoreError> {
    let mut seen = BTreeSet::new();
    if let Some(second) = surveys.iter().find(|it| !seen.insert(it.server)) {
        return Err(RestoreError::Twice(second.server));
    }
    let holders = || surveys.iter().filter(|it| !it.shards.is_empty());
    if let Some(other) = holders().find(|it| it.history.is_some() && it.history != backup.history) {
        return Err(RestoreError::OtherHistory(other.server));
    }
    let Some(ahead) = holders().find(|it| !is_covered(backup, it)) else { return Ok(false) };
    let has_parted = ahead.epoch.unwrap_or_default() != backup.epoch.id;
    let agrees = |it: &Survey| it.epoch == ahead.epoch || !has_parted && is_covered(backup, it);
    match holders().find(|it| !agrees(it)) {
        Some(other) => Err(RestoreError::TwoEpochs(ahead.server, other.server)),
        None => Ok(has_parted),
    }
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
