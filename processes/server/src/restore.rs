//! A stopped server's side of a restore of the coordinators: saying what its disk holds, and moving
//! its directory into the history that was planned from that.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io, thread};

use onecopy_cluster::ClusterFile;
use onecopy_os::clock;
use onecopy_protocol::restore::{ShardCopy, Survey};
use onecopy_server_rules::disk::{Disk, ShardState, Torn};
use onecopy_store::Tiers;
use onecopy_wire::block::REGIONS;
use onecopy_wire::history::{Epoch, HistoryId, Mark};
use onecopy_wire::{BlockAddr, ServerId, ShardId, Version, VolumeId};

use crate::bookmark::{self, Found};
use crate::directories::Directories;
use crate::lineage::Lineage;
use crate::start::tier_options;
use crate::{ServerError, known, record};

/// How many blocks are listed at a time.
const PAGE: usize = 4096;
/// A passing error must not get a write undone.
const READ_TRIES: usize = 8;
/// How often it looks whether a read has ended.
const READ_POLL: Duration = Duration::from_micros(100);

/// A survey's history, epoch and mark.
type Origin = (Option<HistoryId>, Option<u64>, Option<Mark>);

/// What the directory of stopped server `id` holds.
pub fn survey(file: &ClusterFile, id: ServerId, data: &Path) -> Result<Survey, ServerError> {
    let directories = open(file, id, data)?;
    // An `apply` that was cut short leaves the files in two histories.
    if origin_before_plan(&directories)?.is_none() {
        Lineage::read(Arc::clone(&directories))?;
    }
    read(file, id, &directories)
}

/// Moves the directory to `mark`, if it is still as one of `surveys` shows it.
pub fn apply(
    file: &ClusterFile,
    id: ServerId,
    data: &Path,
    surveys: &[Survey],
    mark: Mark,
) -> Result<(), ServerError> {
    let directories = open(file, id, data)?;
    let found = read(file, id, &directories)?;
    // An earlier run may have got this far, and the server may have run since.
    let own = mark_of(&directories)?.filter(|it| it.history == mark.history);
    if own.is_none() {
        // A volume with no block left counts until the journal is rewritten, as by the survey itself.
        let shows = |it: &Survey| {
            let (last_volume, plans) = (it.last_volume, it.plans.clone());
            found.last_volume <= last_volume
                && without_reads(it.clone())
                    == without_reads(Survey { last_volume, plans, ..found.clone() })
        };
        if !surveys.iter().any(shows) {
            return Err(ServerError::NotSurveyed(data.into()));
        }
        let origin: Origin = (found.history, found.epoch, found.mark);
        directories.data.replace(&set_aside_for(mark.history), &record::encode(&(mark, origin)))?;
        bookmark::replace(&directories.data, mark)?;
    }
    Ok(directories.bind(own.unwrap_or(mark))?)
}

/// Which reads fail can differ each time, though nothing was written.
fn without_reads(mut survey: Survey) -> Survey {
    survey.shards.values_mut().for_each(|it| it.spoiled = Version::ZERO);
    survey
}

/// A mistyped path must not pass for an empty disk.
fn open(file: &ClusterFile, id: ServerId, data: &Path) -> Result<Arc<Directories>, ServerError> {
    if !data.is_dir() {
        return Err(ServerError::NoDirectory(data.into()));
    }
    Directories::open(file, id, data)
}

fn read(file: &ClusterFile, id: ServerId, dirs: &Directories) -> Result<Survey, ServerError> {
    let before = origin_before_plan(dirs)?;
    let (history, epoch, mark) = before.map_or_else(|| origin(dirs), Ok)?;
    let plans = before.map(|it| plans_from(dirs, it)).transpose()?.unwrap_or_default();
    let mut known = known::read(dirs.data.path())?.unwrap_or_default();
    // An earlier release has run here since, or the disk had no room.
    if known.epochs.last().is_none_or(|it| Some(it.epoch.id) != epoch) {
        known = known.lasting();
    }
    let mut store = Tiers::open(dirs.data.path(), tier_options(file, id, dirs)?)?;
    let mut held = store.shards_with_blocks();
    held.extend(store.shards());
    let mut shards = BTreeMap::from_iter(held.into_iter().map(|it| (it, copy_of(&store, it))));
    shards.retain(|&id, copy| copy.position > Version::ZERO || store.shards().any(|it| it == id));
    for (&shard, copy) in shards.iter_mut().filter(|(_, it)| it.complete) {
        copy.spoiled = last_spoiled(&mut store, shard)?;
    }
    let has_only_blocks = !shards.is_empty() && store.shards().next().is_none();
    let last_volume = store.last_volume().unwrap_or_default();
    store.close()?;
    Ok(Survey {
        server: id,
        history,
        epoch,
        mark,
        known,
        last_volume,
        shards,
        has_only_blocks,
        plans,
    })
}

fn mark_of(dirs: &Directories) -> Result<Option<Mark>, ServerError> {
    Ok(match bookmark::read(dirs.data.path())? {
        Found::Mark(mark) => Some(mark),
        Found::Nothing | Found::Damaged => None,
    })
}

fn origin(dirs: &Directories) -> Result<Origin, ServerError> {
    let mark = mark_of(dirs)?;
    let history = match mark {
        Some(mark) => Some(mark.history),
        None => dirs.history()?,
    };
    let epoch = mark.map(|it| it.epoch).filter(|it| *it != Epoch::default());
    let epoch = epoch.map(|it| it.id).or(dirs.data.identity().epoch);
    Ok((history, epoch, mark.filter(|it| it.position > 0)))
}

/// Until the server has run in a plan's history, its data is as before, and another plan may have it.
fn origin_before_plan(dirs: &Directories) -> Result<Option<Origin>, ServerError> {
    let Some(mark) = mark_of(dirs)? else { return Ok(None) };
    let saved = read_set_aside(&dirs.data.path().join(set_aside_for(mark.history)));
    Ok(saved.filter(|(applied, _)| *applied == mark).map(|(_, origin)| origin))
}

/// The marks of the plans that took the directory as it was at `origin`.
fn plans_from(dirs: &Directories, origin: Origin) -> io::Result<Vec<Mark>> {
    let mut plans = Vec::new();
    for entry in fs::read_dir(dirs.data.path())? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(&set_aside_for("")) {
            let saved = read_set_aside(&entry.path()).filter(|(_, before)| *before == origin);
            plans.extend(saved.map(|(applied, _)| applied));
        }
    }
    Ok(plans)
}

fn read_set_aside(path: &Path) -> Option<(Mark, Origin)> {
    record::parse(&fs::read(path).ok()?)
}

fn set_aside_for(history: impl Display) -> String {
    format!("{}.before-{history}", bookmark::NAME)
}

fn copy_of(store: &Tiers, shard: ShardId) -> ShardCopy {
    let ShardState { complete, term, mut position, .. } = *store.state(shard);
    let (gaps, mut merged) = (&store.state(shard).receipts.gaps, Version::ZERO);
    let mut ends = BTreeMap::<VolumeId, u64>::new();
    for region in 0..REGIONS {
        let mut from = Some(BlockAddr::new(VolumeId(0), 0));
        while let Some(start) = from {
            let page = store.list(shard, region, start, PAGE);
            for stored in page.iter().filter(|it| !it.discarded) {
                let end = ends.entry(stored.addr.volume()).or_default();
                *end = (stored.addr.block() + 1).max(*end);
            }
            let skipped = page.iter().map(|it| it.version).filter(|&it| gaps.contains(it));
            merged = skipped.fold(merged, Version::max);
            // The state is on flash, which may have been lost or set back without the disk tier.
            if !complete {
                position = page.iter().map(|it| it.version).fold(position, Version::max);
            }
            from = page.get(PAGE - 1).map(|last| last.addr);
        }
    }
    let (is_torn, spoiled) = (!store.torn(shard).is_empty(), Version::ZERO);
    ShardCopy { complete, term, position, is_torn, spoiled, merged, lost: gaps.lost, ends }
}

/// See [`ShardCopy::spoiled`].
fn last_spoiled(store: &mut Tiers, shard: ShardId) -> Result<Version, ServerError> {
    let (torn, mut writes) = (store.torn(shard), store.uncommitted(shard));
    writes.retain(|it| it.replaced < it.version && torn.iter().all(|t| t.version != it.version));
    writes.sort_by_key(|it| it.version);
    for &Torn { addr, version, .. } in writes.iter().rev() {
        let is_under_torn = torn.iter().any(|it| it.replaced == version);
        for tried in 1..=READ_TRIES {
            if store.version(shard, addr) == version {
                store.read(shard, addr, 0);
            } else if is_under_torn && store.replaced(shard, addr, version).is_some() {
                store.read_replaced(shard, addr, version, 0);
            } else {
                break;
            }
            if await_read(store)? {
                break;
            } else if tried == READ_TRIES {
                return Ok(version);
            }
        }
    }
    Ok(Version::ZERO)
}

/// Says whether the one read that is under way succeeds.
fn await_read(store: &mut Tiers) -> Result<bool, ServerError> {
    loop {
        store.poll(clock::now())?;
        if let Some(read) = store.next_read(clock::now()) {
            let is_readable = read.loaded().content().is_some();
            store.recycle(read);
            return Ok(is_readable);
        }
        thread::sleep(READ_POLL);
    }
}
