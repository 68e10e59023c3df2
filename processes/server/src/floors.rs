//! The host's notes of how far each shard has got.
//!
//! They lie outside the data directory, so they expose a disk that is put back. They are written only
//! after the disks, and never synced: a power cut may leave them behind those, and never ahead.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::Duration;
use std::{io, mem, thread};

use onecopy_cluster::HostNotes;
use onecopy_map_rules::witness::floor_of;
use onecopy_wire::history::HistoryId;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::notes::{Promise, ShardNote};
use onecopy_wire::{ShardId, Version};
use parking_lot::Mutex;

use crate::directories::Directories;
use crate::record;

/// What both disks of a pair held while no coordinator answered. Only release 0.3.0 wrote it.
const UNWITNESSED: &str = "unwitnessed";
/// The map's floors, which only a restore reads.
const FLOORS: &str = "floors";
/// The least time between two notes of a shard's floor.
const FLOOR_GAP: Duration = Duration::from_millis(100);
/// The bytes for each shard's record.
const SLOT: usize = 64;

/// The history, and a checksum of the data directory's path. A copy of the cluster may share the host.
type Owner = (HistoryId, u32);
pub type Positions = BTreeMap<ShardId, Version>;

/// The note of floors, with a file for each path of the data directory.
struct NoteFiles {
    files: Vec<(Owner, File)>,
    has_warned: bool,
}

impl NoteFiles {
    /// A server runs without the note if that cannot be kept. A missing one is made at its full size,
    /// as the file system may be full when a record is due.
    fn open(directories: &Directories, history: HistoryId, shards: usize) -> io::Result<Self> {
        let mut files = Vec::new();
        for owner in owners_of(directories, history) {
            let name = name_of(FLOORS, owner);
            let path = match directories.notes.read(&name) {
                Some((path, _)) => Ok(path),
                None => directories.notes.write(&name, &vec![0; shards * SLOT]),
            };
            let file = path.and_then(|it| File::options().write(true).open(it));
            files.extend(file.inspect_err(warn).map(|it| (owner, it)));
        }
        Ok(Self { files, has_warned: false })
    }

    fn write(&mut self, shard: ShardId, position: Version) {
        for (owner, file) in &self.files {
            let record = record::encode(&(*owner, position));
            assert!(record.len() <= SLOT, "a record fits its slot");
            if let Err(cause) = file.write_all_at(&record, u64::from(shard.0) * SLOT as u64)
                && !mem::replace(&mut self.has_warned, true)
            {
                warn(&cause);
            }
        }
    }
}

/// Hands positions to a [`NoteWriter`]. It never waits.
#[derive(Clone)]
pub struct NoteSender(Arc<Mutex<Floors>>, SyncSender<()>);
/// Notes them on a thread of its own, as the root file system may hang.
pub struct NoteWriter(Arc<Mutex<Floors>>, Receiver<()>);

#[derive(Default)]
struct Floors {
    /// The highest of this server's positions that a coordinator has taken. The map's floors trail them.
    taken: Positions,
    due: Positions,
}

pub fn floor_channel() -> (NoteSender, NoteWriter) {
    let (backlog, (bell, rung)) = (Arc::default(), mpsc::sync_channel(1));
    (NoteSender(Arc::clone(&backlog), bell), NoteWriter(backlog, rung))
}

impl NoteSender {
    pub fn send_entries(&self, entries: &[ShardEntry]) {
        let Floors { taken, due } = &mut *self.0.lock();
        let floor =
            |it: &ShardEntry| floor_of(it, taken.get(&it.shard).copied().unwrap_or_default());
        due.extend(entries.iter().map(|it| (it.shard, floor(it))));
        let _ = self.1.try_send(());
    }

    pub fn send_taken(&self, promise: &Promise) {
        let Floors { taken, due } = &mut *self.0.lock();
        for ShardNote { shard, position, .. } in promise.shards.iter().map(|it| it.taken) {
            let highest = taken.entry(shard).or_default();
            if let Some(position) = position.filter(|it| it > highest) {
                *highest = position;
                due.insert(shard, position);
                let _ = self.1.try_send(());
            }
        }
    }
}

impl NoteWriter {
    /// Call it once the `first` map is accepted, or a refused one would wipe the true floors out.
    pub fn start(
        self,
        dirs: &Directories,
        history: HistoryId,
        first: &[ShardEntry],
    ) -> io::Result<()> {
        let mut files = NoteFiles::open(dirs, history, first.len())?;
        first.iter().for_each(|it| files.write(it.shard, it.floor));
        let Self(backlog, rung) = self;
        thread::Builder::new().name(FLOORS.into()).spawn(move || {
            for () in rung {
                let due = mem::take(&mut backlog.lock().due);
                due.into_iter().for_each(|(shard, floor)| files.write(shard, floor));
                thread::sleep(FLOOR_GAP);
            }
        })?;
        Ok(())
    }
}

/// How far release 0.3.0 had acknowledged each shard's writes with no witness.
pub fn unwitnessed(directories: &Directories, history: HistoryId) -> io::Result<Positions> {
    let mut furthest = Positions::new();
    for owner in owners_of(directories, history) {
        if let Some((_, note)) = directories.notes.read(&name_of(UNWITNESSED, owner)) {
            raise(&mut furthest, &note, owner);
        }
    }
    Ok(furthest)
}

/// The furthest that any note of this host shows for each shard.
pub fn noted(directories: &Directories, history: HistoryId) -> io::Result<Positions> {
    let mut furthest = Positions::new();
    for owner in owners_of(directories, history) {
        let names = [UNWITNESSED, FLOORS].map(|kind| name_of(kind, owner));
        for note in names.iter().flat_map(|it| directories.notes.read_every(it)) {
            raise(&mut furthest, &note, owner);
        }
    }
    Ok(furthest)
}

fn owners_of(directories: &Directories, history: HistoryId) -> BTreeSet<Owner> {
    HostNotes::names_of(&directories.data).into_iter().map(|sum| (history, sum)).collect()
}

/// Each directory has its own files, so that no copy overwrites the original's records.
fn name_of(kind: &str, (_, path_sum): Owner) -> String {
    format!("{path_sum:08x}.{kind}")
}

/// Raises `furthest` to the owner's records in `note`.
fn raise(furthest: &mut Positions, note: &[u8], owner: Owner) {
    for (slot, shard) in note.chunks(SLOT).zip(0..) {
        if let Some((writer, position)) = record::parse::<(Owner, Version)>(slot)
            && writer == owner
        {
            let known = furthest.entry(ShardId(shard)).or_insert(position);
            *known = position.max(*known);
        }
    }
}

fn warn(cause: &io::Error) {
    tracing::warn!("cannot keep this host's note of how far the shards have got: {cause}");
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::{MetadataExt, symlink};

    use onecopy_cluster::ClusterFile;
    use onecopy_wire::ServerId;

    use super::*;

    const HISTORY: HistoryId = HistoryId(1);
    const SHARD: ShardId = ShardId(3);
    const SHARDS: usize = 200;

    fn host() -> (tempfile::TempDir, ClusterFile) {
        let dir = tempfile::tempdir().unwrap();
        let file = ClusterFile { credentials: dir.path().into(), ..ClusterFile::new([], []) };
        (dir, file)
    }

    fn directories(file: &ClusterFile, data: &str) -> Arc<Directories> {
        let path = file.credentials.join(data);
        fs::create_dir_all(&path).unwrap();
        Directories::open(file, ServerId(0), &path).unwrap()
    }

    fn note(dirs: &Directories, position: u64) {
        NoteFiles::open(dirs, HISTORY, SHARDS).unwrap().write(SHARD, Version(position));
    }

    fn found(dirs: &Directories) -> Version {
        noted(dirs, HISTORY).unwrap().get(&SHARD).copied().unwrap_or_default()
    }

    #[test]
    fn a_note_has_its_space_before_its_first_record() {
        let (_dir, file) = host();
        let dirs = directories(&file, "data");
        NoteFiles::open(&dirs, HISTORY, SHARDS).unwrap();
        assert_eq!(found(&dirs), Version::ZERO);
        let name = name_of(FLOORS, owners_of(&dirs, HISTORY).pop_first().unwrap());
        let made = dirs.notes.read(&name).unwrap().0.metadata().unwrap();
        assert_eq!(made.size(), (SHARDS * SLOT) as u64);
    }

    #[test]
    fn a_copy_on_the_same_host_leaves_the_originals_note_alone() {
        let (_dir, file) = host();
        let (original, copy) = (directories(&file, "data"), directories(&file, "copy"));
        note(&original, 5);
        assert_eq!(found(&copy), Version::ZERO);
        note(&copy, 7);
        assert_eq!((found(&original), found(&copy)), (Version(5), Version(7)));
    }

    #[test]
    fn an_old_copy_behind_a_symlink_is_held_to_the_note() {
        let (dir, file) = host();
        note(&directories(&file, "data"), 5);
        fs::rename(dir.path().join("data"), dir.path().join("newer")).unwrap();
        fs::create_dir(dir.path().join("older")).unwrap();
        symlink("older", dir.path().join("data")).unwrap();
        assert_eq!(found(&directories(&file, "data")), Version(5), "the note is ignored");
    }

    #[test]
    fn a_link_that_is_switched_to_an_older_directory_is_held_to_the_note() {
        let (dir, file) = host();
        let link = dir.path().join("current");
        let switch_to = |target| {
            fs::create_dir(dir.path().join(target)).unwrap();
            let _ = fs::remove_file(&link);
            symlink(target, &link).unwrap();
        };
        switch_to("newer");
        note(&directories(&file, "current"), 5);
        switch_to("older");
        assert_eq!(found(&directories(&file, "current/")), Version(5));
        assert_eq!(found(&directories(&file, "newer")), Version(5), "by its real path");
    }
}
