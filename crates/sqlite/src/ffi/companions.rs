//! Keeps a transaction from going on with one database once it has lost its lock on another.
//!
//! It is serializable if it had all its locks at one moment. So each new lock confirms the others.
//! So does a commit. For a local file, [`super::local`] makes those calls.

use libsqlite3_sys::*;
use onecopy_os::thread::without_cancellation;

use crate::error::{Error, Result};
use crate::registry::{Registration, Registry};
use crate::shared::SharedDatabase;

/// The open databases, by the address of their connection.
static BY_CONNECTION: Registry = Registry::new();

pub fn add(db: *mut sqlite3, database: &SharedDatabase) -> Registration {
    BY_CONNECTION.add(db.expose_provenance(), database)
}

/// A connection comes once for each of its volumes.
pub fn inherited_connections() -> impl Iterator<Item = *mut sqlite3> {
    BY_CONNECTION.inherited().map(std::ptr::with_exposed_provenance_mut)
}

pub fn is_any_volume_open() -> bool {
    !BY_CONNECTION.is_empty()
}

pub fn has_volume(db: *mut sqlite3) -> bool {
    BY_CONNECTION.has(db.addr())
}

pub fn is_inherited(db: *mut sqlite3) -> bool {
    BY_CONNECTION.at(db.addr()).any(|it| it.is_inherited())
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
    BY_CONNECTION.at(db.addr()).collect()
}

fn confirm(shared: &SharedDatabase) -> Result<()> {
    without_cancellation(|| {
        let database = shared.lock()?;
        if database.lock.is_held() { database.lock.lock_entry().confirm() } else { Ok(()) }
    })
}
