//! Lists a connection's attached databases, and runs no SQL to do so.
//!
//! Inside a call to the VFS, a statement would restart the busy timeout, and could end the
//! transaction that made the call.

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::slice;

use libsqlite3_sys::*;

use super::later_routines;
use crate::error::{Error, Result};

/// The main and the temporary database come before it.
const FIRST_ATTACHED: c_int = 2;

/// How a connection begins in SQLite 3.34 to 3.38, which have no call that gives the names.
/// The layout is private, so it is read in no later release.
#[repr(C)]
struct OlderConnection {
    unused: [*const c_void; 3],
    mutex: *mut sqlite3_mutex,
    databases: *const OlderDatabase,
    count: c_int,
}

#[repr(C)]
struct OlderDatabase {
    name: *const c_char,
    btree: *const c_void,
    sync_settings: [u8; 2],
    schema: *const c_void,
}

/// Fails for an older SQLite that has been patched to another layout, and under a VFS that
/// does not pass the connection on.
pub unsafe fn attached(db: *mut sqlite3) -> Result<Vec<CString>> {
    if db.is_null() {
        return Err(Error::HiddenDatabases);
    }
    if let Some(routines) = later_routines() {
        return Ok(until_null((FIRST_ATTACHED..).map(|index| (routines.db_name)(db, index))));
    }
    let OlderConnection { mutex, databases, count, .. } = *db.cast();
    if mutex != sqlite3_db_mutex(db) {
        return Err(Error::HiddenDatabases);
    }
    let all = slice::from_raw_parts(databases, count as usize);
    Ok(until_null(all[FIRST_ATTACHED as usize..].iter().map(|it| it.name)))
}

unsafe fn until_null(names: impl Iterator<Item = *const c_char>) -> Vec<CString> {
    names.take_while(|it| !it.is_null()).map(|it| CStr::from_ptr(it).into()).collect()
}
