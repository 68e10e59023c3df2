//! Gets the volume for this instance alone.
//!
//! Attaching ends whoever had the volume, even one that is only frozen. So every check that could
//! refuse this instance comes first.

use std::env;
use std::os::unix::process::parent_id;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use onecopy_client::{
    Access, BLOCK_SIZE, ClusterFile, EngineOptions, EngineVolume, Error, Options, Version,
};
use onecopy_cluster::Control;
use onecopy_inspect::Lister;
use onecopy_postgres_channel::SLOTS;
use onecopy_wire::BlockAddr;
use onecopy_wire::map::Volume;

use crate::place::Place;
use crate::record::{self, Record};
use crate::stamp::{self, BLANK, OTHER_DATA, OTHER_DIRECTORY, OTHER_MOMENT, WITNESS_BLOCKS};
use crate::tablespaces::{self, Stamps};

/// Storage that does not answer is waited for, as a disk would be.
pub const STORAGE_TIMEOUT: Duration = Duration::from_hours(365 * 24);

/// The servers heard the volume's holder lately. It may be this instance's own agent, if that died
/// while the network was cut, so this may pass. A true successor changes the stamp, which does not.
#[derive(Debug, thiserror::Error)]
#[error("another instance is running on it; stop that one first")]
pub struct Occupied;

/// Returns the attached volume, and the record that is to be kept for it.
pub fn open(file: &ClusterFile, name: &str, buffers: usize) -> Result<(EngineVolume, Record)> {
    let record = check_directory()?;
    let record = Candidate::find(file, name)?.check(record)?;
    let node = Options {
        cache: ((buffers + SLOTS) * BLOCK_SIZE) as u64,
        label: format!("postgres {}", parent_id()),
        timeout: STORAGE_TIMEOUT,
        // All backends' reads pass through one thread here, and its hits count only storage RAM.
        read_ahead: Some(onecopy_client::ReadAhead::Off),
        ..Options::default()
    };
    match EngineVolume::open(file, name, EngineOptions { node, ..EngineOptions::default() }) {
        Err(Error::Attached(_)) => bail!(Occupied),
        opened => Ok((opened?, record)),
    }
}

/// The working directory's record, unless it is a copy or a part of it is missing.
fn check_directory() -> Result<Record> {
    let Some(record) = Record::load()? else {
        ensure!(
            tablespaces::on_volume(&Stamps::new())?.is_empty(),
            "the data directory has a tablespace on a volume, but has lost {}; put that file back",
            record::FILE
        );
        return Ok(Record::blank());
    };
    let here = Place::here()?;
    if let Some(difference) = record.place.as_ref().and_then(|it| here.difference_from(it)) {
        bail!("this data directory is a copy, or was moved: {difference}; {}", how_to_adopt()?);
    }
    Ok(record)
}

fn how_to_adopt() -> Result<String> {
    let condition = "if that is meant, and the original will not run on this volume again";
    Ok(format!("{condition}, {}", adopt_command()?))
}

fn adopt_command() -> Result<String> {
    Ok(format!("run `onecopy-postgres-agent adopt {}`", env::current_dir()?.display()))
}

/// The volume that the settings name.
struct Candidate<'a> {
    file: &'a ClusterFile,
    about: Volume,
    /// Reads it without attaching, which works only while nobody has it attached.
    reader: EngineVolume,
}

impl<'a> Candidate<'a> {
    fn find(file: &'a ClusterFile, name: &str) -> Result<Self> {
        let options = EngineOptions { access: Access::Shared, ..EngineOptions::default() };
        let reader = EngineVolume::open(file, name, options)?;
        Ok(Self { file, about: Control::new(file).volume(name)?, reader })
    }

    /// Fails unless it goes with `record`. Returns the record, bound to it.
    fn check(self, record: Record) -> Result<Record> {
        let id = (self.file.id, self.about.id);
        if record.stamps == [BLANK] {
            self.check_is_empty()?;
            return Ok(Record { volume: Some(id), ..record });
        }
        let is_other = record.volume.is_some_and(|known| known != id);
        ensure!(
            !is_other || record.is_adopted,
            "this data directory has used another volume, though perhaps of this name; check \
             onecopy.volume and onecopy.cluster. Or it was restored from an image: {}",
            how_to_adopt()?
        );
        let (block, version) = record.witness;
        let found = self.version_of(block)?;
        match self.about.attachment {
            Some(_) => ensure!(!is_other && found == version, OTHER_MOMENT),
            None => drop(stamp::check(&self.reader, &record)?),
        }
        ensure!(
            self.about.blocks >= record.blocks || (record.is_adopted && !is_other),
            "it is smaller than when this data directory last used it, and may lack pages; restore \
             a whole image. If only unused space was cut off, grow it back or {}",
            adopt_command()?
        );
        tablespaces::check_all(&record.tablespaces)?;
        let record =
            Record { volume: Some(id), is_adopted: false, witness: (block, found), ..record };
        // A restored volume has new versions, which a crash right after attaching would meet.
        if is_other || found != version {
            record.save()?;
        }
        Ok(record)
    }

    fn check_is_empty(&self) -> Result<()> {
        let mut lister = self.lister()?;
        if self.about.attachment.is_none() {
            stamp::check(&self.reader, &Record::blank())?;
        }
        // The start of a volume usually settles it, and is quick to list.
        for end in [WITNESS_BLOCKS[1] + 1, self.about.blocks] {
            let cause = if self.about.attachment.is_some() { OTHER_DIRECTORY } else { OTHER_DATA };
            ensure!(lister.with_data(self.about.id, 0..end)?.is_empty(), cause);
        }
        Ok(())
    }

    fn version_of(&self, block: u64) -> Result<Version> {
        let listing = self.lister()?.list(self.about.id, block..block + 1)?;
        Ok(listing.newest_beside(BlockAddr::new(self.about.id, block)))
    }

    fn lister(&self) -> Result<Lister> {
        Ok(Lister::new(self.file, Options::default().connect_timeout)?)
    }
}
