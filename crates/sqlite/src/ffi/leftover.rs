//! Keeps a read transaction that outlives its statements from giving old answers.
//!
//! SQLite keeps its locks while any cursor is open, even one on a temporary table. It also keeps them
//! after a rollback during which a full-text table or an R*Tree had a blob handle open. The next
//! statement would take no new ones, and read old pages.

use std::cell::Cell;
use std::ffi::CString;
use std::ptr;

use libsqlite3_sys::*;

use super::schemas::names;
use super::{attached, code, companions, file, has_any_word, running_statements};

/// What a query can read from the first page, which SQLite holds for as long as its lock.
const HEADER_WORDS: [&str; 6] = [
    "user_version",
    "schema_version",
    "data_version",
    "application_id",
    "sqlite_master",
    "sqlite_schema",
];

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

/// Call it between statements. The next must then ask the volume for its pages, which fails if the
/// lock is lost. One that reads no volume runs on.
pub unsafe fn drop_pages(db: *mut sqlite3) {
    if sqlite3_get_autocommit(db) == 0 || sqlite3_txn_state(db, ptr::null()) == SQLITE_TXN_NONE {
        return;
    }
    for name in names(db).into_iter().flatten() {
        let file = attached::file_of(db, &name);
        if sqlite3_txn_state(db, name.as_ptr()) != SQLITE_TXN_NONE
            && file::database_in(file).is_some()
        {
            file::drop_image(file);
            sqlite3_db_release_memory(db);
        }
    }
}

/// Whether another statement's lock may stand in for that of a `blob` handle, whose start is not traced.
pub unsafe fn is_beside_cursor(db: *mut sqlite3, blob: *mut sqlite3_stmt) -> bool {
    sqlite3_get_autocommit(db) != 0
        && running_statements(db).any(|it| it != blob && sqlite3_data_count(it) > 0)
}

/// Whether a `query` that begins may read the first page under a lock that is lost.
pub unsafe fn is_header_old(db: *mut sqlite3, query: *mut sqlite3_stmt) -> bool {
    sqlite3_txn_state(db, ptr::null()) != SQLITE_TXN_NONE
        && has_any_word(query, &HEADER_WORDS)
        && code(companions::confirm_all(db), SQLITE_INTERRUPT) != SQLITE_OK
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
