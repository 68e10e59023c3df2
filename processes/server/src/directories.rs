//! A server's directories, and a thread that notices when they stop being the ones that it opened.

use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::thread;

use onecopy_cluster::{ClusterFile, DataDir, DataDirError, Gone, HostNotes, Role};
use onecopy_store::{Tiers, Upgrade, Watch};
use onecopy_wire::ServerId;
use onecopy_wire::history::{HistoryId, MapMark};
use onecopy_wire::version::ClusterVersion;
use parking_lot::Mutex;

use crate::ServerError;

/// The block store's file, in each tier's directory.
pub const BLOCKS: &str = "blocks";

pub struct Directories {
    pub data: DataDir,
    /// The second tier's.
    pub disk: Option<DataDir>,
    pub notes: HostNotes,
    gone: OnceLock<Gone>,
    stores: Mutex<Vec<Watch>>,
    upgrade: OnceLock<Upgrade>,
}

impl Directories {
    pub fn open(file: &ClusterFile, id: ServerId, path: &Path) -> Result<Arc<Self>, ServerError> {
        let role = Role::Server(id);
        let data = DataDir::open(path, file.id, role)?;
        let disk = data.path().join(onecopy_store::DISK_DIR);
        let has_disk = file.flash_cache > 0 || disk.exists();
        let disk = has_disk.then(|| DataDir::open(disk, file.id, role)).transpose()?;
        let notes = HostNotes::new(file, role);
        let (gone, stores, upgrade) = Default::default();
        let all = Arc::new(Self { data, disk, notes, gone, stores, upgrade });
        let watched = Arc::downgrade(&all);
        thread::Builder::new().name("directories".into()).spawn(move || {
            while watched
                .upgrade()
                .is_some_and(|all| all.check().is_ok() && all.check_stores().is_ok())
            {
                thread::sleep(DataDir::CHECK_GAP);
            }
        })?;
        Ok(all)
    }

    /// Call it once the store is open.
    pub fn hold_store(&self, store: &Tiers) -> Result<(), DataDirError> {
        for dir in self.each().filter(|dir| dir.path().join(BLOCKS).exists()) {
            dir.hold(BLOCKS)?;
        }
        // A start may need new files, above all the first of a release.
        if !self.data.fill_reserve() {
            store.make_room_beside();
            self.data.fill_reserve();
        }
        *self.stores.lock() = store.watches();
        self.upgrade.get_or_init(|| store.upgrade()).to(self.version());
        Ok(self.check()?)
    }

    /// The history that their data belongs to, if they have had any.
    pub fn history(&self) -> Result<Option<HistoryId>, ServerError> {
        let mut bound = self.each().filter_map(|dir| dir.identity().history);
        let first = bound.next();
        match bound.next() {
            Some(second) if Some(second) != first => {
                Err(ServerError::TiersOfTwoHistories(self.data.path().into()))
            }
            _ => Ok(first.map(HistoryId)),
        }
    }

    /// The disk tier notes the epoch too, as it may outlive its flash.
    pub fn bind(&self, mark: MapMark) -> Result<(), DataDirError> {
        // No start would take a disk tier that a restore has left in the earlier history.
        if let Some(disk) = &self.disk
            && disk.identity().history.is_some_and(|own| own != mark.history.0)
        {
            disk.rewrite(|it| {
                (it.history, it.epoch) = (Some(mark.history.0), Some(mark.epoch.id))
            })?;
        }
        let mut disk_first = self.disk.iter().chain([&self.data]);
        disk_first.try_for_each(|dir| dir.bind(mark.history, Some(mark.epoch.id)))
    }

    /// The version that any of their files may be in.
    pub fn version(&self) -> ClusterVersion {
        self.each().map(|dir| dir.identity().version).max().unwrap_or_default()
    }

    pub fn raise_version(&self, version: ClusterVersion) -> Result<(), DataDirError> {
        self.each().try_for_each(|dir| dir.raise_version(version))?;
        self.upgrade.get().inspect(|store| store.to(version));
        Ok(())
    }

    /// What the last check found missing. It never blocks.
    pub fn gone(&self) -> Option<&Gone> {
        self.gone.get()
    }

    /// Once a check has failed, all do.
    pub fn check(&self) -> Result<(), Gone> {
        self.gone().cloned().map_or(Ok(()), Err)?;
        let checked = self.each().try_for_each(DataDir::check);
        checked.map_err(|gone| self.gone.get_or_init(|| gone).clone())
    }

    /// Waits for a look that is under way, since that may write to a store that has been closed.
    pub fn stop_watching_stores(&self) {
        self.stores.lock().clear();
    }

    /// A copy over a store keeps its inode.
    fn check_stores(&self) -> Result<(), Gone> {
        self.stores.lock().iter_mut().try_for_each(|watch| match watch.has_gone_back() {
            true => Err(self.gone.get_or_init(|| Gone::overwritten(watch.path().into())).clone()),
            false => Ok(()),
        })
    }

    pub fn each(&self) -> impl Iterator<Item = &DataDir> {
        [&self.data].into_iter().chain(&self.disk)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::time::Duration;

    use super::*;
    use crate::orderly_stop;

    #[test]
    fn the_note_of_an_orderly_stop_waits_for_the_watchs_last_write() {
        let (dir, file) = (tempfile::tempdir().unwrap(), ClusterFile::new([], []));
        let all = Directories::open(&file, ServerId(0), dir.path()).unwrap();
        let blocks = dir.path().join(BLOCKS);
        fs::write(&blocks, "closed").unwrap();
        let look = all.stores.lock();
        thread::scope(|scope| {
            scope.spawn(|| orderly_stop::note(&all));
            thread::sleep(Duration::from_millis(200));
            fs::write(&blocks, "a canary").unwrap();
            drop(look);
        });
        assert!(orderly_stop::take(&all).is_some());
    }
}
