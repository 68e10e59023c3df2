//! Stops a transaction that has lost its lock from reading a database that [`super::local`]
//! cannot stop, such as one in a shared cache.
//!
//! SQLite makes no call as such a read begins. So a trace sees each statement start, and a progress
//! handler, which SQLite calls once the statement has its locks and before it gives any result, then
//! confirms the volumes'. As with [`super::commit_hook`], the program's own replace them.

use std::cell::Cell;
use std::ffi::{CStr, c_int, c_uint, c_void};
use std::ptr;

use libsqlite3_sys::*;

use super::{attached, code, companions, running_statements};

thread_local! {
    /// The connection whose locks the next call of its progress handler confirms.
    static DUE: Cell<*mut sqlite3> = const { Cell::new(ptr::null_mut()) };
}

pub unsafe fn set(db: *mut sqlite3) {
    if sqlite3_compileoption_used(c"OMIT_TRACE".as_ptr()) == 0 {
        let events = (SQLITE_TRACE_STMT | SQLITE_TRACE_ROW) as c_uint;
        sqlite3_trace_v2(db, events, Some(trace), ptr::null_mut());
        if sqlite3_compileoption_used(c"OMIT_PROGRESS_CALLBACK".as_ptr()) == 0 {
            sqlite3_progress_handler(db, 1, Some(progress), db.cast());
        }
    }
}

unsafe extern "C" fn trace(
    event: c_uint,
    _: *mut c_void,
    at: *mut c_void,
    _: *mut c_void,
) -> c_int {
    let statement = at.cast::<sqlite3_stmt>();
    // A blob handle is a statement with no text. Only its row is traced.
    let is_row = event == SQLITE_TRACE_ROW as c_uint;
    if is_row && !sqlite3_sql(statement).is_null() {
        return SQLITE_OK;
    }
    let db = sqlite3_db_handle(statement);
    let is_query = !is_row && sqlite3_stmt_readonly(statement) != 0;
    // A forked child can also read its parent's private pages with no call.
    let is_due = sqlite3_txn_state(db, ptr::null()) != SQLITE_TXN_NONE
        && (attached::may_read_unseen(db) || is_query && companions::is_inherited(db))
        && may_stop(db, statement, is_row);
    if is_due && is_query {
        stop_without_progress(db, statement);
    }
    DUE.set(if is_due && (!is_query || may_name_table(statement)) { db } else { ptr::null_mut() });
    SQLITE_OK
}

/// A query with none of these words reads no database, and may run on beside a failed cursor.
unsafe fn may_name_table(query: *mut sqlite3_stmt) -> bool {
    let text = sqlite3_sql(query);
    text.is_null() || {
        let text = CStr::from_ptr(text).to_string_lossy().to_ascii_lowercase();
        ["from", "in", "pragma"].iter().any(|word| text.contains(word))
    }
}

/// `ROLLBACK` must go through, and a statement that has committed must not be reported as stopped.
unsafe fn may_stop(db: *mut sqlite3, statement: *mut sqlite3_stmt, is_blob: bool) -> bool {
    let may_commit = sqlite3_get_autocommit(db) != 0;
    let gives_rows = is_blob || sqlite3_column_count(statement) > 0;
    if sqlite3_stmt_readonly(statement) != 0 {
        // A full-text table reads blobs as it commits, which has its own checks.
        let is_committing = may_commit && sqlite3_txn_state(db, ptr::null()) == SQLITE_TXN_WRITE;
        return gives_rows && !(is_blob && is_committing);
    }
    // SQLite rolls back a transaction whose write is stopped. A changed volume refuses its own commit.
    !may_commit
        && attached::can_roll_back(db)
        && (gives_rows || !companions::has_changed_volume(db))
}

unsafe extern "C" fn progress(db: *mut c_void) -> c_int {
    if DUE.get() != db.cast() {
        return SQLITE_OK;
    }
    DUE.set(ptr::null_mut());
    code(companions::confirm_all(db.cast()), SQLITE_INTERRUPT)
}

/// Stops most queries though the program has set a progress handler of its own.
unsafe fn stop_without_progress(db: *mut sqlite3, query: *mut sqlite3_stmt) {
    if code(companions::confirm_all(db), SQLITE_INTERRUPT) != SQLITE_OK {
        // An interrupt lasts until no statement runs, so beside a cursor it would stop `ROLLBACK`.
        // But a write that fails by expiry can keep the rows that it has written.
        let is_in_write = running_statements(db).any(|it| sqlite3_stmt_readonly(it) == 0);
        match is_in_write || running_statements(db).all(|it| it == query) {
            true => sqlite3_interrupt(db),
            false => expire_statements(db),
        }
    }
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
