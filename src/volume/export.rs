//! `volume export`: a volume as it was at one moment. It reads only the blocks that hold data.
//!
//! It reads a temporary snapshot. If it can take none, it lists every block's version before the copy
//! and again after it. If the two listings are the same, each block had the bytes that were copied for
//! all the time between them.

use std::fmt::Display;
use std::io::{self, Write};
use std::iter;
use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::{Context, Result, anyhow, bail, ensure};
use onecopy_auth::Holder;
use onecopy_client::{Error, Failure, Volume};
use onecopy_cluster::{ClusterFile, Control};
use onecopy_inspect::{ListError, Lister, Listing, Snapshots, Temporary, name_some};
use onecopy_map_rules::check_open;
use onecopy_wire::map::{self, ClusterMap};
use onecopy_wire::snapshot::SnapshotState;
use onecopy_wire::{BLOCK_SIZE, Block, BlockAddr, ZERO_BLOCK};
use roaring::RoaringTreemap;

use super::backup::{self, Ending, Header};
use super::destination::Destination;
use super::show::{Copied, date, ensure_none_lost};
use super::source::{Earlier, Source};
use super::{
    BATCH, PRIMARY_TIMEOUT, chunks, lost_mark, may_have_other_holder, progress, scan_past_damage,
};
use crate::global::Global;
use crate::output::remark;

const CANNOT_WRITE: &str = "cannot write the image";
const EVERY_BLOCK: std::ops::Range<u64> = 0..BlockAddr::MAX_BLOCKS;

#[derive(clap::Args)]
pub struct Options {
    /// The volume, or a snapshot as VOLUME@NAME
    name: String,
    /// A new file, a pipe or a device; or - for standard output
    image: PathBuf,
    /// Make an increment, which has only the changes since this backup or increment
    // With 1% changed it took 1% of the bytes and under 3% of the time. Off, as an import then
    // needs the whole chain. Give it between full backups. See journal/increments.md.
    #[arg(long, value_name = "EARLIER_FILE", conflicts_with_all = ["raw", "fuzzy"])]
    since: Option<PathBuf>,
    /// With --since, read only the two ends of that file. Damage between them goes unseen
    // Saves reading the earlier file, which for a full backup takes as long as `verify-backup`. Off,
    // as no increment of a damaged file can be imported. Give it if the file was just verified. See
    // journal/bugs/3015-increments-on-a-damaged-base.md.
    #[arg(long, requires = "since")]
    trust_earlier: bool,
    /// Write the volume's bytes and nothing else, for other programs. Nothing shows damage to those
    // Gives what `qemu-img` and `dd` read. Off, as an import cannot check it. Use it to leave
    // onecopy, or to go back to 0.3.0. See journal/bugs/135-a-backup-proves-itself.md.
    #[arg(long)]
    raw: bool,
    /// Take no snapshot, and accept blocks of different moments if something writes meanwhile
    // Needs no snapshot and no stop of the writers; the gain was not measured. Off, as the image may be of no
    // moment. Use it with a database's own backup mode. See journal/export-and-import.md.
    #[arg(long)]
    fuzzy: bool,
    /// Mark lost blocks as such in the image and list them, or read a doubtful snapshot. It then exits 1
    // Saves the rest of a damaged volume; no gain was measured. Off, as the image is not whole.
    // Use it once `recover` has nothing. See journal/export-and-import.md and
    // journal/reporting-damage.md.
    #[arg(long)]
    salvage: bool,
    /// Overwrite a block device without asking. With no terminal, that needs this
    // Lets a script go on; no gain was measured. Off, as a wrong path would destroy a device. Give
    // it where the path is certain. See journal/bugs/137-destroying-without-a-terminal.md.
    #[arg(long, short)]
    yes: bool,
}

struct Export<'a> {
    options: &'a Options,
    /// What is read.
    volume: Volume,
    earlier: Option<Earlier>,
    /// What is read in place of the volume, or why the volume itself is.
    temporary: Result<Temporary>,
    data_blocks: u64,
    ending: Ending,
    /// Those that the image lacks, though a server that is away may have them.
    awaited_blocks: Vec<u64>,
}

/// The volume, or a snapshot in the form of one.
struct Subject {
    record: map::Volume,
    taken_at: u64,
    is_doubtful: bool,
}

enum Image {
    Backup(backup::Writer<Destination>),
    Raw(Destination),
}

pub fn run(options: &Options, file: &ClusterFile, global: &Global) -> Result<()> {
    let earlier = options
        .since
        .as_deref()
        .map(|it| Source::open(it)?.into_earlier(options.trust_earlier))
        .transpose()?;
    let volume = crate::block::open(file, &options.name)?;
    let out = Destination::open(&options.image, options.yes)?;
    if let (Some(earlier), Destination::Stream(out)) = (&earlier, &out) {
        ensure!(
            !earlier.is_harmed_by(out.file())?,
            "the increment would overwrite {}, or the backup before it; name another place",
            earlier.name
        );
    }
    // Anything else may be standard output under another name.
    let may_print = matches!(out, Destination::NewFile(_));
    let exported = Export::new(options, (file, volume), earlier).and_then(|it| it.run(file, out));
    let (copied, is_doubtful) = exported.with_context(|| match may_print {
        true => format!("{:?} was not made", options.image),
        false => "the image is incomplete".into(),
    })?;
    match may_print {
        true => copied.print("exported", global)?,
        false if !options.raw => remark(copied.text("exported")),
        false => remark(format!(
            "{}\nto import it from a pipe, pass --size {}",
            copied.text("exported"),
            copied.bytes()
        )),
    }
    if let Some(awaited) = name_some("block", &copied.awaited_blocks) {
        let lost = copied.lost_for_good();
        let also = name_some("block", &lost).map(|it| format!("has lost {it}, and "));
        bail!(
            "the image is not whole: it {}lacks {awaited}, which a server that is away may still \
             have; export it again once that server is back",
            also.unwrap_or_default()
        );
    }
    ensure_none_lost("the image", &copied.lost_blocks)?;
    ensure!(!is_doubtful, "the snapshot is doubtful, so the image may be of no single moment");
    Ok(())
}

impl<'a> Export<'a> {
    fn new(
        options: &'a Options,
        (file, mut volume): (&ClusterFile, Volume),
        earlier: Option<Earlier>,
    ) -> Result<Self> {
        let volumes = Control::new(file).with_timeout(PRIMARY_TIMEOUT).volumes()?;
        let record = volumes.origin(volume.id()).ok_or(ListError::Deleted)?;
        if let Some(Earlier { name, header, moment, .. }) = &earlier {
            ensure!(
                header.cluster == file.id.to_string() && moment.volume == record.id,
                "{name} is of another volume; name a backup of {}, or leave --since out",
                record.name
            );
        }
        if !volume.is_snapshot() {
            check_open(&volumes, record.id)?;
        }
        let temporary = if volume.is_snapshot() || options.fuzzy {
            Err(anyhow!("none was asked for"))
        } else if matches!(file.client_credential()?.holder(), Holder::Node(..)) {
            Err(anyhow!("a database node's credential may take none"))
        } else {
            let snapshots = Snapshots::new(file, PRIMARY_TIMEOUT);
            snapshots.take_temporary(record, ".export-").map_err(Into::into)
        };
        if let Ok(temporary) = &temporary {
            volume = volume.client().volume(&temporary.name())?;
        }
        let volume = if options.salvage { volume.salvaging() } else { volume };
        let (ending, awaited_blocks) = Default::default();
        Ok(Self { options, volume, earlier, temporary, data_blocks: 0, ending, awaited_blocks })
    }

    /// Also says whether the snapshot is doubtful.
    fn run(mut self, file: &ClusterFile, out: Destination) -> Result<(Copied, bool)> {
        let (id, mut lister) = (self.volume.id(), Lister::new(file, PRIMARY_TIMEOUT)?);
        let control = self.control(file);
        let losses = control.map()?.digest_of_losses();
        let before =
            (!self.volume.is_snapshot()).then(|| lister.list(id, EVERY_BLOCK)).transpose()?;
        // This is a volume's moment, so the image has its size as of now.
        let Subject { record, taken_at, is_doubtful } = self.subject(&control)?;
        if before.is_none() && !self.options.raw {
            self.ending.moment = lister.base(id)?;
        }
        let wanted = match (&self.earlier, &before) {
            (Some(earlier), _) => &self.changed_since(earlier, &mut lister)?,
            (None, Some(listing)) => &listing.with_data,
            (None, None) => &lister.with_data(id, 0..record.blocks)?,
        };
        let header = (!self.options.raw).then(|| Header {
            cluster: file.id.to_string(),
            volume: record.name.clone(),
            blocks: record.blocks,
            taken_at: date(taken_at),
            fuzzy: self.options.fuzzy && before.is_some() || is_doubtful,
            base: self.earlier.as_ref().map(|it| it.id.clone()),
            ..Header::default()
        });
        let mut image = Image::new(out, header.clone()).context(CANNOT_WRITE)?;
        let unchanged = before.as_ref().filter(|_| !self.options.fuzzy);
        self.copy(file, &record, (wanted, unchanged), &mut image)?;
        let control = self.control(file);
        if let Some(before) = unchanged {
            let mut lister = Lister::new(&control.follow(file), PRIMARY_TIMEOUT)?;
            ensure!(before.is_same_as(&lister.list(id, EVERY_BLOCK)?), self.changed());
        }
        // A loss meanwhile may have taken blocks out of the listing, or been read through.
        if before.is_none() && self.subject(&control)?.is_doubtful != is_doubtful {
            return Err(Failure::Doubtful.into());
        }
        ensure!(
            control.map()?.digest_of_losses() == losses,
            "a loss was accepted meanwhile, which may have set some of its blocks back; export it again"
        );
        image.finish(record.blocks, &self.ending).context(CANNOT_WRITE)?;
        let lost_blocks = self.ending.lost_blocks.iter().collect();
        let mut copied = Copied::of(record, header, self.data_blocks, lost_blocks);
        copied.awaited_blocks = self.awaited_blocks;
        Ok((copied, is_doubtful))
    }

    /// Only the node follows the coordinators while the copy runs, and they may all be replaced.
    fn control(&self, file: &ClusterFile) -> Control {
        Control::new(&self.volume.client().with_coordinators(file)).with_timeout(PRIMARY_TIMEOUT)
    }

    fn subject(&self, control: &Control) -> Result<Subject> {
        let (volumes, id) = (control.volumes()?, self.volume.id());
        let record = volumes.origin(id).ok_or(ListError::Deleted)?.clone();
        let Some((_, snapshot)) = volumes.snapshot(id) else {
            ensure!(record.attachment.is_none(), self.unaided(Failure::Attached));
            let taken_at = SystemTime::UNIX_EPOCH.elapsed()?.as_secs();
            return Ok(Subject { record, taken_at, is_doubtful: false });
        };
        ensure!(snapshot.is_readable(), ListError::Deleted);
        let is_doubtful = snapshot.state == SnapshotState::Doubtful;
        ensure!(!is_doubtful || self.options.salvage, Failure::Doubtful);
        let (name, blocks) = (self.options.name.clone(), snapshot.blocks);
        let record = match self.temporary {
            Ok(_) => map::Volume { blocks, ..record },
            Err(_) => {
                map::Volume { id, name, blocks, shrinking: false, attachment: None, ..record }
            }
        };
        Ok(Subject { record, taken_at: snapshot.taken_at, is_doubtful })
    }

    /// With the blocks that `earlier` lacks, as a disk may have given them back.
    fn changed_since(&self, earlier: &Earlier, lister: &mut Lister) -> Result<RoaringTreemap> {
        let Earlier { name, moment, lost_blocks, .. } = earlier;
        ensure!(self.volume.is_snapshot(), self.unaided("an increment needs a snapshot"));
        let changed = lister.changed_since(moment)?;
        let changed =
            changed.map_err(|why| anyhow!("{why} {name} was made; make a full backup"))?;
        let own = self.ending.moment.as_ref().ok_or(Failure::Doubtful)?;
        ensure!(
            iter::zip(&moment.cuts, &own.cuts).all(|(earlier, own)| earlier <= own),
            "{name} is of a later moment than the snapshot; name an earlier backup"
        );
        Ok(changed | lost_blocks)
    }

    /// It fails if a block is newer than in the listing that must stay `unchanged`.
    fn copy(
        &mut self,
        file: &ClusterFile,
        record: &map::Volume,
        (wanted, unchanged): (&RoaringTreemap, Option<&Listing>),
        image: &mut Image,
    ) -> Result<()> {
        let progress = progress(Some(wanted.rank(record.blocks - 1)))?;
        for batch in chunks(wanted.iter().take_while(|&it| it < record.blocks), BATCH) {
            let pages = scan_past_damage(&self.volume, &batch)?;
            // Only a snapshot's read tells a loss from an absence.
            let needs_map = !self.volume.is_snapshot() && pages.iter().any(|it| it.1.is_err());
            let map = needs_map.then(|| self.control(file).map()).transpose()?;
            for (block, page) in pages {
                let page = match page {
                    Ok(page) => page,
                    Err(cause) => {
                        self.note_unread(map.as_ref(), block, cause)?;
                        image.put_lost(block).context(CANNOT_WRITE)?;
                        continue;
                    }
                };
                // The second listing would find it too, but perhaps hours later.
                let addr = BlockAddr::new(record.id, block);
                ensure!(
                    !unchanged.is_some_and(|it| it.predates(addr, page.version())),
                    self.changed()
                );
                if *page != ZERO_BLOCK {
                    image.put(block, &page).context(CANNOT_WRITE)?;
                    self.data_blocks += 1;
                } else if self.earlier.is_some() {
                    self.ending.zeros.insert(block);
                }
            }
            progress.inc((batch.len() * BLOCK_SIZE) as u64);
        }
        Ok(())
    }

    fn note_unread(&mut self, map: Option<&ClusterMap>, block: u64, cause: Failure) -> Result<()> {
        if cause == Failure::HolderAway
            || map.is_some_and(|it| may_have_other_holder(it, self.volume.id(), block))
        {
            let away = Error::Failed { block, cause: Failure::HolderAway };
            ensure!(self.options.salvage, "{away}; or save the rest with --salvage");
            self.awaited_blocks.push(block);
        }
        ensure!(
            self.options.salvage,
            "block {block} is damaged on every disk in service; see `onecopy status`, \
             or save the rest with --salvage"
        );
        self.ending.lost_blocks.insert(block);
        Ok(())
    }

    fn changed(&self) -> String {
        self.unaided(format!(
            "{} was written to during the export, so the image is of no single moment; export a \
             snapshot of it, or stop its writers and export it again, or accept that with --fuzzy",
            self.options.name
        ))
    }

    /// Adds why it has no snapshot of its own.
    fn unaided(&self, problem: impl Display) -> String {
        let why = self.temporary.as_ref().err().expect("a snapshot would not have this problem");
        format!("{problem} (the export took no snapshot: {why})")
    }
}

impl Image {
    fn new(out: Destination, header: Option<Header>) -> io::Result<Self> {
        match header {
            Some(header) => backup::Writer::new(out, header).map(Self::Backup),
            None => Ok(Self::Raw(out)),
        }
    }

    fn put(&mut self, block: u64, bytes: &Block) -> io::Result<()> {
        match self {
            Self::Backup(writer) => writer.put(block, bytes),
            Self::Raw(out) => {
                out.skip_to(block * BLOCK_SIZE as u64)?;
                out.write_all(bytes)
            }
        }
    }

    /// A backup lists them at its end.
    fn put_lost(&mut self, block: u64) -> io::Result<()> {
        match self {
            Self::Backup(_) => Ok(()),
            Self::Raw(_) => self.put(block, &lost_mark::of(block)),
        }
    }

    fn finish(self, blocks: u64, ending: &Ending) -> io::Result<()> {
        match self {
            Self::Backup(writer) => writer.finish(ending)?.finish(),
            Self::Raw(mut out) => {
                out.skip_to(blocks * BLOCK_SIZE as u64)?;
                out.finish()
            }
        }
    }
}
