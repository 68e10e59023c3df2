//! The file in which a process records when its cached copies were readable.
//!
//! It is written through a shared mapping, so a killed process loses nothing. The file is a row of
//! chunks, each holding records up to a zero byte. A record is a length byte, stored last, and that
//! much postcard. The first record is the header. Each of a server's lanes has a file of its own.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::atomic::{Ordering, compiler_fence};
use std::{env, io, process};

use memmap2::{MmapMut, MmapOptions};
use onecopy_protocol::copies::CopyEvent;
use onecopy_wire::{Member, NodeId, Time};
use rustix::fs::{FallocateFlags, fallocate};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use onecopy_os::clock;

/// The environment variable that names the directory for copy logs.
// The logs show two copies that overlap for less than an audit's scan. Off, as they grow with every
// copy; the cost was not measured. Set it in fault tests, as `chaos` does. See journal/audit.md and
// journal/chaos.md.
pub const ENV_VAR: &str = "ONECOPY_COPY_LOG";

const EXTENSION: &str = "copies";
const CHUNK: usize = 1 << 20;
/// More than any record takes, with its length byte.
const MAX_RECORD: usize = 64;
/// In place of a length: the file could not grow, so later events are missing.
const CUT_SHORT: u8 = u8::MAX;

/// Whose copies a log is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Owner {
    /// A storage server's RAM.
    Server(Member),
    /// A database node's cache.
    Node(NodeId),
}

/// Writes one owner's log.
pub struct CopyLog {
    file: File,
    chunks: u64,
    chunk: MmapMut,
    used: usize,
}

impl CopyLog {
    /// Starts a log in the directory that [`ENV_VAR`] names, if it is set.
    pub fn from_env(owner: Owner) -> io::Result<Option<Self>> {
        Self::lane_from_env(owner, 0, 1)
    }

    /// The same, for one of an owner's `lanes`.
    pub fn lane_from_env(owner: Owner, lane: usize, lanes: usize) -> io::Result<Option<Self>> {
        let Some(dir) = env::var_os(ENV_VAR).map(PathBuf::from) else { return Ok(None) };
        Self::create_for_lane(&dir, owner, lane, lanes).map(Some).map_err(|error| {
            let dir = dir.display();
            io::Error::new(error.kind(), format!("cannot write to {ENV_VAR}={dir}: {error}"))
        })
    }

    /// Starts a log in a new file of `dir`.
    pub fn create(dir: &Path, owner: Owner) -> io::Result<Self> {
        Self::create_for_lane(dir, owner, 0, 1)
    }

    /// The same, for one of an owner's `lanes`.
    pub fn create_for_lane(
        dir: &Path,
        owner: Owner,
        lane: usize,
        lanes: usize,
    ) -> io::Result<Self> {
        let name = match owner {
            Owner::Server(member) => format!("server-{}-{}", member.server, member.incarnation),
            Owner::Node(node) => format!("node-{node}"),
        };
        let name = if lanes == 1 { name } else { format!("{name}-lane-{lane}-of-{lanes}") };
        fs::create_dir_all(dir)?;
        let file = File::create_new(dir.join(name).with_extension(EXTENSION))?;
        let mut log = Self { chunk: map_chunk(&file, 0)?, file, chunks: 1, used: 0 };
        log.append(&(owner, process::id()));
        Ok(log)
    }

    /// Appends `event`, stamped with the time now. If the disk is full the log ends, marked so
    /// that [`read`] refuses it.
    pub fn record(&mut self, event: CopyEvent) {
        if self.chunk[self.used] == CUT_SHORT {
            return;
        }
        if CHUNK - self.used <= MAX_RECORD {
            match map_chunk(&self.file, self.chunks) {
                Ok(chunk) => (self.chunk, self.chunks, self.used) = (chunk, self.chunks + 1, 0),
                Err(error) => {
                    tracing::error!("the copy log ends here, as it cannot grow: {error}");
                    self.chunk[self.used] = CUT_SHORT;
                    return;
                }
            }
        }
        self.append(&(clock::now(), event));
    }

    fn append(&mut self, record: &impl Serialize) {
        let room = &mut self.chunk[self.used..][1..MAX_RECORD];
        let length = postcard::to_slice(record, room).expect("every record fits").len();
        compiler_fence(Ordering::Release);
        self.chunk[self.used] = length as u8;
        self.used += 1 + length;
    }
}

fn map_chunk(file: &File, index: u64) -> io::Result<MmapMut> {
    let offset = index * CHUNK as u64;
    // Without reserved space, a full disk would end the process with SIGBUS.
    fallocate(file, FallocateFlags::empty(), offset, CHUNK as u64)?;
    // SAFETY: this process made the file, and nothing else writes to it or truncates it.
    unsafe { MmapOptions::new().offset(offset).len(CHUNK).map_mut(file) }
}

/// One owner's log, read back.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recorded {
    /// Whose copies.
    pub owner: Owner,
    /// The process that wrote it.
    pub pid: u32,
    /// In order, with their times on [`clock::now`].
    pub events: Vec<(Time, CopyEvent)>,
}

/// Reads every log in `dir`, with each owner's lanes as one. An owner that lacks the file of a lane
/// is left out, so that it counts as unlogged. Their writers should have stopped.
pub fn read_dir(dir: &Path) -> io::Result<Vec<Recorded>> {
    // Each with how many of its files are missing.
    let mut logs = Vec::<(Recorded, usize)>::new();
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == EXTENSION)
            && let Some(log) = read(&path)?
        {
            match logs.iter_mut().find(|(it, _)| (it.owner, it.pid) == (log.owner, log.pid)) {
                Some((whole, missing)) => {
                    whole.events.extend(log.events);
                    whole.events.sort_by_key(|&(time, _)| time);
                    *missing = missing.saturating_sub(1);
                }
                None => logs.push((log, lanes_in_name(&path).unwrap_or(1).saturating_sub(1))),
            }
        }
    }
    Ok(logs.into_iter().filter_map(|(log, missing)| (missing == 0).then_some(log)).collect())
}

fn lanes_in_name(path: &Path) -> Option<usize> {
    path.file_stem()?.to_str()?.rsplit_once("-of-")?.1.parse().ok()
}

/// Reads one log. `None` if its process died before it had written the header.
pub fn read(path: &Path) -> io::Result<Option<Recorded>> {
    let bytes = fs::read(path)?;
    let mut log: Option<Recorded> = None;
    for mut rest in bytes.chunks(CHUNK) {
        while rest.first().is_some_and(|&length| length != 0) {
            if let Some(log) = &mut log {
                log.events.push(take_record(&mut rest, path)?);
            } else {
                let (owner, pid) = take_record(&mut rest, path)?;
                log = Some(Recorded { owner, pid, events: Vec::new() });
            }
        }
    }
    Ok(log)
}

fn take_record<R: DeserializeOwned>(rest: &mut &[u8], path: &Path) -> io::Result<R> {
    let invalid = |what| {
        io::Error::new(
            io::ErrorKind::InvalidData,
            format!("the copy log {} {what}", path.display()),
        )
    };
    if rest[0] == CUT_SHORT {
        return Err(invalid("is incomplete, as its disk was full"));
    }
    let record = rest.split_off(..1 + usize::from(rest[0]));
    let record = record.and_then(|record| postcard::from_bytes(&record[1..]).ok());
    record.ok_or_else(|| invalid("is damaged"))
}
