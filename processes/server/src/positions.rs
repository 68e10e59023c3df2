//! The host's notes of how far each shard has got.
//!
//! They lie outside the data directory, so they expose a disk that is put back. They are written only
//! after the disks, and never synced: a power cut may leave them behind those, and never ahead.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::Duration;
use std::{io, mem, thread};

use onecopy_wire::history::HistoryId;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::{ShardId, Version, crc32c};
use parking_lot::Mutex;

use crate::directories::Directories;
use crate::record;

/// What both disks of a pair held while no coordinator answered.
pub const UNWITNESSED: &str = "unwitnessed";
/// The map's floors, which only a restore reads.
const FLOORS: &str = "floors";
/// The least time between two notes of a shard's floor.
const FLOOR_GAP: Duration = Duration::from_millis(100);
/// The bytes for each shard's record.
const SLOT: usize = 64;

/// The history, and a checksum of the data directory's path. A copy of the cluster may share the host.
type Owner = (HistoryId, u32);
type Positions = BTreeMap<ShardId, Version>;

pub struct PositionNote {
    owner: Owner,
    /// As it was at the start.
    found: Positions,
    file: Option<File>,
    has_warned: AtomicBool,
}

impl PositionNote {
    /// A server runs without the note if that cannot be kept.
    pub fn open(directories: &Directories, history: HistoryId, kind: &str) -> io::Result<Self> {
        let owner = owner_of(directories, history)?;
        let (path, found) = match directories.notes.read(kind) {
            Some((path, found)) => (Ok(path), records(&found, owner).collect()),
            None => (directories.notes.write(kind, &[]), Positions::new()),
        };
        let file = path.and_then(|it| File::options().write(true).open(it)).inspect_err(warn).ok();
        Ok(Self { owner, found, file, has_warned: false.into() })
    }

    pub fn found(&self, shard: ShardId) -> Version {
        self.found.get(&shard).copied().unwrap_or_default()
    }

    pub fn note(&self, shard: ShardId, position: Version) {
        let record = record::encode(&(self.owner, position));
        assert!(record.len() <= SLOT, "a record fits its slot");
        if let Some(file) = &self.file
            && let Err(cause) = file.write_all_at(&record, u64::from(shard.0) * SLOT as u64)
            && !self.has_warned.swap(true, Ordering::Relaxed)
        {
            warn(&cause);
        }
    }
}

/// Hands floors to a [`FloorWriter`], and never waits for it.
pub struct FloorSender(Arc<Mutex<Positions>>, SyncSender<()>);
/// Notes them on a thread of its own, as the root file system may hang.
pub struct FloorWriter(Arc<Mutex<Positions>>, Receiver<()>);

pub fn floor_channel() -> (FloorSender, FloorWriter) {
    let (unwritten, (bell, rung)) = (Arc::default(), mpsc::sync_channel(1));
    (FloorSender(Arc::clone(&unwritten), bell), FloorWriter(unwritten, rung))
}

impl FloorSender {
    pub fn send(&self, entries: &[ShardEntry]) {
        self.0.lock().extend(entries.iter().map(|it| (it.shard, it.floor)));
        let _ = self.1.try_send(());
    }
}

impl FloorWriter {
    /// Call it once the `first` map is accepted, or a refused one would wipe the true floors out.
    pub fn start(
        self,
        dirs: &Directories,
        history: HistoryId,
        first: &[ShardEntry],
    ) -> io::Result<()> {
        let (Self(unwritten, rung), note) = (self, PositionNote::open(dirs, history, FLOORS)?);
        first.iter().for_each(|it| note.note(it.shard, it.floor));
        thread::Builder::new().name("floor-notes".into()).spawn(move || {
            for () in rung {
                let floors = mem::take(&mut *unwritten.lock());
                floors.into_iter().for_each(|(shard, floor)| note.note(shard, floor));
                thread::sleep(FLOOR_GAP);
            }
        })?;
        Ok(())
    }
}

/// The furthest that any note of this host shows for each shard.
pub fn noted(directories: &Directories, history: HistoryId) -> io::Result<Positions> {
    let (owner, mut furthest) = (owner_of(directories, history)?, Positions::new());
    for note in [UNWITNESSED, FLOORS].into_iter().flat_map(|it| directories.notes.read_every(it)) {
        for (shard, position) in records(&note, owner) {
            furthest.entry(shard).and_modify(|it| *it = position.max(*it)).or_insert(position);
        }
    }
    Ok(furthest)
}

fn owner_of(directories: &Directories, history: HistoryId) -> io::Result<Owner> {
    let path = directories.data.path().canonicalize()?;
    Ok((history, crc32c(path.as_os_str().as_bytes())))
}

fn records(note: &[u8], owner: Owner) -> impl Iterator<Item = (ShardId, Version)> {
    note.chunks(SLOT).zip(0..).filter_map(move |(slot, shard)| {
        let (writer, position) = record::parse::<(Owner, Version)>(slot)?;
        (writer == owner).then_some((ShardId(shard), position))
    })
}

fn warn(cause: &io::Error) {
    tracing::warn!("cannot keep this host's note of how far the shards have got: {cause}");
}
