//! The host's notes of how far each shard has got.
//!
//! They lie outside the data directory, so they expose a disk that is put back. They are written only
//! after the disks, and never synced: a power cut may leave them behind those, and never ahead.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender, TryRecvError};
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
const KINDS: [&str; 2] = [UNWITNESSED, FLOORS];
/// The least time between two notes of a shard's floor.
const FLOOR_GAP: Duration = Duration::from_millis(100);
/// How long a lane waits for a note. Its partner suspects it only after much longer.
const NOTE_WAIT: Duration = Duration::from_millis(200);
/// The bytes for each shard's record.
const SLOT: usize = 64;

/// The history, and a checksum of the data directory's path. A copy of the cluster may share the host.
type Owner = (HistoryId, u32);
type Positions = BTreeMap<ShardId, Version>;

/// One kind of note, with a file for each path of the data directory.
struct NoteFiles {
    files: Vec<(Owner, File)>,
    has_warned: bool,
}

impl NoteFiles {
    /// Also returns what it holds. A server runs without the note if that cannot be kept.
    fn open(
        directories: &Directories,
        history: HistoryId,
        kind: &str,
    ) -> io::Result<(Self, Positions)> {
        let (mut files, mut furthest) = (Vec::new(), Positions::new());
        for owner in owners_of(directories, history)? {
            let name = name_of(kind, owner);
            let path = match directories.notes.read(&name) {
                Some((path, found)) => {
                    raise(&mut furthest, &found, owner);
                    Ok(path)
                }
                None => directories.notes.write(&name, &[]),
            };
            let file = path.and_then(|it| File::options().write(true).open(it));
            files.extend(file.inspect_err(warn).map(|it| (owner, it)));
        }
        Ok((Self { files, has_warned: false }, furthest))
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

/// Makes the missing notes at their full size, as the file system may be full when a record is due.
fn reserve(directories: &Directories, history: HistoryId, shards: usize) -> io::Result<()> {
    let owners = owners_of(directories, history)?;
    for name in owners.into_iter().flat_map(|owner| KINDS.map(|kind| name_of(kind, owner))) {
        if directories.notes.read(&name).is_none() {
            let _ = directories.notes.write(&name, &vec![0; shards * SLOT]).inspect_err(warn);
        }
    }
    Ok(())
}

#[derive(Default)]
struct Backlog {
    unwritten: Positions,
    /// Each is dropped once the positions that came with it are written.
    waiters: Vec<SyncSender<()>>,
    /// A wait has run out, and the writer has not caught up since.
    is_late: bool,
}

/// Hands positions to a [`NoteWriter`].
pub struct NoteSender(Arc<Mutex<Backlog>>, SyncSender<()>);
/// Notes them on a thread of its own, as the root file system may hang.
pub struct NoteWriter(Arc<Mutex<Backlog>>, Receiver<()>);

pub fn floor_channel() -> (NoteSender, NoteWriter) {
    let (backlog, (bell, rung)) = (Arc::default(), mpsc::sync_channel(1));
    (NoteSender(Arc::clone(&backlog), bell), NoteWriter(backlog, rung))
}

impl NoteSender {
    /// It never waits.
    pub fn send_floors(&self, entries: &[ShardEntry]) {
        self.0.lock().unwritten.extend(entries.iter().map(|it| (it.shard, it.floor)));
        let _ = self.1.try_send(());
    }

    /// Waits until it is written, unless the writer is late.
    fn send_and_wait(&self, shard: ShardId, position: Version, patience: Duration) {
        let (waiter, written) = mpsc::sync_channel(0);
        let mut backlog = self.0.lock();
        backlog.unwritten.insert(shard, position);
        let waiter = (!backlog.is_late).then_some(waiter);
        backlog.waiters.extend(waiter);
        drop(backlog);
        let _ = self.1.try_send(());
        if written.recv_timeout(patience) == Err(RecvTimeoutError::Timeout) {
            // The writer may have caught up just now, and would then never clear the flag.
            let mut backlog = self.0.lock();
            let is_unwritten = written.try_recv() == Err(TryRecvError::Empty);
            if is_unwritten && !mem::replace(&mut backlog.is_late, true) {
                drop(backlog);
                warn(&io::Error::other("its file system is slow, so writes go on ahead of it"));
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
        reserve(dirs, history, first.len())?;
        let (mut files, _) = NoteFiles::open(dirs, history, FLOORS)?;
        first.iter().for_each(|it| files.write(it.shard, it.floor));
        self.spawn(FLOORS, FLOOR_GAP, move |shard, floor| files.write(shard, floor))
    }

    fn spawn(
        self,
        name: &str,
        gap: Duration,
        mut write: impl FnMut(ShardId, Version) + Send + 'static,
    ) -> io::Result<()> {
        let Self(backlog, rung) = self;
        thread::Builder::new().name(name.into()).spawn(move || {
            for () in rung {
                let mut taken = backlog.lock();
                let (due, waiters) =
                    (mem::take(&mut taken.unwritten), mem::take(&mut taken.waiters));
                drop(taken);
                due.into_iter().for_each(|(shard, position)| write(shard, position));
                let mut left = backlog.lock();
                drop(waiters);
                left.is_late &= !left.unwritten.is_empty();
                drop(left);
                thread::sleep(gap);
            }
        })?;
        Ok(())
    }
}

/// A note that the lanes keep.
pub struct PositionNote {
    /// As it was at the start.
    found: Positions,
    sender: NoteSender,
}

impl PositionNote {
    pub fn open(dirs: &Directories, history: HistoryId, kind: &str) -> io::Result<Self> {
        let (mut files, found) = NoteFiles::open(dirs, history, kind)?;
        let (sender, writer) = floor_channel();
        writer.spawn(kind, Duration::ZERO, move |shard, at| files.write(shard, at))?;
        Ok(Self { found, sender })
    }

    pub fn found(&self, shard: ShardId) -> Version {
        self.found.get(&shard).copied().unwrap_or_default()
    }

    /// It precedes the acknowledgement, unless the file system is too slow for a lane to wait.
    pub fn note(&self, shard: ShardId, position: Version) {
        self.sender.send_and_wait(shard, position, NOTE_WAIT);
    }
}

/// The furthest that any note of this host shows for each shard.
pub fn noted(directories: &Directories, history: HistoryId) -> io::Result<Positions> {
    let mut furthest = Positions::new();
    for owner in owners_of(directories, history)? {
        let names = KINDS.map(|kind| name_of(kind, owner));
        for note in names.iter().flat_map(|it| directories.notes.read_every(it)) {
            raise(&mut furthest, &note, owner);
        }
    }
    Ok(furthest)
}

/// By the path as given, since a symlink may be switched to a snapshot, and by the real one, since
/// a command may come by another link.
fn owners_of(directories: &Directories, history: HistoryId) -> io::Result<BTreeSet<Owner>> {
    let given: PathBuf = std::path::absolute(directories.data.path())?.components().collect();
    // A directory in another mount namespace has no real path here.
    let paths = given.canonicalize().into_iter().chain([given]);
    Ok(paths.map(|path| (history, crc32c(path.as_os_str().as_bytes()))).collect())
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
    use std::time::Instant;

    use onecopy_cluster::ClusterFile;
    use onecopy_wire::ServerId;

    use super::*;

    const HISTORY: HistoryId = HistoryId(1);
    const SHARD: ShardId = ShardId(3);
    const SHARDS: usize = 200;
    const LONG: Duration = Duration::from_secs(60);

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
        let note = PositionNote::open(dirs, HISTORY, UNWITNESSED).unwrap();
        note.sender.send_and_wait(SHARD, Version(position), LONG);
    }

    fn found(dirs: &Directories) -> Version {
        PositionNote::open(dirs, HISTORY, UNWITNESSED).unwrap().found(SHARD)
    }

    /// Each write takes a permit, and then reports its position.
    fn hanging() -> (PositionNote, mpsc::Sender<()>, Receiver<Version>) {
        let (sender, writer) = floor_channel();
        let ((permit, permits), (report, written)) = (mpsc::channel(), mpsc::channel());
        let write = move |_, position| {
            if permits.recv().is_ok() {
                report.send(position).unwrap();
            }
        };
        writer.spawn("hanging", Duration::ZERO, write).unwrap();
        (PositionNote { found: Positions::new(), sender }, permit, written)
    }

    #[test]
    fn a_lane_waits_once_for_a_note_that_hangs_and_again_when_it_has_caught_up() {
        let (note, permit, written) = hanging();
        note.note(SHARD, Version(1));
        let began = Instant::now();
        note.sender.send_and_wait(SHARD, Version(2), LONG);
        assert!(began.elapsed() < LONG, "it waited again");

        (0..3).for_each(|_| permit.send(()).unwrap());
        while written.recv_timeout(LONG).unwrap() != Version(2) {}
        while note.sender.0.lock().is_late {
            assert!(began.elapsed() < LONG, "it stays late");
            thread::yield_now();
        }
        note.sender.send_and_wait(SHARD, Version(3), LONG);
        assert_eq!(written.try_recv(), Ok(Version(3)));
    }

    #[test]
    fn a_note_has_its_space_before_its_first_record() {
        let (_dir, file) = host();
        let dirs = directories(&file, "data");
        reserve(&dirs, HISTORY, SHARDS).unwrap();
        assert_eq!(found(&dirs), Version::ZERO);
        let name = name_of(UNWITNESSED, owners_of(&dirs, HISTORY).unwrap().pop_first().unwrap());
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
    fn a_snapshot_behind_a_symlink_is_held_to_the_note() {
        let (dir, file) = host();
        note(&directories(&file, "data"), 5);
        fs::rename(dir.path().join("data"), dir.path().join("newer")).unwrap();
        fs::create_dir(dir.path().join("snapshot")).unwrap();
        symlink("snapshot", dir.path().join("data")).unwrap();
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
        assert_eq!(noted(&directories(&file, "current"), HISTORY).unwrap()[&SHARD], Version(5));
        assert_eq!(found(&directories(&file, "newer")), Version(5), "by its real path");
    }

    // A known issue: not to wait would leave more writes with no note.
    #[test]
    #[should_panic(expected = "the waits add up")]
    fn a_lane_waits_no_longer_for_a_slow_note_than_for_one_that_hangs() {
        let (sender, writer) = floor_channel();
        writer.spawn("slow", Duration::ZERO, |_, _| thread::sleep(NOTE_WAIT / 2)).unwrap();
        let (note, began) = (PositionNote { found: Positions::new(), sender }, Instant::now());
        (0..8).for_each(|shard| note.note(ShardId(shard), Version(1)));
        assert!(began.elapsed() < NOTE_WAIT, "the waits add up");
    }

    // A known issue: to wait for it would stop the pair.
    #[test]
    #[should_panic(expected = "the note is behind")]
    fn a_note_that_hangs_still_precedes_the_acknowledgement() {
        let (note, _permit, written) = hanging();
        note.note(SHARD, Version(1));
        assert_eq!(written.try_recv(), Ok(Version(1)), "the note is behind");
    }
}
