//! A stopped server's side of a restore of the coordinators: saying what its disk holds, and moving
//! its directory into the history that was planned from that.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io, thread};

use onecopy_cluster::ClusterFile;
use onecopy_map_rules::ancestry::Found;
use onecopy_map_rules::restore::{ShardCopy, Survey, Undone};
use onecopy_os::clock;
use onecopy_server_rules::disk::{Disk, DiskBlocks, DiskRepair, ShardState, Torn};
use onecopy_store::Tiers;
use onecopy_wire::block::REGIONS;
use onecopy_wire::clones::Cloned;
use onecopy_wire::history::{Epoch, HistoryId, MapMark};
use onecopy_wire::snapshot::Snapshot;
use onecopy_wire::version::Since;
use onecopy_wire::{BlockAddr, ServerId, ShardId, Version, VolumeId};

use crate::bookmark;
use crate::directories::Directories;
use crate::map_ancestry::MapAncestry;
use crate::start::{last_commit, tier_options};
use crate::{ServerError, floors, known_map, record};

/// The file with the mark of the last plan that had writes of this disk to undo, and those writes.
const UNDONE: &str = "restore.undone";
/// How many blocks are listed at a time.
const PAGE: usize = 4096;
/// More than a shard has writes in flight.
const LATEST: usize = 4096;
/// A passing error must not get a write undone.
const READ_TRIES: usize = 8;
/// How often it looks whether a read has ended.
const READ_POLL: Duration = Duration::from_micros(100);

/// A survey's history, epoch and mark.
type Origin = (Option<HistoryId>, Option<u64>, Option<MapMark>);

/// What the directory of stopped server `id` holds.
pub fn survey(file: &ClusterFile, id: ServerId, data: &Path) -> Result<Survey, ServerError> {
    let directories = open(file, id, data)?;
    // An `apply` that was cut short leaves the files in two histories.
    if origin_before_plan(&directories)?.is_none() {
        MapAncestry::read(Arc::clone(&directories))?;
    }
    let mut survey = read(file, id, &directories)?;
    if let Some(history) = survey.history {
        survey.noted = floors::noted(&directories, history)?;
    }
    Ok(survey)
}

/// Moves the directory to `mark`, if it is still as one of `surveys` shows it.
pub fn apply(
    file: &ClusterFile,
    id: ServerId,
    data: &Path,
    (surveys, undone): (&[Survey], &[Undone]),
    mark: MapMark,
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
        if last_commit::looks_torn(&directories)? {
            open_store(file, id, &directories, false)?.close()?;
        }
        let origin: Origin = (found.history, found.epoch, found.mark);
        directories.data.replace(&set_aside_for(mark.history), &record::encode(&(mark, origin)))?;
        bookmark::replace(&directories.data, mark)?;
    }
    let undone = Vec::from_iter(undone.iter().filter(|it| it.server == id));
    // The store stays as it was surveyed, since another plan may yet take this one's place.
    let needs_list = !undone.is_empty() || read_undone(&directories).is_err();
    if own.is_none_or(|it| it == mark) && needs_list {
        directories.data.replace(UNDONE, &record::encode(&(mark, undone)))?;
    }
    Ok(directories.bind(own.unwrap_or(mark))?)
}

/// At the first start under a plan, notes as torn the writes that it gives up. A leader then undoes
/// them, and a merge passes them over.
pub(crate) fn note_undone_as_torn(
    file: &ClusterFile,
    id: ServerId,
    dirs: &Directories,
) -> Result<(), ServerError> {
    let (mark, undone) = match read_undone(dirs) {
        Ok(Some(list)) => list,
        Err(cause) if origin_before_plan(dirs)?.is_some() => {
            return Err(ServerError::UndoneUnreadable {
                path: dirs.data.path().join(UNDONE),
                cause,
            });
        }
        // Once the server has run in the plan's history, the list has done its work.
        Ok(None) | Err(_) => return Ok(()),
    };
    if mark_of(dirs)? != Some(mark) {
        return Ok(());
    }
    let mut store = Tiers::open(dirs.data.path(), tier_options(file, id, dirs)?)?;
    for Undone { shard, versions, .. } in undone {
        let (torn, mut writes) = (store.torn(shard), store.uncommitted(shard));
        writes.retain(|it| it.replaced < it.version && versions.contains(&it.version));
        // A write may list several that were kept. Only the last can be the one before.
        writes.sort_by_key(|it| (it.version, Reverse(it.replaced)));
        writes.dedup_by_key(|it| it.version);
        writes.retain(|write| torn.iter().all(|it| it.version != write.version));
        store.note_undoing(shard, &writes);
        // The notes are durable with the next record.
        let state = store.state(shard);
        store.stage(shard, &state.record_with(state.receipts.clone()));
    }
    Ok(store.close()?)
}

fn read_undone(dirs: &Directories) -> io::Result<Option<(MapMark, Vec<Undone>)>> {
    match fs::read(dirs.data.path().join(UNDONE)) {
        Ok(bytes) => record::parse(&bytes).map(Some).ok_or(io::Error::other("it is damaged")),
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(cause) => Err(cause),
    }
}

/// Which reads fail can differ each time, though nothing was written, and an earlier plan may have
/// noted some writes as torn. The host's notes are no part of the disk.
fn without_reads(mut survey: Survey) -> Survey {
    survey.noted.clear();
    for copy in survey.shards.values_mut() {
        (copy.unreadable, copy.torn) = Default::default();
    }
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
    let mut known = known_map::read(dirs.data.path())?.unwrap_or_default();
    // An earlier release has run here since, or the disk had no room.
    if known.epochs.last().is_none_or(|it| Some(it.epoch.id) != epoch) {
        known = known.lasting();
    }
    // Until a plan is applied the coordinators may come back, and they can tell a tear from rot.
    let mut store = open_store(file, id, dirs, last_commit::looks_torn(dirs)?)?;
    let mut held = store.shards_with_blocks();
    held.extend(store.shards());
    let mut shards = BTreeMap::from_iter(held.into_iter().map(|it| (it, copy_of(&store, it))));
    shards.retain(|&id, copy| copy.position > Version::ZERO || store.shards().any(|it| it == id));
    for (&shard, copy) in &mut shards {
        let has_barriers = store.has_barriers();
        let torn =
            if has_barriers { <dyn Disk>::torn_in_doubt(&store, shard) } else { store.torn(shard) };
        copy.torn = torn.iter().map(|it| it.version).collect();
        copy.unreadable = unreadable(&mut store, shard, torn)?;
        // Release 0.4.0 acknowledged a write before it had sealed its commit.
        copy.unreadable.extend(&copy.torn);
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
        noted: BTreeMap::new(),
        version: dirs.version(),
    })
}

/// It keeps a last commit of 0.4.0 that looks torn, since a plan undoes what is torn in it. No later
/// release has acknowledged a write of such a commit, and the plan sets a new floor.
fn open_store(
    file: &ClusterFile,
    id: ServerId,
    dirs: &Directories,
    is_read_only: bool,
) -> Result<Tiers, ServerError> {
    let mut options = tier_options(file, id, dirs)?;
    // Moving blocks between the tiers finds damage, and the next survey would then differ.
    options.flash_blocks = options.flash_blocks.and(Some(usize::MAX));
    if last_commit::is_of_0_4(dirs)? && last_commit::looks_torn(dirs)? {
        options.flash.flushed_commit = u64::MAX;
    }
    (options.flash.is_read_only, options.disk.is_read_only) = (is_read_only, is_read_only);
    Ok(Tiers::open(dirs.data.path(), options)?)
}

fn mark_of(dirs: &Directories) -> Result<Option<MapMark>, ServerError> {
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
fn plans_from(dirs: &Directories, origin: Origin) -> io::Result<Vec<MapMark>> {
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

fn read_set_aside(path: &Path) -> Option<(MapMark, Origin)> {
    record::parse(&fs::read(path).ok()?)
}

fn set_aside_for(history: impl Display) -> String {
    format!("{}.before-{history}", bookmark::NAME)
}

fn copy_of(store: &Tiers, shard: ShardId) -> ShardCopy {
    let ShardState { complete, term, mut position, .. } = *store.state(shard);
    let (gaps, mut merged) = (&store.state(shard).receipts.gaps, Version::ZERO);
    let mut ends = BTreeMap::<VolumeId, u64>::new();
    let (mut latest, mut snapshots, mut clones) =
        (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    for region in 0..REGIONS {
        let mut from = Some(BlockAddr::new(VolumeId(0), 0));
        while let Some(start) = from {
            let page = store.list(shard, region, start, PAGE);
            for stored in page.iter().filter(|it| !it.discarded) {
                let end = ends.entry(stored.addr.volume()).or_default();
                *end = (stored.addr.block() + 1).max(*end);
            }
            let markers = page
                .iter()
                .filter(|it| it.discarded && it.addr == Snapshot::marker(it.addr.volume(), shard));
            snapshots.extend(markers.map(|it| it.addr.volume()));
            let discarded = page.iter().filter(|it| it.discarded);
            clones.extend(discarded.filter_map(|it| Cloned::marked_by(it.addr, shard)));
            // A merge comes before the term's mark, which makes the gap that its versions lie in.
            let is_merged = |&it: &Version| gaps.contains(it) || complete && it > position;
            merged = page.iter().map(|it| it.version).filter(is_merged).fold(merged, Version::max);
            // The state is on flash, which may have been lost or set back without the disk tier.
            if !complete {
                position = page.iter().map(|it| it.version).fold(position, Version::max);
                let sound = page.iter().filter(|it| store.condition(shard, it.addr).flaw.is_none());
                latest.extend(sound.map(|it| it.version));
                while latest.len() > LATEST {
                    latest.pop_first();
                }
            }
            from = page.get(PAGE - 1).map(|last| last.addr);
        }
    }
    let (latest, lost) = (Vec::from_iter(latest), gaps.lost);
    let left_out = Since(store.left_out(shard).unwrap_or_default());
    ShardCopy {
        complete,
        term,
        position,
        latest,
        merged,
        lost,
        left_out,
        ends,
        snapshots: Since(snapshots),
        clones: Since(clones),
        nominees: Since(Some(store.state(shard).receipts.nominees.clone())),
        ..ShardCopy::default()
    }
}

/// See [`ShardCopy::unreadable`]. `bad` are its torn writes.
fn unreadable(
    store: &mut Tiers,
    shard: ShardId,
    mut bad: Vec<Torn>,
) -> Result<Vec<Version>, ServerError> {
    let (mut writes, mut unreadable) = (store.uncommitted(shard), Vec::new());
    writes.retain(|it| it.replaced < it.version && bad.iter().all(|t| t.version != it.version));
    writes.sort_by_key(|it| Reverse((it.version, it.replaced)));
    writes.dedup_by_key(|it| it.version);
    for write in writes {
        let is_current = store.version(shard, write.addr) == write.version;
        let matters = is_current || bad.iter().any(|it| it.replaced == write.version);
        if matters && !is_readable(store, shard, write)? {
            unreadable.push(write.version);
            bad.push(write);
        }
    }
    Ok(unreadable)
}

fn is_readable(store: &mut Tiers, shard: ShardId, write: Torn) -> Result<bool, ServerError> {
    let Torn { addr, version, .. } = write;
    for _ in 0..READ_TRIES {
        if store.version(shard, addr) == version {
            store.read(shard, addr, 0);
        } else if store.replaced(shard, addr, version).is_some() {
            store.read_replaced(shard, addr, version, 0);
        } else {
            break;
        }
        if await_read(store)? {
            return Ok(true);
        }
    }
    Ok(false)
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
