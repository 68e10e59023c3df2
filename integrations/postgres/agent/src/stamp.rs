//! Ties a volume to one data directory, as it is now.
//!
//! The WAL in any other directory, or in an old copy of this one, does not fit the volume's pages.
//! So both carry a random stamp, which changes every second, at each checkpoint and for the
//! [gate](crate::gate). The directory takes the new one first and keeps the old beside it, so a crash in between does no harm.
//!
//! Only the attached node can read the stamp, but anyone can list a block's version. So each change
//! also writes one of two witness blocks, in turn, while the directory names the other's version.

use std::convert::Infallible;
use std::fs::File;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use crossbeam_channel::{Receiver, RecvTimeoutError};
use onecopy_client::{BLOCK_SIZE, EngineVolume, Placement, Version, WriteOptions};
use onecopy_os::random;
use onecopy_postgres_channel::{Channel, Reply, Slot};
use onecopy_wire::ZERO_BLOCK;
use parking_lot::Mutex;

use crate::directories::Directories;
use crate::gate::StampedWal;
use crate::place::Place;
use crate::record::Record;
use crate::tablespaces::{self, Unstamped};
use crate::temporary;

/// These are in the extent of the first table.
const BLOCK: u64 = 1;
pub const WITNESS_BLOCKS: [u64; 2] = [2, 3];
const MAGIC: &str = "onecopy for PostgreSQL, format 1, stamp ";
/// Stands for the stamp of a volume that has none yet.
pub const BLANK: &str = "blank";
/// How long a copy of a running instance stays current, while nothing is written.
const PERIOD: Duration = Duration::from_secs(1);

pub const OTHER_DATA: &str = "it holds other data; make a new one with `onecopy volume create`";
pub const OTHER_DIRECTORY: &str =
    "it belongs to another data directory; make a new one with `onecopy volume create`";
pub const OTHER_MOMENT: &str = "it does not go with this data directory: one of the two is an \
     older copy, or it is another instance's volume; check onecopy.volume, or start the directory \
     that used it last";

/// Fails unless the volume has one of the record's stamps. Returns that, and its block's version.
pub fn check(volume: &EngineVolume, record: &Record) -> Result<(String, Version)> {
    let mut label = [0; BLOCK_SIZE];
    let version = volume.read_uncached(BLOCK, &mut label)?.version;
    let found = match label.strip_prefix(MAGIC.as_bytes()) {
        Some(stamp) => String::from_utf8_lossy(stamp).trim_end().into(),
        None if label == ZERO_BLOCK => BLANK.to_owned(),
        None => bail!(OTHER_DATA),
    };
    let cause = if record.stamps == [BLANK] { OTHER_DIRECTORY } else { OTHER_MOMENT };
    ensure!(record.stamps.contains(&found), Mismatch(cause));
    Ok((found, version))
}

/// The volume has a stamp that this directory did not give it.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Mismatch(&'static str);

/// Commits or changes to the volume wait at the gate.
pub struct CoverWal;

/// Keeps the stamp changing. Checkpoints have a thread of their own, as a tablespace's disk may hang.
pub struct Stamper {
    volume: EngineVolume,
    /// Held for a whole change of the stamp.
    record: Mutex<Record>,
    channel: &'static Channel,
    pub stamped: StampedWal,
    pub directories: Directories,
    _directory_lock: File,
}

impl Stamper {
    /// Checks the attached volume, and outdates every earlier copy of either.
    pub fn start(
        volume: &EngineVolume,
        channel: &'static Channel,
        record: Record,
        lock: File,
    ) -> Result<Arc<Self>> {
        let (volume, stamped) = (volume.clone(), StampedWal::default());
        let directories = Directories::new(channel, record.tablespaces.clone());
        let record = Mutex::new(record);
        let this = Self { volume, record, channel, stamped, directories, _directory_lock: lock };
        match this.stamp_at_start() {
            // The data directory's disk may be full.
            Err(error) if error.is::<io::Error>() => {
                temporary::remove_all();
                this.stamp_at_start()?;
            }
            outcome => outcome?,
        }
        Ok(Arc::new(this))
    }

    fn stamp_at_start(&self) -> Result<()> {
        match self.checkpoint() {
            // Its disk may be full of temporary files, which PostgreSQL removes only after this.
            // The stamp that it has holds until a checkpoint completes.
            Err(error) if error.is::<Unstamped>() => self.renew(&new_stamp()),
            outcome => outcome,
        }
    }

    /// Changes the stamp for the gate, and when time has passed.
    pub fn run(&self, orders: &Receiver<CoverWal>) -> Result<Infallible> {
        loop {
            match orders.recv_timeout(PERIOD) {
                Err(RecvTimeoutError::Timeout) => only_mismatch(self.renew(&new_stamp()))?,
                Err(ended) => return Err(ended.into()),
                Ok(CoverWal) if self.stamped.get() >= self.channel.wal_end() => {}
                // Pages and commits cannot go on without it, so its failure is theirs.
                Ok(CoverWal) => self.renew(&new_stamp()).context("cannot write the stamp")?,
            }
        }
    }

    /// Serves the requests of checkpoints, and lets go of dropped tablespaces between them.
    pub fn serve(&self, checkpoints: &Receiver<Slot<'static>>) -> Result<Infallible> {
        loop {
            match checkpoints.recv_timeout(PERIOD) {
                Err(RecvTimeoutError::Timeout) => {}
                slot => {
                    let (slot, outcome) = (slot?, self.checkpoint());
                    slot.reply(outcome.as_ref().map(|()| Reply::Done));
                    only_mismatch(outcome)?;
                }
            }
            self.directories.release_dropped();
        }
    }

    /// Two changes, so that the directory no longer lists the stamp from before.
    fn checkpoint(&self) -> Result<()> {
        let (directories, stamp) = (&self.directories, new_stamp());
        directories.expect(tablespaces::plan(directories, &stamp)?);
        self.renew(&stamp)?;
        directories.expect(tablespaces::stamp_all(directories)?);
        self.renew(&new_stamp())
    }

    /// It may stop at any step, and be called again.
    fn renew(&self, next: &str) -> Result<()> {
        let record = &mut *self.record.lock();
        let (current, version) = check(&self.volume, record)?;
        let wal_end = self.channel.wal_end();
        record.stamps = vec![current, next.into()];
        record.tablespaces = self.directories.stamps();
        (record.place, record.blocks) = (Some(Place::here()?), self.volume.blocks());
        record.save()?;
        let label = format!("{:BLOCK_SIZE$}", format!("{MAGIC}{next}"));
        let other = WITNESS_BLOCKS[usize::from(record.witness.0 == WITNESS_BLOCKS[0])];
        let witnessed = self.volume.write(other, label.as_bytes(), Placement::Uncached)?.version;
        // Of two running copies of one machine, only one may go on.
        let options = WriteOptions { placement: Placement::Uncached, if_version: Some(version) };
        self.volume.write(BLOCK, label.as_bytes(), options)?;
        record.witness = (other, witnessed);
        self.stamped.set(wal_end);
        self.channel.wake_agent();
        Ok(())
    }
}

/// Any other failure, such as a full disk, is no reason to stop answering queries.
fn only_mismatch(outcome: Result<()>) -> Result<()> {
    match outcome {
        Err(error) if error.is::<Mismatch>() => {
            Err(error.context("the volume's stamp has changed under this instance"))
        }
        _ => Ok(()),
    }
}

fn new_stamp() -> String {
    format!("{:032x}", u128::from_ne_bytes(random::bytes()))
}
