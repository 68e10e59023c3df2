//! `snapshot rollback` and `volume promote`: a volume becomes what one of its snapshots is.
//!
//! The volume is closed before the first write and opens after the last, so no user sees a mixture.
//! The blocks to write are those above the snapshot's cuts, so a second run finds all that is left.

use anyhow::{Context, Result, ensure};
use onecopy_client::{Attached, Error, Failure};
use onecopy_cluster::{ClusterFile, Control, Refusal};
use onecopy_inspect::{Lister, Snapshots};
use onecopy_map_rules::RewriteEdit;
use onecopy_wire::map::{Volume, Volumes};
use onecopy_wire::snapshot::{Snapshot, SnapshotState};
use onecopy_wire::{Version, VolumeId};
use roaring::RoaringTreemap;
use serde::Serialize;

use super::PRIMARY_TIMEOUT;
use super::rewriter::{Rewriter, Unreadable};
use super::show::{date, ensure_none_lost};
use crate::global::Global;
use crate::output::{confirm, size};

const DOUBTFUL: &str = "the cluster has lost writes since the snapshot was taken, so it may have \
    blocks of other moments; to go on with what is left of it, add --salvage";
const UNREADABLE: &str =
    "bring back any server that is away, or give the block up for good with --salvage";

#[derive(clap::Args)]
pub struct Flags {
    /// Go on with a doubtful snapshot, which may be of no single moment, or past a replica's
    /// unreadable blocks. It then exits 1
    // Opens what is left after an accepted loss; no gain was measured. Off, as a database may not
    // recover from it. Use it if no backup is newer. See journal/rollback-and-replicas.md.
    #[arg(long)]
    salvage: bool,
}

#[derive(Serialize)]
struct RolledBack {
    name: String,
    blocks: u64,
    /// The moment that it now has.
    taken_at: Option<String>,
    written_blocks: u64,
    lost_blocks: Vec<u64>,
    #[serde(skip)]
    is_doubtful: bool,
}

pub fn run(
    file: &ClusterFile,
    name: &str,
    (flags, is_agreed): (&Flags, bool),
    global: &Global,
) -> Result<()> {
    let volumes = Control::new(file).volumes()?;
    let found = volumes.snapshot_named(name).filter(|(_, it)| it.is_readable());
    let (volume, snapshot) = found.ok_or_else(|| Refusal::NoSuchSnapshot(name.into()))?;
    flags.check(Some(snapshot))?;
    if !is_agreed {
        confirm(&format!("Discard all that was written to {} since {name}?", volume.name))?;
    }
    let (mut rewriter, edit) = (Rewriter::new(file, volume)?, RewriteEdit::RollBack(snapshot.id));
    let attached = match volumes.closure(volume.id) {
        Some(_) => rewriter.take_over(edit)?,
        None => rewriter.close(|it| it.prepare_to_fit(snapshot.blocks).map(|()| (edit, ())))?,
    };
    finish(rewriter, &attached, flags)?.report("rolled back", global)
}

pub fn promote(file: &ClusterFile, name: &str, flags: &Flags, global: &Global) -> Result<()> {
    let volumes = Control::new(file).volumes()?;
    let volume = volumes.named(name).ok_or_else(|| Refusal::NoSuchVolume(name.into()))?;
    if volumes.closure(volume.id).ok_or_else(|| Refusal::NoReplica(name.into()))?.snapshot.is_some()
    {
        flags.check(goal(&volumes, volume))?;
    }
    let mut rewriter = Rewriter::new(file, volume)?;
    let attached = rewriter.take_over(RewriteEdit::Promote)?;
    finish(rewriter, &attached, flags)?.report("promoted", global)
}

/// The snapshot that a closed volume would open with. A restore may have dropped it.
fn goal<'a>(volumes: &'a Volumes, volume: &Volume) -> Option<&'a Snapshot> {
    let id = volumes.closure(volume.id)?.snapshot?;
    volumes.snapshots_of(volume.id).iter().find(|it| it.id == id)
}

fn finish(mut rewriter: Rewriter, attached: &Attached, flags: &Flags) -> Result<RolledBack> {
    let (control, volume) = (rewriter.control.clone(), rewriter.record.clone());
    let mut write_all = || {
        let volumes = control.volumes()?;
        let snapshot = goal(&volumes, &volume);
        flags.check(snapshot)?;
        let (written_blocks, lost_blocks) = match snapshot {
            Some(snapshot) => write_back(&mut rewriter, snapshot, flags)?,
            None => Default::default(),
        };
        // A loss meanwhile may have taken some of those writes.
        let volumes = control.volumes()?;
        let snapshot = goal(&volumes, &volume);
        let is_doubtful = flags.check(snapshot)?;
        rewriter.open(attached)?;
        let (name, blocks) = (volume.name.clone(), rewriter.record.blocks);
        let taken_at = snapshot.map(|it| date(it.taken_at));
        let done = RolledBack { name, blocks, taken_at, written_blocks, lost_blocks, is_doubtful };
        anyhow::Ok((done, snapshot.filter(|it| it.is_temporary()).map(|it| it.id)))
    };
    let (done, temporary): (_, Option<VolumeId>) = write_all().with_context(|| {
        format!("{} stays closed until the same command is run again and finishes", volume.name)
    })?;
    if let Some(id) = temporary {
        // If this fails, the coordinators delete it.
        let _ = Snapshots::new(&rewriter.file, PRIMARY_TIMEOUT).delete(&volume, id);
    }
    Ok(done)
}

/// Gives how many blocks it wrote, and those that the volume lacks.
fn write_back(
    rewriter: &mut Rewriter,
    snapshot: &Snapshot,
    flags: &Flags,
) -> Result<(u64, Vec<u64>)> {
    let mut lister = Lister::new(&rewriter.file, PRIMARY_TIMEOUT)?;
    let cuts = lister.cuts(snapshot.id)?;
    // No disk has that moment, so its size would only cut off what is left.
    if flags.salvage && cuts.iter().all(Option::is_none) {
        return Ok(Default::default());
    }
    rewriter.fit(snapshot.blocks)?;
    let name = format!("{}@{}", rewriter.record.name, snapshot.name);
    let source = crate::block::open(&rewriter.file, &name)?.salvaging();
    // A shard that has lost its marker has nothing else to go back to.
    let cut = |shard: onecopy_wire::ShardId| cuts[shard.0 as usize].unwrap_or(Version(u64::MAX));
    let mut changed = lister.changed(rewriter.record.id, cut)?;
    // A replica's moment goes at the end, and with it any good copy on a server that is away.
    let may_lose = flags.salvage || !snapshot.is_temporary();
    let mut copied = rewriter.copy(&source, &mut changed, may_lose);
    if copied.as_ref().is_err_and(is_disk_full) {
        // The writes that are being undone may be what has filled it.
        rewriter.free(&changed)?;
        copied = rewriter.copy(&source, &mut changed, may_lose);
    }
    let marked = copied.map_err(|error| match error.is::<Unreadable>() {
        true => error.context(UNREADABLE),
        false => error,
    })?;
    let lost_blocks = (rewriter.lost_blocks()? - &changed) | RoaringTreemap::from_iter(marked);
    Ok((changed.len(), lost_blocks.into_iter().collect()))
}

fn is_disk_full(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Failed { cause: Failure::DiskFull, .. }))
}

impl Flags {
    /// Says whether the snapshot is doubtful or gone, if that is allowed.
    fn check(&self, snapshot: Option<&Snapshot>) -> Result<bool> {
        let is_doubtful = snapshot.is_none_or(|it| it.state != SnapshotState::Named);
        ensure!(!is_doubtful || self.salvage, DOUBTFUL);
        Ok(is_doubtful)
    }
}

impl RolledBack {
    fn report(&self, done: &str, global: &Global) -> Result<()> {
        let Self { name, blocks, taken_at, written_blocks, lost_blocks, is_doubtful } = self;
        let moment = taken_at.as_ref().map_or("as it is".into(), |it| format!("as it was at {it}"));
        let (size, written) = (size(*blocks), size(*written_blocks));
        global.print(
            self,
            format!("{done} {name}: {size} {moment}, of which {written} was written"),
        )?;
        ensure_none_lost(name, lost_blocks)?;
        ensure!(!is_doubtful, "{name} is open, but may be of no single moment");
        Ok(())
    }
}
