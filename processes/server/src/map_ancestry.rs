//! Reads and writes the files on which [`onecopy_map_rules::ancestry`] decides.

use std::collections::BTreeSet;
use std::io::ErrorKind::{QuotaExceeded, StorageFull};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, OnceLock};
use std::thread;

use onecopy_cluster::{DataDir, DataDirError};
use onecopy_map_rules::ancestry::{Found, Objection, Past, needs_sync};
use onecopy_map_rules::last_known::LastKnown;
use onecopy_net::Waker;
use onecopy_os::clock;
use onecopy_store::{Label, Store, Tiers};
use onecopy_wire::history::{Epoch, HistoryId, MapMark};
use onecopy_wire::map::{ClusterMap, MapUpdate};
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{Serial, ServerId, Time};
use parking_lot::Mutex;

use crate::ServerError;
use crate::bookmark::{self, Bookmark};
use crate::directories::Directories;
use crate::known_map::{self, KnownFile};

/// Shared by the lanes, which never wait for it, and the threads that write the bookmark.
pub struct MapAncestry {
    pub directories: Arc<Directories>,
    found: Found,
    /// What the first map must descend from.
    pub seen: Option<MapMark>,
    bookmark: Mutex<Option<Bookmark>>,
    /// What it has heard of the map, and from its first map on, the file that holds that.
    known: Mutex<(LastKnown, Option<KnownFile>)>,
    /// The revocations that are in that file, or go into it when it is opened.
    kept: Mutex<BTreeSet<Serial>>,
    /// The latest mark that a partner has told of.
    told: Mutex<MapMark>,
    /// The position of the bookmark's last durable mark.
    durable: AtomicU64,
    /// The epoch that is on the disk.
    epoch: Mutex<Option<Epoch>>,
    /// Wakes the thread that writes it.
    bell: OnceLock<SyncSender<()>>,
    failure: OnceLock<String>,
    /// When each write that is under way began.
    writes: Mutex<Vec<Time>>,
}

impl MapAncestry {
    pub fn read(directories: Arc<Directories>) -> Result<Arc<Self>, ServerError> {
        mark_first_release(&directories)?;
        let found = bookmark::read(directories.data.path())?;
        let seen = found.starting_mark(directories.history()?);
        let mut seen = seen.map_err(|objection| explain(objection, &directories))?;
        // One that has lost only its bookmark is no empty directory: `check` judges it by its epoch.
        if let Some(mark) = seen.as_mut().filter(|it| it.position == 0) {
            mark.epoch.id = directories.data.identity().epoch.unwrap_or_default();
        }
        let known = known_map::read(directories.data.path())?.unwrap_or_default().lasting();
        let known = Mutex::new((known, None));
        let (bookmark, told, bell, durable, failure) = Default::default();
        Ok(Arc::new(Self {
            directories,
            found,
            seen,
            bookmark,
            known,
            kept: Mutex::default(),
            told,
            bell,
            durable,
            failure,
            writes: Mutex::default(),
            epoch: Mutex::default(),
        }))
    }

    /// Refuses a first map that was set back.
    pub fn check(&self, map: &ClusterMap, epoch: Epoch, store: &Tiers) -> Result<(), ServerError> {
        // Nothing of it is written until it has been accepted.
        self.known.lock().0.note(&map.clone().into());
        let past = Past {
            found: self.found,
            version: self.directories.version(),
            epoch: self.directories.data.identity().epoch,
            disk_tier_epoch: self.directories.disk.as_ref().and_then(|it| it.identity().epoch),
            has_shards: store.shards().next().is_some(),
        };
        let verdict = past.check_first_map(map.clone(), epoch, |map| store.is_ahead_of(map));
        verdict.map_err(|objection| explain(objection, &self.directories))
    }

    /// Call it once the first map is accepted, or a refused one would lock the true one out.
    /// Updates wait meanwhile, so `latest` misses none.
    pub fn begin(
        self: &Arc<Self>,
        latest: impl FnOnce() -> MapMark,
        wakers: Vec<Waker>,
    ) -> Result<(), ServerError> {
        let mut slot = self.bookmark.lock();
        let mark = latest();
        let (known, file) = &mut *self.known.lock();
        known.enter(mark);
        *slot = Some(Bookmark::open(&self.directories.data, mark)?);
        let data = &self.directories.data;
        file.insert(KnownFile::open(data)?).write(data, known, true)?;
        self.directories.bind(mark)?;
        self.directories.notes.note_run(mark.history);
        *self.epoch.lock() = Some(mark.epoch);
        self.durable.store(mark.position, Ordering::Release);

        let ((bell, rung), map_ancestry) = (mpsc::sync_channel(1), Arc::downgrade(self));
        thread::Builder::new().name("bookmark".into()).spawn(move || {
            while let Some(map_ancestry) = rung.recv().ok().and_then(|()| map_ancestry.upgrade()) {
                let told = *map_ancestry.told.lock();
                map_ancestry.write(told, true);
                wakers.iter().for_each(Waker::wake);
            }
        })?;
        self.bell.get_or_init(|| bell);
        Ok(())
    }

    /// Says whether the server may act on `update`.
    pub fn advance(&self, me: ServerId, mark: MapMark, update: &MapUpdate) -> bool {
        let durably = needs_sync(me, &self.known.lock().0, update);
        self.write(mark, durably);
        self.remember(Some(mark), update, durably);
        update.version.inspect(|&version| self.raise_version(version));
        let is_stored = self.failure.get().is_none();
        *self.epoch.lock() = is_stored.then_some(mark.epoch);
        is_stored
    }

    /// Does nothing until the first map is accepted.
    fn raise_version(&self, version: ClusterVersion) {
        let has_begun = self.bookmark.lock().is_some();
        if has_begun
            && let Err(error) = self.timed(|| self.directories.raise_version(version))
            && self.directories.check().is_ok()
        {
            self.failure.get_or_init(|| error.to_string());
        }
    }

    /// Whether a restart would find this epoch. It never waits for the disk.
    pub fn has_stored(&self, epoch: Epoch) -> bool {
        *self.epoch.lock() == Some(epoch)
    }

    /// Whether a restart would find this revocation. It never waits for the disk.
    pub fn has_kept(&self, serial: Serial) -> bool {
        self.kept.lock().contains(&serial)
    }

    /// Durably adds revocations that came from elsewhere than the map.
    pub fn keep_revoked(&self, revoked: BTreeSet<Serial>) {
        let update = MapUpdate { revoked, ..MapUpdate::default() };
        self.remember(None, &update, true);
        if self.failure.get().is_none() {
            *self.kept.lock() = update.revoked;
        }
    }

    fn remember(&self, mark: Option<MapMark>, update: &MapUpdate, durably: bool) {
        let (known, file) = &mut *self.known.lock();
        let is_news = known.note(update);
        let Some(file) = file else { return };
        let is_new_epoch = mark.is_some_and(|mark| known.enter(mark));
        let write = || file.write(&self.directories.data, known, durably || is_new_epoch);
        if (is_news || is_new_epoch)
            && let Err(error) = self.once_there_is_room(write)
            // The server must go on to hand over what its open files hold.
            && self.directories.check().is_ok()
        {
            self.failure.get_or_init(|| error.to_string());
        }
    }

    /// Has a partner's mark written in the background.
    pub fn tell(&self, mark: MapMark) {
        let mut told = self.told.lock();
        *told = mark.max(*told);
        self.bell.get().map(|bell| bell.try_send(()));
    }

    /// Whether no restart would take a map that ends before `mark`.
    pub fn is_durable(&self, mark: MapMark) -> bool {
        mark.position <= self.durable.load(Ordering::Acquire)
    }

    /// Fails once a write has.
    pub fn check_written(&self) -> Result<(), ServerError> {
        self.failure.get().map_or(Ok(()), |why| Err(ServerError::BookmarkFailed(why.clone())))
    }

    /// When the oldest write that is under way began. No change of the map reaches the lanes meanwhile.
    pub fn writing_since(&self) -> Option<Time> {
        self.writes.lock().iter().copied().min()
    }

    fn timed<T>(&self, write: impl FnOnce() -> T) -> T {
        let began = clock::now();
        self.writes.lock().push(began);
        let result = write();
        let mut writes = self.writes.lock();
        let at = writes.iter().position(|&it| it == began).expect("it was listed");
        writes.swap_remove(at);
        result
    }

    /// With copy-on-write even a write in place needs space. A full disk is then like one that is slow.
    fn once_there_is_room(
        &self,
        mut write: impl FnMut() -> Result<(), DataDirError>,
    ) -> Result<(), DataDirError> {
        self.timed(|| {
            loop {
                match write() {
                    // No freed space lifts a limit on a file's size.
                    Err(DataDirError::File { cause, .. })
                        if matches!(cause.kind(), StorageFull | QuotaExceeded) =>
                    {
                        thread::sleep(DataDir::CHECK_GAP)
                    }
                    outcome => break outcome,
                }
            }
        })
    }

    fn write(&self, mark: MapMark, durably: bool) {
        let mut slot = self.bookmark.lock();
        let Some(bookmark) = slot.as_mut().filter(|_| self.failure.get().is_none()) else { return };
        let is_new_epoch = mark > bookmark.mark && mark.epoch != bookmark.mark.epoch;
        let durably = is_new_epoch || durably && !self.is_durable(mark);
        let data = &self.directories.data;
        let written = self.once_there_is_room(|| {
            let failed =
                |cause| DataDirError::File { path: data.path().join(bookmark::NAME), cause };
            data.with_reserve(|| bookmark.advance(mark, durably)).map_err(failed)
        });
        let bind = || if is_new_epoch { self.directories.bind(mark) } else { Ok(()) };
        match written.and_then(|()| self.timed(bind)) {
            // The server must go on to hand over what its open files hold.
            Err(error) if self.directories.check().is_ok() => {
                self.failure.get_or_init(|| error.to_string());
            }
            _ if durably => self.durable.store(bookmark.mark.position, Ordering::Release),
            _ => {}
        }
    }
}

fn explain(objection: Objection, directories: &Directories) -> ServerError {
    let dir = directories.data.path();
    match objection {
        Objection::TwoHistories => ServerError::TiersOfTwoHistories(dir.into()),
        Objection::BookmarkDamaged => ServerError::BookmarkDamaged(dir.join(bookmark::NAME)),
        Objection::BookmarkMissing => ServerError::BookmarkMissing(dir.into()),
        Objection::MapLost => ServerError::MapLost,
    }
}

/// Release 0.1.0 kept no mark. Its store shows its age only until it is opened, so it gets one first.
fn mark_first_release(directories: &Directories) -> Result<(), ServerError> {
    let data = &directories.data;
    if bookmark::read(data.path())? == Found::Nothing
        && directories.history()?.is_none()
        && Store::label_in(data.path())? == Some(Label::default())
    {
        bookmark::replace(data, MapMark::start_of(HistoryId::UNNAMED))?;
    }
    Ok(())
}
