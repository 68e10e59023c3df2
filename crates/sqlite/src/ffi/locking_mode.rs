//! Finds out whether this SQLite was built to keep its locks, which it would do without any pragma.
//!
//! Its compile options do not tell: a build may omit them, or spell the value in any way.

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use libsqlite3_sys::*;

use super::alone;

static IS_NORMAL: AtomicBool = AtomicBool::new(false);

thread_local! {
    /// The connection that asks loads the extension again, if the program has made that automatic.
    static IS_ASKING: Cell<bool> = const { Cell::new(false) };
}

pub fn is_normal() -> bool {
    IS_NORMAL.load(Relaxed)
}

/// Asks a new connection, since the program may have changed the mode of its own.
pub unsafe fn ask() -> c_int {
    unsafe extern "C" fn hear(
        _: *mut c_void,
        _: c_int,
        row: *mut *mut c_char,
        _: *mut *mut c_char,
    ) -> c_int {
        IS_NORMAL.store(CStr::from_ptr(*row) == c"normal", Relaxed);
        SQLITE_OK
    }
    if is_normal() || IS_ASKING.replace(true) {
        return SQLITE_OK;
    }
    let (mut db, pragma) = (ptr::null_mut(), c"PRAGMA locking_mode".as_ptr());
    let code = match sqlite3_open(c":memory:".as_ptr(), &raw mut db) {
        SQLITE_OK => sqlite3_exec(db, pragma, Some(hear), ptr::null_mut(), ptr::null_mut()),
        failure => failure,
    };
    alone::learn_name_of_memory(db);
    sqlite3_close(db);
    IS_ASKING.set(false);
    code
}
