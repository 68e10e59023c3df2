//! Ties a volume to one data directory, as it is now.
//!
//! The WAL in any other directory, or in an old copy of this one, does not fit the volume's pages.
//! So both carry a random stamp, which changes at every start and checkpoint. The directory takes
//! the new one first and keeps the old beside it, so a crash in between does no harm.

use std::path::Path;
use std::{fs, io};

use anyhow::{Context, Result, bail, ensure};
use onecopy_auth::random;
use onecopy_client::{BLOCK_SIZE, EngineVolume, Placement, Version};

/// The patch knows this name too.
const FILE: &str = "onecopy_stamp";
/// In the extent of the first table.
const BLOCK: u64 = 1;
const MAGIC: &str = "onecopy for PostgreSQL, format 1, stamp ";
const BLANK: &str = "blank";

pub struct Stamp(String);

impl Stamp {
    /// Refuses a volume that does not go with the working directory.
    pub fn check(volume: &EngineVolume) -> Result<Self> {
        let found = read(volume)?;
        match fs::read_to_string(FILE) {
            Ok(expected) => ensure!(
                expected.split_whitespace().any(|stamp| stamp == found),
                "it does not go with this data directory, or a copy of the directory has used it \
                 since; check onecopy.volume, or start that copy"
            ),
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => ensure!(
                found == BLANK,
                "it belongs to another data directory; make a new one with `onecopy volume create`"
            ),
            Err(cause) => return Err(cause).context(FILE),
        }
        Ok(Self(found))
    }

    pub fn renew(&mut self, volume: &EngineVolume) -> Result<()> {
        let next = format!("{:032x}", u128::from_ne_bytes(random::bytes()));
        let both = format!("{}\n{next}\n", self.0);
        onecopy_cluster::replace_file(Path::new(FILE), both.as_bytes()).context(FILE)?;
        let label = format!("{:BLOCK_SIZE$}", format!("{MAGIC}{next}"));
        volume.write(BLOCK, label.as_bytes(), Placement::Uncached)?;
        self.0 = next;
        Ok(())
    }
}

fn read(volume: &EngineVolume) -> Result<String> {
    let mut label = [0; BLOCK_SIZE];
    let versions = [volume.read_uncached(0, &mut label)?, volume.read_uncached(BLOCK, &mut label)?]
        .map(|answer| answer.version);
    match label.strip_prefix(MAGIC.as_bytes()) {
        Some(stamp) => Ok(String::from_utf8_lossy(stamp).trim_end().into()),
        None if versions == [Version::ZERO; 2] => Ok(BLANK.into()),
        None => bail!("it holds other data; make a new one with `onecopy volume create`"),
    }
}
