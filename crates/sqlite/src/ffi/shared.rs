//! A connection's volume, as its database file and its journal share it.
//!
//! An open never fails, since SQLite's shell would go on in memory and lose what it is given. The
//! volume is opened by the first call that needs it, and by each later one until that succeeds.

use std::ffi::c_int;
use std::ptr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicPtr};

use libsqlite3_sys::*;
use onecopy_os::fork::Origin;
use onecopy_os::sync::Mutex;
use onecopy_os::thread::without_cancellation;

use super::swallowed;
use crate::connect::Uri;
use crate::database::Database;
use crate::error::{Error, Result};

struct Shared {
    uri: Uri,
    origin: Origin,
    database: Mutex<Option<Database>>,
    /// Null until SQLite has opened the file.
    connection: AtomicPtr<sqlite3>,
    /// A transaction has lost its lock or failed as it wrote, and SQLite has yet to unlock.
    is_stale: AtomicBool,
    /// SQLite has been given an error since [`SharedDatabase::take_failure`].
    has_failed: AtomicBool,
}

#[derive(Clone)]
pub struct SharedDatabase(Arc<Shared>);

impl SharedDatabase {
    pub fn new(uri: Uri) -> Self {
        let (database, connection, is_stale, has_failed) = Default::default();
        Self(Arc::new(Shared {
            uri,
            origin: Origin::here(),
            database,
            connection,
            is_stale,
            has_failed,
        }))
    }

    pub fn connection(&self) -> *mut sqlite3 {
        self.0.connection.load(Relaxed)
    }

    pub fn set_connection(&self, db: *mut sqlite3) {
        self.0.connection.store(db, Relaxed);
    }

    pub fn is_stale(&self) -> bool {
        self.0.is_stale.load(Relaxed)
    }

    pub fn note_failure(&self) {
        self.0.has_failed.store(true, Relaxed);
    }

    /// A stale connection stays failed, as SQLite refuses its pages with no call here.
    pub fn take_failure(&self) -> bool {
        self.0.has_failed.swap(self.is_stale(), Relaxed)
    }

    /// For work whose error goes to SQLite.
    pub unsafe fn with<T>(&self, mut work: impl FnMut(&mut Database) -> Result<T>) -> Result<T> {
        let error = match self.attempt(&mut work) {
            done @ (Ok(_) | Err(Error::Inherited)) => return done,
            Err(error) => error,
        };
        self.note_failure();
        if matches!(error, Error::Busy) {
            return Err(error);
        }
        if swallowed::would_give_zeros(self.connection()) {
            return swallowed::wait_for_serialize(self, &error, work);
        }
        let is_stale = matches!(error, Error::LockLost)
            || self.if_open(|it| it.lock.is_writing())? == Some(true);
        if is_stale && !self.0.is_stale.swap(true, Relaxed) {
            expire_statements(self.connection());
        }
        Err(error)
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
        self.0.is_stale.fetch_and(keep_shared, Relaxed);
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

/// After a failed commit, a full-text table can keep SQLite from unlocking. It then refuses every
/// page, but answers pragmas from the old header. So these must be prepared anew, and be refused.
/// A change to any setting does that, so one that only concerns `EXPLAIN` goes there and back.
pub unsafe fn expire_statements(db: *mut sqlite3) {
    let mut setting: c_int = 0;
    sqlite3_db_config(db, SQLITE_DBCONFIG_TRIGGER_EQP, -1, &raw mut setting);
    for value in [1 - setting, setting] {
        sqlite3_db_config(db, SQLITE_DBCONFIG_TRIGGER_EQP, value, ptr::null_mut());
    }
}
