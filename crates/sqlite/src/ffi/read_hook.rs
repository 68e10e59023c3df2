//! Stops a transaction that has lost its lock from reading a database that [`super::local`]
//! cannot stop, such as one in a shared cache.
//!
//! SQLite makes no call as such a read begins, so this is a trace of each statement's start. As
//! with [`super::commit_hook`], the program's own replaces it.

use std::ffi::{c_int, c_uint, c_void};
use std::ptr;

use libsqlite3_sys::*;

use super::{attached, code, companions, running_statements};

pub unsafe fn set(db: *mut sqlite3) {
    if sqlite3_compileoption_used(c"OMIT_TRACE".as_ptr()) == 0 {
        sqlite3_trace_v2(db, SQLITE_TRACE_STMT as c_uint, Some(before), ptr::null_mut());
    }
}

/// A statement that writes is left to its commit, and `ROLLBACK` must go through.
unsafe extern "C" fn before(_: c_uint, _: *mut c_void, at: *mut c_void, _: *mut c_void) -> c_int {
    let statement = at.cast::<sqlite3_stmt>();
    let db = sqlite3_db_handle(statement);
    if sqlite3_txn_state(db, ptr::null()) != SQLITE_TXN_NONE
        && sqlite3_column_count(statement) > 0
        && sqlite3_stmt_readonly(statement) != 0
        && attached::may_read_unseen(db)
        && code(companions::confirm_all(db), SQLITE_INTERRUPT) != SQLITE_OK
    {
        // An interrupt lasts until no statement runs, so beside a cursor it would stop `ROLLBACK`.
        match running_statements(db).all(|it| it == statement) {
            true => sqlite3_interrupt(db),
            false => expire_statements(db),
        }
    }
    SQLITE_OK
}

/// Those that are running fail with `SQLITE_ABORT` as they open a table, and the rest are prepared
/// anew. A change to any setting does this, so one that only concerns `EXPLAIN` goes there and back.
unsafe fn expire_statements(db: *mut sqlite3) {
    let mut setting = 0;
    sqlite3_db_config(db, SQLITE_DBCONFIG_TRIGGER_EQP, -1, &raw mut setting);
    for value in [1 - setting, setting] {
        sqlite3_db_config(db, SQLITE_DBCONFIG_TRIGGER_EQP, value, ptr::null_mut());
    }
}
