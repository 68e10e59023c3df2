//! The file in which one process records what it did: a magic string, a header, then entries.
//!
//! An acknowledged write reaches the operating system at once, so it outlives a kill. A record that
//! lacks its last entry may have lost others too, and the checks allow for that.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{fmt, process};

use onecopy_os::clock;
use onecopy_wire::{Time, Version, VolumeId};
use serde::{Deserialize, Serialize};

use crate::{Error, Fault, Sample};

/// How the name of a record ends.
pub const EXTENSION: &str = "record";
/// Its number also stands for the format of the copy logs beside it.
const MAGIC: &[u8] = b"onecopy record 2\n";
/// Follows each entry, so that zeros which a power cut left in the file never pass for part of one.
const SEAL: u8 = 0xff;
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// Names one write, and so the bytes that it wrote. No two writes share one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Value {
    /// [`Header::writer`] of the record that holds the write.
    pub writer: u32,
    /// Counts that writer's writes.
    pub number: u32,
}

impl Value {
    /// What a block holds before its first write.
    pub const ZEROS: Self = Self { writer: 0, number: 0 };
}

impl fmt::Display for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:08x}/{}", self.writer, self.number)
    }
}

/// The volume that a node works on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subject {
    /// The volume.
    pub volume: VolumeId,
    /// How many shards its cluster has.
    pub shards: u32,
}

/// Who wrote a record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    /// What reports and faults call the process.
    pub name: String,
    /// Drawn at random for each node. Zero for a process that writes no blocks.
    pub writer: u32,
    /// `None` for a process that is no database node.
    pub subject: Option<Subject>,
    /// Names the host's boot, and so its clock.
    pub boot: String,
    /// When the record began.
    pub started: Time,
    /// The same moment as Unix time.
    pub started_unix: Duration,
}

/// How a read was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Via {
    /// The node's own cache answered.
    Cache,
    /// A storage server answered.
    Storage,
    /// It belongs to the pass over every block that follows the load.
    FinalPass,
}

/// What was asked, and what came back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields' types say what they are")]
pub enum Outcome {
    /// A read got a whole block.
    Read { value: Value, version: Version, via: Via },
    /// A read got bytes that no write of this block had.
    Garbled,
    /// A read got an error.
    ReadFailed,
    /// A write was acknowledged.
    Written { value: Value, if_version: Option<Version>, version: Version },
    /// A conditional write did nothing.
    Conflict { value: Value, if_version: Version, found: Version },
    /// A write got an error which says that it changed nothing.
    WriteFailed { value: Value },
    /// A write got an error which leaves its outcome open.
    Unknown { value: Value, if_version: Option<Version> },
}

impl Outcome {
    /// Whether a write was asked for.
    pub fn is_write(&self) -> bool {
        !matches!(self, Self::Read { .. } | Self::Garbled | Self::ReadFailed)
    }

    /// Whether the caller got an error.
    pub fn is_error(&self) -> bool {
        matches!(self, Self::ReadFailed | Self::WriteFailed { .. } | Self::Unknown { .. })
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Read { value, version, via } => write!(f, "read {value} at {version} ({via:?})"),
            Self::Garbled => write!(f, "read garbled bytes"),
            Self::ReadFailed => write!(f, "got an error for a read"),
            Self::Written { value, if_version: None, version } => {
                write!(f, "wrote {value} as {version}")
            }
            Self::Written { value, if_version: Some(expected), version } => {
                write!(f, "wrote {value} as {version} if at {expected}")
            }
            Self::Conflict { if_version, found, .. } => {
                write!(f, "found {found} for a write if at {if_version}")
            }
            Self::WriteFailed { value } => write!(f, "got an error for the write of {value}"),
            Self::Unknown { value, .. } => write!(f, "never learned if {value} was written"),
        }
    }
}

/// One item of a record. Times are on the clock of the host that wrote it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Entry {
    /// An operation ended.
    Done {
        /// Its block.
        block: u32,
        /// Read before it was called.
        call: Time,
        /// From `call` until after it returned.
        nanos: u64,
        /// Its result.
        outcome: Outcome,
    },
    /// An exchange with the reference clock.
    Clock(Sample),
    /// This host's clock is the reference.
    Reference,
    /// A fault was injected.
    Fault(Fault),
    /// A process of this host was killed, or has ended.
    Killed {
        /// Which.
        pid: u32,
        /// Read just before the signal was sent, or after the end.
        at: Time,
    },
    /// Nothing is missing from this record.
    Finished,
    /// The node has connected, or settled its volume.
    Settled {
        /// Read before it was called.
        call: Time,
        /// Read after it returned.
        done: Time,
    },
    /// A node of this host is certainly dead.
    Reaped {
        /// Which.
        pid: u32,
        /// Read after its end.
        at: Time,
    },
    /// An update's function has run. If this run is its last, a write of `value` follows.
    Made {
        /// What it left.
        value: Value,
        /// What it was given.
        from: Value,
    },
}

/// Writes one record.
pub struct Recorder {
    path: PathBuf,
    file: BufWriter<File>,
}

impl Recorder {
    /// Starts a new record in `dir`, which is made if need be.
    pub fn create(dir: &Path, name: &str, node: Option<(u32, Subject)>) -> Result<Self, Error> {
        let header = Header {
            name: name.to_owned(),
            writer: node.map_or(0, |(writer, _)| writer),
            subject: node.map(|(_, subject)| subject),
            boot: fs::read_to_string(BOOT_ID).map_err(Error::io(BOOT_ID))?,
            started: clock::now(),
            started_unix: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
        };
        fs::create_dir_all(dir).map_err(Error::io(dir))?;
        let path = dir.join(format!("{}-{}.{EXTENSION}", process::id(), header.started.0));
        let mut file = File::create_new(&path).map_err(Error::io(&path))?;
        let opening = postcard::to_extend(&header, MAGIC.to_vec()).expect("fits in memory");
        file.write_all(&opening).and_then(|()| file.sync_all()).map_err(Error::io(&path))?;
        Ok(Self { path, file: BufWriter::new(file) })
    }

    /// Adds an entry. Only reads are buffered.
    pub fn append(&mut self, entry: &Entry) -> Result<(), Error> {
        let bytes = postcard::to_stdvec(&(entry, SEAL)).expect("fits in memory");
        self.file.write_all(&bytes).map_err(Error::io(&self.path))?;
        match entry {
            Entry::Done { outcome: Outcome::Read { .. }, .. } => Ok(()),
            _ => self.file.flush().map_err(Error::io(&self.path)),
        }
    }
}

/// The process that wrote the record at `path`.
pub(crate) fn pid_of(path: &Path) -> Option<u32> {
    path.file_name()?.to_str()?.split_once('-')?.0.parse().ok()
}

/// Reads a record, handing each entry to `visit`. It may end in the middle of one.
pub(crate) fn read(path: &Path, mut visit: impl FnMut(Entry)) -> Result<Header, Error> {
    let bytes = fs::read(path).map_err(Error::io(path))?;
    let opening = bytes.strip_prefix(MAGIC).and_then(|rest| postcard::take_from_bytes(rest).ok());
    let (header, mut rest) = opening.ok_or_else(|| {
        Error::invalid(
            path,
            "not a record of this version; check it with the onecopy that wrote it",
        )
    })?;
    rest = &rest[..rest.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)];
    loop {
        match postcard::take_from_bytes(rest) {
            Err(postcard::Error::DeserializeUnexpectedEnd) => return Ok(header),
            Ok(((entry, SEAL), after)) => {
                visit(entry);
                rest = after;
            }
            _ => return Err(Error::invalid(path, "the record is damaged; copy it again")),
        }
    }
}
