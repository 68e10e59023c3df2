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

use crate::connect::Uri;
use crate::database::Database;
use crate::error::{Error, Result};

struct Shared {
    uri: Uri,
    origin: Origin,
    database: Mutex<Option<Database>>,
    /// Null until SQLite has opened the file.
    connection: AtomicPtr<sqlite3>,
    /// A call has failed for the loss of its lock, and SQLite has yet to let go of that.
    is_stale: AtomicBool,
}

#[derive(Clone)]
pub struct SharedDatabase(Arc<Shared>);

impl SharedDatabase {
    pub fn new(uri: Uri) -> Self {
        let (database, connection, is_stale) = Default::default();
        Self(Arc::new(Shared { uri, origin: Origin::here(), database, connection, is_stale }))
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

    pub unsafe fn with<T>(&self, work: impl FnOnce(&mut Database) -> Result<T>) -> Result<T> {
        let result = self.enter(|database| match database {
            Some(database) => work(database),
            None => work(database.insert(self.0.uri.open()?)),
        })?;
        if matches!(result, Err(Error::LockLost)) && !self.0.is_stale.swap(true, Relaxed) {
            expire_statements(self.connection());
        }
        result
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
unsafe fn expire_statements(db: *mut sqlite3) {
    let mut setting: c_int = 0;
    sqlite3_db_config(db, SQLITE_DBCONFIG_TRIGGER_EQP, -1, &raw mut setting);
    for value in [1 - setting, setting] {
        sqlite3_db_config(db, SQLITE_DBCONFIG_TRIGGER_EQP, value, ptr::null_mut());
    }
}
