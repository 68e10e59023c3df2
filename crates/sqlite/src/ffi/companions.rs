//! Keeps a transaction from going on with one database once it has lost its lock on another.
//!
//! It is serializable if it had all its locks at one moment. So each new lock confirms the others.
//! A local file's lock makes no call to the VFS, so a commit hook stands in for the last of those.

use std::ffi::{c_int, c_void};

use libsqlite3_sys::*;
use onecopy_os::fork::without_forks;
use onecopy_os::sync::Mutex;
use onecopy_os::thread::without_cancellation;

use super::code;
use crate::database::Database;
use crate::error::Result;
use crate::shared::SharedDatabase;

/// The open databases, by the address of their connection.
static BY_CONNECTION: Mutex<Vec<(usize, SharedDatabase)>> = Mutex::new(Vec::new());

pub fn add(db: *mut sqlite3, database: &SharedDatabase) {
    without_forks(|| BY_CONNECTION.lock().push((db.addr(), database.clone())));
}

pub fn forget(database: &SharedDatabase) {
    without_forks(|| BY_CONNECTION.lock().retain(|(_, open)| !open.is(database)));
}

pub unsafe fn watch_commits(db: *mut sqlite3) {
    sqlite3_commit_hook(db, Some(before_commit), db.cast());
}

/// Call it once `locked` has a new lock.
pub fn confirm_others(db: *mut sqlite3, locked: &SharedDatabase) -> Result<()> {
    confirm(db, |shared, _| !shared.is(locked))
}

/// One that is changed confirms its own lock as it commits, and gives an I/O error.
unsafe extern "C" fn before_commit(db: *mut c_void) -> c_int {
    code(confirm(db.cast(), |_, database| !database.is_changed()), SQLITE_IOERR_LOCK)
}

fn confirm(db: *mut sqlite3, chosen: impl Fn(&SharedDatabase, &Database) -> bool) -> Result<()> {
    let all: Vec<_> = without_forks(|| {
        BY_CONNECTION.lock().iter().filter(|it| it.0 == db.addr()).map(|it| it.1.clone()).collect()
    });
    without_cancellation(|| {
        for shared in &all {
            let database = shared.lock()?;
            if chosen(shared, &database) && database.lock.is_held() {
                database.lock.lock_entry().confirm()?;
            }
        }
        Ok(())
    })
}
