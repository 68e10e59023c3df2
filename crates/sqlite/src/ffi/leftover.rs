//! Ends the read transaction that SQLite can leave behind a failed commit or write.
//!
//! A full-text table or an R*Tree may have a blob handle open during the rollback, and SQLite keeps
//! the locks for its sake. The next statement would take no new ones, and read old pages.

use std::cell::Cell;
use std::ffi::CString;
use std::ptr;

use libsqlite3_sys::*;

use super::schemas::names;
use super::{code, companions, running_statements};

thread_local! {
    /// An authorizer can make the pragma a statement that ends nothing, and that is traced too.
    static IS_ENDING: Cell<bool> = const { Cell::new(false) };
}

/// Whether the connection has a read transaction that no `BEGIN` and no statement but `own` is using.
unsafe fn exists(db: *mut sqlite3, own: *mut sqlite3_stmt) -> bool {
    sqlite3_get_autocommit(db) != 0
        && sqlite3_txn_state(db, ptr::null()) == SQLITE_TXN_READ
        && running_statements(db).all(|it| it == own)
}

/// Call it as `starting` begins, since no call follows a commit that fails as its statement is reset.
/// Gives whether it is interrupted, which comes before any of its work and ends the transaction.
pub unsafe fn stop_if_lost(db: *mut sqlite3, starting: *mut sqlite3_stmt) -> bool {
    let is_lost =
        exists(db, starting) && code(companions::confirm_all(db), SQLITE_INTERRUPT) != SQLITE_OK;
    if is_lost {
        sqlite3_interrupt(db);
    }
    is_lost
}

/// Call it once `ended` has run. SQLite gives the connection that statement's error only afterwards.
pub unsafe fn end_after(ended: *mut sqlite3_stmt) {
    let db = sqlite3_db_handle(ended);
    if IS_ENDING.get() || !exists(db, ptr::null_mut()) {
        return;
    }
    // Any query ends it, even by failing. This one takes no lock and reads no page.
    let is_locked = |name: &CString| sqlite3_txn_state(db, name.as_ptr()) == SQLITE_TXN_READ;
    if let Some(name) = names(db).into_iter().flatten().find(is_locked) {
        let name = name.to_string_lossy().replace('"', "\"\"");
        let query = CString::new(format!("PRAGMA \"{name}\".user_version")).unwrap_or_default();
        IS_ENDING.set(true);
        sqlite3_exec(db, query.as_ptr(), None, ptr::null_mut(), ptr::null_mut());
        IS_ENDING.set(false);
    }
}
