//! Stops the transactions that a forked child inherits.
//!
//! In one, SQLite answers from its private pages with no call to the VFS, and they are the
//! parent's, which goes on to commit or roll back.

use std::ffi::{c_int, c_void};
use std::ptr;

use libsqlite3_sys::*;
use onecopy_os::fork::without_forks;
use onecopy_os::sync::Mutex;

use super::code;
use crate::error::Error;

/// Where SQLite keeps the connection of each open database.
static CONNECTIONS: Mutex<Vec<usize>> = Mutex::new(Vec::new());

pub unsafe fn init() {
    libc::pthread_atfork(None, None, Some(in_child));
}

pub fn watch(connection: *const *mut sqlite3) {
    without_forks(|| CONNECTIONS.lock().push(connection.expose_provenance()));
}

pub fn forget(connection: *const *mut sqlite3) {
    without_forks(|| CONNECTIONS.lock().retain(|&it| it != connection.addr()));
}

unsafe extern "C" fn in_child() {
    for connection in CONNECTIONS.lock().drain(..) {
        let db = *ptr::with_exposed_provenance::<*mut sqlite3>(connection);
        // If a thread that is not here has it, no statement can run.
        if sqlite3_mutex_try(sqlite3_db_mutex(db)) == SQLITE_OK {
            if sqlite3_txn_state(db, ptr::null()) != SQLITE_TXN_NONE {
                sqlite3_progress_handler(db, 1, Some(interrupt), ptr::null_mut());
            }
            sqlite3_mutex_leave(sqlite3_db_mutex(db));
        }
    }
}

unsafe extern "C" fn interrupt(_: *mut c_void) -> c_int {
    code(Err(Error::Inherited), SQLITE_INTERRUPT)
}
