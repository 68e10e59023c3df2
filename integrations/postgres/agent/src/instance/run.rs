//! The file `onecopy_run`, which says where a data directory came from.
//!
//! A run lasts from one start of the agent to its end, and has a random id.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use onecopy_os::{durable, random};
use onecopy_wire::{ClusterId, NodeId, Version, VolumeId};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::layout::{GUARD, unless_missing};
use super::losses::Losses;

/// The patches know this name too.
const FILE: &str = "onecopy_run";
/// Its name until the first run. The directory still has its own pages then.
const DRAFT: &str = "onecopy_converting";
const SPARE: &str = "onecopy_run.new";
const GUARD_TEXT: &str = "# This instance is on a onecopy volume. This file keeps a PostgreSQL that\n\
                          # lacks onecopy's patches from starting here.\n";
/// The agent of a killed postmaster keeps the lock until the kernel has ended it.
const EXIT_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Run {
    pub volume: (ClusterId, VolumeId),
    pub instance: u64,
    /// The volume has had at least this many runs.
    pub runs: u64,
    /// The directory's WAL agrees with the volume's if the last run is one of these.
    pub ids: Vec<u64>,
    /// The volume's [mark](super::marks) from this directory's last start, unless that was cut short.
    pub mark: Option<Version>,
    /// The checksum of each file of settings, when it was last the same here and on the volume.
    pub settings: BTreeMap<String, u64>,
    /// How often the volume had been rolled back when the directory first had it. Since version 7.
    #[serde(skip)]
    pub rollbacks: u64,
    /// Since version 8.
    #[serde(skip)]
    pub origin: Origin,
    /// Whether the volume has taken the directory's place.
    #[serde(skip)]
    pub is_converted: bool,
}

/// What `rebuild` has found or begun. It counts until the skeleton has taken it over.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    /// The instance last ran on another volume, or perhaps before a rollback of this one.
    pub has_gone_back: bool,
    pub is_separating: bool,
}

/// Further fields of the file. 0.5.0 passes over them, and writes none.
#[derive(Default, Deserialize)]
#[serde(default)]
struct History {
    rollbacks: u64,
}

/// One more field of the file. 0.6.0 passes over it, and writes none.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Rebuilt {
    origin: Origin,
}

/// The file's further fields. 0.4.0 passes over them, and writes none.
#[derive(Clone, Default, PartialEq, Deserialize)]
#[serde(default)]
pub struct Progress {
    /// In its last run, the volume has had a checkpoint with this redo point.
    pub redo: u64,
    /// Those that there had been when the directory last took the volume.
    pub losses: Option<Losses>,
    /// The node of the `rebuild` that made the directory, until its first start.
    pub builder: Option<NodeId>,
}

impl Progress {
    pub fn at_start(losses: &Losses) -> Self {
        Self { losses: Some(losses.clone()), ..Self::default() }
    }
}

impl Run {
    /// That of a directory which is about to be brought onto a volume.
    pub fn draft(volume: (ClusterId, VolumeId), rollbacks: u64) -> Self {
        let (instance, ids, settings) = (random::number(), vec![random::number()], BTreeMap::new());
        Self {
            volume,
            instance,
            runs: 0,
            ids,
            mark: None,
            settings,
            rollbacks,
            origin: Origin::default(),
            is_converted: false,
        }
    }

    /// Reads the working directory's.
    pub fn load() -> Result<Option<(Self, Progress)>> {
        for name in [FILE, DRAFT] {
            if let Some(text) = unless_missing(fs::read(name)).context(name)? {
                let damaged =
                    || format!("{name} is damaged; make a new directory with {}", super::REBUILD);
                let run = serde_json::from_slice(&text).with_context(damaged)?;
                let progress = serde_json::from_slice(&text).with_context(damaged)?;
                let History { rollbacks } = serde_json::from_slice(&text).with_context(damaged)?;
                let Rebuilt { origin } = serde_json::from_slice(&text).with_context(damaged)?;
                let run = Self { is_converted: name == FILE, rollbacks, origin, ..run };
                return Ok(Some((run, progress)));
            }
        }
        Ok(None)
    }

    pub fn save(&self, losses: &Losses) -> Result<()> {
        self.save_with(&Progress::at_start(losses))
    }

    pub fn save_with(&self, Progress { redo, losses, builder }: &Progress) -> Result<()> {
        let name = if self.is_converted { FILE } else { DRAFT };
        let mut fields = serde_json::to_value(self).expect("it has a JSON form");
        (fields["redo"], fields["losses"]) = (json!(redo), json!(losses));
        (fields["builder"], fields["rollbacks"]) = (json!(builder), json!(self.rollbacks));
        fields["origin"] = json!(self.origin);
        replace(name, format!("{fields:#}\n").as_bytes()).context(name)?;
        if self.is_converted {
            unless_missing(fs::remove_file(DRAFT)).context(DRAFT)?;
        }
        Ok(())
    }
}

/// The old file becomes the next one's draft, so a start needs no room on the disk.
fn replace(name: &str, bytes: &[u8]) -> io::Result<()> {
    let mut spare = File::options().write(true).create(true).truncate(false).open(SPARE)?;
    spare.write_all(bytes)?;
    spare.set_len(bytes.len() as u64)?;
    spare.sync_all()?;
    renameat_with(CWD, SPARE, CWD, name, RenameFlags::EXCHANGE)
        .or_else(|_| fs::rename(SPARE, name))?;
    File::open(".")?.sync_all()
}

/// Whether this file was written after the directory's record.
pub fn is_older_than(path: &str) -> bool {
    let written = |path| fs::metadata(path).and_then(|it| it.modified());
    matches!((written(FILE), written(path)), (Ok(record), Ok(other)) if record < other)
}

pub fn has_guard() -> bool {
    fs::read(GUARD).is_ok_and(|text| text == GUARD_TEXT.as_bytes())
}

pub fn write_guard() -> Result<()> {
    if !has_guard() {
        durable::replace(Path::new(GUARD), GUARD_TEXT.as_bytes(), 0o666).context(GUARD)?;
    }
    Ok(())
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
