//! `snapshot rollback` and `volume promote`: a volume becomes what one of its snapshots is.
//!
//! The volume is closed before the first write and opens after the last, so no user sees a mixture.
//! The blocks to write are those above the snapshot's cuts, so a second run finds all that is left.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use onecopy_auth::Right;
use onecopy_client::{Access, Error, Failure, Page};
use onecopy_cluster::{ClusterFile, Control, ControlError, Refusal};
use onecopy_inspect::{Lister, Snapshots};
use onecopy_map_rules::{CloseFor, RewriteStep, check_open, is_closed_but_whole};
use onecopy_wire::map::{Volume, Volumes};
use onecopy_wire::snapshot::{Snapshot, SnapshotState};
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{Version, VolumeId};
use roaring::RoaringTreemap;
use serde::Serialize;

use super::older_libraries::OlderLibraries;
use super::replicate::OWN_MOMENT;
use super::rewriter::{Closer, Rewriter, is_disk_full, volumes_to_promote, volumes_to_rewrite};
use super::show::{date, ensure_none_lost};
use super::{PRIMARY_TIMEOUT, may_have_other_holder, older_libraries, room, scan};
use crate::global::Global;
use crate::output::{confirm, remark, size};

/// Servers take a node for alive until 3 s after they last heard it.
const STILL_RUNS: Duration = Duration::from_secs(4);
const HOLDER_AWAY: &str = "a block cannot be read yet; --salvage would give it up";

#[derive(clap::Args)]
pub struct Flags {
    /// Go on with a doubtful snapshot, which may be of no single moment, or past blocks that only
    /// an absent server may have. It then exits 1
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
    (flags, older, is_agreed): (&Flags, OlderLibraries, bool),
    global: &Global,
) -> Result<()> {
    global.require(Right::Administer, "rolling a volume back")?;
    let volumes = volumes_to_rewrite(file)?;
    let found = volumes.snapshot_named(name).filter(|(_, it)| it.is_readable());
    let (volume, snapshot) = found.ok_or_else(|| Refusal::NoSuchSnapshot(name.into()))?;
    let closure = volumes.closure(volume.id);
    ensure!(!closure.is_some_and(|it| it.is_replica), Refusal::Replica(volume.name.clone()));
    flags.check(volume, Some(snapshot))?;
    if !is_agreed {
        confirm(&format!("Discard all that was written to {} since {name}?", volume.name))?;
    }
    let is_whole = closure.is_none_or(|it| it.snapshot.is_none());
    if is_whole {
        older_libraries::refuse_rollback(file, &volume.name, older)?;
        room::check_rollback(file, &volumes, volume, snapshot)?;
    }
    let access = if closure.is_some() { Access::TakeOver } else { Access::Exclusive };
    let mut rewriter = Closer::new(file, &volumes, volume)?.close(CloseFor::Holding, access)?;
    rewriter.begin_or_give_up(|it| {
        it.prepare_to_grow(snapshot.blocks)?;
        if is_whole {
            // Only now has a shrink ended, and can no more writes come.
            room::check_rollback(file, &it.volumes()?, &it.record, snapshot)?;
        }
        it.step(RewriteStep::Begin(snapshot.id))
    })?;
    finish(rewriter, flags)?.report("rolled back", global)
}

pub fn promote(
    file: &ClusterFile,
    name: &str,
    (flags, older, is_agreed): (&Flags, OlderLibraries, bool),
    global: &Global,
) -> Result<()> {
    let volumes = volumes_to_promote(file)?;
    let volume = volumes.named(name).ok_or_else(|| Refusal::NoSuchVolume(name.into()))?;
    let closure = volumes.closure(volume.id).filter(|_| !is_closed_but_whole(&volumes, volume.id));
    let closure = closure.ok_or_else(|| Refusal::NoReplica(name.into()))?;
    ensure!(closure.snapshot.is_some(), Refusal::NoWholeMoment(name.into()));
    let goal = goal(&volumes, volume);
    flags.check(volume, goal)?;
    older_libraries::refuse_promotion(&volumes, volume, older)?;
    let closer = Closer::new(file, &volumes, volume)?;
    if closure.is_replica && !is_agreed {
        if goal.is_some_and(|it| !it.is_temporary() || it.name.starts_with(OWN_MOMENT)) {
            confirm(&format!(
                "No round has ended since {name} became a replica, so it lacks all that was written \
                 in the other cluster. Open it with its own old data?"
            ))?;
        } else if closer.is_occupied_for(STILL_RUNS)? {
            confirm(&format!(
                "`volume replicate` still runs for {name}, so its source may be alive, and have later \
                 writes. End the replication, and open {name} without them?"
            ))?;
        }
    }
    finish(closer.close(CloseFor::Promotion, Access::TakeOver)?, flags)?.report("promoted", global)
}

/// Opens a volume that a tool has closed, unless that has begun to rewrite it.
pub fn give_up(
    file: &ClusterFile,
    volumes: &Volumes,
    volume: &Volume,
    access: Access,
) -> Result<()> {
    if !is_closed_but_whole(volumes, volume.id) {
        return Ok(check_open(volumes, volume.id)?);
    }
    Closer::new(file, volumes, volume)?.close(CloseFor::Holding, access)?.open(RewriteStep::GiveUp)
}

/// The snapshot that a closed volume would open with. A restore may have dropped it.
fn goal<'a>(volumes: &'a Volumes, volume: &Volume) -> Option<&'a Snapshot> {
    let id = volumes.closure(volume.id)?.snapshot?;
    volumes.snapshots_of(volume.id).iter().find(|it| it.id == id)
}

fn finish(mut rewriter: Rewriter, flags: &Flags) -> Result<RolledBack> {
    let (done, moment) = write_and_open(&mut rewriter, flags).map_err(|it| rewriter.advise(it))?;
    let volume = rewriter.record.clone();
    match moment {
        Some(moment) if done.lost_blocks.is_empty() => {
            // If this fails, the coordinators delete it.
            let _ = Snapshots::new(&rewriter.file, PRIMARY_TIMEOUT).delete(&volume, moment.id);
        }
        Some(_) => remark(format!(
            "its last whole moment stays as a snapshot {}@promoted-…; if a disk with the lost blocks \
             comes back, read them from that",
            volume.name
        )),
        None => {}
    }
    if let Err(error) = rewriter.finish_shrink() {
        let name = &volume.name;
        remark(format!("{name} is open; resize it to its present size before it grows: {error}"));
    }
    Ok(done)
}

/// Also gives a replica's moment, which has now served.
fn write_and_open(
    rewriter: &mut Rewriter,
    flags: &Flags,
) -> Result<(RolledBack, Option<Snapshot>)> {
    let (volumes, volume) = (rewriter.volumes()?, rewriter.record.clone());
    let goal = goal(&volumes, &volume);
    let mut done = RolledBack {
        name: volume.name.clone(),
        blocks: volume.blocks,
        taken_at: goal.map(|it| match volumes.pairing(volume.id) {
            // Its snapshot was taken only as the round ended.
            Some(pairing) if it.is_temporary() => date(pairing.taken_at),
            _ => date(it.taken_at),
        }),
        written_blocks: 0,
        lost_blocks: Vec::new(),
        is_doubtful: flags.check(&volume, goal)?,
    };
    if let Some(goal) = goal {
        write_back(rewriter, goal, flags, &mut done)?;
    }
    let (blocks, keeps_goal) = (done.blocks, !done.lost_blocks.is_empty());
    let mut open = |salvage| rewriter.open(RewriteStep::Open { blocks, salvage, keeps_goal });
    match open(done.is_doubtful) {
        // A loss meanwhile may have taken some of those writes.
        Err(error) if flags.salvage && is_doubtful(&error) => {
            done.is_doubtful = true;
            open(true)?;
        }
        opened => opened?,
    }
    Ok((done, goal.filter(|it| it.is_temporary()).cloned()))
}

fn write_back(
    rewriter: &mut Rewriter,
    snapshot: &Snapshot,
    flags: &Flags,
    done: &mut RolledBack,
) -> Result<()> {
    let mut lister = Lister::new(&rewriter.file, PRIMARY_TIMEOUT)?;
    let cuts = lister.cuts(snapshot.id)?;
    // No disk has that moment, so its size would only cut off what is left.
    if done.is_doubtful && cuts.iter().all(Option::is_none) {
        return Ok(());
    }
    // Only release 0.6.0 has left a closed volume smaller than its goal.
    rewriter.grow(snapshot.blocks)?;
    let name = format!("{}@{}", rewriter.record.name, snapshot.name);
    let source = crate::block::open(&rewriter.file, &name)?.salvaging();
    // A shard that has lost its marker has nothing else to go back to.
    let cut = |shard: onecopy_wire::ShardId| cuts[shard.0 as usize].unwrap_or(Version(u64::MAX));
    let changed = lister.changed(rewriter.record.id, cut)?;
    let mut wanted = changed.clone();
    wanted.remove_range(snapshot.blocks..);
    let (control, id) = (&rewriter.control, rewriter.record.id);
    let read = |blocks: &[u64]| {
        let pages = flags.read(&source, blocks)?;
        if !flags.salvage {
            refuse_absent_holders(control, id, &pages)?;
        }
        Ok(pages)
    };
    let copy = || rewriter.copy(read, &wanted, |_| Ok(()));
    let marked = match copy() {
        Err(error) if error.downcast_ref().is_some_and(is_disk_full) => {
            // The writes that are being undone may be what has filled it.
            rewriter.free(&changed)?;
            copy().map_err(|error| match error.downcast_ref().is_some_and(is_disk_full) {
                true => error.context(format!(
                    "delete any later snapshot or make other room; `onecopy volume export {name}` \
                     needs none"
                )),
                false => error,
            })?
        }
        copied => copied?,
    };
    let lost =
        (rewriter.lost_blocks(snapshot.blocks)? - &wanted) | RoaringTreemap::from_iter(marked);
    (done.blocks, done.written_blocks) = (snapshot.blocks, wanted.len());
    done.lost_blocks = lost.into_iter().collect();
    Ok(())
}

fn is_doubtful(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(ControlError::Refused(Refusal::GoalDoubtful(_))))
}

/// A server of version 7 calls a block lost even if its holder is only away.
fn refuse_absent_holders(
    control: &Control,
    id: VolumeId,
    pages: &[(u64, Option<Page>)],
) -> Result<()> {
    let mut lost = pages.iter().filter(|it| it.1.is_none()).map(|it| it.0).peekable();
    if lost.peek().is_some()
        && let map = control.map()?
        && map.version < ClusterVersion(8)
        && let Some(block) = lost.find(|&it| may_have_other_holder(&map, id, it))
    {
        return Err(Error::Failed { block, cause: Failure::HolderAway }).context(HOLDER_AWAY);
    }
    Ok(())
}

fn is_holder_away(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Failed { cause: Failure::HolderAway, .. }))
}

impl Flags {
    /// Says whether the snapshot is doubtful or gone, if that is allowed.
    fn check(&self, volume: &Volume, snapshot: Option<&Snapshot>) -> Result<bool> {
        let is_doubtful = snapshot.is_none_or(|it| it.state != SnapshotState::Named);
        ensure!(!is_doubtful || self.salvage, Refusal::GoalDoubtful(volume.name.clone()));
        Ok(is_doubtful)
    }

    /// Only a salvage takes a block for lost that an absent server may have.
    fn read(
        &self,
        source: &onecopy_client::Volume,
        blocks: &[u64],
    ) -> Result<Vec<(u64, Option<Page>)>> {
        match (scan(source, blocks), blocks) {
            (Err(error), _) if is_holder_away(&error) && !self.salvage => {
                Err(error.context(HOLDER_AWAY))
            }
            (Err(error), &[block]) if is_holder_away(&error) => Ok(vec![(block, None)]),
            (Err(error), _) if is_holder_away(&error) => {
                let (first, second) = blocks.split_at(blocks.len() / 2);
                let mut pages = self.read(source, first)?;
                pages.extend(self.read(source, second)?);
                Ok(pages)
            }
            (pages, _) => pages,
        }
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
