//! A coordinator's directory, and what it does when that is empty or goes away.
//!
//! One whose files go away may hold the last copy of the map. So it leaves that among the host's
//! notes before it exits, and its next start takes the note as it would an old disk.
//! But an operator moves a directory of the wrong history aside on purpose, and its map must go too.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use onecopy_cluster::{ClusterFile, DataDir, Gone, HostNotes, Role, check_version, replace_file};
use onecopy_wire::history::{HistoryId, MapMark};

use crate::Error;
use crate::image::Image;
use crate::log_file::{self, Found};
use crate::sync_times::SyncTimes;
use crate::watermarks::Watermarks;
use crate::witness::{self, SharedWitness, Writer, host_notes};

const RESCUED: &str = "map";
/// The note of a map that no start takes up.
const PARTED: &str = "parted";
/// A rescued map that has been moved into the directory.
const TAKEN_IN: &str = "map.rescued";
/// Where a restore began, for as long as a map that was rescued before it could not be set aside.
const RESTORED: &str = "restored";
const COMMITTED: &str = "mark";
/// Names the host's boot, for as long as the note of the last commit may not be on its disk.
const RUNNING: &str = "boot";
const SET_BEGAN: &str = "set";

#[derive(Clone)]
pub struct Directory {
    pub data: Arc<DataDir>,
    pub sync_times: Arc<SyncTimes>,
    notes: HostNotes,
    /// A rescued map that the directory's own is about to make needless.
    rescued: Option<PathBuf>,
    /// It does not vote, and has met a coordinator of another history.
    has_parted: Arc<AtomicBool>,
}

impl Directory {
    /// Locks it and reads it, and changes no map in it.
    pub fn open(file: &ClusterFile, id: u32, path: &Path) -> Result<(Self, Found), Error> {
        let data = Arc::new(DataDir::open(path, file.id, Role::Coordinator(id))?);
        let notes = HostNotes::new(file, Role::Coordinator(id));
        let log = data.path().join(log_file::NAME);
        let found = log_file::read(&log)?;
        if matches!(found, Found::Damaged) {
            tracing::warn!("{log:?} is damaged, and will be replaced from another coordinator");
        }
        if let Found::Image(image) = &found {
            finish_restore(file, id, &data, image);
        }
        let taken_in = data.path().join(TAKEN_IN);
        let taken_in = fs::read(&taken_in).ok().map(|bytes| (taken_in, bytes));
        let (mut rescued, mut found) = (None, found);
        for saved in [taken_in, notes.read(RESCUED)] {
            if let Some((path, image)) = saved.and_then(|it| better_than(&found, it)) {
                (rescued, found) = (Some(path), Found::Image(image));
            }
        }
        if let Found::Image(image) = &found {
            image.version().map_or(Ok(()), |version| check_version(data.path(), version))?;
        }
        Ok((
            Self { sync_times: Arc::default(), data, notes, rescued, has_parted: Arc::default() },
            found,
        ))
    }

    /// Reads the positions, and starts their writer. That changes nothing until recovery ends.
    pub fn start_witness(&self, watermarks: Watermarks) -> Result<Arc<Writer>, Error> {
        let own = witness::file::read(&self.data.path().join(witness::file::NAME))?;
        let cursor = own.cursor;
        let witness =
            SharedWitness::new(own, self.hosts_positions(), self.remembered(), watermarks);
        Ok(Writer::start(
            Arc::new(witness),
            cursor,
            self.data.clone(),
            self.notes.clone(),
            self.sync_times.clone(),
        )?)
    }

    fn hosts_positions(&self) -> witness::file::Contents {
        let notes = host_notes(&self.data).filter_map(|kind| self.notes.read(&kind));
        let mut copies = notes.filter_map(|(_, bytes)| witness::file::parse(&bytes).ok());
        let mut sum = copies.next().unwrap_or_default();
        for other in copies.filter(|it| it.history == sum.history) {
            sum.positions.merge(&other.positions);
            sum.is_whole &= other.is_whole;
        }
        sum
    }

    /// Call it when the others turn out to hold another history. One of the two will be moved aside,
    /// so from now on the directory alone holds this one.
    pub fn note_parted(&self) {
        let inside = self.data.path().join(TAKEN_IN);
        let is_news = !self.has_parted.swap(true, Ordering::Relaxed);
        let Some(note) = self.rescued.as_ref().filter(|it| is_news && **it != inside) else {
            return;
        };
        let moved = match self.data.check() {
            Ok(()) => fs::read(note)
                .and_then(|bytes| replace_file(&inside, &bytes))
                .and_then(|()| fs::remove_file(note)),
            Err(_) => fs::rename(note, note.with_extension(PARTED)),
        };
        if let Err(cause) = moved {
            tracing::warn!("cannot move {note:?} into the directory: {cause}");
        }
    }

    /// Why the cluster must have been founded before, if this host can tell.
    pub fn earlier_run(&self) -> Option<String> {
        let own = self.data.identity().history.map(|_| self.data.path().to_owned());
        let witness = own.or_else(|| self.notes.find_earlier_run())?;
        Some(format!("{} shows that its host has run the cluster before", witness.display()))
    }

    /// How far this coordinator had committed when it last ran on this host, on whatever disk.
    /// If the host went down under it, or lacks what it had witnessed, that may be any point.
    pub fn remembered(&self) -> Option<MapMark> {
        let mark = self.read_mark(COMMITTED)?;
        let is_unknown = self.went_down() || !self.hosts_positions().is_whole;
        Some(if is_unknown { MapMark { position: u64::MAX, ..mark } } else { mark })
    }

    /// Where the set of coordinators last changed, if this one has seen that on this host.
    pub fn set_began(&self) -> Option<MapMark> {
        self.read_mark(SET_BEGAN)
    }

    fn read_mark(&self, kind: &str) -> Option<MapMark> {
        log_file::take_record(&mut &self.notes.read(kind)?.1[..])
    }

    fn went_down(&self) -> bool {
        self.notes.read(RUNNING).is_some_and(|(_, boot)| boot != boot_id())
    }

    /// Call it once the directory durably holds the change.
    pub fn note_set(&self, mark: MapMark) {
        if let Err(cause) = self.notes.write(SET_BEGAN, &log_file::record(&mark)) {
            tracing::warn!("cannot keep this host's note of the set of coordinators: {cause}");
        }
    }

    /// Call it before anything can commit. A host that cannot keep notes is warned of later.
    pub fn note_running(&self) {
        if self.notes.read(RUNNING).is_none() {
            let _ = self.notes.write(RUNNING, &boot_id());
        }
    }

    /// Makes the notes of the last commit and of the positions durable, so that they hold after a reboot too.
    pub fn note_stopped(&self, committed: Option<MapMark>) {
        let Some((running, _)) = self.notes.read(RUNNING) else { return };
        let sync = |(path, _)| File::open(path).and_then(|file| onecopy_os::flush::data(&file));
        if host_notes(&self.data)
            .filter_map(|kind| self.notes.read(&kind))
            .any(|it| sync(it).is_err())
        {
            return;
        }
        let mark = committed.or_else(|| self.remembered());
        if mark.is_none_or(|mark| self.notes.write(COMMITTED, &log_file::record(&mark)).is_ok()) {
            let _ = fs::remove_file(running);
        }
    }

    /// Starts to remember that, at `mark`.
    pub fn remember(&self, mark: MapMark) -> io::Result<Memory> {
        let path = self.notes.write(COMMITTED, &log_file::record(&mark))?;
        if self.went_down() {
            self.notes.write(RUNNING, &boot_id())?;
        }
        let file = File::options().write(true).open(path)?;
        Ok(Memory { file, written: mark })
    }

    /// Call it once the directory durably holds a map of `history`.
    pub fn note_history(&mut self, history: HistoryId) {
        self.has_parted.store(false, Ordering::Relaxed);
        if let Err(error) = self.data.bind(history, None) {
            return tracing::warn!("{error}");
        }
        self.notes.note_run(history);
        // One that stays is older than the directory's, and so is passed over.
        if let Some(path) = self.rescued.take() {
            let _ = [path, self.data.path().join(TAKEN_IN)].map(fs::remove_file);
        }
    }

    /// Saves `image`, and returns the error to exit with.
    pub fn rescue(&self, gone: Gone, image: &Image) -> Error {
        // The host's copy of the positions may be the last one.
        self.note_stopped(None);
        let earlier = self.notes.read(RESCUED).and_then(|it| better_than(&Found::Nothing, it));
        let earlier = earlier.and_then(|(_, it)| it.mark());
        let fate = if image.mark().is_none() {
            "it held no map yet".into()
        } else if self.has_parted.load(Ordering::Relaxed) {
            match self.notes.write(PARTED, &log_file::encode(image)) {
                Ok(path) => format!(
                    "its map is of another history than the others', so no start takes it up; \
                     {} is a copy of its map.log",
                    path.display()
                ),
                Err(cause) => format!("its map could not be saved ({cause})"),
            }
        } else if earlier.is_some_and(|mark| !image.holds(mark)) {
            "its map is not saved, as one of another history was saved before".into()
        } else {
            match self.notes.write(RESCUED, &log_file::encode(image)) {
                Ok(path) => format!("its map is saved in {}, for its next start", path.display()),
                Err(cause) => format!("its map could not be saved ({cause})"),
            }
        };
        Error::Gone { gone, fate }
    }
}

/// The host's note of the last commit. It is written at once and not synced, so it holds until a reboot.
pub struct Memory {
    file: File,
    written: MapMark,
}

impl Memory {
    pub fn advance(&mut self, mark: MapMark) -> io::Result<()> {
        if std::mem::replace(&mut self.written, mark) != mark {
            self.file.write_all_at(&log_file::record(&mark), 0)?;
        }
        Ok(())
    }
}

/// Keeps any start from taking up a map that this host rescued before a restore to `mark`.
pub fn set_rescued_aside(file: &ClusterFile, id: u32, mark: MapMark) -> Result<(), Error> {
    let note = HostNotes::new(file, Role::Coordinator(id)).read(RESCUED);
    match note.and_then(|it| better_than(&Found::Nothing, it)) {
        Some((path, image)) if !image.holds(mark) => fs::rename(&path, path.with_extension(PARTED))
            .map_err(|cause| Error::Disk { path, cause }),
        _ => Ok(()),
    }
}

/// `restore apply` may have looked for the host's notes in another place. If they cannot be changed
/// now, each later start tries again.
fn finish_restore(file: &ClusterFile, id: u32, data: &DataDir, image: &Image) {
    let reminder = data.path().join(RESTORED);
    let reminded = || log_file::take_record(&mut &fs::read(&reminder).ok()?[..]);
    let began = image.mark().filter(|_| image.is_just_restored()).or_else(reminded);
    let Some(mark) = began.filter(|&it| image.holds(it)) else { return };
    let Err(error) = set_rescued_aside(file, id, mark) else {
        return drop(fs::remove_file(&reminder));
    };
    tracing::warn!("a map from before the restore is still saved, so delete that file: {error}");
    if let Err(cause) = replace_file(&reminder, &log_file::record(&mark)) {
        tracing::warn!("cannot write {reminder:?}: {cause}");
    }
}

fn boot_id() -> Vec<u8> {
    fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default()
}

/// The map that an earlier process saved, if that is all that `found` is and more.
fn better_than(found: &Found, (path, bytes): (PathBuf, Vec<u8>)) -> Option<(PathBuf, Box<Image>)> {
    let Ok(Found::Image(saved)) = log_file::parse(&bytes, &path) else { return None };
    let is_better = match found {
        Found::Image(own) => {
            saved.last() > own.last() && own.mark().is_none_or(|mark| saved.holds(mark))
        }
        Found::Nothing | Found::Damaged => true,
    };
    is_better.then_some((path, saved))
}
