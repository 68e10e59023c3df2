//! The instance on its volume: its pages, its [WAL](wal), a [skeleton] of its data directory, and a
//! [head] that leads to these. The working directory is a copy, which each start makes anew.
//!
//! These stay true:
//! - Nothing reaches the volume before the WAL that it rests on. So the volume is at all times what
//!   a disk could be after a power cut, and recovery makes it whole.
//! - A start uses nothing of the directory but edits to its settings and, if it had the latest run,
//!   its WAL and the slots that were put in it after a clean stop.
//! - The skeleton takes only the changes that are in the [register], and no file gives a relation's size.
//! - A volume that has gone back begins a new timeline, which its [lineage] demands until it has.
//! - No [timeline](timelines) begins that the cluster has seen this instance or a copy use.
//! - A directory that is refused has not attached the volume, as far as that can be told from outside.

mod blocks;
mod claim;
mod commands;
mod convert;
mod copy;
mod deleted;
mod head;
mod layout;
mod lineage;
mod logical;
mod losses;
mod marks;
mod register;
pub mod room;
mod run;
mod saver;
mod settings;
mod skeleton;
mod slot;
mod timelines;
mod wal;

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use anyhow::{Context, Result};
use onecopy_client::{ClusterFile, EngineVolume};
use onecopy_cluster::Control;
use onecopy_os::random;
use onecopy_postgres_channel::{Channel, Retention, Scope};

use crate::attachment;
use crate::space::Space;
pub use blocks::Blocks;
use claim::Claim;
pub use commands::{Told, move_onto, rebuild};
pub use copy::Role;
use deleted::Deleted;
use head::{Head, Label};
use lineage::Lineage;
use losses::Losses;
pub use marks::Outside;
use register::Register;
use run::{Progress, Run};
use saver::Saver;
use skeleton::{Kept, Skeleton};
use timelines::Timelines;
pub use wal::Groups;
use wal::Shipper;

const REBUILD: &str = "`onecopy-postgres-agent rebuild`";

/// What PostgreSQL says of a start.
#[derive(Clone, Copy)]
pub struct Start {
    /// Whether it follows a crash.
    pub is_restart: bool,
    pub retention: Retention,
}

/// A run that has begun. PostgreSQL may start once its parts have their threads.
pub struct Instance {
    pub volume: EngineVolume,
    pub space: Space,
    pub saver: Saver,
    pub register: Arc<Register>,
    pub shipper: Shipper,
}

impl Instance {
    /// Takes the volume, brings the working directory onto it if it is not yet, and makes the
    /// directory from it.
    pub fn start(
        file: &ClusterFile,
        name: &str,
        channel: &'static Channel,
        Start { is_restart, retention }: Start,
    ) -> Result<Self> {
        let lock = run::lock()?;
        let claim = Claim::make(file, name, is_restart)?;
        let volume = attachment::open(file, name, claim.access(), channel.buffers().len())?;
        // The volume tells only of the losses that come after it was opened.
        let losses = losses::check(file, Some(&claim.losses))?;
        let map = Control::new(file).map()?;
        claim::check_rollbacks(&map, &claim.run)?;
        let space = Space::open(&volume, &claim.outside, claim.version)?;
        let mut blocks = Blocks::new(&volume, &space)?;
        let ((mut head, lists), is_rebuilt) = (take_head(&mut blocks, &claim)?, claim.is_rebuilt());
        let mut run = claim.run;
        if !std::mem::replace(&mut run.is_converted, true) {
            run.save(&losses)?;
        }

        let mut skeleton = Skeleton::load(&mut blocks, head.skeleton)?;
        copy::check_is_finished(&skeleton, &run)?;
        space.require_writes(&skeleton.list_writes(lists))?;
        skeleton.forget_discarded_segments(&mut blocks, &head)?;
        let ran_last = run.ids.contains(&head.wal.run);
        let deleted = if ran_last { Deleted::find(&skeleton) } else { Deleted::default() };
        let histories = deleted::read_histories()?;
        let kept = make_directory(&mut blocks, &head, &skeleton, &mut run)?;
        deleted.list_relations(&skeleton);
        // An old copy of the directory lacks later slots too, so only these two cases count.
        if is_rebuilt || room::is_lacking() {
            deleted.drop_slots()?;
        }
        if room::is_lacking() {
            room::make(&mut blocks, &head, &mut skeleton, retention, claim.version)?;
        }
        convert::Stamp::retire(&volume)?;
        space.reset(&skeleton.lengths())?;
        let needs = wal::Needs {
            redo: head.redo(),
            timeline: head.latest_timeline(),
            archives: retention.archives,
            keeps_older: kept.saw_stop,
        };
        let mut log =
            wal::restore(&mut blocks, &claim.outside, &head, &skeleton, needs, random::number())?;
        skeleton.forget_unused_segments();
        deleted.redo_edits_of_histories(&head, if kept.saw_stop { &histories } else { &[] })?;
        let wal_end = (log.found.0, log.found.1.end);
        let (lineage, has_gone_back) =
            Lineage::next(&skeleton, &head, &run, (&map, &losses), wal_end);
        // The first save stores this together with the lineage, so a kill leaves both or neither.
        if has_gone_back {
            logical::invalidate_slots()?;
        }
        let seals = Arc::new(log.seals);
        let register = Arc::new(Register::take_stock(channel, Arc::clone(&seals))?);
        channel.branch().set(lineage.owed(&head));
        channel.wal().set_found(log.found.0, log.found.1);
        channel.wal().backlog.raise(log.backlog.end());
        begin_run(&blocks, &mut head, &mut run, &losses, log.anchor)?;
        write_control(&head)?;

        log.chunks.reserve = room::reserve(&volume, retention);
        let chunks = Arc::new(log.chunks);
        let shipper =
            Shipper::new(Blocks::new(&volume, &space)?, Arc::clone(&chunks), seals, &head.wal);
        (skeleton.home, skeleton.lineage) = (Some(run.volume), Some(lineage));
        let system = (!lineage.is_separating).then(|| head.identifier());
        let timelines = Timelines::new(&volume, claim.volume, system);
        let mut saver = Saver {
            channel,
            blocks,
            head,
            skeleton,
            chunks,
            backlog: log.backlog,
            most_recycled: retention.most_recycled,
            register,
            timelines,
            run,
            progress: Progress::at_start(&losses),
            _directory_lock: lock,
        };
        // PostgreSQL is about to act on edits, such as a new `standby.signal`.
        saver.save_files(Scope::Files)?;
        room::forget_lack();
        Ok(Self { volume, space, register: Arc::clone(&saver.register), saver, shipper })
    }
}

/// Reads the attached volume's head, and how many lists of extents that counts. If it has none yet,
/// the working directory is converted first.
fn take_head(blocks: &mut Blocks, claim: &Claim) -> Result<(Head, usize)> {
    let label = Label::read(&blocks.volume)?;
    claim.check(&label, blocks.volume.blocks())?;
    if let Label::Head(head, lists) = label {
        blocks.space.require_lists(lists)?;
        return Ok((head, lists));
    }
    crate::log("copying the data directory onto the volume");
    claim.run.save(&claim.losses)?;
    Ok((convert::convert(blocks, claim)?, 0))
}

/// Makes all of the working directory but `pg_control` and the WAL that is in the log.
fn make_directory(
    blocks: &mut Blocks,
    head: &Head,
    skeleton: &Skeleton,
    run: &mut Run,
) -> Result<Kept> {
    let wal = run.ids.contains(&head.wal.run);
    // A copy from before the stop has the run's id too, and files that were removed since.
    let local = layout::unless_missing(fs::read(layout::CONTROL)).context(layout::CONTROL)?;
    let kept =
        Kept { wal, saw_stop: wal && head.is_shut_down() && local == Some(head.control_file()) };
    skeleton.restore(blocks, kept)?;
    File::open(layout::SLOTS).and_then(|it| it.sync_all()).context(layout::SLOTS)?;
    skeleton.merge_settings(blocks, &run.settings)?;
    run.settings = skeleton.settings();
    run::write_guard()?;
    Ok(kept)
}

/// Call it once an old copy's slots and segments are gone for good, as they would count as brought.
fn write_control(head: &Head) -> Result<()> {
    // The postmaster reads it before it starts the agent, so it is never cut short.
    let file = File::options().write(true).create(true).truncate(false).open(layout::CONTROL);
    file.and_then(|file| file.write_all_at(&head.control_file(), 0)).context(layout::CONTROL)
}

/// The directory names both runs while the head changes, so that a crash costs it no WAL.
fn begin_run(
    blocks: &Blocks,
    head: &mut Head,
    run: &mut Run,
    losses: &Losses,
    next: wal::Anchor,
) -> Result<()> {
    // No power cut may bring back the WAL of another run.
    File::open(layout::WAL)?.sync_all()?;
    (run.ids, run.runs) = (vec![head.wal.run, next.run], head.runs);
    run.mark = None;
    run.save(losses)?;
    (head.wal, head.runs) = (next, head.runs + 1);
    head.write(blocks)?;
    (run.ids, run.runs) = (vec![next.run], head.runs);
    run.mark = Some(marks::write(&blocks.volume)?);
    run.save(losses)
}
