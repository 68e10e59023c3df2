//! Keeps a transaction from going on with one database once it has lost its lock on another.
//!
//! It is serializable if it had all its locks at one moment. So each new lock confirms the others.
//! So does a commit. For a local file, [`super::local`] makes those calls.

use libsqlite3_sys::*;
use onecopy_os::fork::without_forks;
use onecopy_os::sync::Mutex;
use onecopy_os::thread::without_cancellation;

use crate::error::{Error, Result};
use crate::shared::SharedDatabase;
use crate::slots::Slots;

/// The open databases, by the address of their connection.
static BY_CONNECTION: Mutex<Vec<(usize, SharedDatabase)>> = Mutex::new(Vec::new());
/// The same addresses, so that a connection with no volume waits for no lock.
static ADDRESSES: Slots<()> = Slots::new();

pub fn add(db: *mut sqlite3, database: &SharedDatabase) {
    without_forks(|| BY_CONNECTION.lock().push((db.addr(), database.clone())));
    ADDRESSES.take(db.addr());
}

pub fn forget(database: &SharedDatabase) {
    without_forks(|| {
        for (db, _) in BY_CONNECTION.lock().extract_if(.., |(_, open)| open.is(database)) {
            ADDRESSES.find(db).expect("`add` has taken one").free();
        }
    });
}

pub fn is_any_volume_open() -> bool {
    ADDRESSES.taken().next().is_some()
}

pub fn has_volume(db: *mut sqlite3) -> bool {
    ADDRESSES.find(db.addr()).is_some()
}

pub fn has_changed_volume(db: *mut sqlite3) -> bool {
    volumes(db).iter().any(|shared| shared.lock().is_ok_and(|it| it.is_changed()))
}

/// Call it once `locked` has a new lock, or before it commits.
pub fn confirm_others(db: *mut sqlite3, locked: &SharedDatabase) -> Result<()> {
    volumes(db).iter().filter(|it| !it.is(locked)).try_for_each(confirm)
}

/// The same for a local file.
pub fn confirm_all(db: *mut sqlite3) -> Result<()> {
    volumes(db).iter().try_for_each(confirm)
}

/// The same, but a reader that could not write its lock may have been overtaken.
pub fn confirm_written_locks(db: *mut sqlite3) -> Result<()> {
    volumes(db).iter().map(confirm).filter(|it| !matches!(it, Err(Error::Overtaken))).collect()
}

fn volumes(db: *mut sqlite3) -> Vec<SharedDatabase> {
    if !has_volume(db) {
        return Vec::new();
    }
    without_forks(|| {
        BY_CONNECTION.lock().iter().filter(|it| it.0 == db.addr()).map(|it| it.1.clone()).collect()
    })
}

fn confirm(shared: &SharedDatabase) -> Result<()> {
    without_cancellation(|| {
        let database = shared.lock()?;
        if database.lock.is_held() { database.lock.lock_entry().confirm() } else { Ok(()) }
    })
}
