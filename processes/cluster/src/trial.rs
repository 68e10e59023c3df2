//! Only a trial cluster may keep its data in memory.

use std::path::{self, Path, PathBuf};
use std::{env, fs};

use onecopy_os::file_system;

use crate::{ClusterFile, DataDirError};

impl ClusterFile {
    /// Whether the file or `ONECOPY_TRIAL` says so.
    // The variable lets one process use tmpfs with a file that `init` wrote. Off, as a reboot then
    // loses saved writes. Set it only in tests. See journal/bugs/704-data-in-memory.md.
    pub fn is_trial(&self) -> bool {
        self.trial || env::var_os("ONECOPY_TRIAL").is_some_and(|it| it == "1")
    }

    /// Fails if a reboot would empty any part of the data directory `dir`, unless it is a trial.
    /// The directory need not exist yet.
    pub fn check_durable(&self, dir: &Path) -> Result<(), DataDirError> {
        let dir = path::absolute(dir).unwrap_or_else(|_| dir.into());
        // A second tier is a link or a mount point in it.
        let entries = fs::read_dir(&dir).into_iter().flatten().flatten().map(|it| it.path());
        match [dir].into_iter().chain(entries).find_map(in_memory) {
            Some(refusal) if !self.is_trial() => Err(refusal),
            _ => Ok(()),
        }
    }
}

fn in_memory(path: PathBuf) -> Option<DataDirError> {
    let kind = path.ancestors().find_map(|it| file_system::name_of(it).ok())?;
    file_system::is_memory(kind).then_some(DataDirError::InMemory { path, kind })
}
