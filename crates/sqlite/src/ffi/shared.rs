//! A connection's volume, as its database file and its journal share it.
//!
//! An open never fails, since SQLite's shell would go on in memory and lose what it is given. The
//! volume is opened by the first call that needs it, and by each later one until that succeeds.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicPtr};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use libsqlite3_sys::*;
use onecopy_os::fork::Origin;
use onecopy_os::sync::Mutex;
use onecopy_os::thread::without_cancellation;

use super::fatal::{self, Caller};
use super::{dump, serialize};
use crate::connect::Uri;
use crate::database::Database;
use crate::error::{Error, Result, say};

const RETRY: Duration = Duration::from_secs(1);

struct Shared {
    uri: Uri,
    origin: Origin,
    database: Mutex<Option<Database>>,
    /// Null until SQLite has opened the file.
    connection: AtomicPtr<sqlite3>,
    /// Until it has had a lock, SQLite knows nothing of the database that an error could spoil.
    has_locked: AtomicBool,
    /// As SQLite sees it, a write has begun and has not ended.
    has_write_lock: AtomicBool,
    /// What has ended the connection. See [`fatal`].
    fatal: OnceLock<Arc<Error>>,
}

#[derive(Clone)]
pub struct SharedDatabase(Arc<Shared>);

impl SharedDatabase {
    pub fn new(uri: Uri) -> Self {
        let (database, connection, has_locked, has_write_lock, fatal) = Default::default();
        Self(Arc::new(Shared {
            uri,
            origin: Origin::here(),
            database,
            connection,
            has_locked,
            has_write_lock,
            fatal,
        }))
    }

    pub fn connection(&self) -> *mut sqlite3 {
        self.0.connection.load(Relaxed)
    }

    pub fn set_connection(&self, db: *mut sqlite3) {
        self.0.connection.store(db, Relaxed);
    }

    pub fn note_lock(&self) {
        self.0.has_locked.store(true, Relaxed);
    }

    /// Gives the earlier value.
    pub fn set_write_lock(&self, is_held: bool) -> bool {
        self.0.has_write_lock.swap(is_held, Relaxed)
    }

    /// For work whose error goes to SQLite. An outage that would end the connection is waited out.
    pub unsafe fn with<T>(&self, mut work: impl FnMut(&mut Database) -> Result<T>) -> Result<T> {
        self.require_alive()?;
        let mut has_said = false;
        loop {
            let error = match self.attempt(&mut work) {
                Err(error) if self.is_ended_by(&error) => error,
                Err(error) if self.may_be_dropped(&error) => return Err(self.end(error)),
                result => return result,
            };
            if !error.is_outage() {
                return Err(self.end(error));
            }
            if !std::mem::replace(&mut has_said, true) {
                say(&format!("a statement has no storage, and waits: {error}"));
            }
            pause();
        }
    }

    pub unsafe fn end(&self, cause: Error) -> Error {
        let is_serializing = serialize::cannot_fail(self.connection());
        drop(
            self.if_open(|it| if is_serializing { it.keep_only_view() } else { it.unlock(false) }),
        );
        dump::note_failure();
        self.refuse(self.0.fatal.get_or_init(|| Arc::new(cause)))
    }

    pub unsafe fn require_alive(&self) -> Result<()> {
        self.0.fatal.get().map_or(Ok(()), |cause| Err(self.refuse(cause)))
    }

    unsafe fn is_ended_by(&self, error: &Error) -> bool {
        !error.is_refusal()
            && self.0.has_locked.load(Relaxed)
            && self.caller() != Caller::WholeTransaction
    }

    unsafe fn may_be_dropped(&self, error: &Error) -> bool {
        !error.is_refusal()
            && self.0.has_write_lock.load(Relaxed)
            && dump::is_shells_own_statement()
    }

    unsafe fn refuse(&self, cause: &Arc<Error>) -> Error {
        fatal::refuse_statements(self.connection());
        let is_inside_write = self.caller() == Caller::InsideWrite;
        Error::Fatal { cause: Arc::clone(cause), is_inside_write }
    }

    unsafe fn caller(&self) -> Caller {
        Caller::of(self.connection(), self.0.has_write_lock.load(Relaxed))
    }

    pub fn attempt<T>(&self, work: impl FnOnce(&mut Database) -> Result<T>) -> Result<T> {
        self.enter(|database| match database {
            Some(database) => work(database),
            None => work(database.insert(self.0.uri.open()?)),
        })?
    }

    /// `None` if the volume has yet to be opened.
    pub fn if_open<T>(&self, work: impl FnOnce(&mut Database) -> T) -> Result<Option<T>> {
        self.enter(|database| database.as_mut().map(work))
    }

    pub fn unlock(&self, keep_shared: bool) -> Result<()> {
        self.if_open(|it| it.unlock(keep_shared)).map(drop)
    }

    /// Refused in a forked child, where the connection and its lock are still the parent's.
    fn enter<T>(&self, work: impl FnOnce(&mut Option<Database>) -> T) -> Result<T> {
        if self.is_inherited() {
            return Err(Error::Inherited);
        }
        Ok(without_cancellation(|| work(&mut self.0.database.lock())))
    }

    /// Holds even in a fork handler that runs before the library's.
    fn is_inherited(&self) -> bool {
        self.0.origin.number() != Origin::here().number()
    }
}

impl Drop for SharedDatabase {
    fn drop(&mut self) {
        if self.is_inherited() {
            std::mem::forget(Arc::clone(&self.0));
        }
    }
}

/// Between the tries of something that is waited for.
pub fn pause() {
    without_cancellation(|| thread::sleep(RETRY));
}
