//! The data directory's half of the tie with its volume: the file `onecopy_stamp`.

use std::fs::{self, File, TryLockError};
use std::path::Path;
use std::time::{Duration, Instant};
use std::{env, io, thread};

use anyhow::{Context, Result, bail, ensure};
use onecopy_wire::{ClusterId, Version, VolumeId};
use serde::{Deserialize, Serialize};

use crate::place::Place;
use crate::stamp::{BLANK, WITNESS_BLOCKS};
use crate::tablespaces::{self, Stamps};

/// The patch knows this name too.
pub const FILE: &str = "onecopy_stamp";
const FORMAT: u32 = 2;
/// The agent of a killed postmaster keeps the lock until the kernel has ended it.
const EXIT_PATIENCE: Duration = Duration::from_secs(3);

/// What the directory knows of its volume and of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    pub format: u32,
    /// The volume has one of these.
    pub stamps: Vec<String>,
    /// A block of the volume and its version, which can be checked without attaching.
    pub witness: (u64, Version),
    /// `None` until the first start, as is `place`.
    pub volume: Option<(ClusterId, VolumeId)>,
    pub place: Option<Place>,
    /// The volume's size. A smaller one may have lost pages.
    pub blocks: u64,
    /// An operator has allowed the next start to use a volume that was restored from an image.
    pub is_adopted: bool,
    pub tablespaces: Stamps,
}

impl Record {
    /// That of a directory that has never used a volume.
    pub fn blank() -> Self {
        Self {
            format: FORMAT,
            stamps: vec![BLANK.into()],
            witness: (WITNESS_BLOCKS[0], Version::ZERO),
            volume: None,
            place: None,
            blocks: 0,
            is_adopted: false,
            tablespaces: Stamps::new(),
        }
    }

    /// Reads the working directory's.
    pub fn load() -> Result<Option<Self>> {
        match fs::read_to_string(FILE) {
            Ok(text) => Self::parse(&text).map(Some),
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(cause) => Err(cause).context(FILE),
        }
    }

    pub fn save(&self) -> Result<()> {
        let text = serde_json::to_string_pretty(self).expect("it has a JSON form") + "\n";
        onecopy_cluster::replace_file(Path::new(FILE), text.as_bytes()).context(FILE)
    }

    fn parse(text: &str) -> Result<Self> {
        let damaged = || format!("{FILE} is damaged, or from a later version of onecopy");
        if text.starts_with('{') {
            let record: Self = serde_json::from_str(text).with_context(damaged)?;
            ensure!(
                record.format == FORMAT && WITNESS_BLOCKS.contains(&record.witness.0),
                damaged()
            );
            return Ok(record);
        }
        // Format 1 is two stamps. It lists "blank" until the first checkpoint, even with tables.
        let mut stamps = Vec::from_iter(text.split_whitespace().map(String::from));
        ensure!(stamps.len() == 2, damaged());
        if !tablespaces::on_volume(&Stamps::new())?.is_empty() {
            stamps.retain(|stamp| stamp != BLANK);
        }
        Ok(Self { stamps, ..Self::blank() })
    }
}

/// Keeps every other agent out of the working directory, until the result is dropped.
pub fn lock() -> Result<File> {
    let (directory, started) = (File::open(".")?, Instant::now());
    // Any other error is from a file system without locks, where postmaster.pid has to do.
    while let Err(TryLockError::WouldBlock) = directory.try_lock() {
        if started.elapsed() > EXIT_PATIENCE {
            bail!("another instance is running in this data directory; stop that one first");
        }
        thread::sleep(Duration::from_millis(10));
    }
    Ok(directory)
}

/// Declares that `directory` is the instance from now on. Its stamp must still be the volume's.
pub fn adopt(directory: &Path) -> Result<()> {
    env::set_current_dir(directory).with_context(|| format!("cannot enter {directory:?}"))?;
    let _lock = lock()?;
    let record = Record::load()?.with_context(|| {
        format!("{directory:?} has no {FILE}; name a data directory that has used a volume")
    })?;
    Record { place: Some(Place::here()?), is_adopted: true, ..record }.save()
}
