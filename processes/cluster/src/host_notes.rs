//! What a host remembers of a cluster outside its data directories, whose disks may be unmounted.

use std::path::{Path, PathBuf};
use std::{env, fs, io};

use onecopy_os::durable;
use onecopy_wire::history::HistoryId;
use onecopy_wire::{ClusterId, crc32c};

use crate::{ClusterFile, DataDir};

/// Names the one directory for the notes.
const STATE_VAR: &str = "ONECOPY_STATE";
/// What the package's units set it to. An operator's shell may lack it.
const PACKAGED_STATE: &str = "/var/lib/onecopy-state";
const HAS_RUN: &str = "ran";

/// One process's small files. Each goes to the first of some directories that can be written.
#[derive(Clone, Debug)]
pub struct HostNotes {
    places: Vec<PathBuf>,
    cluster: ClusterId,
    role: String,
}

impl HostNotes {
    /// In `ONECOPY_STATE`, or else among the credentials, or else in the user's state directory.
    pub fn new(file: &ClusterFile, role: impl ToString) -> Self {
        let var = |name| env::var_os(name).filter(|it| !it.is_empty()).map(PathBuf::from);
        let users = var("XDG_STATE_HOME").or_else(|| Some(var("HOME")?.join(".local/state")));
        let usual = [file.credentials.join("state")].into_iter();
        let usual = usual.chain(users.map(|dir| dir.join("onecopy")));
        let places = var(STATE_VAR).map_or_else(|| usual.collect(), |named| vec![named]);
        Self { places, cluster: file.id, role: role.to_string() }
    }

    /// What a directory's notes are named after: its path as given, since a symlink may be switched to a
    /// copy, and then its real one, since a process may come by another link.
    pub fn names_of(dir: &DataDir) -> Vec<u32> {
        let given = PathBuf::from_iter(dir.path().components());
        // A directory in another mount namespace has no real path here.
        let real = given.canonicalize().ok().filter(|it| *it != given);
        [given]
            .iter()
            .chain(&real)
            .map(|path| crc32c(path.as_os_str().as_encoded_bytes()))
            .collect()
    }

    /// A note that shows that some process of the cluster has run on this host.
    pub fn find_earlier_run(&self) -> Option<PathBuf> {
        let prefix = format!("{}-", self.cluster);
        let notes = self.places.iter().flat_map(fs::read_dir).flatten().flatten();
        let notes = notes.filter(|note| note.file_name().to_string_lossy().starts_with(&prefix));
        notes.map(|note| note.path()).find(|path| path.extension() == Some(HAS_RUN.as_ref()))
    }

    /// Notes that this process has run in `history`. The other witnesses remain if that fails.
    pub fn note_run(&self, history: HistoryId) {
        let text = format!("{} has run on this host, in history {history}\n", self.role);
        if self.read(HAS_RUN).is_none_or(|(_, noted)| noted != text.as_bytes())
            && let Err(cause) = self.write(HAS_RUN, text.as_bytes())
        {
            tracing::warn!(
                "cannot note in {:?} that this host has run: {cause}; \
                 set {STATE_VAR} to a directory on the root file system",
                self.places
            );
        }
    }

    /// This process's note of that kind, and where it is.
    pub fn read(&self, kind: &str) -> Option<(PathBuf, Vec<u8>)> {
        self.paths(kind).find_map(|path| fs::read(&path).ok().map(|bytes| (path, bytes)))
    }

    /// Where that note may be.
    pub fn paths(&self, kind: &str) -> impl Iterator<Item = PathBuf> {
        self.places.iter().map(move |place| self.path(place, kind))
    }

    /// That note from each place that has one, and from where a packaged service keeps it.
    pub fn read_every(&self, kind: &str) -> Vec<Vec<u8>> {
        let places = self.places.iter().map(PathBuf::as_path).chain([Path::new(PACKAGED_STATE)]);
        places.flat_map(|place| fs::read(self.path(place, kind))).collect()
    }

    /// Replaces it durably, and says where it is.
    pub fn write(&self, kind: &str, contents: &[u8]) -> io::Result<PathBuf> {
        let mut result = Err(io::ErrorKind::NotFound.into());
        // Credentials that were deleted must not come back as an empty directory.
        let may_make = |place: &&PathBuf| !place.ends_with("state") || has_parent(place);
        for place in self.places.iter().filter(may_make) {
            let path = self.path(place, kind);
            let made = durable::create_dirs(place, 0o700);
            result = made.and_then(|()| durable::replace(&path, contents, 0o600)).map(|()| path);
            if result.is_ok() {
                break;
            }
        }
        result
    }

    fn path(&self, place: &Path, kind: &str) -> PathBuf {
        place.join(format!("{}-{}.{kind}", self.cluster, self.role).replace(' ', "-"))
    }
}

fn has_parent(place: &Path) -> bool {
    place.parent().is_some_and(Path::exists)
}
