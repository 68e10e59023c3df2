//! `volume export`: a volume as it was at one moment. It reads only the blocks that hold data.
//!
//! It lists every block's version before the copy and again after it. If the two listings are the
//! same, each block had the bytes that were copied for all the time between them. A snapshot needs
//! no such proof.

use std::io::{self, Write};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use onecopy_client::{Error, Failure, Request, Volume};
use onecopy_cluster::{ClusterFile, Control};
use onecopy_inspect::{ListError, Lister, Listing};
use onecopy_wire::map;
use onecopy_wire::snapshot::SnapshotState;
use onecopy_wire::{BLOCK_SIZE, Block, BlockAddr, ZERO_BLOCK};
use roaring::RoaringTreemap;

use super::backup::{self, Header};
use super::destination::Destination;
use super::show::{Copied, ensure_none_lost};
use super::{BATCH, PRIMARY_TIMEOUT, lost_mark, progress};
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
    /// Write the volume's bytes and nothing else, for other programs. Nothing shows damage to those
    // Gives what `qemu-img` and `dd` read. Off, as an import cannot check it. Use it to leave
    // onecopy, or to go back to 0.3.0. See journal/bugs/135-a-backup-proves-itself.md.
    #[arg(long)]
    raw: bool,
    /// Accept an image whose blocks are of different moments, if something writes meanwhile
    // Needs no stop of the writers; the gain was not measured. Off, as the image may be of no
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
    volume: Volume,
    data_blocks: u64,
    lost_blocks: Vec<u64>,
}

/// The volume, or a snapshot in the form of one.
struct Subject {
    record: map::Volume,
    taken_at: SystemTime,
    is_doubtful: bool,
}

enum Image {
    Backup(backup::Writer<Destination>),
    Raw(Destination),
}

pub fn run(options: &Options, file: &ClusterFile, global: &Global) -> Result<()> {
    let volume = crate::block::open(file, &options.name)?;
    let volume = if options.salvage { volume.salvaging() } else { volume };
    let out = Destination::open(&options.image, options.yes)?;
    // Anything else may be standard output under another name.
    let may_print = matches!(out, Destination::NewFile(_));
    let export = Export { options, volume, data_blocks: 0, lost_blocks: Vec::new() };
    let (copied, is_doubtful) = export.run(file, out).with_context(|| match may_print {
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
    ensure_none_lost("the image", &copied.lost_blocks)?;
    ensure!(!is_doubtful, "the snapshot is doubtful, so the image may be of no single moment");
    Ok(())
}

impl Export<'_> {
    /// Also says whether it has copied a doubtful snapshot.
    fn run(mut self, file: &ClusterFile, out: Destination) -> Result<(Copied, bool)> {
        let (id, mut lister) = (self.volume.id(), Lister::new(file, PRIMARY_TIMEOUT)?);
        let before =
            (!self.volume.is_snapshot()).then(|| lister.list(id, EVERY_BLOCK)).transpose()?;
        // This is a volume's moment, so the image has its size as of now.
        let control = Control::new(file).with_timeout(PRIMARY_TIMEOUT);
        let Subject { record, taken_at, is_doubtful } = self.subject(&control)?;
        let header = (!self.options.raw).then(|| Header {
            cluster: file.id.to_string(),
            volume: record.name.clone(),
            blocks: record.blocks,
            taken_at: humantime::format_rfc3339_seconds(taken_at).to_string(),
            fuzzy: self.options.fuzzy && before.is_some() || is_doubtful,
            ..Header::default()
        });
        let mut image = Image::new(out, header.clone()).context(CANNOT_WRITE)?;
        let with_data = match &before {
            Some(listing) => &listing.with_data,
            None => &lister.with_data(id, 0..record.blocks)?,
        };
        let unchanged = before.as_ref().filter(|_| !self.options.fuzzy);
        self.copy(&record, (with_data, unchanged), &mut image)?;
        if let Some(before) = unchanged {
            ensure!(before.is_same_as(&lister.list(id, EVERY_BLOCK)?), changed(&record));
        }
        // A loss meanwhile may have taken blocks out of the listing, or been read through.
        if before.is_none() && self.subject(&control)?.is_doubtful != is_doubtful {
            return Err(Failure::Doubtful.into());
        }
        image.finish(record.blocks, &self.lost_blocks).context(CANNOT_WRITE)?;
        Ok((Copied::of(record, header, self.data_blocks, self.lost_blocks), is_doubtful))
    }

    fn subject(&self, control: &Control) -> Result<Subject> {
        let (volumes, id) = (control.volumes()?, self.volume.id());
        let record = volumes.origin(id).ok_or(ListError::Deleted)?.clone();
        let Some((_, snapshot)) = volumes.snapshot(id) else {
            ensure!(record.attachment.is_none(), Failure::Attached);
            return Ok(Subject { record, taken_at: SystemTime::now(), is_doubtful: false });
        };
        ensure!(snapshot.is_readable(), ListError::Deleted);
        let is_doubtful = snapshot.state == SnapshotState::Doubtful;
        ensure!(!is_doubtful || self.options.salvage, Failure::Doubtful);
        let (name, blocks) = (self.volume.name().to_owned(), snapshot.blocks);
        let record = map::Volume { id, name, blocks, shrinking: false, attachment: None, ..record };
        let taken_at = SystemTime::UNIX_EPOCH + Duration::from_secs(snapshot.taken_at);
        Ok(Subject { record, taken_at, is_doubtful })
    }

    /// It fails if a block is newer than in the listing that must stay `unchanged`.
    fn copy(
        &mut self,
        record: &map::Volume,
        (with_data, unchanged): (&RoaringTreemap, Option<&Listing>),
        image: &mut Image,
    ) -> Result<()> {
        let progress = progress(Some(with_data.rank(record.blocks - 1)))?;
        let mut listed = with_data.iter().take_while(|&it| it < record.blocks).peekable();
        while listed.peek().is_some() {
            let batch = Vec::from_iter(listed.by_ref().take(BATCH));
            // Scans leave every cached copy where it is.
            let pages = self.volume.batch(batch.iter().copied().map(Request::Scan));
            for (&block, page) in batch.iter().zip(pages) {
                let page = match page {
                    Err(Error::Failed { cause: Failure::Corrupt, .. }) => {
                        self.note_lost(block)?;
                        image.put_lost(block).context(CANNOT_WRITE)?;
                        continue;
                    }
                    page => page?.into_page().expect("a scan gives a page"),
                };
                // The second listing would find it too, but perhaps hours later.
                let addr = BlockAddr::new(record.id, block);
                ensure!(
                    !unchanged.is_some_and(|it| it.predates(addr, page.version())),
                    changed(record)
                );
                if *page != ZERO_BLOCK {
                    image.put(block, &page).context(CANNOT_WRITE)?;
                    self.data_blocks += 1;
                }
            }
            progress.inc((batch.len() * BLOCK_SIZE) as u64);
        }
        Ok(())
    }

    fn note_lost(&mut self, block: u64) -> Result<()> {
        ensure!(
            self.options.salvage,
            "block {block} is damaged on every disk in service; see `onecopy status`, \
             or save the rest with --salvage"
        );
        self.lost_blocks.push(block);
        Ok(())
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

    fn finish(self, blocks: u64, lost_blocks: &[u64]) -> io::Result<()> {
        match self {
            Self::Backup(writer) => writer.finish(lost_blocks)?.finish(),
            Self::Raw(mut out) => {
                out.skip_to(blocks * BLOCK_SIZE as u64)?;
                out.finish()
            }
        }
    }
}

fn changed(map::Volume { name, .. }: &map::Volume) -> String {
    format!(
        "{name} was written to during the export, so the image is of no single moment; \
         export a snapshot of it, or stop its writers and export it again, or accept that with --fuzzy"
    )
}
